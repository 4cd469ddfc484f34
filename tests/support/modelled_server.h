#pragma once

#include <map>

#include "proto/storage.pb.h"
#include "storage/slot_reporter.h"

namespace dcfs {

// A server without data, for loading the manager. It has the production map client and slot reporter, and sends
// heartbeats and task results. Create, use and destroy it on one executor.
class ModelledServer {
 public:
  struct Options {
    ServerId id = 0;
    Address address;
    std::vector<Address> seeds;
    uint32_t drive_count = 24;
    Duration task_duration = 300ms;  // It runs one at a time.
  };

  ModelledServer(std::unique_ptr<Transport> transport, const Options& options);

  const ClusterMap& get_map() const { return cluster_.get_map(); }
  // Puts one piece in each slot that the map now assigns to it.
  void fill_slots();
  // Adds pieces to random ones of those slots from now on.
  void set_changes_per_second(uint64_t count) { changes_per_second_ = count; }
  uint64_t count_pieces(DriveId drive, SlotKey slot) const;

 private:
  Task<> send_heartbeats();
  Task<> change_slots();
  Task<> run_tasks();
  void add_piece(uint32_t drive_index, SlotKey slot);
  uint64_t get_format_id(uint32_t drive_index) const { return uint64_t{options_.id} << 32 | drive_index; }

  const Options options_;
  std::unique_ptr<Transport> transport_;
  RpcEndpoint endpoint_{*transport_};
  ClusterClient cluster_;
  std::vector<storage::SlotUsageTable> tables_;
  std::vector<storage::SlotReporter::Drive> drives_;
  std::vector<std::pair<uint32_t, SlotKey>> slots_;  // With the index of their drive.
  uint64_t changes_per_second_ = 0;
  std::map<GroupId, proto::GroupTask> tasks_;
  Condition task_added_;
  storage::SlotReporter reporter_;
  RpcService service_{endpoint_};
  TaskScope scope_;
};

// Drains the drive of each real server, so that no group mixes real and modelled drives. Waits for enough of the
// latter.
Task<> drain_real_drives(ClusterClient& administrator, uint32_t real_server_count);

// Makes the two calls per second that a writing client makes to the manager at `leader`, on its own connection.
Task<> run_modelled_client(std::unique_ptr<Transport> transport, Address leader);

}  // namespace dcfs
