#include "library/write_payload.h"

#include <algorithm>
#include <new>

#include "runtime/async/synchronization.h"

namespace dcfs::library {
namespace {

// Only an append is longer. Its allocation can fail, which only the calling thread can report.
constexpr size_t kMaxDeferredSize = 4 * kMiB;

}  // namespace

WritePayload::WritePayload(CopyBudget& budget, std::span<const uint8_t> bytes) : budget_(budget), bytes_(bytes) {
  if (bytes.empty()) return;
  if (budget_.used_bytes.fetch_add(bytes.size()) + bytes.size() > budget_.limit && bytes.size() <= kMaxDeferredSize) {
    budget_.used_bytes -= bytes.size();
    is_deferred_ = true;
    data_ = {nullptr, bytes.size()};
    return;
  }
  charged_bytes_ = bytes.size();
  try {
    data_ = Buffer::copy_from(bytes);
  } catch (const std::bad_alloc&) {
    budget_.used_bytes -= charged_bytes_;
    throw;
  }
}

DataLoader WritePayload::make_loader() {
  if (!is_deferred_) return {};
  return [this] { return load_data(); };
}

std::shared_ptr<void> WritePayload::begin_call() {
  if (!is_deferred_) return nullptr;
  auto request = std::make_shared<CallEvent>();
  request_ = request;
  requested_ = request->get_future();
  return request;
}

std::function<void()> WritePayload::serve_copy() {
  if (!is_deferred_) return nullptr;
  requested_.wait();  // The destruction of the promise ends it too.
  if (on_copied_) std::ranges::copy(bytes_, std::exchange(target_, {}).data());
  return std::exchange(on_copied_, nullptr);
}

Task<Buffer> WritePayload::load_data() {
  const Buffer copy = target_ = Buffer::allocate(bytes_.size());
  const Future<bool> is_copied;
  on_copied_ = [is_copied] { is_copied.set(true); };
  request_.lock()->notify_waiter();
  co_await is_copied.wait();
  co_return copy;
}

}  // namespace dcfs::library
