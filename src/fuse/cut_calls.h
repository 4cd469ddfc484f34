#pragma once

#include <map>
#include <memory>
#include <set>

#include "client/file_system.h"
#include "client/scope_exit.h"
#include "fuse/call_continuation.h"

namespace dcfs::fuse {

// Keeps blocks atomic, and the parts of an append adjacent, when the kernel cuts a system call into requests.
//
// The cut moves to a block boundary, and the difference waits here for the thread's next request: the last bytes of a
// write, or the rest of a block that was read. While the call is known to be unfinished that is all, because its write
// may stay invisible and its read may be old. If the call may have returned, or is an append, the cut also holds its
// range (client/range_holds.h), until the thread has evidently left the call.
class CutCalls {
 public:
  explicit CutCalls(FileSystem& file_system);
  // Ends all calls. Destroy it before FileSystem::disconnect(), which then commits their last bytes.
  ~CutCalls();

  // Like those of FileSystem, for one request of `call`.
  Task<Result<BufferChain>> read(FileHandle handle, uint64_t offset, uint64_t length, CallContinuation call);
  Task<Result<uint64_t>> write(FileHandle handle, uint64_t offset, Buffer data, CallContinuation call,
                               FileWriteOptions options = {});
  Task<Status> close(FileHandle handle);
  // The thread's call on `inode` does not count as ended while the result exists. Keep it while one of its requests is
  // in the mount but outside read() and write(), because the thread then sleeps as it would in another call.
  auto record_pending_request(InodeId inode, uint64_t thread_id) {
    return client::ScopeExit(
        [this, entry = pending_requests_.emplace(inode, thread_id)] { pending_requests_.erase(entry); });
  }
  // Tells that the thread's last read or write of `inode` does not continue.
  void end_call(InodeId inode, uint64_t thread_id);
  // Tells that no append of another thread to `inode` continues.
  void end_other_appends(InodeId inode, uint64_t thread_id);

 private:
  struct Key {
    InodeId inode = 0;
    uint64_t thread_id = 0;
    FileHandle handle = 0;
    bool is_write = false;

    auto operator<=>(const Key&) const = default;
  };
  struct Cut;

  // Removes and returns the cut that a request at `offset` continues, or else returns a new one.
  std::unique_ptr<Cut> take_cut(const Key& key, uint64_t offset);
  // Leaves `cut` for the next request, after one of `length` bytes.
  void store_cut(const Key& key, std::unique_ptr<Cut> cut, uint64_t length);
  Task<> erase_cut_after_call(Key key, uint64_t request_id, CallContinuation call, uint64_t length);
  Task<Result<uint64_t>> write_request(Key key, uint64_t offset, Buffer data, CallContinuation call,
                                       FileWriteOptions options);

  FileSystem& file_system_;
  std::map<Key, std::unique_ptr<Cut>> cuts_;                      // Those between two requests.
  std::multiset<std::pair<InodeId, uint64_t>> pending_requests_;  // With their thread ids.
  uint64_t last_request_id_ = 0;
  TaskScope timers_;
};

}  // namespace dcfs::fuse
