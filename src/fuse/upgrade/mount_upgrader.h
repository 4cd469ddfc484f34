#pragma once

#include "client/file_system.h"
#include "fuse/supervisor/supervisor_process.h"
#include "fuse/transport/channel.h"
#include "fuse/upgrade/inherited_mount.h"
#include "fuse/upgrade/request_gate.h"

namespace dcfs::fuse {

class RequestServer;

struct UpgradeOptions {
  uint64_t lineage_id = 0;            // Of the cluster that the new program must reach.
  Duration dry_run_timeout = 30s;     // The mount serves requests meanwhile.
  Duration quiescence_timeout = 10s;  // For the requests in progress, and the commit of the buffered writes.
  // Until then, deferred requests run in batches. The interval doubles with each batch.
  Duration min_batch_interval = 20ms;
  Duration max_batch_interval = 640ms;
  Duration poll_interval = 1ms;
};

// Replaces the program of a mount's process by execve(2), at a moment when nothing is in progress
// (docs/design/mount.md). After any failure the present program continues.
class MountUpgrader : public Channel::Filter {
 public:
  MountUpgrader(RequestServer& server, FileSystem& file_system, Channel& channel, const SupervisorProcess& supervisor,
                UpgradeOptions options);
  ~MountUpgrader() override { channel_.set_filter(nullptr); }

  // In the new program, once its tables are restored: answers the command, and dispatches the deferred requests.
  void finish_upgrade(const InheritedMount& mount);
  // Fails the upgrade in progress, and all later ones.
  void shut_down();

  bool is_accepting_requests() const override { return !gate_.is_full(); }
  bool try_take_request(std::string_view request) override;
  bool try_take_reply(const fuse_out_header& reply) override { return gate_.try_suppress_reply(reply); }

 private:
  Status start_upgrade(const fuse_in_header& request);
  void fail_upgrade(const Status& cause);
  // These two return only on failure.
  Task<Status> run_upgrade(UniqueDescriptor executable);
  Status replace_program(int executable);
  Task<> report_failure(Task<Status> upgrade);

  RequestServer& server_;
  FileSystem& file_system_;
  Channel& channel_;
  const SupervisorProcess& supervisor_;
  const UpgradeOptions options_;
  RequestGate gate_;
  uint64_t request_id_ = 0;  // Of the upgrade in progress, or 0.
  bool is_shut_down_ = false;
  TaskScope tasks_;
};

}  // namespace dcfs::fuse
