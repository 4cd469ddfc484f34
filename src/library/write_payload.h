#pragma once

#include <atomic>
#include <future>
#include <span>

#include "client/types/file_types.h"
#include "library/call_event.h"

namespace dcfs::library {

// The bytes that a client's calls have copied before its memory limit applied to them.
struct CopyBudget {
  const uint64_t limit;
  std::atomic<uint64_t> used_bytes = 0;
};

// The data of one write. The calling thread copies it: at once, or if that exceeds the budget, once the write has
// memory. The event loop must never touch the application's pages, because a fault can wait for this client.
class WritePayload {
 public:
  WritePayload(CopyBudget& budget, std::span<const uint8_t> bytes);
  WritePayload(const WritePayload&) = delete;
  WritePayload& operator=(const WritePayload&) = delete;
  ~WritePayload() { budget_.used_bytes -= charged_bytes_; }

  // The arguments of the write.
  Buffer& get_data() { return data_; }
  DataLoader make_loader();

  // Returns an object that the write's task must own until it ends. Call serve_copy() once that task is posted.
  std::shared_ptr<void> begin_call();
  // Waits until the loader needs the copy or the task has ended. Returns a function that then has to run on the loop,
  // or null.
  std::function<void()> serve_copy();

 private:
  Task<Buffer> load_data();

  CopyBudget& budget_;
  const std::span<const uint8_t> bytes_;
  uint64_t charged_bytes_ = 0;
  bool is_deferred_ = false;
  Buffer data_;
  std::weak_ptr<CallEvent> request_;
  std::future<void> requested_;
  // The loop sets these two before it fulfils `request_`.
  Buffer target_;
  std::function<void()> on_copied_;
};

}  // namespace dcfs::library
