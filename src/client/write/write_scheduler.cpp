#include "client/write/write_scheduler.h"

#include <algorithm>

#include "common/timeouts.h"

namespace dcfs::client {
namespace {

constexpr Duration kMaxUnsealedAge = 1s;
constexpr uint64_t kMinWindowBytes = 8 * kMiB;  // One full stripe.
// Enough sealed data to refill the window without a gap. More would only delay sync and recalls.
constexpr uint64_t kMaxBacklogBytes = 16 * kMiB;
constexpr uint64_t kMaxUnadmittedBytes = 32 * kMiB;
// The fraction of the memory limit that may be used beyond it: by writes that wait for admission, and by the files of
// valid sessions while expired ones keep the rest.
constexpr uint64_t kExcessMemoryDivisor = 8;
// A request queue that advances for this long without waiting for admission counts as drained.
constexpr Duration kQueueDrainTime = 200ms;
// A released writer that sends nothing for this long has finished.
constexpr Duration kExpectedWriteLifetime = kQueueDrainTime / 4;
// What a small stripe counts for in the window, which thereby bounds the number of requests as well.
constexpr uint64_t kMinStripeCost = 64 * kKiB;

using SessionCounters = std::map<const ShardSession*, ByteCharge::Counter>;

uint64_t sum_bytes(const SessionCounters& counters) {
  uint64_t bytes = 0;
  for (const auto& [session, counter] : counters) bytes += counter.bytes;
  return bytes;
}

uint64_t sum_bytes_of_valid_sessions(const SessionCounters& counters) {
  uint64_t bytes = 0;
  for (const auto& [session, counter] : counters) bytes += counter.bytes > 0 && session->is_valid() ? counter.bytes : 0;
  return bytes;
}

// Full drives are not an outage, so their error is not postponed.
Duration get_stall_timeout(const StripeWriter& writer) {
  const bool are_drives_full = writer.get_progress().last_failure.get_code() == ErrorCode::kNoSpace;
  return timeouts::kNoProgressTimeout + (are_drives_full ? 0s : writer.get_monitor().get_timeout_extension());
}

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
  std::swap(raw_bytes_, other.raw_bytes_);
  std::swap(uncommitted_store_, other.uncommitted_store_);
  return *this;
}

WriteReservation::~WriteReservation() {
  consume_space(0);
  if (uncommitted_store_) credit_->remove_uncommitted_store(*uncommitted_store_);
}

void WriteReservation::transfer(WriteReservation& target, uint64_t bytes) {
  memory_.transfer(target.memory_, bytes);
  transfer_space(target, bytes);
}

void WriteReservation::consume_space(uint64_t raw_bytes) {
  if (std::exchange(space_bytes_, 0) > 0) credit_->release(std::exchange(raw_bytes_, 0), raw_bytes);
}

void WriteReservation::record_uncommitted_store(uint64_t raw_bytes) {
  if (credit_ == nullptr) return;
  if (uncommitted_store_) {
    credit_->remove_uncommitted_store(*uncommitted_store_);
    credit_->release(/*raw_bytes=*/0, raw_bytes);
  }
  consume_space(raw_bytes);
  uncommitted_store_ = credit_->add_uncommitted_store(raw_bytes);
}

void WriteReservation::transfer_space(WriteReservation& target, uint64_t bytes) {
  bytes = std::min(bytes, space_bytes_);  // A write-back can have none.
  if (bytes == 0) return;
  target.credit_ = credit_;
  target.resize_space(target.space_bytes_ + bytes);
  resize_space(space_bytes_ - bytes);
}

void WriteReservation::resize_space(uint64_t bytes) {
  space_bytes_ = bytes;
  const uint64_t raw_bytes = bytes == 0 ? 0 : credit_->estimate_raw_bytes(bytes);
  credit_->resize_reservation(std::exchange(raw_bytes_, raw_bytes), raw_bytes);
}

WriteScheduler::WriteScheduler(StripeWriter& writer, SpaceCredit& credit, StripeIdAllocator& stripe_ids,
                               const SessionTable& sessions, uint64_t memory_limit)
    : writer_(writer),
      credit_(credit),
      stripe_ids_(stripe_ids),
      sessions_(sessions),
      memory_limit_(memory_limit),
      window_(kMinWindowBytes, memory_limit),
      small_stripe_window_(2 * kMinWindowBytes) {
  tasks_.spawn(seal_old_data());
}

// A writer whose shard does not answer waits outside the queue, which the writers of other shards need.
Task<Status> WriteScheduler::admit(ShardSession& session, uint64_t bytes, WriteReservation& reservation) {
  const TimePoint start = get_time();
  consume_expected_writes(bytes);
  while (true) {
    const Status status = co_await try_admit(session, bytes, start, reservation);
    if (status.get_code() != ErrorCode::kWouldBlock) co_return status;
    const ByteCharge unadmitted(unadmitted_, bytes);
    const ByteCharge stalled(stalled_, bytes);
    DCFS_CO_RETURN_IF_ERROR(co_await session.wait_until_valid(get_time() + kOperationTimeout));
  }
}

Task<Status> WriteScheduler::try_admit(const ShardSession& session, uint64_t bytes, TimePoint start,
                                       WriteReservation& reservation) {
  if (stall_time_ > get_progress_time()) co_return make_stall_error();
  const ByteCharge unadmitted(unadmitted_, bytes);
  const Semaphore::Permit turn = co_await admission_.acquire();
  DCFS_CO_RETURN_IF_ERROR(co_await wait_for_memory(session, bytes, start));
  charge_memory(session, bytes).transfer(reservation.memory_, bytes);
  co_return Status();
}

Task<Status> WriteScheduler::admit_lock_owner(const ShardSession& session, uint64_t bytes,
                                              WriteReservation& reservation) {
  const TimePoint start = get_time();
  while (stall_time_ <= get_progress_time() && !make_memory_available(bytes, memory_limit_) &&
         count_draining_bytes() > 0) {
    DCFS_CO_RETURN_IF_ERROR(check_progress(start));
    co_await capacity_changed_.wait_until(get_time() + timeouts::kProgressCheckInterval);
  }
  co_return admit_at_once(session, bytes, reservation);
}

Status WriteScheduler::admit_at_once(const ShardSession& session, uint64_t bytes, WriteReservation& reservation) {
  consume_expected_writes(bytes);
  if (stall_time_ > get_progress_time()) return make_stall_error();
  charge_memory(session, bytes).transfer(reservation.memory_, bytes);
  return {};
}

Task<Status> WriteScheduler::reserve_space(uint64_t bytes, TimePoint deadline, WriteReservation& reservation) {
  const uint64_t raw_bytes = credit_.estimate_raw_bytes(bytes);
  const Status credit_status = co_await credit_.reserve(raw_bytes, deadline);
  if (is_outcome_unknown(credit_status.get_code())) co_return Status(ErrorCode::kIoError, credit_status.to_string());
  DCFS_CO_RETURN_IF_ERROR(credit_status);
  reservation.credit_ = &credit_;
  reservation.space_bytes_ = bytes;
  reservation.raw_bytes_ = raw_bytes;
  co_return Status();
}

Task<WriteReservation> WriteScheduler::reserve_memory(const ShardSession& session, uint64_t bytes) {
  WriteReservation reservation;
  consume_expected_writes(bytes);
  if ((co_await try_admit(session, bytes, get_time(), reservation)).is_ok()) co_return reservation;
  while (!(co_await wait_for_memory(session, bytes, get_time())).is_ok()) {
    co_await capacity_changed_.wait_until(get_time() + timeouts::kProgressCheckInterval);
  }
  reservation.memory_ = charge_memory(session, bytes);
  co_return reservation;
}

Task<> WriteScheduler::wait_for_admission() {
  while (is_admission_queue_full()) {
    co_await capacity_changed_.wait_until(get_time() + timeouts::kProgressCheckInterval);
    queue_drain_deadline_ = get_time() + kQueueDrainTime;
  }
}

// Without draining data, the memory may be freed only by a later request, so a small limit must not stop them sooner.
// Nor must the writes that wait for one shard stop the requests for the others.
bool WriteScheduler::is_admission_queue_full() const {
  const bool omits_stalled_writes = stalled_.bytes > 0 && sessions_.get_next_expiry_time() != TimePoint::max();
  const uint64_t bytes = unadmitted_.bytes - (omits_stalled_writes ? stalled_.bytes : 0);
  return bytes >= kMaxUnadmittedBytes || (bytes >= memory_limit_ / kExcessMemoryDivisor && count_draining_bytes() > 0);
}

bool WriteScheduler::is_delaying_requests() const {
  // Without stripes in flight, the memory belongs to writes that may themselves be waiting for a range lock.
  return is_admission_queue_full() ? count_sealed_bytes() > 0 : get_time() < queue_drain_deadline_;
}

Task<Status> WriteScheduler::wait_for_memory(const ShardSession& session, uint64_t bytes, TimePoint start) {
  while (!make_memory_available(bytes, memory_limit_)) {
    if (!session.is_valid()) co_return Status(ErrorCode::kWouldBlock, "the session has expired");
    const uint64_t used_bytes = sum_bytes_of_valid_sessions(memory_);
    if (used_bytes == 0 || used_bytes + bytes <= memory_limit_ / kExcessMemoryDivisor) break;
    DCFS_CO_RETURN_IF_ERROR(check_progress(start));
    co_await capacity_changed_.wait_until(get_time() + timeouts::kProgressCheckInterval);
  }
  co_return Status();
}

ByteCharge WriteScheduler::charge_memory(const ShardSession& session, uint64_t bytes) {
  return {memory_.try_emplace(&session, ByteCharge::Counter{capacity_changed_}).first->second, bytes};
}

bool WriteScheduler::make_memory_available(uint64_t bytes, uint64_t limit) {
  if (const uint64_t used_bytes = sum_bytes(memory_); used_bytes == 0 || used_bytes + bytes <= limit) return true;
  while (count_draining_bytes() < limit / 2 && !unsealed_files_.empty()) seal_oldest_file();
  return false;
}

Task<> WriteScheduler::pace_writer(uint64_t bytes) {
  if (pacing_turn_.get_used_units() == 0 && may_release_writer(bytes)) co_return;
  const TimePoint start = get_time();
  const Semaphore::Permit turn = co_await pacing_turn_.acquire();
  while (!may_release_writer(bytes)) {
    if (!check_progress(start).is_ok()) {
      stall_time_ = get_time();
      co_return;
    }
    co_await capacity_changed_.wait_until(expected_writes_.empty() ? get_time() + timeouts::kProgressCheckInterval
                                                                   : expected_writes_.front().expiry_time);
  }
  // Without this charge, one opening would release every waiting writer.
  expected_writes_.push_back({get_time() + kExpectedWriteLifetime, {expected_, bytes}});
}

Task<Status> WriteScheduler::wait_for_backlog() {
  const TimePoint start = get_time();
  const Semaphore::Permit turn = co_await pacing_turn_.acquire();
  while (backlog_.bytes > kMaxBacklogBytes) {
    if (Status status = check_progress(start); !status.is_ok()) {
      stall_time_ = get_time();
      co_return status;
    }
    co_await capacity_changed_.wait_until(get_time() + timeouts::kProgressCheckInterval);
  }
  co_return Status();
}

bool WriteScheduler::may_release_writer(uint64_t bytes) {
  consume_expected_writes(0);
  // The rest of the memory is for parity, and for the first writes of new writers.
  const uint64_t limit = std::min(memory_limit_ / 3 + 2 * window_.get_size(), memory_limit_ / 4 * 3);
  const bool has_memory = make_memory_available(expected_.bytes + bytes, limit);
  // Without sealed data, waiting would free nothing.
  return (has_memory || count_draining_bytes() + expected_.bytes == 0) &&
         backlog_.bytes + expected_.bytes <= kMaxBacklogBytes;
}

void WriteScheduler::consume_expected_writes(uint64_t bytes) {
  for (; !expected_writes_.empty(); expected_writes_.pop_front()) {
    ExpectedWrite& write = expected_writes_.front();
    if (get_time() >= write.expiry_time) continue;
    if (bytes < write.charge.get_bytes()) return write.charge.resize(write.charge.get_bytes() - bytes);
    bytes -= write.charge.get_bytes();
  }
}

TimePoint WriteScheduler::get_progress_time() const {
  TimePoint time = writer_.get_progress().time;
  for (const auto& [session, sealed] : sealed_) time = std::max(time, sealed.last_decrease_time);
  return time;
}

ByteCharge WriteScheduler::charge_sealed(const ShardSession& session, uint64_t bytes) {
  return {sealed_.try_emplace(&session, ByteCharge::Counter{capacity_changed_}).first->second, bytes};
}

uint64_t WriteScheduler::count_sealed_bytes() const { return sum_bytes(sealed_); }

uint64_t WriteScheduler::count_draining_bytes() const { return sum_bytes_of_valid_sessions(sealed_); }

Status WriteScheduler::check_progress(TimePoint start) const {
  const TimePoint progress_time = std::max(start, get_progress_time());
  return writer_.get_monitor().is_overdue(progress_time, get_stall_timeout(writer_)) ? make_stall_error() : Status();
}

Status WriteScheduler::make_stall_error() const {
  const Status& cause = writer_.get_progress().last_failure;
  const ErrorCode code = cause.get_code() == ErrorCode::kNoSpace ? ErrorCode::kNoSpace : ErrorCode::kIoError;
  return make_error(code, "{} of buffered writes made no progress for {}{}{}", format_size(sum_bytes(memory_)),
                    format_duration(get_stall_timeout(writer_)), cause.is_ok() ? "" : ": ", cause.get_message());
}

Task<Result<std::vector<StripeWriter::StoredStripe>>> WriteScheduler::store(
    InodeId inode, BufferChain data, StripeWriter::AbandonedStripeHandler on_abandoned) {
  ByteCharge backlog(backlog_, std::max<uint64_t>(get_total_size(data), kMinStripeCost));
  return store_with_ids(inode, std::move(data), std::move(on_abandoned), std::move(backlog));
}

// A stripe whose shard does not answer waits outside the window and the backlog, which the files of other shards need.
Task<Result<std::vector<StripeWriter::StoredStripe>>> WriteScheduler::store_with_ids(
    InodeId inode, BufferChain data, StripeWriter::AbandonedStripeHandler on_abandoned, ByteCharge backlog) {
  for (const uint64_t cost = backlog.get_bytes();; backlog = {backlog_, cost}) {
    auto stripes = co_await store_in_window(inode, data, on_abandoned, std::move(backlog));
    if (stripes.get_code() != ErrorCode::kWouldBlock) co_return stripes;
    DCFS_CO_RETURN_IF_ERROR(co_await stripe_ids_.allocate_id(inode));
  }
}

Task<Result<std::vector<StripeWriter::StoredStripe>>> WriteScheduler::store_in_window(
    InodeId inode, BufferChain data, StripeWriter::AbandonedStripeHandler on_abandoned, ByteCharge backlog) {
  const uint64_t cost = backlog.get_bytes();
  const bool is_small = cost <= GroupSelector::kMaxSmallStripeBytes;
  Semaphore::Permit slot = co_await (is_small ? small_stripe_window_.acquire(cost) : window_.acquire(inode, cost));
  backlog.resize(0);
  // A busy drive's last piece must not keep the other drives idle. The limit per drive bounds such pieces.
  const auto leave_window = [&](std::optional<Duration> queue_latency) {
    if (!is_small && queue_latency) window_.record_completion(cost, *queue_latency);
    slot = {};
  };
  const auto allocate_id = [this, inode] { return stripe_ids_.try_allocate_id(inode); };
  StripeWriter::Handlers handlers{std::move(on_abandoned), leave_window,
                                  [this](StripeId id) { return stripe_ids_.get_access_token(id); }};
  co_return co_await writer_.write(std::move(data), allocate_id, TrafficClass::kClientWrite, std::move(handlers));
}

WriteScheduler::UnsealedPosition WriteScheduler::add_unsealed_file(std::function<void()> seal) {
  unsealed_file_added_.notify_all();
  capacity_changed_.notify_all();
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
