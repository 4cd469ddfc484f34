#pragma once

#include <map>
#include <set>

#include "fuse/call_classifier.h"
#include "fuse/channel.h"
#include "fuse/lock_operations.h"
#include "fuse/namespace_operations.h"

namespace dcfs::fuse {

// The requests on open regular files.
class FileOperations {
 public:
  FileOperations(FileSystem& file_system, Channel& channel, LockOperations& locks, KernelSizeKeeper& sizes,
                 TruncationGuard& truncations, MappedPages& pages)
      : file_system_(file_system),
        channel_(channel),
        locks_(locks),
        sizes_(sizes),
        truncations_(truncations),
        pages_(pages) {}

  Task<Status> open(Request& request, InodeId inode, fuse_file_info file);
  Task<Status> create(Request& request, InodeId directory, std::string name, mode_t mode, fuse_file_info file);
  Task<Status> read(Request& request, InodeId inode, size_t length, off_t offset, fuse_file_info file);
  Task<Status> write(Request& request, InodeId inode, Channel::WritePayload payload, off_t offset, fuse_file_info file);
  Task<Status> allocate(Request& request, InodeId inode, int mode, off_t offset, off_t length, fuse_file_info file);
  Task<Status> sync(Request& request, InodeId inode, int is_data_only, fuse_file_info file);
  // Each close of a descriptor.
  Task<Status> flush(Request& request, InodeId inode, fuse_file_info file);
  // After the last descriptor and mapping are gone. The application does not wait for it.
  Task<Status> release(Request& request, InodeId inode, fuse_file_info file);

 private:
  struct OpenFile {
    OpenFlags flags;
    // A handle with the opposite of `flags.is_append`, for writes after F_SETFL.
    std::optional<FileHandle> second_handle;
    // The last append request, if its call will continue. The kernel runs one append call at a time on an inode.
    std::optional<Transfer> cut_append;
  };

  Task<Result<FileHandle>> open_inode(const Request& request, InodeId inode, int flags);
  Task<Result<CreatedFile>> open_existing_entry(const Request& request, InodeId directory, std::string name, int flags);
  // Sends the reply to OPEN, or to CREATE if `attributes` is set.
  Task<Status> finish_open(Request& request, InodeId inode, FileHandle handle, fuse_file_info file,
                           const proto::Attributes* attributes);
  Task<Result<FileHandle>> get_write_handle(InodeId inode, FileHandle handle, bool is_append);
  Task<Status> sync_handles(FileHandle handle);
  // Registers `transfer` in `unaligned_ends_` until the result is destroyed.
  auto register_end(const Transfer& transfer);
  Task<CallContinuation> begin_transfer(Transfer transfer);

  FileSystem& file_system_;
  Channel& channel_;
  LockOperations& locks_;
  KernelSizeKeeper& sizes_;
  TruncationGuard& truncations_;
  MappedPages& pages_;
  // The kernel releases a handle only after its other requests have their replies.
  std::map<FileHandle, OpenFile> open_files_;
  Semaphore inspection_workers_{kMaxInspectionWorkerCount};
  size_t active_read_count_ = 0;
  // The requests in progress that end inside a block, by thread id, inode and end offset.
  std::multiset<std::tuple<uint64_t, InodeId, uint64_t>> unaligned_ends_;
  Condition unaligned_request_finished_;
};

}  // namespace dcfs::fuse
