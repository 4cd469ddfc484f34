#include "library/write_payload.h"

#include <new>

namespace dcfs::library {

WritePayload::WritePayload(CopyBudget& budget, std::span<const uint8_t> bytes) : budget_(budget) {
  if (bytes.empty()) return;
  if (budget_.used_bytes.fetch_add(bytes.size()) + bytes.size() > budget_.limit && bytes.size() <= kMaxBorrowedSize) {
    budget_.used_bytes -= bytes.size();
    data_ = {std::shared_ptr<uint8_t>(std::shared_ptr<void>(), const_cast<uint8_t*>(bytes.data())), bytes.size()};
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

}  // namespace dcfs::library
