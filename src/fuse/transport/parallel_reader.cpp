#include "fuse/transport/parallel_reader.h"

#include <poll.h>
#include <pthread.h>

#include <algorithm>
#include <system_error>

#include "common/log.h"

namespace dcfs::fuse {
namespace {

bool is_readable(int device, Duration timeout = 0ms) {
  pollfd entry{.fd = device, .events = POLLIN};
  return ::poll(&entry, 1, static_cast<int>(timeout / 1ms)) > 0;
}

}  // namespace

ParallelReader::ParallelReader(int device, ReadFunction read_request, Options options)
    : device_(device), read_request_(std::move(read_request)), options_(options) {}

ParallelReader::~ParallelReader() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_all();
  threads_.clear();
}

void ParallelReader::activate() {
  try {
    if (threads_.size() < options_.thread_count) threads_.emplace_back([this] { run_thread(); });
  } catch (const std::system_error& error) {
    DCFS_LOG_DEBUG("cannot start reader thread {}: {}", threads_.size(), error.what());
  }
  const std::scoped_lock lock(mutex_);
  deactivation_time_ = Clock::now() + options_.active_period;
  if (!threads_.empty() && !std::exchange(is_active_, true)) changed_.notify_all();
}

void ParallelReader::deactivate() {
  std::unique_lock lock(mutex_);
  is_active_ = false;
  changed_.wait(
      lock, [this] { return std::ranges::all_of(reads_, [](const Read& read) { return read.result.has_value(); }); });
  notify_loop();
}

bool ParallelReader::is_in_use() {
  const std::scoped_lock lock(mutex_);
  return is_active_ || !reads_.empty();
}

std::optional<ParallelReader::ReadResult> ParallelReader::take_request() {
  const std::scoped_lock lock(mutex_);
  while (!reads_.empty() && reads_.front().result) {
    if (reads_.size() == options_.max_request_count) changed_.notify_all();
    ReadResult result = *std::move(reads_.front().result);
    reads_.pop_front();
    if (result.size >= 0 || result.error_number != EAGAIN) return result;
  }
  return is_active_ || !reads_.empty() ? std::optional(ReadResult()) : std::nullopt;
}

Task<> ParallelReader::wait_for_request() {
  {
    const std::scoped_lock lock(mutex_);
    if (reads_.empty() ? !is_active_ : reads_.front().result.has_value()) co_return;
    is_loop_waiting_ = true;
  }
  co_await request_ready_->wait();
}

std::vector<std::string> ParallelReader::list_requests() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> requests;
  for (const Read& read : reads_) {
    const ReadResult& result = read.result.value();
    if (result.size > 0)
      requests.emplace_back(result.buffer.get_string_view().substr(options_.request_offset, result.size));
  }
  return requests;
}

bool ParallelReader::has_queued_requests() {
  const std::scoped_lock lock(mutex_);
  return !reads_.empty() || is_readable(device_);
}

bool ParallelReader::is_delaying_requests() {
  const std::scoped_lock lock(mutex_);
  if (reads_.empty()) return is_active_ && is_readable(device_);
  return Clock::now() > reads_.front().start_time + options_.max_undelayed_age;
}

void ParallelReader::run_thread() {
  pthread_setname_np(pthread_self(), "dcfs-reader");
  while (true) {
    std::unique_lock start_lock(start_mutex_);
    Read* const read = begin_read();
    if (read == nullptr) return;
    ReadResult result{.buffer = Buffer::allocate(options_.buffer_size)};
    const std::span bytes(reinterpret_cast<char*>(result.buffer.data()), result.buffer.size());
    result.size = read_request_(bytes.subspan(options_.request_offset), [&start_lock] { start_lock.unlock(); });
    result.error_number = errno;
    const size_t used_size = std::max<size_t>(options_.request_offset + std::max<ssize_t>(result.size, 0), kBlockSize);
    if (used_size + options_.max_unused_bytes < bytes.size())
      result.buffer = Buffer::copy_from(result.buffer.get_span().first(used_size));
    finish_read(*read, std::move(result));
  }
}

ParallelReader::Read* ParallelReader::begin_read() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return is_stopping_ || (is_active_ && reads_.size() < options_.max_request_count); });
    if (is_stopping_) return nullptr;
    lock.unlock();
    const bool has_request = is_readable(device_, options_.active_period);
    lock.lock();
    if (Clock::now() >= deactivation_time_) {
      is_active_ = false;
      notify_loop();
    }
    if (is_active_ && has_request) return &reads_.emplace_back();
  }
}

void ParallelReader::finish_read(Read& read, ReadResult result) {
  const std::scoped_lock lock(mutex_);
  read.result = std::move(result);
  if (&read == &reads_.front()) notify_loop();
  if (!is_active_) changed_.notify_all();
}

void ParallelReader::notify_loop() {
  if (std::exchange(is_loop_waiting_, false)) loop_.post([ready = request_ready_] { ready->notify_all(); });
}

}  // namespace dcfs::fuse
