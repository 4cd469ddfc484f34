#include "fuse/restart/request_slots.h"

#include <sys/uio.h>
#include <unistd.h>

#include <cstring>
#include <map>
#include <thread>

namespace dcfs::fuse {
namespace {

// The id of an INTERRUPT is that of its target with this bit.
constexpr uint64_t kInterruptBit = 1;

// A successful reply to an INTERRUPT has no effect, but the kernel refuses it unless the target is unanswered.
bool is_unanswered(int device, uint64_t request_id) {
  const fuse_out_header reply{.len = sizeof(reply), .error = 0, .unique = request_id | kInterruptBit};
  return ::write(device, &reply, sizeof(reply)) > 0;
}

// The kernel may be writing `header` in a call of another thread.
__attribute__((no_sanitize("thread"))) bool has_request_id(const volatile fuse_in_header& header) {
  return header.unique != 0;
}

}  // namespace

RequestSlots::RequestSlots(std::shared_ptr<char> memory, size_t size, int device)
    : memory_(std::move(memory)), untouched_slots_(reinterpret_cast<Slot*>(memory_.get()), size / kSlotSize) {
  for (; !untouched_slots_.empty() && untouched_slots_[0].header.len != 0;
       untouched_slots_ = untouched_slots_.subspan(1)) {
    Slot& slot = untouched_slots_[0];
    // ReleaseResponder answers a release before it is executed.
    if (slot.header.unique != 0 && (is_release(slot.header) || is_unanswered(device, slot.header.unique))) {
      used_slots_[slot.header.unique] = &slot;
    } else {
      free_slot(slot);
    }
  }
}

ssize_t RequestSlots::read_request(int device, std::span<char> buffer, const std::function<void()>& on_start) {
  std::unique_lock lock(mutex_);
  // The kernel removes a request from its queue, and then copies the header before the payload.
  while (latest_read_slot_ != nullptr && !has_request_id(latest_read_slot_->header)) {
    lock.unlock();
    std::this_thread::yield();
    lock.lock();
  }
  if (free_slots_.empty()) {
    errno = EAGAIN;
    if (untouched_slots_.empty()) return -1;
    free_slot(untouched_slots_[0]);
    untouched_slots_ = untouched_slots_.subspan(1);
  }
  Slot& slot = *free_slots_.back();
  free_slots_.pop_back();
  latest_read_slot_ = &slot;
  lock.unlock();
  if (on_start) on_start();
  const std::array<iovec, 2> segments{{{&slot, kSlotSize}, {buffer.data() + kSlotSize, buffer.size() - kSlotSize}}};
  const ssize_t size = ::readv(device, segments.data(), segments.size());
  if (size > 0) std::memcpy(buffer.data(), &slot, std::min<size_t>(size, kSlotSize));
  lock.lock();
  if (latest_read_slot_ == &slot) latest_read_slot_ = nullptr;
  const uint32_t opcode = slot.header.opcode;
  const bool needs_slot = size > 0 && opcode != FUSE_FORGET && opcode != FUSE_BATCH_FORGET &&
                          opcode != FUSE_NOTIFY_REPLY &&
                          (opcode != FUSE_INTERRUPT || used_slots_.contains(slot.header.unique & ~kInterruptBit));
  if (!needs_slot || !used_slots_.try_emplace(slot.header.unique, &slot).second) free_slot(slot);
  return size;
}

void RequestSlots::erase_request(uint64_t request_id) {
  const std::scoped_lock lock(mutex_);
  for (const uint64_t id : {request_id | kInterruptBit, request_id}) {
    if (const auto entry = used_slots_.extract(id)) free_slot(*entry.mapped());
  }
}

std::vector<std::string> RequestSlots::list_requests() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> requests;
  for (const auto& [id, slot] : std::map(used_slots_.begin(), used_slots_.end())) {
    requests.emplace_back(reinterpret_cast<const char*>(slot), std::min<size_t>(slot->header.len, kSlotSize));
  }
  return requests;
}

std::vector<fuse_in_header> RequestSlots::list_headers(std::span<const char> memory) {
  std::vector<fuse_in_header> headers;
  for (const Slot& slot : std::span(reinterpret_cast<const Slot*>(memory.data()), memory.size() / kSlotSize)) {
    if (slot.header.len == 0) break;
    // If the slot is reused after this load, the id is that of an answered request.
    const uint64_t request_id = __atomic_load_n(&slot.header.unique, __ATOMIC_ACQUIRE);
    if (request_id != 0)
      headers.push_back({.opcode = slot.header.opcode, .unique = request_id, .nodeid = slot.header.nodeid});
  }
  return headers;
}

void RequestSlots::free_slot(Slot& slot) {
  slot.header.unique = 0;
  slot.header.len = sizeof(slot.header);
  free_slots_.push_back(&slot);
}

}  // namespace dcfs::fuse
