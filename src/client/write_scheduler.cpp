#include "client/write_scheduler.h"

#include <algorithm>

namespace dcfs::client {
namespace {

constexpr Duration kMaxUnsealedAge = 1s;
// The window grows while stripes are stored faster than this, and shrinks while they are slower. It is several times
// what an idle 50 MiB/s drive takes for a piece, so that no drive runs out of work.
constexpr Duration kTargetStoreLatency = 300ms;
constexpr double kMaxWindowGain = 0.5;  // Per round trip.
constexpr uint64_t kMinWindowBytes = 16 * kMiB;
constexpr uint64_t kInitialWindowBytes = 32 * kMiB;
// Enough sealed data to refill the window without a gap. More would only delay sync and recalls.
constexpr uint64_t kMaxBacklogBytes = 16 * kMiB;
constexpr uint64_t kMaxUnadmittedBytes = 32 * kMiB;
// A request queue that advances for this long without waiting for admission counts as drained.
constexpr Duration kQueueDrainTime = 200ms;
// What a small stripe counts for in the window, which thereby bounds the number of requests as well.
constexpr uint64_t kMinStripeCost = 64 * kKiB;

}  // namespace

ByteCharge& ByteCharge::operator=(ByteCharge&& other) noexcept {
  resize(0);
  other.transfer(*this, other.bytes_);
  return *this;
}

void ByteCharge::resize(uint64_t bytes) {
  if (bytes == bytes_) return;
  counter_->bytes += bytes - bytes_;
  if (std::exchange(bytes_, bytes) < bytes) return;
  counter_->last_decrease_time = get_time();
  counter_->decreased.notify_all();
}

void ByteCharge::transfer(ByteCharge& target, uint64_t bytes) {
  DCFS_CHECK(bytes <= bytes_);
  if (counter_ != nullptr) target.counter_ = counter_;
  target.bytes_ += bytes;
  bytes_ -= bytes;
}

WriteReservation& WriteReservation::operator=(WriteReservation&& other) noexcept {
  std::swap(memory_, other.memory_);
  std::swap(credit_, other.credit_);
  std::swap(space_bytes_, other.space_bytes_);

  return *this;
}

WriteReservation::~WriteReservation() {
  if (space_bytes_ > 0) credit_->release(space_bytes_, /*was_stored=*/false);
}

void WriteReservation::transfer(WriteReservation& target, uint64_t bytes) {
  memory_.transfer(target.memory_, bytes);
  transfer_space(target, bytes);
}

void WriteReservation::consume_space() {
  if (space_bytes_ > 0) credit_->release(std::exchange(space_bytes_, 0), /*was_stored=*/true);
}

void WriteReservation::transfer_space(WriteReservation& target, uint64_t bytes) {
  if (bytes == 0) return;
  DCFS_CHECK(bytes <= space_bytes_);
  target.credit_ = credit_;
  target.space_bytes_ += bytes;
  space_bytes_ -= bytes;
}

WriteScheduler::WriteScheduler(StripeWriter& writer, SpaceCredit& credit, StripeIdAllocator& stripe_ids,
                               uint64_t memory_limit)
    : writer_(writer),
      credit_(credit),
      stripe_ids_(stripe_ids),
      memory_limit_(memory_limit),
      window_bytes_(kInitialWindowBytes),
      window_(window_bytes_) {
  tasks_.spawn(seal_old_data());
}

Task<Result<WriteReservation>> WriteScheduler::reserve(uint64_t bytes) {
  const TimePoint start = get_time();
  WriteReservation reservation;
  {
    const ByteCharge unadmitted(unadmitted_, bytes);
    const Semaphore::Permit turn = co_await admission_.acquire();
    DCFS_CO_RETURN_IF_ERROR(co_await wait_for_room(bytes, start));
    reservation.memory_ = {memory_, bytes};
  }
  const Status credit_status = co_await credit_.reserve(bytes);
  if (is_outcome_unknown(credit_status.get_code())) co_return Status(ErrorCode::kIoError, credit_status.to_string());
  DCFS_CO_RETURN_IF_ERROR(credit_status);
  reservation.credit_ = &credit_;
  reservation.space_bytes_ = bytes;
  co_return reservation;
}

Task<> WriteScheduler::wait_for_admission() {
  while (unadmitted_.bytes >= kMaxUnadmittedBytes) {
    co_await admitted_.wait();
    queue_drain_deadline_ = get_time() + kQueueDrainTime;
  }
}

bool WriteScheduler::is_delaying_requests() const {
  // Without stripes in flight, the memory belongs to writes that may themselves be waiting for a hold.
  return unadmitted_.bytes >= kMaxUnadmittedBytes ? sealed_.bytes > 0 : get_time() < queue_drain_deadline_;
}

Task<Status> WriteScheduler::wait_for_room(uint64_t bytes, TimePoint start) {
  while (true) {
    const bool has_memory = memory_.bytes == 0 || memory_.bytes + bytes <= memory_limit_;
    if (has_memory && backlog_.bytes <= kMaxBacklogBytes) co_return Status();
    // Partial stripes are sealed only when the stripes in flight will not free enough.
    while (!has_memory && sealed_.bytes < memory_limit_ / 2 && !unsealed_files_.empty()) seal_oldest_file();
    const TimePoint deadline =
        std::max({start, sealed_.last_decrease_time, backlog_.last_decrease_time}) + kOperationTimeout;
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kIoError, "{} of buffered writes made no progress for {}",
                           format_size(memory_.bytes), format_duration(kOperationTimeout));
    }
    co_await room_changed_.wait_until(deadline);
  }
}

Task<Result<std::vector<StripeWriter::StoredStripe>>> WriteScheduler::store(InodeId inode, BufferChain data) {
  ByteCharge backlog(backlog_, std::max<uint64_t>(get_total_size(data), kMinStripeCost));
  return store_in_window(inode, std::move(data), std::move(backlog));
}

Task<Result<std::vector<StripeWriter::StoredStripe>>> WriteScheduler::store_in_window(InodeId inode, BufferChain data,
                                                                                      ByteCharge backlog) {
  const uint64_t cost = backlog.get_bytes();
  const Semaphore::Permit slot = co_await window_.acquire(cost);
  backlog.resize(0);
  const TimePoint start = get_time();
  auto stripes = co_await writer_.write(std::move(data), [this, inode] { return stripe_ids_.allocate_id(inode); });
  adapt_window(cost, get_time() - start);
  co_return stripes;
}

void WriteScheduler::adapt_window(uint64_t bytes, Duration latency) {
  const double gain =
      std::clamp(1 - to_seconds(latency) / to_seconds(kTargetStoreLatency), -kMaxWindowGain, kMaxWindowGain);
  const bool is_limiting = window_.get_waiter_count() > 0;
  if (gain > 0 && !is_limiting) return;
  const double window = static_cast<double>(window_bytes_) + gain * static_cast<double>(bytes);
  window_bytes_ = static_cast<uint64_t>(std::max<double>(window, kMinWindowBytes));
  window_.set_capacity(window_bytes_);
}

WriteScheduler::UnsealedPosition WriteScheduler::add_unsealed_file(std::function<void()> seal) {
  unsealed_file_added_.notify_all();
  room_changed_.notify_all();
  return unsealed_files_.insert(unsealed_files_.end(), {get_time(), std::move(seal)});
}

Task<> WriteScheduler::seal_old_data() {
  while (true) {
    if (unsealed_files_.empty()) {
      co_await unsealed_file_added_.wait();
    } else if (const TimePoint deadline = unsealed_files_.front().since + kMaxUnsealedAge; get_time() < deadline) {
      co_await sleep_until(deadline);
    } else {
      seal_oldest_file();
    }
  }
}

void WriteScheduler::seal_oldest_file() {
  // The call destroys the list element.
  const std::function<void()> seal = unsealed_files_.front().seal;
  seal();
}

}  // namespace dcfs::client
