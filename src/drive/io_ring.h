#pragma once

#include <sys/uio.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "common/buffer.h"
#include "common/files.h"
#include "common/status.h"
#include "runtime/async/event_loop.h"

namespace dcfs::drive {

// One system call on a file. The ring shares it, and with it the buffers, until the kernel has completed it.
struct FileOperation {
  enum class Kind { kRead, kWrite, kSync, kAllocate, kDiscard };

  Kind kind = Kind::kSync;
  uint64_t offset = 0;
  BufferChain buffers;
  std::vector<iovec> vectors;  // Point into `buffers`.
  Future<int64_t> result;      // A byte count, or a negated errno.
  TimePoint start_time = get_time();
  uint64_t length = 0;    // For kAllocate and kDiscard.
  bool is_retry = false;  // A worker of the kernel runs it, which may block.
};

// Returns why this process cannot create an io_uring.
Status check_io_uring_support();

// An open file with its own io_uring, so that a file that hangs delays no other. It does not limit the operations in
// flight: that is the scheduler's task.
class IoRing {
 public:
  // Between attempts for which the kernel lacks resources.
  static constexpr Duration kRetryDelay = 1ms;

  static Result<std::unique_ptr<IoRing>> create(UniqueDescriptor file);

  // Unlocks and closes the file once the kernel has completed every operation. If the file hangs, that happens later,
  // on another thread.
  ~IoRing();

  int get_descriptor() const;
  // The operation runs to completion whether or not anyone waits for its result. Those that start together are
  // submitted in one system call.
  void start_operation(std::shared_ptr<FileOperation> operation);

 private:
  struct KernelState;

  explicit IoRing(std::unique_ptr<KernelState> kernel);

  Task<> run_submission_loop();
  Task<> run_completion_loop();

  std::unique_ptr<KernelState> kernel_;
  std::deque<std::shared_ptr<FileOperation>> unsubmitted_operations_;
  uint64_t next_operation_id_ = 0;
  Condition operation_started_;
  std::optional<DescriptorWatcher> watcher_;
  TaskScope loops_;
};

}  // namespace dcfs::drive
