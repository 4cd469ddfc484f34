#pragma once

#include "storage/drive_set.h"

namespace dcfs::storage {

// Reports the drives and their changed slots to the manager, and passes its replies on to the drive set.
class HeartbeatSender {
 public:
  HeartbeatSender(ClusterClient& cluster, const StorageOptions& options, DriveSet& drives);

 private:
  Task<> send_heartbeats();
  // Returns true if the manager replied and is still waiting for slots, so that the next one is due at once.
  Task<bool> send_heartbeat();
  Task<> decay_client_reads();

  proto::Heartbeat::Request build_request(bool has_slots);
  Duration get_down_timeout() const;
  bool is_cluster_large() const;
  void apply_response(const proto::Heartbeat::Response& response);
  void mark_slots_of_changed_groups();
  void mark_reported_slots_changed(const proto::Heartbeat::Request& request);
  bool has_changed_slots() const;

  ClusterClient& cluster_;
  const StorageOptions& options_;
  DriveSet& drives_;
  uint64_t last_sequence_ = 0;
  uint64_t report_id_ = 0;
  uint64_t completed_report_id_ = 0;
  uint32_t unanswered_count_ = 0;
  uint64_t scanned_epoch_ = 0;
  TimePoint report_pause_end_ = TimePoint::min();
  TaskScope scope_;
};

}  // namespace dcfs::storage
