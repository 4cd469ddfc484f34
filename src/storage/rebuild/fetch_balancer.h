#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "storage/rebuild/stripe_fetch.h"
#include "storage/rebuild/transfer_scheduler.h"

namespace dcfs::storage {

struct FetchedStripe {
  std::vector<PieceRange> pieces;
  Duration median_read_time{};
};

// Starts a StripeFetch on the calling thread. It ends with kInterrupted if `scheduler`, which belongs to that thread,
// suspends its traffic class.
Task<Result<FetchedStripe>> start_preemptible_fetch(ClusterClient& cluster, SourceLoadTracker& loads,
                                                    TransferScheduler& scheduler, FetchRequest request);

// Spreads the fetches of a server's tasks over its data threads. Receiving and decoding are most of a rebuild's
// processor time, and the threads differ in their drives, their tasks and their other load. Thread-safe.
class FetchBalancer {
 public:
  // `is_local` is true if `thread_index` is the calling thread.
  using StartFunction =
      std::function<Task<Result<FetchedStripe>>(size_t thread_index, bool is_local, FetchRequest request)>;

  FetchBalancer(size_t thread_count, StartFunction start_on_thread);

  // Runs the fetch on the thread `own_index`, unless another has clearly fewer.
  Task<Result<FetchedStripe>> start_fetch(size_t own_index, FetchRequest request);

 private:
  const StartFunction start_on_thread_;
  std::vector<std::atomic<int>> fetch_counts_;  // By thread index.
};

}  // namespace dcfs::storage
