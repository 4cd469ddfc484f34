#pragma once

#include <atomic>
#include <span>

#include "common/buffer.h"

namespace dcfs::library {

// The bytes that a client's calls have copied before its memory limit applied to them.
struct CopyBudget {
  const uint64_t limit;
  std::atomic<uint64_t> used_bytes = 0;
};

// The data of one write. The calling thread copies it, unless that exceeds the budget. It then refers to the
// application's memory, and the event loop copies it once the write is admitted.
class WritePayload {
 public:
  // The event loop has no time to copy more.
  static constexpr size_t kMaxBorrowedSize = 4 << 20;

  WritePayload(CopyBudget& budget, std::span<const uint8_t> bytes);
  WritePayload(const WritePayload&) = delete;
  WritePayload& operator=(const WritePayload&) = delete;
  ~WritePayload() { budget_.used_bytes -= charged_bytes_; }

  Buffer& get_data() { return data_; }
  bool is_borrowed() const { return charged_bytes_ == 0; }

 private:
  CopyBudget& budget_;
  uint64_t charged_bytes_ = 0;
  Buffer data_;
};

}  // namespace dcfs::library
