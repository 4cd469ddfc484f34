#include "fuse/file_operations.h"

#include <linux/falloc.h>
#include <unistd.h>

#include "client/scope_exit.h"

namespace dcfs::fuse {

namespace {

// Bounds the race with other mounts that keep creating and removing one name.
constexpr int kMaxCreateAttemptCount = 16;
constexpr size_t kMinOffloadedReplySize = 256 * kKiB;

// The kernel checks the permissions of every file that it has looked up. This is for one that it expected to create.
Status check_open_permission(const Request& request, const proto::Attributes& attributes, int flags) {
  const uid_t user = request.get_caller().uid;
  if (user == 0) return {};
  const uint32_t required = get_required_access(flags);
  const int shift = user == attributes.user_id() ? 6 : request.is_caller_in_group(attributes.group_id()) ? 3 : 0;
  if ((attributes.mode() >> shift & required) == required) return {};
  return make_error(ErrorCode::kPermissionDenied, "user {} may not open inode {:#x}", user, attributes.inode_id());
}

Transfer describe_transfer(const Request& request, InodeId inode, off_t offset, size_t length, int flags) {
  return {.thread_id = static_cast<uint64_t>(request.get_caller().pid),
          .inode = inode,
          .offset = static_cast<uint64_t>(offset),
          .length = length,
          .flags = flags};
}

}  // namespace

Task<Status> FileOperations::open(Request& request, InodeId inode, fuse_file_info file) {
  DCFS_CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await open_inode(request, inode, file.flags));
  co_return co_await finish_open(request, inode, handle, file, nullptr);
}

Task<Status> FileOperations::create(Request& request, InodeId directory, std::string name, mode_t mode,
                                    fuse_file_info file) {
  for (int attempt = 0; attempt < kMaxCreateAttemptCount; ++attempt) {
    Result<CreatedFile> created = co_await file_system_.create_file(directory, name, make_new_inode(request, mode),
                                                                    convert_open_flags(file.flags));
    // Another mount has created the name since the kernel looked it up.
    if (created.get_code() == ErrorCode::kAlreadyExists && !(file.flags & O_EXCL)) {
      created = co_await open_existing_entry(request, directory, name, file.flags);
      if (created.get_code() == ErrorCode::kNotFound || created.get_code() == ErrorCode::kStaleInode) continue;
    }
    DCFS_CO_RETURN_IF_ERROR(created);
    co_return co_await finish_open(request, created->attributes.inode_id(), created->handle, file,
                                   &created->attributes);
  }
  co_return make_error(ErrorCode::kStaleInode, "entry {} is not a regular file or keeps changing", name);
}

Task<Result<FileHandle>> FileOperations::open_inode(const Request& request, InodeId inode, int flags) {
  OpenFlags open_flags = convert_open_flags(flags);
  open_flags.must_clear_set_id = request.get_caller().uid != 0;
  return file_system_.open(inode, open_flags);
}

Task<Result<CreatedFile>> FileOperations::open_existing_entry(const Request& request, InodeId directory,
                                                              std::string name, int flags) {
  DCFS_CO_ASSIGN_OR_RETURN(proto::Attributes attributes, co_await file_system_.lookup(directory, name));
  // Only the kernel can follow a symlink or open a special file.
  if (!S_ISREG(attributes.mode())) co_return make_error(ErrorCode::kStaleInode, "entry {} is not a regular file", name);
  DCFS_CO_RETURN_IF_ERROR(check_open_permission(request, attributes, flags));
  DCFS_CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await open_inode(request, attributes.inode_id(), flags));
  if (flags & O_TRUNC) attributes.set_size(0);
  co_return CreatedFile{std::move(attributes), handle};
}

Task<Status> FileOperations::finish_open(Request& request, InodeId inode, FileHandle handle, fuse_file_info file,
                                         const proto::Attributes* attributes) {
  const OpenFlags flags = convert_open_flags(file.flags);
  file.fh = handle;
  // Also for O_DIRECT: without direct_io, the kernel ends a read at its own, possibly outdated, file size, and
  // completes a short read from the page cache.
  file.direct_io = true;
  // The kernel then drops the pages that mmap, splice and sendfile have cached.
  file.keep_cache = false;
  if ((file.flags & O_ACCMODE) == O_RDWR) pages_.add_handle(inode, handle);
  if (attributes != nullptr ? channel_.reply_create(request, *attributes, file) : channel_.reply_open(request, file)) {
    open_files_[handle].flags = flags;
    if (attributes != nullptr) sizes_.record_reply(*attributes);
    if (flags.truncate) sizes_.record_empty_file(inode);
    if (flags.is_writable) {
      sizes_.begin_use(inode, KernelSizeKeeper::Use::kWritableHandle);
      truncations_.add_writable_handle(inode, handle, file.flags);
    }
    co_return {};
  }
  pages_.remove_handle(inode, handle);
  co_return co_await file_system_.close(handle);
}

auto FileOperations::register_end(const Transfer& transfer) {
  const auto entry = transfer.get_end() % kBlockSize == 0 || transfer.length == 0
                         ? unaligned_ends_.end()
                         : unaligned_ends_.emplace(transfer.thread_id, transfer.inode, transfer.get_end());
  return client::ScopeExit([this, entry] {
    if (entry == unaligned_ends_.end()) return;
    unaligned_ends_.erase(entry);
    unaligned_request_finished_.notify_all();
  });
}

Task<CallContinuation> FileOperations::begin_transfer(Transfer transfer) {
  const CallContinuation call = co_await classify_request(transfer, channel_.get_max_io_size(), inspection_workers_);
  // The parts of an asynchronous call arrive in parallel. One that starts inside a block must find the hold that the
  // previous part leaves.
  while (unaligned_ends_.contains({transfer.thread_id, transfer.inode, transfer.offset})) {
    co_await unaligned_request_finished_.wait();
  }
  co_return call;
}

Task<Status> FileOperations::read(Request& request, InodeId inode, size_t length, off_t offset, fuse_file_info file) {
  ++active_read_count_;
  const client::ScopeExit end_read([this] { --active_read_count_; });
  const Transfer transfer = describe_transfer(request, inode, offset, length, file.flags);
  const auto registration = register_end(transfer);
  const CallContinuation call = co_await begin_transfer(transfer);
  DCFS_CO_ASSIGN_OR_RETURN(const BufferChain data, co_await file_system_.read(file.fh, offset, length, call));
  // Only a read into the page cache has no lock owner.
  if (file.lock_owner == 0) pages_.record_read(inode, offset, length, data, sizes_.get_max_size(inode));
  // A lone reader waits for the copy in any case, and would only lose a wake-up to the worker.
  if (active_read_count_ > 1 && get_total_size(data) >= kMinOffloadedReplySize) {
    co_await channel_.reply_data_from_worker(request, data);
  } else {
    request.reply_data(data);
  }
  co_return {};
}

Task<Status> FileOperations::write(Request& request, InodeId inode, Channel::WritePayload payload, off_t offset,
                                   fuse_file_info file) {
  const size_t length = payload.data.size();
  if (file.writepage) {
    DCFS_CO_RETURN_IF_ERROR(co_await pages_.write_back(inode, file.fh, offset, std::move(payload.data)));
    fuse_reply_write(request.release(), length);
    co_return {};
  }
  // These are the flags of this call, with those of F_SETFL and pwritev2().
  const int flags = file.flags;
  Transfer transfer = describe_transfer(request, inode, offset, length, flags);
  transfer.is_write = true;
  sizes_.record_write(inode, transfer.get_end());
  truncations_.record_write(inode, file.fh, static_cast<pid_t>(transfer.thread_id), flags);
  std::optional<Transfer>& cut_append = open_files_.at(file.fh).cut_append;
  const std::optional<Transfer> previous = (flags & O_APPEND) ? std::exchange(cut_append, {}) : std::nullopt;
  if (previous && previous->thread_id == transfer.thread_id && previous->get_end() == transfer.offset) {
    transfer.appended_length = previous->appended_length + previous->length;
  }
  const auto registration = register_end(transfer);
  DCFS_CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await get_write_handle(inode, file.fh, flags & O_APPEND));
  CallContinuation call = co_await begin_transfer(transfer);
  // The kernel locks the inode for a whole write call, and exclusively for an append.
  call.excludes_appends = true;
  call.must_clear_set_id = payload.must_clear_set_id;
  call.is_synchronous = (flags & O_DSYNC) != 0;
  DCFS_CO_RETURN_IF_ERROR(co_await file_system_.write(handle, offset, std::move(payload.data), call));
  if ((flags & O_APPEND) && call.will_continue) cut_append = transfer;
  fuse_reply_write(request.release(), length);
  co_return {};
}

Task<Result<FileHandle>> FileOperations::get_write_handle(InodeId inode, FileHandle handle, bool is_append) {
  OpenFile& open_file = open_files_.at(handle);
  if (is_append == open_file.flags.is_append) co_return handle;
  if (!open_file.second_handle) {
    DCFS_CO_ASSIGN_OR_RETURN(const FileHandle opened,
                             co_await file_system_.open(inode, {.is_writable = true, .is_append = is_append}));
    if (!open_file.second_handle) {
      open_file.second_handle = opened;
    } else {
      DCFS_CO_RETURN_IF_ERROR(co_await file_system_.close(opened));
    }
  }
  co_return *open_file.second_handle;
}

// Stripes are written when their data is, so there is no space to set aside: allocation only extends the file.
Task<Status> FileOperations::allocate(Request& request, InodeId inode, int mode, off_t offset, off_t length,
                                      fuse_file_info file) {
  truncations_.record_write(inode, file.fh, request.get_caller().pid, /*flags=*/0);
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if (mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) {
    co_return make_error(ErrorCode::kUnsupported, "fallocate mode {:#x} is not supported", mode);
  }
  if (mode == FALLOC_FL_KEEP_SIZE) co_return {};
  proto::SetAttributes::Request changes;
  changes.set_inode_id(inode);
  changes.set_clear_set_id_bits(request.get_caller().uid != 0);
  if (!(mode & FALLOC_FL_KEEP_SIZE)) {
    changes.set_minimum_size(offset + length);
    sizes_.record_write(inode, offset + length);
  }
  if (mode & kZeroingModes) {
    changes.mutable_punch_hole()->set_begin(offset);
    changes.mutable_punch_hole()->set_end(offset + length);
    co_await pages_.restore_copy(inode, offset);
    co_await pages_.restore_copy(inode, offset + length);
  }
  DCFS_CO_RETURN_IF_ERROR(co_await file_system_.set_attributes(std::move(changes)));
  if (mode & kZeroingModes) pages_.record_hole(inode, offset, offset + length);
  co_return {};
}

Task<Status> FileOperations::sync(Request& request, InodeId inode, int, fuse_file_info file) {
  file_system_.end_call(inode, request.get_caller().pid);
  return sync_handles(file.fh);
}

Task<Status> FileOperations::sync_handles(FileHandle handle) {
  const std::optional<FileHandle> second_handle = open_files_.at(handle).second_handle;
  DCFS_CO_RETURN_IF_ERROR(co_await file_system_.sync(handle));
  co_return second_handle ? co_await file_system_.sync(*second_handle) : Status();
}

Task<Status> FileOperations::flush(Request& request, InodeId inode, fuse_file_info file) {
  file_system_.end_call(inode, request.get_caller().pid);
  const Status sync_status = open_files_.at(file.fh).flags.is_writable ? co_await sync_handles(file.fh) : Status();
  const Status unlock_status = co_await locks_.release_process_locks(inode, file);
  co_return sync_status.is_ok() ? unlock_status : sync_status;
}

Task<Status> FileOperations::release(Request&, InodeId inode, fuse_file_info file) {
  if (open_files_.at(file.fh).flags.is_writable) {
    sizes_.end_use(inode, KernelSizeKeeper::Use::kWritableHandle);
    truncations_.remove_writable_handle(inode, file.fh);
    pages_.remove_handle(inode, file.fh);
  }
  const std::optional<FileHandle> second_handle = open_files_.extract(file.fh).mapped().second_handle;
  Status status = co_await locks_.release_open_file_locks(inode, file);
  for (const std::optional<FileHandle> handle : {second_handle, std::optional(file.fh)}) {
    const Status close_status = handle ? co_await file_system_.close(*handle) : Status();
    if (status.is_ok()) status = close_status;
  }
  co_return status;
}

}  // namespace dcfs::fuse
