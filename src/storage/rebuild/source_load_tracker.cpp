#include "storage/rebuild/source_load_tracker.h"

#include <algorithm>
#include <cmath>

namespace dcfs::storage {
namespace {

// A drive that is avoided sends no new reports, so the last one has to fade for the drive to be tried again.
constexpr Duration kQueueDelayHalfLife = 4s;
constexpr int kAveragedReadCount = 16;

}  // namespace

SourceLoadTracker::PendingRead::PendingRead(SourceLoadTracker& tracker, DriveId drive, uint64_t byte_count)
    : tracker_(tracker), source_(tracker.get_source(drive)), byte_count_(byte_count) {
  const std::lock_guard lock(source_.mutex);
  start_time_ = source_.start_times.insert(get_time());
  source_.pending_bytes += byte_count_;
}

SourceLoadTracker::PendingRead::~PendingRead() {
  const std::lock_guard lock(source_.mutex);
  source_.queue_delay = queue_delay_.value_or(std::max(source_.queue_delay, get_time() - *start_time_));
  source_.queue_delay_time = get_time();
  source_.pending_bytes -= byte_count_;
  source_.start_times.erase(start_time_);
}

void SourceLoadTracker::PendingRead::record_reply(Duration queue_delay, uint64_t bandwidth) {
  queue_delay_ = queue_delay;
  Duration& mean = tracker_.mean_read_time_;
  mean += (get_time() - *start_time_ - mean) / (mean == 0s ? 1 : kAveragedReadCount);
  const std::lock_guard lock(source_.mutex);
  if (bandwidth > 0) source_.bandwidth = tracker_.table_.last_bandwidth_ = bandwidth;
}

double SourceLoadTracker::estimate_wait_seconds(DriveId drive) const {
  Source& source = get_source(drive);
  const std::lock_guard lock(source.mutex);
  const TimePoint now = get_time();
  const double half_life_count = to_seconds(now - source.queue_delay_time) / to_seconds(kQueueDelayHalfLife);
  const double reported_seconds = to_seconds(source.queue_delay) * std::exp2(-half_life_count);
  // A drive that has stalled reports nothing, but its oldest read keeps ageing.
  const double waited_seconds = source.start_times.empty() ? 0 : to_seconds(now - *source.start_times.begin());
  return std::max(reported_seconds, waited_seconds) +
         static_cast<double>(source.pending_bytes) /
             static_cast<double>(source.bandwidth > 0 ? source.bandwidth : table_.last_bandwidth_.load());
}

SourceLoadTracker::Source& SourceLoadTracker::get_source(DriveId drive) const {
  Source*& source = known_sources_[drive];
  if (source == nullptr) {
    const std::lock_guard lock(table_.mutex_);
    source = &table_.sources_[drive];
  }
  return *source;
}

size_t SourceLoadTracker::count_drives_pending_since(TimePoint time) const {
  return std::ranges::count_if(known_sources_, [&](const auto& entry) {
    const std::lock_guard lock(entry.second->mutex);
    return !entry.second->start_times.empty() && *entry.second->start_times.begin() <= time;
  });
}

}  // namespace dcfs::storage
