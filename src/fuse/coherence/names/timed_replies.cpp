#include "fuse/coherence/names/timed_replies.h"

#include <ctime>

#include "client/types/posix_types.h"
#include "client/upgrade/restart_log.h"
#include "fuse/procfs/thread_inspection.h"
#include "runtime/async/executor.h"

namespace dcfs::fuse {
namespace {

// Most threads send their next request sooner, which saves reading /proc.
constexpr Duration kMinInspectionDelay = 2ms;

Duration call_clock_function(int (*function)(clockid_t, timespec*), clockid_t clock) {
  timespec value{};
  DCFS_CHECK(function(clock, &value) == 0);
  return std::chrono::nanoseconds(convert_to_nanoseconds(value));
}

TimePoint read_clock(clockid_t clock) { return TimePoint(call_clock_function(::clock_gettime, clock)); }

client::RestartKey make_key(uint64_t id) { return {client::RestartRecord::kTimedReply, {id}}; }

}  // namespace

std::shared_ptr<TimedReplies::Reply> TimedReplies::add_reply(pid_t thread, NodeId node, Duration timeout) {
  restart_log_.put(make_key(++last_id_), thread, node, int64_t{timeout / 1ns});
  return track_reply(last_id_, thread, node, timeout);
}

std::vector<std::shared_ptr<TimedReplies::Reply>> TimedReplies::recover_replies() {
  std::vector<std::shared_ptr<Reply>> replies;
  for (const auto& record : restart_log_.list_entries(client::RestartRecord::kTimedReply)) {
    pid_t thread = 0;
    NodeId node = 0;
    int64_t timeout_ns = 0;
    record.decode(thread, node, timeout_ns);
    last_id_ = std::max(last_id_, record.ids[0]);
    replies.push_back(track_reply(record.ids[0], thread, node, timeout_ns * 1ns));
  }
  return replies;
}

std::shared_ptr<TimedReplies::Reply> TimedReplies::track_reply(uint64_t id, pid_t thread, NodeId node,
                                                               Duration timeout) {
  const auto erase_reply = [this, id](Reply* reply) {
    restart_log_.erase(make_key(id));
    if (const auto replies = unapplied_replies_.find(reply->thread); replies != unapplied_replies_.end()) {
      std::erase(replies->second, reply);
      if (replies->second.empty()) unapplied_replies_.erase(replies);
    }
    delete reply;
  };
  std::shared_ptr<Reply> reply(new Reply{.thread = thread, .node = node, .timeout = timeout, .send_time = get_time()},
                               erase_reply);
  unapplied_replies_[thread].push_back(reply.get());
  return reply;
}

void TimedReplies::record_request(pid_t thread) {
  const auto replies = unapplied_replies_.extract(thread);
  if (!replies) return;
  for (Reply* reply : replies.mapped()) reply->max_start_time = read_clock(CLOCK_MONOTONIC);
}

// The reply has woken the thread, which does not sleep again before it has set the timeout of an existing entry.
bool TimedReplies::is_applied(Reply& reply) {
  if (!reply.max_start_time && get_time() >= reply.send_time + kMinInspectionDelay) {
    const ThreadStatus status = get_thread_status(reply.thread);
    if (!reply.initial_cpu_time) reply.initial_cpu_time = status.cpu_time;
    if (has_run_since_reply(status, *reply.initial_cpu_time)) record_request(reply.thread);
  }
  return reply.max_start_time.has_value();
}

// The kernel counts in ticks, like the coarse clock. It rounds the timeout up, and includes the last tick.
bool TimedReplies::has_expired(Reply& reply) {
  static const Duration kTickDuration = call_clock_function(::clock_getres, CLOCK_MONOTONIC_COARSE);
  return is_applied(reply) &&
         read_clock(CLOCK_MONOTONIC_COARSE) - reply.timeout - 2 * kTickDuration > reply.max_start_time;
}

}  // namespace dcfs::fuse
