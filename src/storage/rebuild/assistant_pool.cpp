#include "storage/rebuild/assistant_pool.h"

#include <algorithm>

#include "common/timeouts.h"
#include "storage/drives/drive_directory.h"
#include "storage/rebuild/remote_decoder.h"

namespace dcfs::storage {
namespace {

constexpr Duration kMinTargetRangeDuration = 250ms;
constexpr Duration kAssistantPause = timeouts::kCallTimeout;
// With more, a slow drive holds its assistant back.
constexpr size_t kMaxStoringRangeCount = 3;
constexpr int kLateRangeFactor = 2;
constexpr int kAveragedDurationCount = 8;
constexpr int kEnoughServerCount = 2;

void add_duration(Duration& mean, Duration duration) {
  mean += (duration - mean) / (mean == 0s ? 1 : kAveragedDurationCount);
}

bool is_paused(const Assistant& assistant) {
  return assistant.late_range_count > 0 || get_time() < assistant.pause_end_time;
}

}  // namespace

AssistantPool::AssistantPool(ClusterClient& cluster, SourceLoadTracker& loads, double share)
    : cluster_(cluster), loads_(loads), max_range_size_(scale_limit(kMaxRangeSize, share)) {}

void AssistantPool::add_thread(std::unique_ptr<RangeDecoder> decoder) {
  threads_.push_back(std::make_shared<Assistant>(std::move(decoder)));
}

void AssistantPool::set_servers(const std::vector<ServerId>& servers) {
  std::erase_if(servers_, [&](const auto& entry) { return std::ranges::count(servers, entry.first) == 0; });
  for (const ServerId id : servers) {
    if (!servers_.contains(id))
      servers_[id] = std::make_shared<Assistant>(std::make_unique<RemoteDecoder>(cluster_, loads_, id));
  }
}

std::shared_ptr<Assistant> AssistantPool::find_assistant(Locality locality) const {
  std::vector<std::shared_ptr<Assistant>> candidates;
  const auto add_candidate = [&](const std::shared_ptr<Assistant>& assistant) {
    if (assistant->decoder->has_capacity() && assistant->storing_range_count < kMaxStoringRangeCount &&
        !is_paused(*assistant))
      candidates.push_back(assistant);
  };
  if (locality == Locality::kServer) {
    std::ranges::for_each(threads_, add_candidate);
  } else {
    for (const auto& [id, assistant] : servers_) add_candidate(assistant);
  }
  return candidates.empty() ? nullptr : candidates[get_random()() % candidates.size()];
}

bool AssistantPool::has_enough_servers() const {
  return std::ranges::count_if(servers_, [](const auto& entry) { return !is_paused(*entry.second); }) >=
         kEnoughServerCount;
}

// A result waits in the same queues as the thread's own reads, so a range must outlast those to keep its assistant
// busy.
void AssistantPool::record_range(Assistant& assistant, uint64_t size, Duration duration) {
  const Duration target = std::max(kMinTargetRangeDuration, 2 * mean_stripe_duration_);
  const double factor = std::min(2.0, to_seconds(target) / to_seconds(std::max<Duration>(duration, 1us)));
  assistant.range_size = std::min(max_range_size_, static_cast<uint64_t>(factor * static_cast<double>(size)));
  add_duration(mean_range_duration_, duration);
  last_progress_time_ = get_time();
}

void AssistantPool::record_own_stripe(Duration duration) {
  add_duration(mean_stripe_duration_, duration);
  last_progress_time_ = get_time();
}

void AssistantPool::pause_assistant(Assistant& assistant) { assistant.pause_end_time = get_time() + kAssistantPause; }

TimePoint AssistantPool::get_late_time(TimePoint start_time) const {
  return std::max(start_time, last_progress_time_) +
         kLateRangeFactor * std::max(mean_stripe_duration_, mean_range_duration_) + timeouts::kStallTimeout;
}

}  // namespace dcfs::storage
