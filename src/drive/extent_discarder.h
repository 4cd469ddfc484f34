#pragma once

#include <boost/icl/interval_set.hpp>
#include <optional>

#include "drive/scheduled_device.h"

namespace dcfs::drive {

// Discards the free extents of a flash device in the background, so that its controller does not keep copying their
// contents. An extent stays available to the allocator meanwhile, so a discard never causes kNoSpace.
class ExtentDiscarder {
 public:
  struct Options {
    // Lets adjacent extents merge, or be allocated again, before the first discard of a series.
    Duration start_delay = 1s;
    // The pause after a discard, as a multiple of its duration.
    int pause_factor = 9;
    uint64_t max_block_count = 256 * kMiB / kBlockSize;
  };

  ExtentDiscarder(ScheduledDevice& device, Options options);

  // No durable record may refer to `extent`, and no I/O on it may be in flight.
  void add_free_extent(Extent extent);
  // Call it when `extents` are allocated, before the next suspension.
  void remove_extents(const ExtentList& extents);
  // Returns once no discard that began before remove_extents() is in flight in `extents`. Only then write to them.
  Task<> wait_for_discard(const ExtentList& extents);
  bool is_idle() const { return pending_blocks_.empty() && !in_flight_extent_; }

 private:
  Task<> run_discard_loop();

  ScheduledDevice& device_;
  const Options options_;
  boost::icl::interval_set<uint64_t> pending_blocks_;
  std::optional<Extent> in_flight_extent_;
  Condition extent_added_;
  Condition discard_ended_;
  TaskScope scope_;
};

}  // namespace dcfs::drive
