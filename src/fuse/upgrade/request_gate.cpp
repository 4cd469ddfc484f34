#include "fuse/upgrade/request_gate.h"

#include <algorithm>
#include <array>

namespace dcfs::fuse {
namespace {

// Much shorter than the time for which a split call waits for its next request.
constexpr Duration kPollInterval = 1ms;
constexpr size_t kMaxDeferredByteCount = 256 * kMiB;
// The longest sequence is that of a truncating open: GETATTR, OPEN, GETXATTR and SETATTR.
constexpr int kMaxFollowUpCount = 4;
constexpr auto kFollowUpOpcodes =
    std::to_array<uint32_t>({FUSE_GETATTR, FUSE_SETATTR, FUSE_OPEN, FUSE_OPENDIR, FUSE_READLINK, FUSE_GETXATTR,
                             FUSE_LISTXATTR, FUSE_SETXATTR, FUSE_REMOVEXATTR, FUSE_STATFS});

uint64_t get_interrupted_id(std::string_view request) {
  return read_request_field<fuse_interrupt_in>(request, sizeof(fuse_in_header)).unique;
}

}  // namespace

bool is_write_back(std::string_view request) {
  return (read_request_field<fuse_write_in>(request, sizeof(fuse_in_header)).write_flags & FUSE_WRITE_CACHE) != 0;
}

bool RequestGate::try_defer_request(std::string_view request) {
  if (may_pass(request, /*is_batch=*/false)) {
    record_dispatch(request);
    return false;
  }
  defer_request(std::string(request));
  return true;
}

bool RequestGate::try_suppress_reply(const fuse_out_header& reply) {
  const auto wait = lock_waits_.extract(reply.unique);
  if (!wait || !wait.mapped().is_suspending || reply.error != -EINTR) return false;
  defer_request(std::move(wait.mapped().request));
  return true;
}

void RequestGate::close() {
  is_closed_ = true;
  for (auto& [id, wait] : lock_waits_) {
    wait.is_suspending = true;
    const struct {
      fuse_in_header header;
      fuse_interrupt_in arguments;
    } interrupt{{.len = sizeof(interrupt), .opcode = FUSE_INTERRUPT, .unique = id | 1}, {.unique = id}};
    dispatch_request_({reinterpret_cast<const char*>(&interrupt), sizeof(interrupt)});
  }
}

void RequestGate::open() {
  is_closed_ = false;
  follow_up_counts_.reset();
}

bool RequestGate::follows_lookup(const fuse_in_header& request) const {
  return follow_up_counts_ && follow_up_counts_->contains(request.pid) &&
         follow_up_counts_->at(request.pid) < kMaxFollowUpCount &&
         std::ranges::count(kFollowUpOpcodes, request.opcode) > 0;
}

bool RequestGate::is_full() const { return deferred_byte_count_ >= kMaxDeferredByteCount; }

bool RequestGate::may_pass(std::string_view request, bool is_batch) const {
  if (!is_closed_) return deferred_requests_.empty();
  const auto header = read_request_field<fuse_in_header>(request);
  const auto has_deferred_request = [this](const auto& is_match) {
    return std::ranges::any_of(deferred_requests_, is_match,
                               [](const std::string& other) { return read_request_field<fuse_in_header>(other); });
  };
  switch (header.opcode) {
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
    case FUSE_NOTIFY_REPLY:
    case FUSE_RELEASE:
    case FUSE_DESTROY:
      return true;
    case FUSE_SETLKW:
      return false;
    case FUSE_INTERRUPT:
      return !has_deferred_request([&](const auto& other) { return other.unique == get_interrupted_id(request); });
    default:
      if (is_batch || follows_lookup(header) || (header.opcode == FUSE_WRITE && is_write_back(request))) return true;
      return is_urgent_(header) && !has_deferred_request([&](const auto& other) {
               // The mount's own REMOVEXATTR must show that all earlier writes have been dispatched.
               const bool is_write_before_barrier = header.opcode == FUSE_REMOVEXATTR && other.opcode == FUSE_WRITE;
               return other.nodeid == header.nodeid && (other.pid == header.pid || is_write_before_barrier);
             });
  }
}

void RequestGate::defer_request(std::string request) {
  deferred_byte_count_ += request.size();
  deferred_requests_.push_back(std::move(request));
  if (tasks_.get_task_count() == 0) tasks_.spawn(poll_deferred_requests());
}

void RequestGate::record_dispatch(std::string_view request) {
  const auto header = read_request_field<fuse_in_header>(request);
  if (header.opcode == FUSE_SETLKW) lock_waits_[header.unique] = {std::string(request)};
  if (header.opcode == FUSE_INTERRUPT) lock_waits_.erase(get_interrupted_id(request));
  if (!follow_up_counts_ || header.pid == 0) return;
  if (header.opcode == FUSE_LOOKUP) {
    (*follow_up_counts_)[header.pid] = 0;
  } else if (follows_lookup(header)) {
    ++follow_up_counts_->at(header.pid);
  } else {
    follow_up_counts_->erase(header.pid);
  }
}

void RequestGate::dispatch_deferred_requests(bool is_batch) {
  deferred_byte_count_ = 0;
  for (std::string& request : std::exchange(deferred_requests_, {})) {
    if (may_pass(request, is_batch)) {
      record_dispatch(request);
      dispatch_request_(request);
    } else {
      defer_request(std::move(request));
    }
  }
}

Task<> RequestGate::poll_deferred_requests() {
  while (!deferred_requests_.empty()) {
    co_await sleep_for(kPollInterval);
    dispatch_deferred_requests(/*is_batch=*/false);
  }
}

}  // namespace dcfs::fuse
