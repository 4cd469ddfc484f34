#include "runtime/rpc/send_queue.h"

#include <algorithm>

namespace dcfs {
namespace {

// A batch can no longer be withdrawn, so it is only as large as amortizing a system call requires.
constexpr size_t kBatchBytes = 512 * kKiB;
constexpr size_t kMaxBatchFrameCount = 128;

}  // namespace

SendQueue::Ticket SendQueue::push(Frame frame, Semaphore::Permit permit) {
  const size_t size = frame.get_size();
  entries_.emplace_hint(entries_.end(), next_ticket_, Entry{std::move(frame), size, std::move(permit)});
  queued_bytes_ += size;
  grew_.notify_all();
  return next_ticket_++;
}

bool SendQueue::withdraw(Ticket ticket) {
  const auto entry = entries_.extract(ticket);
  if (entry.empty()) return false;
  queued_bytes_ -= entry.mapped().size;
  shrank_.notify_all();
  return true;
}

void SendQueue::replace_frame(Frame frame) {
  const auto position =
      std::ranges::find(entries_, frame.call_id, [](const auto& entry) { return entry.second.frame.call_id; });
  if (position == entries_.end()) return;
  Entry& entry = position->second;
  queued_bytes_ -= std::exchange(entry.size, frame.get_size());
  queued_bytes_ += entry.size;
  entry.frame = std::move(frame);
  shrank_.notify_all();
}

Task<> SendQueue::wait_until_drained_to(size_t bytes) {
  while (queued_bytes_ > bytes) co_await shrank_.wait();
}

void SendQueue::clear() {
  while (!entries_.empty()) withdraw(entries_.begin()->first);
}

Task<Status> SendQueue::run(Connection& connection, std::function<void(Duration)> on_sent) {
  while (true) {
    while (entries_.empty()) co_await grew_.wait();
    std::vector<Frame> batch = take_batch();
    const auto frame_count = std::ssize(batch);
    const TimePoint start_time = on_sent ? get_time() : TimePoint();
    DCFS_CO_RETURN_IF_ERROR(co_await connection.send(std::move(batch)));
    if (on_sent) on_sent((get_time() - start_time) / frame_count);
    if (!entries_.empty()) co_await yield_if_due();
  }
}

std::vector<Frame> SendQueue::take_batch() {
  std::vector<Frame> batch;
  size_t batch_bytes = 0;
  while (!entries_.empty() && batch_bytes < kBatchBytes && batch.size() < kMaxBatchFrameCount) {
    auto& [ticket, entry] = *entries_.begin();
    batch_bytes += entry.size;
    batch.push_back(std::move(entry.frame));
    withdraw(ticket);
    batch.back().flow.queued_bytes = std::min<size_t>(queued_bytes_, kGiB);
  }
  return batch;
}

}  // namespace dcfs
