#pragma once

#include <functional>
#include <set>
#include <unordered_map>

#include "fuse/coherence/pages/page_cache.h"
#include "fuse/restart/restart_memory.h"

// Asynchronous reads and splices report the end of a file at its cached size, without a request. So the supervisor of a
// paused or dead mount raises that size to about kMaxFileSize, and the mount lowers it before it serves the file again.
//
// An append or a seek would use that size as its offset. So this omits each file that has a writable handle or a
// request in progress (journal/bugs/paused-mount-gives-false-end.md).
namespace dcfs::fuse {

// The supervisor's part. Call it after the recorded pages have been dropped, because the last one has padding.
// `is_cancelled` tells that `records` have changed since.
void raise_sizes_of_read_only_files(int device, const SupervisorMemory& records, const RestartMemory& memory,
                                    const std::function<bool()>& is_cancelled);

// The mount's part.
class RaisedSizes {
 public:
  RaisedSizes(FileSystem& file_system, const RestartMemory& memory, PageCache& pages, CachedSizes& sizes)
      : file_system_(file_system), header_(memory.get_header()), pages_(pages), sizes_(sizes) {}

  // Only for a mount that can lower each size.
  void start();
  // Call it before the reply that creates a handle, and keep the result until its release.
  std::shared_ptr<void> register_handle(InodeId inode, bool is_writable);
  // For a successor. True if the size of `inode` may be raised. This class then lowers it, to that of the shard.
  bool may_be_raised(InodeId inode) const;
  // Returns a task that runs `operation` once each size that the supervisor has raised counts as unknown.
  Task<Status> run_after_check(Task<Status> operation);
  // For an upgrade, whose new program repeats the corrections of the files that are not in use.
  void set_corrections_suspended(bool is_suspended) { are_corrections_suspended_ = is_suspended; }

 private:
  struct HandleCounts {
    bool is_read_only() const { return reader_count > 0 && writer_count == 0; }

    int64_t reader_count = 0;
    int64_t writer_count = 0;
  };

  void add_handles(InodeId inode, bool is_writable, int64_t count);
  // Returns false while the supervisor is still raising sizes.
  bool try_record_raises();
  void record_raise(InodeId inode);
  Task<> correct_sizes();
  Task<Status> run_after_raises(Task<Status> operation);
  Task<> record_raises_periodically();

  FileSystem& file_system_;
  RestartMemory::Header& header_;
  PageCache& pages_;
  CachedSizes& sizes_;
  bool is_started_ = false;
  bool are_corrections_suspended_ = false;
  uint64_t recorded_raise_count_ = header_.corrected_raise_count;
  std::set<InodeId> uncorrected_inodes_;
  size_t correction_task_count_ = 0;
  std::unordered_map<InodeId, HandleCounts> files_;
  TaskScope tasks_;
};

}  // namespace dcfs::fuse
