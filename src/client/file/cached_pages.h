#pragma once

#include <list>
#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "client/metadata/shard_session.h"
#include "client/types/kernel_cache.h"
#include "client/types/range_set.h"

namespace dcfs::client {

enum class LeaseKind : uint8_t { kRead, kWrite };

// Which pages the kernel may have cached, and under which kind of lease. The kernel does not report evictions, so these
// are supersets.
//
// An invalidation blocks at a page that is being read, and that read may wait for the lease whose recall waits for the
// invalidation. But a read proves that its pages are not cached. So no invalidation covers a read: when a read arrives,
// each one that overlaps it is replaced by new ones on both sides, and nobody waits for the old one.
class CachedPages {
  struct File;

 public:
  // Spans a read into the page cache, from the arrival of its request.
  class Read {
   public:
    Read(CachedPages& pages, InodeId inode, Range range);
    Read(const Read&) = delete;
    Read& operator=(const Read&) = delete;
    ~Read();

    // Call it while the lease is valid, before reading the data.
    void begin_attempt(LeaseKind lease);
    bool is_outdated() const { return !lease_; }
    // Records the pages as cached. Returns false, for another attempt, if the data may be outdated.
    bool try_finish();

   private:
    friend CachedPages;

    CachedPages& pages_;
    const InodeId inode_;
    File& file_;
    const Range range_;
    std::optional<LeaseKind> lease_;  // Unset once the attempt is outdated.
  };

  explicit CachedPages(SessionTable& sessions) : sessions_(sessions) {}

  KernelCache* get_kernel() const { return kernel_; }
  // Null ends all calls to the previous one. No Read may exist then.
  void set_kernel(KernelCache* kernel);
  // Applications can access the pages of a file without a request only while it is open.
  void set_open(InodeId inode, bool is_open);
  // Returns the time that the kernel needs to drop the pages of all open files.
  Duration estimate_invalidation_duration();
  // FileSystem::get_page_invalidation_deadline().
  TimePoint get_invalidation_deadline();
  // A lock on `inode` may guard stores to any file. So all writable pages are dropped if its session expires while
  // `has_locks()` is true, which must cover the whole shard.
  void record_lock(InodeId inode, std::function<bool()> has_locks);

  // Both include the attempts of reads. The first also includes pages whose invalidation is in progress.
  bool overlaps(InodeId inode, Range range) const;
  bool overlaps(InodeId inode, Range range, LeaseKind lease) const;
  // True during an invalidation of pages that may be dirty, unless it was replaced.
  bool is_waiting_for_write_backs(InodeId inode) const;
  // The pages that may be written back: the write lease that they were read under has not ended.
  const RangeSet& get_writable_pages(InodeId inode) const;

  // Starts to drop the pages in `range` that were read under `lease`, and perhaps others.
  void start_invalidation(InodeId inode, Range range, LeaseKind lease);
  // Waits for the invalidations that have started so far, with their write-backs.
  Task<> wait_for_invalidations(InodeId inode);
  // KernelCache::try_write_back_pages(). Also returns false if set_kernel() ends the call.
  Task<bool> try_write_back(InodeId inode);
  // Drops all pages in `range`.
  Task<> invalidate(InodeId inode, Range range);
  // Starts to drop the pages of all files of the shard that were read under `lease`.
  void invalidate_shard(ShardId shard, LeaseKind lease);
  // Returns false if the invalidations up to the last invalidate_shard() have not ended at `deadline`.
  Task<bool> wait_for_shard_invalidation(ShardId shard, TimePoint deadline);
  // Starts to drop the pages of all files that were read under a write lease.
  void start_invalidation_of_writable_pages();
  Task<> invalidate_writable_pages();
  // Returns the length of the writable pages of all files, or `max_count` if that is less.
  uint64_t count_writable_bytes(uint64_t max_count) const;
  // Drops the writable pages, and all other pages of the open files.
  Task<> invalidate_accessible_pages();
  // The write leases are lost: starts to drop their pages, which are no longer writable.
  void discard_writable_pages(InodeId inode);
  // No read under a write lease may begin an attempt until the result is destroyed.
  std::shared_ptr<void> block_writable_pages(InodeId inode);
  bool is_blocked(InodeId inode) const { return blocked_inodes_.contains(inode); }
  Task<> wait_until_unblocked(InodeId inode);
  // The kernel has evicted the inode.
  void forget_inode(InodeId inode);

 private:
  friend class StateSerializer;

  struct Invalidation {
    Range range;
    uint64_t sequence = 0;  // Its replacements inherit it.
    bool may_be_dirty = false;
  };

  struct File {
    RangeSet& get_pages(LeaseKind lease) { return pages[static_cast<size_t>(lease)]; }
    const RangeSet& get_pages(LeaseKind lease) const { return pages[static_cast<size_t>(lease)]; }

    std::array<RangeSet, 2> pages;  // By lease. Without those in `invalidations`.
    RangeSet writable_pages;
    std::list<Read*> reads;
    std::map<uint64_t, Invalidation> invalidations;  // By id.
  };

  const File* find_file(InodeId inode) const;
  auto list_files(ShardId shard) const {
    return std::ranges::subrange(files_.lower_bound(make_sharded_id(shard, 0)),
                                 files_.lower_bound(make_sharded_id(shard + 1, 0)));
  }
  // Starts `invalidation` on the parts of its range that no read overlaps.
  void add_invalidation(InodeId inode, File& file, Invalidation invalidation);
  Task<> run_invalidation(InodeId inode, uint64_t id, Invalidation invalidation);
  Task<> invalidate_at_expiry(ShardSession& session, ShardId shard);
  Task<> invalidate_at_lock_expiry(ShardSession& session, ShardId shard, std::function<bool()> has_locks);
  void erase_if_unused(InodeId inode);

  SessionTable& sessions_;
  KernelCache* kernel_ = nullptr;
  std::map<InodeId, File> files_;
  std::set<ShardId> shards_with_expiry_timer_;
  std::set<ShardId> shards_with_lock_timer_;
  size_t overdue_invalidation_count_ = 0;  // Of shards whose session has expired.
  std::set<InodeId> open_inodes_;
  Duration invalidation_duration_{};
  TimePoint estimate_expiry_time_ = TimePoint::min();
  uint64_t last_invalidation_id_ = 0;
  std::map<ShardId, uint64_t> last_shard_invalidation_ids_;
  Condition invalidation_ended_;
  std::multiset<InodeId> blocked_inodes_;
  Condition unblocked_;
  TaskScope tasks_;
};

}  // namespace dcfs::client
