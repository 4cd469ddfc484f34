#pragma once

#include <memory>
#include <vector>

#include "codec/stripe_codec.h"
#include "proto/storage.pb.h"
#include "simulation/simulated_drive.h"
#include "simulation/simulator.h"
#include "simulation/storage/fake_control_plane.h"
#include "storage/storage_service.h"

namespace dcfs::storage {

struct StorageClusterOptions {
  uint64_t seed = 1;
  uint32_t server_count = 12;
  uint32_t drives_per_server = 1;
  uint64_t drive_size = 64 * kMiB;
  uint64_t drive_bandwidth = 0;
};

struct TestStripe {
  StripeId id = 0;
  GroupId group = 0;
  StripeLayout layout;
  std::vector<EncodedPiece> pieces;

  proto::Stripe serialize() const;
  uint32_t get_piece_index(uint32_t slot) const { return layout.get_piece_index(id, slot); }
};

// A slot, and the server whose first drive holds it or is to hold it.
struct Placement {
  uint32_t slot = 0;
  ServerId server = 0;
};

// Storage services under a FakeControlPlane. Groups are 8+2, on the first drive of each server.
class StorageCluster {
 public:
  static constexpr uint32_t kWidth = 10;

  struct Server {
    SimulatedProcess* process = nullptr;
    ClusterId cluster_id = ClusterId(32, 'a');
    uint64_t drive_bandwidth = 0;
    std::vector<std::unique_ptr<SimulatedDrive>> drives;
    std::unique_ptr<Transport> transport;
    std::unique_ptr<RpcEndpoint> endpoint;
    std::unique_ptr<EndpointGroup> endpoints;  // With a thread for each drive.
    std::unique_ptr<ClusterClient> cluster;
    std::unique_ptr<StorageService> storage;
  };

  explicit StorageCluster(StorageClusterOptions options = {});
  ~StorageCluster();

  Simulator& get_simulator() { return simulator_; }
  FakeControlPlane& get_control() { return *control_; }
  Server& get_server(ServerId id) { return servers_.at(id); }
  void run_for(Duration duration) { simulator_.run_for(duration); }

  Status start_server(ServerId id);
  void crash_server(ServerId id);
  void set_server_state(ServerId id, proto::Availability state);
  void set_setting(const std::string& key, const std::string& value);
  // Returns the latest id of the drive.
  DriveId get_drive_id(ServerId server, uint32_t index = 0) const;
  const proto::DriveReport& get_drive_report(ServerId server, uint32_t index = 0) const;
  // Returns the bytes that the server's first drive has read for `traffic_class`, as of the last heartbeat.
  uint64_t get_read_bytes(ServerId server, TrafficClass traffic_class) const;
  // Returns what the heartbeats say about a slot.
  proto::SlotUsage get_usage(GroupId group, Placement placement) const;
  uint64_t get_piece_count(GroupId group, Placement placement) const;

  // Slot i is on `servers[i]`, or on server i by default.
  GroupId create_group(std::vector<ServerId> servers = {});
  const proto::GroupRecord& get_group(GroupId id) const { return *control_->get_map().get_groups().find(id); }
  void update_group(GroupId id, const std::function<void(proto::GroupRecord&)>& change);
  ServerId get_member(GroupId group, uint32_t slot) const;

  TestStripe make_stripe(GroupId group, uint32_t piece_size = 16 * kKiB, uint8_t data_count = 8);
  // Returns the request for the current member and version.
  proto::WritePiece::Request make_write_request(const TestStripe& stripe, uint32_t slot) const;
  Task<Status> send_write(ServerId server, proto::WritePiece::Request request, BufferChain payload);
  Status write_piece(const TestStripe& stripe, uint32_t slot);
  // Writes all pieces of a new stripe, and makes it REFERENCED.
  TestStripe commit_stripe(GroupId group, uint32_t piece_size = 16 * kKiB, uint8_t data_count = 8);
  // Fails unless the server returns exactly the piece that was encoded.
  Status check_piece(const TestStripe& stripe, Placement placement);
  Task<Status> read_and_compare(const TestStripe& stripe, Placement placement);
  Result<proto::VerifyPieces::Outcome> verify_piece(const TestStripe& stripe, Placement placement);
  void corrupt_piece(const TestStripe& stripe, Placement placement);
  void delete_stripe(const TestStripe& stripe, ServerId server);

  // Publishes the destinations. The sources are the members whose server is up, reconciled unless a destination.
  proto::GroupTask announce_task(GroupId group, const std::vector<Placement>& destinations,
                                 TrafficClass traffic_class = TrafficClass::kGentleRebuild);
  // All of `tasks` have the same worker.
  void start_tasks(const std::vector<proto::GroupTask>& tasks, bool suspend_gentle_tasks = false);
  proto::GroupTaskResult wait_for_result(GroupId group);
  proto::GroupTaskResult run_task(const proto::GroupTask& task);
  // Raises the group's version, and swaps the destinations in if `should_swap` is set.
  void end_task(GroupId group, bool should_swap);

  template <typename Method>
  Result<typename Method::Response> call(ServerId server, typename Method::Request request,
                                         TrafficClass traffic_class = TrafficClass::kControl) {
    return simulator_.run_task(client_process_, [&] {
      return client_endpoint_->call<Method>(get_data_address(server), request, {1min, traffic_class});
    });
  }
  // Runs `function` in the background on the client.
  void spawn(std::function<Task<>()> function);

  // Receives the pieces that a server has decoded for another, before it sends them.
  std::function<Task<>(ServerId, BufferChain&)> alter_decoded_pieces;
  CodecId codec = CodecId::kReedSolomon;  // Of the stripes that it makes.
  void publish(proto::MapDelta delta);

 private:
  static Address get_data_address(ServerId server) { return fmt::format("server-{}:7001", server); }

  Simulator simulator_;
  SimulatedProcess& control_process_;
  SimulatedProcess& client_process_;
  std::unique_ptr<Transport> control_transport_;
  std::unique_ptr<FakeControlPlane> control_;
  std::unique_ptr<Transport> client_transport_;
  std::unique_ptr<RpcEndpoint> client_endpoint_;
  std::unique_ptr<TaskScope> client_scope_;
  std::vector<Server> servers_;
  StripeId next_stripe_id_ = 1;
  uint64_t next_task_id_ = 1;
};

}  // namespace dcfs::storage
