#include "bench/open_loop_readers.h"

#include <fcntl.h>

#include <algorithm>
#include <cmath>

#include "common/buffer.h"

namespace dcfs::bench {
namespace {

constexpr double kZipfExponent = 0.99;
// There are enough threads to keep the schedule while every read takes this long.
constexpr double kCoveredLatencySeconds = 0.5;
constexpr size_t kMinThreadCount = 8;
constexpr size_t kMaxThreadCount = 512;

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
  threads_.resize(std::clamp<size_t>(reads_per_second * kCoveredLatencySeconds, kMinThreadCount, kMaxThreadCount));
  for (std::jthread& thread : threads_) {
    thread = std::jthread([this](const std::stop_token& stop_token) { issue_reads(stop_token); });
  }
}

std::vector<ReadSample> OpenLoopReaders::stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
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

void OpenLoopReaders::issue_reads(const std::stop_token& stop_token) {
  const Buffer buffer = Buffer::allocate_zeroed(read_size_);
  while (!stop_token.stop_requested() && !run_.is_aborted()) {
    const Request request = draw_request();
    run_.sleep_until(request.scheduled_time);
    run_.record(read_and_verify(descriptors_[request.mount_index][request.file_index].get(), files_, request.file_index,
                                request.offset, buffer.get_span()));
    const double latency = run_.get_seconds() - request.scheduled_time;
    const std::lock_guard lock(mutex_);
    samples_.push_back({request.scheduled_time, latency});
  }
}

}  // namespace dcfs::bench
