#pragma once

#include <memory>

#include "client/types/file_types.h"
#include "common/buffer.h"
#include "common/ids.h"
#include "fuse/coherence/calls/call_continuation.h"
#include "fuse/coherence/names/directory_nodes.h"
#include "runtime/async/executor.h"
#include "runtime/async/synchronization.h"
#include "runtime/async/task.h"

namespace dcfs::fuse {

// A READ or WRITE request.
struct Transfer {
  uint64_t get_end() const { return offset + length; }

  uint64_t thread_id = 0;
  InodeId inode = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  bool is_write = false;
  int flags = 0;                      // Of the call, as for open(2).
  uint64_t appended_length = 0;       // Of an append: the bytes in the earlier requests of its call.
  bool extends_watched_file = false;  // It waits for other mounts, unless its call is known to continue.
  std::optional<Result<TransferCall>> call = std::nullopt;  // Set once its thread has been inspected.
  std::optional<SizeEpoch> offset_epoch = std::nullopt;     // Of a write, at its arrival. See FileWriteOptions.
};

// An inspection can block its worker thread on the lock of an address space, whose owner may wait for a reply that
// needs a worker. So inspections may occupy only this many of the event loop's eight.
inline constexpr uint64_t kMaxInspectionWorkerCount = 4;

// `workers` has kMaxInspectionWorkerCount units.
template <typename Function>
Task<std::invoke_result_t<Function>> run_on_worker(Semaphore& workers, Function function) {
  const Semaphore::Permit permit = co_await workers.acquire();
  const auto result = std::make_shared<std::optional<std::invoke_result_t<Function>>>();
  co_await run_blocking([result, function] { result->emplace(function()); });
  co_return std::move(*result).value();
}

// Returns the file offset at which the kernel ends the write call of `transfer`.
uint64_t get_write_limit(const Transfer& transfer);
// Returns the call in which the thread of `transfer` sleeps. Unless it `expects_sleep`, it hardly waits with O_DIRECT.
Task<Result<TransferCall>> wait_for_call(Transfer transfer, bool expects_sleep, Semaphore& workers);
// Returns the call of a thread that has sent a synchronous request, if it can be inspected.
Task<std::optional<SystemCall>> wait_for_system_call(uint64_t thread_id, Semaphore& workers);
// For a write whose call may continue. True if the kernel has split it at the most vectors that a request can have, and
// its thread stays blocked in the submission, or if the thread is killed. `has_later_request` tells that the thread has
// sent another request.
Task<bool> is_blocked_before_next_part(Transfer transfer, Buffer payload, std::function<bool()> has_later_request,
                                       Semaphore& workers);

// Describes the call for which a thread looks up `name`, as far as its arguments show that. A transient lookup is of
// the last name of the new path of mkdir(2), mknod(2), symlink(2) or link(2), or of either path of a rename(2) between
// two directories.
Task<DirectoryNodes::Lookup> inspect_lookup(pid_t thread_id, std::string name, Semaphore& workers);
// True if the thread of a synchronous request is known to be in truncate(2), ftruncate(2) or open(2).
Task<bool> may_be_truncating(uint64_t thread_id, Semaphore& workers);
// True if the thread is known to be in io_submit(2) or io_uring_enter(2).
Task<bool> is_submitting_io(uint64_t thread_id, Semaphore& workers);
// True if the thread is known to be in syncfs(2).
Task<bool> is_in_syncfs(uint64_t thread_id, Semaphore& workers);
// The same for umount(2).
Task<bool> is_in_unmount(uint64_t thread_id, Semaphore& workers);
// False if the thread is known to be in another call than removexattr(2) and its variants.
Task<bool> may_be_removing_attribute(uint64_t thread_id, Semaphore& workers);
// False if the thread is known to be in another call than a rename(2) with these last names.
Task<bool> may_be_renaming(uint64_t thread_id, std::string source_name, std::string target_name, Semaphore& workers);

// A WRITE has the flags of the descriptor, but not those of pwritev2(2). Returns whether its call appends, unless the
// arguments of the call are unavailable. `may_have_returned` tells that the thread may be in a later call.
Task<std::optional<bool>> inspect_append_flag(Transfer& transfer, bool may_have_returned, Semaphore& workers);

// Returns at most `max_length` of the bytes that `call` writes after its part `transfer`. Blocks during page faults.
Result<Buffer> read_next_bytes(const Transfer& transfer, const TransferCall& call, uint64_t max_length);

// The kernel splits a call at `max_length`, and a vectored call also after about 256 segments. No field of a request
// says whether it is the last, so this compares it with the arguments of the call in which its thread sleeps. If those
// are unavailable, as for io_uring, the result only says that the call may continue. `workers` has
// kMaxInspectionWorkerCount units.
Task<CallContinuation> classify_request(Transfer transfer, uint64_t max_length, Semaphore& workers);

}  // namespace dcfs::fuse
