#pragma once

#include <map>
#include <set>

#include "fuse/coherence/calls/call_classifier.h"
#include "fuse/coherence/pages/mapped_buffers.h"
#include "fuse/coherence/writes/asynchronous_appends.h"
#include "fuse/operations/lock_operations.h"
#include "fuse/operations/namespace_operations.h"
#include "fuse/transport/channel.h"

namespace dcfs::fuse {

// The requests on open regular files.
class FileOperations {
 public:
  FileOperations(FileSystem& file_system, Channel& channel, LockOperations& locks, MountState& state)
      : file_system_(file_system), channel_(channel), locks_(locks), state_(state) {}

  Task<Status> open(Request& request, NodeId node, fuse_file_info file);
  Task<Status> create(Request& request, NodeId directory, std::string name, mode_t mode, fuse_file_info file);
  Task<Status> read(Request& request, InodeId inode, size_t length, off_t offset, fuse_file_info file);
  Task<Status> write(Request& request, InodeId inode, Channel::WritePayload payload, off_t offset, fuse_file_info file);
  Task<Status> copy_range(Request& request, InodeId source_inode, off_t source_offset, fuse_file_info source,
                          InodeId target_inode, off_t target_offset, fuse_file_info target, size_t length, int flags);
  Task<Status> allocate(Request& request, InodeId inode, int mode, off_t offset, off_t length, fuse_file_info file);
  Task<Status> seek(Request& request, InodeId inode, off_t offset, int whence, fuse_file_info file);
  Task<Status> sync(Request& request, InodeId inode, int is_data_only, fuse_file_info file);
  // sync(2) and syncfs(2).
  Task<Status> sync_all(Request& request);
  // Like sync_all(), without a request. `thread` is the caller, or 0 if that is unknown.
  Task<Status> commit_all(pid_t thread, bool is_result_seen);
  // Each close of a descriptor.
  Task<Status> flush(Request& request, InodeId inode, fuse_file_info file);
  // After the last descriptor and mapping are gone. The application does not wait for it.
  Task<Status> release(Request& request, InodeId inode, fuse_file_info file);

 private:
  friend class StateSerializer;

  struct OpenFile {
    InodeId inode = 0;
    OpenFlags flags;
    // A handle with the opposite of `flags.is_append`, for F_SETFL and pwritev2().
    std::optional<FileHandle> second_handle;
    // The parts of an asynchronous call arrive together, and those of an append must run in that order.
    Semaphore append_mutex{1};
    uint64_t failed_append_count = 0;
    Status last_append_error;
    AsynchronousAppends asynchronous_appends;
    std::map<uint64_t, Range> declined_copies;  // By thread id, the target range of its last one.
    std::shared_ptr<void> writer_registration;
    std::shared_ptr<void> handle_registration;
    TaskScope flushes;
  };

  Task<Result<FileHandle>> open_inode(const Request& request, InodeId inode, int flags,
                                      proto::Preconditions preconditions = {});
  Task<Result<CreatedFile>> open_existing_entry(const Request& request, InodeId directory, std::string name, int flags);
  // Sends the reply to OPEN, or to CREATE if `attributes` is set.
  Task<Status> finish_open(Request& request, InodeId inode, FileHandle handle, fuse_file_info file,
                           proto::Attributes* attributes);
  Task<Status> write_part(FileHandle handle, Transfer transfer, Channel::WritePayload payload,
                          SplitIoTracker::InFlightRequest& in_flight_request, AsynchronousAppends::Write& write,
                          Caller caller);
  // A SplitIoTracker::Arrival::NextBytesReader for `transfer`.
  Task<Result<Buffer>> fetch_next_bytes(Transfer transfer, uint64_t max_length);
  Task<Result<FileHandle>> get_write_handle(InodeId inode, FileHandle handle, bool is_append);
  Task<Status> sync_and_unlock(InodeId inode, fuse_file_info file);
  Task<CallContinuation> begin_transfer(Transfer transfer);

  FileSystem& file_system_;
  Channel& channel_;
  LockOperations& locks_;
  MountState& state_;
  // The kernel releases a handle only after its other requests have their replies.
  std::map<FileHandle, OpenFile> open_files_;
  std::set<FileHandle> mapped_handles_;  // Those that may have a writable mapping.
  MappedBuffers mapped_buffers_;
  Semaphore inspection_workers_{kMaxInspectionWorkerCount};
  size_t active_read_count_ = 0;
  TaskScope closes_;
};

}  // namespace dcfs::fuse
