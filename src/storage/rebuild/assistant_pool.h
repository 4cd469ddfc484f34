#pragma once

#include <map>
#include <memory>
#include <vector>

#include "storage/rebuild/stripe_range.h"

namespace dcfs::storage {

// A thread or server that decodes ranges for the tasks of the current thread.
struct Assistant {
  std::unique_ptr<RangeDecoder> decoder;
  uint64_t range_size = 0;         // By get_range_charge(). A range has at least one stripe.
  size_t storing_range_count = 0;  // Decoded, but not yet stored.
  size_t late_range_count = 0;     // Still pending. The assistant is paused until they end.
  TimePoint pause_end_time = TimePoint::min();
};

// The assistants of one thread: the server's other threads, and the servers that the manager has assigned to it.
class AssistantPool {
 public:
  // `share` is the thread's fraction of the server's drives.
  AssistantPool(ClusterClient& cluster, SourceLoadTracker& loads, double share);

  void add_thread(std::unique_ptr<RangeDecoder> decoder);
  void remove_threads() { threads_.clear(); }
  void set_servers(const std::vector<ServerId>& servers);

  // Returns an assistant of that locality which can take a range now, or null.
  std::shared_ptr<Assistant> find_assistant(Locality locality) const;
  // True if other servers decode more than this one could. It should then leave them all that they may decode, because
  // each of its own stripes takes several times as much of its link.
  bool has_enough_servers() const;

  // Both count as progress. The first sizes the assistant's next range.
  void record_range(Assistant& assistant, uint64_t size, Duration duration);
  void record_own_stripe(Duration duration);
  // Gives an assistant that has failed no range for some time.
  static void pause_assistant(Assistant& assistant);
  // A range is late once nothing has progressed for much longer than usual. While anything does, the cause may be this
  // server's link, to which a second fetch would add load.
  TimePoint get_late_time(TimePoint start_time) const;

 private:
  ClusterClient& cluster_;
  SourceLoadTracker& loads_;
  const uint64_t max_range_size_;
  std::vector<std::shared_ptr<Assistant>> threads_;
  std::map<ServerId, std::shared_ptr<Assistant>> servers_;
  Duration mean_stripe_duration_{};  // Of the thread's own fetches.
  Duration mean_range_duration_{};
  TimePoint last_progress_time_ = TimePoint::min();
};

}  // namespace dcfs::storage
