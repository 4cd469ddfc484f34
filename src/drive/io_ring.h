#pragma once

#include <liburing.h>
#include <sys/uio.h>

#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "runtime/event_loop.h"

namespace dcfs::drive {

// One system call on a file. The ring shares it, and with it the buffers, until the kernel has completed it.
struct FileOperation {
  enum class Kind { kRead, kWrite, kSync };

  Kind kind = Kind::kSync;
  int descriptor = -1;
  uint64_t offset = 0;
  BufferChain buffers;
  std::vector<iovec> vectors;  // Point into `buffers`.
  Future<int64_t> result;      // A byte count, or a negated errno.
};

// The io_uring of one thread. The operations of one turn of the event loop are submitted in one system call.
class IoRing {
 public:
  // Returns the calling thread's ring, which exists while it has a user.
  static Result<std::shared_ptr<IoRing>> get_for_current_thread();

  explicit IoRing(const io_uring& ring);
  // Blocks until the kernel has completed every operation.
  ~IoRing();

  // Returns once `operation` is queued. From then on it runs to completion, and its result is set.
  Task<> start_operation(std::shared_ptr<FileOperation> operation);
  // Blocks the thread until `operation` has a result. Returns false if `deadline` passed first.
  bool block_until_complete(const FileOperation& operation, TimePoint deadline);

 private:
  struct InFlightOperation {
    std::shared_ptr<FileOperation> operation;
    Semaphore::Permit permit;
  };

  Task<> run_submission_loop();
  Task<> run_completion_loop();
  void block_for_completions();
  void reap_completions();

  io_uring ring_;
  Semaphore queue_slots_;
  uint64_t next_operation_id_ = 0;
  std::unordered_map<uint64_t, InFlightOperation> in_flight_;
  Condition operation_queued_;
  std::optional<DescriptorWatcher> watcher_;
  TaskScope loops_;
};

}  // namespace dcfs::drive
