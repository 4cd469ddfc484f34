#pragma once

#include <deque>
#include <unordered_map>

#include "cluster/cluster_client.h"
#include "proto/metadata.pb.h"

namespace dcfs {

// Combines the renewals, and the polls for recalls, that the clients of one relay send to one shard.
class SessionRelay {
 public:
  SessionRelay(ClusterClient& cluster, ServerId relay_id, ShardId shard);

  // Both return the serialized response.
  Task<Result<std::string>> renew_session(proto::RenewSession::Request request, Duration timeout);
  // The poll waits here, and goes to the leader only once that has reported a recall for the session.
  Task<Result<std::string>> wait_for_recalls(proto::WaitForRecalls::Request request);

 private:
  struct QueuedRenewal {
    SessionId session_id = 0;
    std::string request;
    Future<Result<std::string>> response;
  };

  Task<> send_batches();
  Task<> send_batch(std::vector<QueuedRenewal> batch);
  // Runs while any poll waits.
  Task<> poll_recalled_sessions();
  void record_recall(SessionId session_id);
  size_t get_server_count() const;

  ClusterClient& cluster_;
  const ServerId relay_id_;
  const ShardId shard_;

  std::deque<QueuedRenewal> queued_renewals_;
  TimePoint batch_deadline_ = TimePoint::max();
  Condition batch_deadline_changed_;

  std::unordered_multimap<SessionId, Condition*> waiting_polls_;
  std::unordered_map<SessionId, TimePoint> recall_times_;  // Of the recalls that no poll has fetched yet.
  TimePoint next_pruning_time_ = TimePoint::min();
  Semaphore forwarded_polls_{1};

  TaskScope poll_task_;
  TaskScope batch_tasks_;
};

}  // namespace dcfs
