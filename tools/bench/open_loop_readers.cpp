#include "bench/open_loop_readers.h"

#include <fcntl.h>

#include <algorithm>
#include <cmath>

#include "common/buffer.h"

namespace dcfs::bench {
namespace {

constexpr double kZipfExponent = 0.99;
// The first threads keep the schedule while every read takes this long. More start when nearly all are reading.
constexpr double kCoveredLatencySeconds = 0.5;
constexpr size_t kMinIdleThreadCount = 8;
constexpr size_t kMaxInitialThreadCount = 512;
constexpr size_t kMaxThreadCount = 4096;

}  // namespace

OpenLoopReaders::OpenLoopReaders(RunState& run, FileSet files, const MountList& mounts, uint64_t read_size,
                                 double reads_per_second)
    : run_(run),
      files_(std::move(files)),
      read_size_(read_size),
      random_(files_.seed),
      gap_distribution_(reads_per_second) {
  std::vector<double> weights(files_.file_count);
  for (size_t rank = 0; rank < weights.size(); ++rank) weights[rank] = std::pow(rank + 1, -kZipfExponent);
  std::ranges::shuffle(weights, random_);
  file_distribution_ = {weights.begin(), weights.end()};

  for (const auto& mount : mounts) {
    auto& descriptors = descriptors_.emplace_back();
    for (size_t index = 0; index < files_.file_count; ++index) {
      auto descriptor = open_descriptor(files_.get_path(mount, index), O_RDONLY | O_DIRECT);
      run_.record(descriptor.get_status());
      if (!descriptor.is_ok()) return;
      descriptors.push_back(*std::move(descriptor));
    }
  }
  last_scheduled_time_ = run_.get_seconds();
  const size_t thread_count =
      std::clamp<size_t>(reads_per_second * kCoveredLatencySeconds, kMinIdleThreadCount, kMaxInitialThreadCount);
  const std::lock_guard lock(mutex_);
  while (threads_.size() < thread_count) threads_.emplace_back([this] { issue_reads(); });
}

std::vector<ReadSample> OpenLoopReaders::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  threads_.clear();
  descriptors_.clear();
  return std::move(samples_);
}

OpenLoopReaders::Request OpenLoopReaders::draw_request() {
  const std::lock_guard lock(mutex_);
  last_scheduled_time_ += gap_distribution_(random_);
  return {.scheduled_time = last_scheduled_time_,
          .mount_index = random_() % descriptors_.size(),
          .file_index = file_distribution_(random_),
          .offset = random_() % (files_.file_size / read_size_) * read_size_};
}

void OpenLoopReaders::begin_read() {
  const std::lock_guard lock(mutex_);
  ++reading_count_;
  if (!is_stopped_ && threads_.size() < std::min(reading_count_ + kMinIdleThreadCount, kMaxThreadCount)) {
    threads_.emplace_back([this] { issue_reads(); });
  }
}

void OpenLoopReaders::issue_reads() {
  const Buffer buffer = Buffer::allocate_zeroed(read_size_);
  while (!is_stopped_ && !run_.is_aborted()) {
    const Request request = draw_request();
    run_.sleep_until(request.scheduled_time);
    begin_read();
    run_.record(read_and_verify(descriptors_[request.mount_index][request.file_index].get(), files_, request.file_index,
                                request.offset, buffer.get_span()));
    const double latency = run_.get_seconds() - request.scheduled_time;
    const std::lock_guard lock(mutex_);
    --reading_count_;
    samples_.push_back({request.scheduled_time, latency});
  }
}

}  // namespace dcfs::bench
