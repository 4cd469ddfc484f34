#include "drive/extent_discarder.h"

#include <algorithm>

#include "drive/extent_interval.h"

namespace dcfs::drive {

ExtentDiscarder::ExtentDiscarder(ScheduledDevice& device, Options options) : device_(device), options_(options) {
  scope_.spawn(run_discard_loop());
}

void ExtentDiscarder::add_free_extent(Extent extent) {
  pending_blocks_ += to_interval(extent);
  extent_added_.notify_all();
}

void ExtentDiscarder::remove_extents(const ExtentList& extents) {
  for (const Extent& extent : extents) pending_blocks_ -= to_interval(extent);
}

Task<> ExtentDiscarder::wait_for_discard(const ExtentList& extents) {
  const auto has_discard = [this](const Extent& extent) {
    return in_flight_extent_ && boost::icl::intersects(to_interval(*in_flight_extent_), to_interval(extent));
  };
  while (std::ranges::any_of(extents, has_discard)) co_await discard_ended_.wait();
}

Task<> ExtentDiscarder::run_discard_loop() {
  while (true) {
    while (pending_blocks_.empty()) co_await extent_added_.wait();
    co_await sleep_for(options_.start_delay);
    while (!pending_blocks_.empty()) {
      // The allocator takes the start of a free extent, so a discard of its end rarely delays a write.
      const auto last = *pending_blocks_.rbegin();
      const uint64_t block_count = std::min(options_.max_block_count, boost::icl::length(last));
      in_flight_extent_ = Extent{boost::icl::last_next(last) - block_count, block_count};
      pending_blocks_ -= to_interval(*in_flight_extent_);
      const TimePoint start_time = get_time();
      // A discard that times out sets the device's failure, so no write follows it. Other errors are harmless.
      std::ignore = co_await device_.discard({*in_flight_extent_});
      in_flight_extent_.reset();
      discard_ended_.notify_all();
      if (!device_.get_failure().is_ok()) co_return;
      co_await sleep_for(options_.pause_factor * (get_time() - start_time));
    }
  }
}

}  // namespace dcfs::drive
