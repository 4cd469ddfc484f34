#pragma once

#include <list>

#include "client/file_system.h"
#include "client/types/range_set.h"
#include "fuse/coherence/kernel_notifier.h"

namespace dcfs::fuse {

// Keeps the holder of a lost lock from changing a file through a page that another process has loaded.
//
// Its own reads of pages fail. But it maps a cached page without a request, and no write-back names its process. So
// while a holder can map the file, the pages that others load stay cached only briefly, and their stores are discarded
// with an error unless no holder has had a page fault since.
class LostLockStores {
  struct Search;

 public:
  // The state of one READ.
  struct Read {
    InodeId inode = 0;
    std::shared_ptr<Search> search;
    bool has_own_search = false;
    std::set<uint32_t> holder_ids;  // Of the processes that have lost a lock and can map the file.
  };

  LostLockStores(FileSystem& file_system, KernelNotifier& notifier, std::shared_ptr<LockAttribution> attribution,
                 std::shared_ptr<const OpenerProcessIds> openers, dev_t device)
      : file_system_(file_system),
        notifier_(notifier),
        attribution_(std::move(attribution)),
        openers_(std::move(openers)),
        device_(device) {}

  // Returns the caller for FileSystem::read_pages(), which fills in `read`. While the session of a lock has expired,
  // it holds that lock if any process that can map the file does.
  Caller extend_caller(Caller caller, Read& read);
  // Call it just before the reply with the pages of `range`.
  void record_page_reply(const Read& read, Range range);
  // Fails if a write-back of `range` may have stores of a holder.
  Task<Status> check_write_back(InodeId inode, Range range);
  // For a new handle that may dirty pages.
  void record_open(InodeId inode) { searches_.erase(inode); }
  // A close can end a process's share in a lost lock. Its next stores must survive, so this drops their pages.
  Task<> record_close(InodeId inode);
  size_t get_shared_range_count() const { return shared_ranges_.size(); }

 private:
  struct Process {
    std::shared_ptr<CallerDescriptors> descriptors;
    bool has_read_write_handle = false;
    bool is_from_first_listing = false;
    bool is_inspection_started = false;
    std::optional<bool> can_store;
    std::optional<uint64_t> page_fault_count;  // At the inspection.
  };

  // The processes that may hold a lock, for one mapped file. It stays valid for later reads: a process needs an open
  // or a fork to get a handle, and each mmap(2) of such a handle drops all pages of the file.
  struct Search {
    std::set<LockHolder> locks;  // Those for which it is recent enough.
    std::optional<std::map<uint32_t, Process>> processes;
  };

  // Pages that a holder can map.
  struct SharedRange {
    Read read;
    Range range;
    client::RangeSet unchanged_pages;  // No later READ has replaced them.
  };

  static bool has_lock_on(const Search& search, InodeId inode);
  // Returns nothing while it is finding out.
  std::optional<std::set<uint32_t>> find_holders(Read& read, const LockHolder& lock);
  // Adds those that `search` lacks.
  Task<> list_processes(InodeId inode, std::shared_ptr<Search> search);
  Task<> inspect_process(InodeId inode, std::shared_ptr<Search> search, uint32_t process_id);
  Task<> drop_later(std::list<SharedRange>::iterator shared);

  FileSystem& file_system_;
  KernelNotifier& notifier_;
  const std::shared_ptr<LockAttribution> attribution_;
  const std::shared_ptr<const OpenerProcessIds> openers_;
  const dev_t device_;
  std::map<InodeId, std::shared_ptr<Search>> searches_;
  std::list<SharedRange> shared_ranges_;
  Semaphore listing_workers_{1};
  TaskScope tasks_;
};

}  // namespace dcfs::fuse
