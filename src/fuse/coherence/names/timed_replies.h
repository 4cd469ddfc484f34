#pragma once

#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "common/units.h"
#include "fuse/coherence/names/directory_nodes.h"

namespace dcfs::fuse {

// Tracks when the timeouts in replies end. The kernel starts one when the calling thread next runs, however late.
class TimedReplies {
 public:
  struct Reply {
    pid_t thread = 0;
    NodeId node = 0;
    Duration timeout{};
    TimePoint send_time;
    std::optional<TimePoint> max_start_time;   // Of the timeout, on CLOCK_MONOTONIC. Set once the reply is applied.
    std::optional<Duration> initial_cpu_time;  // Of the thread, at its first inspection.
  };

  explicit TimedReplies(client::RestartLog& restart_log) : restart_log_(restart_log) {}

  // Call it just before the reply. The restart log has the result until it is destroyed, which must precede the
  // destruction of this object.
  std::shared_ptr<Reply> add_reply(pid_t thread, NodeId node, Duration timeout);
  // Returns the replies of the previous program of the mount.
  std::vector<std::shared_ptr<Reply>> recover_replies();

  // For a synchronous request, which shows that `thread` has applied its earlier replies.
  void record_request(pid_t thread);
  bool is_applied(Reply& reply);
  bool has_expired(Reply& reply);

 private:
  std::shared_ptr<Reply> track_reply(uint64_t id, pid_t thread, NodeId node, Duration timeout);

  client::RestartLog& restart_log_;
  uint64_t last_id_ = 0;
  std::unordered_map<pid_t, std::vector<Reply*>> unapplied_replies_;
};

}  // namespace dcfs::fuse
