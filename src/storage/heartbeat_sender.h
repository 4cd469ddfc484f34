#pragma once

#include <set>
#include <string>

#include "cluster/health/listener_prober.h"
#include "storage/activity_meter.h"
#include "storage/drive_thread.h"
#include "storage/slot_reporter.h"

namespace dcfs::storage {

class GroupTaskWorker;

// Tells the manager that the server is alive and how its drives and tasks are, and passes the replies on to the drive
// sets and the slot reporter.
class HeartbeatSender {
 public:
  // A notification of `drive_state_change` sends the next heartbeat early.
  HeartbeatSender(ClusterClient& cluster, const StorageOptions& options, DriveThreads& threads,
                  Condition& drive_state_change, const GroupTaskWorker& worker);

 private:
  Task<> send_heartbeats();
  // Sets `outcome` when the call ends. The call sends no request after `retry_timeout`, but still takes a late reply.
  Task<> call_manager(proto::Heartbeat::Request request, TimePoint request_time, Duration retry_timeout,
                      Future<Status> outcome);
  // Logs each distinct cause once per outage.
  Task<> log_failure(Status failure);
  // Also renews `working_drives_`.
  Task<proto::Heartbeat::Request> build_request();
  void apply_response(const proto::Heartbeat::Response& response, const HeartbeatReply& reply);
  std::vector<SlotReporter::Drive> list_working_drives();

  ClusterClient& cluster_;
  const StorageOptions& options_;
  DriveThreads& threads_;
  Condition& drive_state_change_;
  const GroupTaskWorker& worker_;
  uint64_t last_sequence_ = 0;
  uint64_t last_answered_sequence_ = 0;
  uint64_t report_id_ = 0;
  uint64_t replaced_incarnation_ = 0;
  uint32_t unanswered_count_ = 0;
  std::set<std::string> logged_failures_;
  // By format id, as of the last heartbeat.
  std::map<uint64_t, std::shared_ptr<SlotUsageTable>> working_drives_;
  ActivityMeter activity_meter_{get_time(), options_.read_processor_times()};
  SlotReporter slot_reporter_;
  ListenerProber prober_{cluster_, options_.server.id()};
  TaskScope scope_;
};

}  // namespace dcfs::storage
