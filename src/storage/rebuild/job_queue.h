#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <numeric>

#include "storage/rebuild/stripe_range.h"
#include "storage/rebuild/task_plan.h"

namespace dcfs::storage {

// The localities of the jobs that a decoder takes.
struct LocalityRange {
  Locality min = Locality::kThread;
  Locality max = Locality::kCluster;
};

// The jobs of a task that are yet to start. Those that fewer decoders may take come first, so that any assistant can
// share the end of the task.
class JobQueue {
 public:
  void push_back(const StripeJob& job, Locality locality) { get_jobs(locality).push_back(&job); }
  void push_front(const StripeJob& job, Locality locality) { get_jobs(locality).push_front(&job); }

  size_t get_size() const {
    return std::transform_reduce(jobs_.begin(), jobs_.end(), size_t{0}, std::plus{}, std::ranges::size);
  }
  // Returns null if there is none.
  const StripeJob* find_next_job(LocalityRange localities) const {
    for (auto index = static_cast<size_t>(localities.min); index <= static_cast<size_t>(localities.max); ++index) {
      if (!jobs_[index].empty()) return jobs_[index].front();
    }
    return nullptr;
  }

  // Returns false if `job` is not in the queue. It takes constant time for a result of find_next_job().
  bool remove_job(const StripeJob& job) {
    for (std::deque<const StripeJob*>& jobs : jobs_) {
      if (jobs.empty() || jobs.front() != &job) continue;
      jobs.pop_front();
      return true;
    }
    return std::ranges::any_of(jobs_, [&](std::deque<const StripeJob*>& jobs) { return std::erase(jobs, &job) > 0; });
  }

 private:
  std::deque<const StripeJob*>& get_jobs(Locality locality) { return jobs_[static_cast<size_t>(locality)]; }

  std::array<std::deque<const StripeJob*>, kLocalityCount> jobs_;
};

}  // namespace dcfs::storage
