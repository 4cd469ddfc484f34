#include "client/file/cached_pages.h"

#include "common/timeouts.h"

namespace dcfs::client {
namespace {

// Half the rate that one thread of the kernel was measured to have.
constexpr uint64_t kInvalidatedBytesPerMillisecond = 2 * kMiB;
// A supervisor needs this long to start a thread for each of several thousand pages that are dirty or being read.
constexpr Duration kBlockedInvalidationTime = 1s;
// An estimate visits all open files.
constexpr Duration kEstimateLifetime = timeouts::kSessionRenewalInterval / 2;

using timeouts::kMaxInvalidationLead;

}  // namespace

CachedPages::Read::Read(CachedPages& pages, InodeId inode, Range range)
    : pages_(pages), inode_(inode), file_(pages.files_[inode]), range_(range) {
  file_.reads.push_back(this);
  for (RangeSet& cached : file_.pages) cached.remove(range);
  file_.writable_pages.remove(range);
  pages.kernel_->record_absent_pages(inode, range);
  std::vector<Invalidation> blocked;
  std::erase_if(file_.invalidations, [&](const auto& entry) {
    if (entry.second.range.overlaps(range)) blocked.push_back(entry.second);
    return entry.second.range.overlaps(range);
  });
  for (const Invalidation& invalidation : blocked) pages.add_invalidation(inode, file_, invalidation);
  if (!blocked.empty()) pages.invalidation_ended_.notify_all();
}

CachedPages::Read::~Read() {
  file_.reads.remove(this);
  pages_.erase_if_unused(inode_);
}

void CachedPages::Read::begin_attempt(LeaseKind lease) {
  lease_ = lease;
  if (const ShardId shard = get_owner_shard(inode_); pages_.shards_with_expiry_timer_.insert(shard).second) {
    pages_.tasks_.spawn(pages_.invalidate_at_expiry(pages_.sessions_.get_session(inode_), shard));
  }
}

bool CachedPages::Read::try_finish() {
  const std::optional<LeaseKind> lease = std::exchange(lease_, std::nullopt);
  if (!lease || !pages_.sessions_.get_session(inode_).is_valid()) return false;
  file_.get_pages(*lease).add(range_);
  const bool is_writable = lease == LeaseKind::kWrite && pages_.kernel_->can_dirty_pages();
  if (is_writable) file_.writable_pages.add(range_);
  pages_.kernel_->record_cached_pages(inode_, range_, is_writable);
  return true;
}

void CachedPages::set_kernel(KernelCache* kernel) {
  kernel_ = kernel;
  tasks_.cancel();
  files_.clear();
  shards_with_expiry_timer_.clear();
  shards_with_lock_timer_.clear();
  overdue_invalidation_count_ = 0;
  invalidation_ended_.notify_all();
}

void CachedPages::set_open(InodeId inode, bool is_open) {
  if (is_open) {
    open_inodes_.insert(inode);
  } else {
    open_inodes_.erase(inode);
  }
  if (kernel_ != nullptr) kernel_->record_open_state(inode, is_open);
}

Duration CachedPages::estimate_invalidation_duration() {
  if (get_time() < estimate_expiry_time_) return invalidation_duration_;
  uint64_t byte_count = 0;
  for (const InodeId inode : open_inodes_) {
    const File* file = find_file(inode);
    if (file == nullptr) continue;
    for (const RangeSet& pages : file->pages) byte_count += pages.get_byte_count();
  }
  estimate_expiry_time_ = get_time() + kEstimateLifetime;
  return invalidation_duration_ = byte_count / kInvalidatedBytesPerMillisecond * 1ms;
}

TimePoint CachedPages::get_invalidation_deadline() {
  if (overdue_invalidation_count_ > 0) return get_time();
  return sessions_.get_next_expiry_time() -
         std::min(estimate_invalidation_duration() + kBlockedInvalidationTime, kMaxInvalidationLead);
}

void CachedPages::record_lock(InodeId inode, std::function<bool()> has_locks) {
  if (kernel_ != nullptr && shards_with_lock_timer_.insert(get_owner_shard(inode)).second) {
    tasks_.spawn(invalidate_at_lock_expiry(sessions_.get_session(inode), get_owner_shard(inode), std::move(has_locks)));
  }
}

bool CachedPages::overlaps(InodeId inode, Range range) const {
  const File* file = find_file(inode);
  return file != nullptr && (overlaps(inode, range, LeaseKind::kRead) || overlaps(inode, range, LeaseKind::kWrite) ||
                             std::ranges::any_of(file->invalidations, [&](const auto& entry) {
                               return entry.second.range.overlaps(range);
                             }));
}

bool CachedPages::overlaps(InodeId inode, Range range, LeaseKind lease) const {
  const File* file = find_file(inode);
  const auto is_overlapping = [&](const Read* read) { return read->lease_ == lease && read->range_.overlaps(range); };
  return file != nullptr &&
         (file->get_pages(lease).overlaps(range) || std::ranges::any_of(file->reads, is_overlapping));
}

bool CachedPages::is_waiting_for_write_backs(InodeId inode) const {
  const File* file = find_file(inode);
  return file != nullptr &&
         std::ranges::any_of(file->invalidations, [](const auto& entry) { return entry.second.may_be_dirty; });
}

const RangeSet& CachedPages::get_writable_pages(InodeId inode) const {
  static const RangeSet kNoPages;
  const File* file = find_file(inode);
  return file == nullptr ? kNoPages : file->writable_pages;
}

void CachedPages::start_invalidation(InodeId inode, Range range, LeaseKind lease) {
  if (!overlaps(inode, range, lease)) return;
  File& file = files_.at(inode);
  for (Read* read : file.reads) {
    if (read->lease_ == lease && read->range_.overlaps(range)) read->lease_.reset();
  }
  if (!file.get_pages(lease).overlaps(range)) return;
  for (RangeSet& cached : file.pages) cached.remove(range);
  add_invalidation(inode, file, {range, last_invalidation_id_ + 1, file.writable_pages.overlaps(range)});
}

Task<> CachedPages::wait_for_invalidations(InodeId inode) {
  const auto is_earlier = [last_id = last_invalidation_id_](const auto& entry) {
    return entry.second.sequence <= last_id;
  };
  while (files_.contains(inode) && std::ranges::any_of(files_.at(inode).invalidations, is_earlier)) {
    co_await invalidation_ended_.wait();
  }
}

Task<> CachedPages::invalidate(InodeId inode, Range range) {
  for (const LeaseKind lease : {LeaseKind::kRead, LeaseKind::kWrite}) start_invalidation(inode, range, lease);
  co_await wait_for_invalidations(inode);
}

Task<bool> CachedPages::try_write_back(InodeId inode) {
  const Future<bool> is_written;
  std::shared_ptr<void> fail_if_cancelled(nullptr, [is_written](void*) { is_written.set(false); });
  tasks_.spawn([this, inode, is_written, guard = std::move(fail_if_cancelled)]() -> Task<> {
    is_written.set(co_await kernel_->try_write_back_pages(inode));
  });
  co_return co_await is_written.wait();
}

void CachedPages::invalidate_shard(ShardId shard, LeaseKind lease) {
  for (const auto& [inode, file] : list_files(shard)) start_invalidation(inode, kWholeFile, lease);
  last_shard_invalidation_ids_[shard] = last_invalidation_id_;
}

Task<bool> CachedPages::wait_for_shard_invalidation(ShardId shard, TimePoint deadline) {
  const auto is_earlier = [&](const auto& entry) {
    return entry.second.sequence <= last_shard_invalidation_ids_[shard];
  };
  InodeId next_inode = make_sharded_id(shard, 0);
  for (auto entry = files_.lower_bound(next_inode); entry != files_.end() && get_owner_shard(entry->first) == shard;
       entry = files_.lower_bound(next_inode)) {
    next_inode = entry->first;
    if (std::ranges::none_of(entry->second.invalidations, is_earlier)) {
      ++next_inode;
    } else if (!co_await invalidation_ended_.wait_until(deadline)) {
      co_return false;
    }
  }
  co_return true;
}

void CachedPages::start_invalidation_of_writable_pages() {
  for (const auto& [inode, file] : files_) start_invalidation(inode, kWholeFile, LeaseKind::kWrite);
}

Task<> CachedPages::invalidate_writable_pages() {
  start_invalidation_of_writable_pages();
  std::vector<InodeId> inodes;
  for (const auto& [inode, file] : files_) {
    if (!file.writable_pages.is_empty()) inodes.push_back(inode);
  }
  for (const InodeId inode : inodes) co_await wait_for_invalidations(inode);
}

uint64_t CachedPages::count_writable_bytes(uint64_t max_count) const {
  uint64_t count = 0;
  for (auto entry = files_.begin(); entry != files_.end() && count < max_count; ++entry)
    count += entry->second.writable_pages.get_byte_count();
  return std::min(count, max_count);
}

Task<> CachedPages::invalidate_accessible_pages() {
  start_invalidation_of_writable_pages();
  std::vector<InodeId> inodes;
  for (const auto& [inode, file] : files_) {
    if (file.writable_pages.is_empty() && !open_inodes_.contains(inode)) continue;
    start_invalidation(inode, kWholeFile, LeaseKind::kRead);
    inodes.push_back(inode);
  }
  for (const InodeId inode : inodes) co_await wait_for_invalidations(inode);
}

void CachedPages::discard_writable_pages(InodeId inode) {
  start_invalidation(inode, kWholeFile, LeaseKind::kWrite);
  if (const auto entry = files_.find(inode); entry != files_.end()) entry->second.writable_pages.clear();
}

std::shared_ptr<void> CachedPages::block_writable_pages(InodeId inode) {
  return {this, [this, entry = blocked_inodes_.insert(inode)](CachedPages*) {
            blocked_inodes_.erase(entry);
            unblocked_.notify_all();
          }};
}

Task<> CachedPages::wait_until_unblocked(InodeId inode) {
  while (is_blocked(inode)) co_await unblocked_.wait();
}

void CachedPages::forget_inode(InodeId inode) {
  const auto entry = files_.find(inode);
  if (entry == files_.end()) return;
  entry->second.pages = {};
  entry->second.writable_pages.clear();
  kernel_->record_absent_pages(inode, kWholeFile);
  erase_if_unused(inode);
}

const CachedPages::File* CachedPages::find_file(InodeId inode) const {
  const auto entry = files_.find(inode);
  return entry == files_.end() ? nullptr : &entry->second;
}

void CachedPages::add_invalidation(InodeId inode, File& file, Invalidation invalidation) {
  RangeSet parts;
  parts.add(invalidation.range);
  for (const Read* read : file.reads) parts.remove(read->range_);
  while (!parts.is_empty()) {
    invalidation.range = parts.find_run(parts.find_next_begin(0));
    parts.remove(invalidation.range);
    file.invalidations.emplace(++last_invalidation_id_, invalidation);
    tasks_.spawn(run_invalidation(inode, last_invalidation_id_, invalidation));
  }
}

Task<> CachedPages::run_invalidation(InodeId inode, uint64_t id, Invalidation invalidation) {
  const auto is_replaced = [&] { return !files_.contains(inode) || !files_.at(inode).invalidations.contains(id); };
  if (is_replaced()) co_return;
  co_await kernel_->invalidate_pages(inode, invalidation.range, invalidation.may_be_dirty);
  if (is_replaced()) co_return;
  File& file = files_.at(inode);
  file.invalidations.erase(id);
  file.writable_pages.remove(invalidation.range);
  kernel_->record_absent_pages(inode, invalidation.range);
  erase_if_unused(inode);
  invalidation_ended_.notify_all();
}

// Dirty pages become buffered writes, which survive unless their lease is revoked.
Task<> CachedPages::invalidate_at_expiry(ShardSession& session, ShardId shard) {
  while (session.is_valid()) {
    const TimePoint expiry_time = session.get_expiry_time();
    co_await sleep_until(expiry_time - kMaxInvalidationLead);
    if (session.get_expiry_time() != expiry_time) continue;
    // Many pages take long to drop, and must be gone when the shard revokes their lease.
    co_await sleep_until(expiry_time - estimate_invalidation_duration());
    if (session.get_expiry_time() != expiry_time) continue;
    for (const LeaseKind lease : {LeaseKind::kRead, LeaseKind::kWrite}) invalidate_shard(shard, lease);
    co_await sleep_until(expiry_time);
  }
  shards_with_expiry_timer_.erase(shard);
  for (const LeaseKind lease : {LeaseKind::kRead, LeaseKind::kWrite}) invalidate_shard(shard, lease);
  ++overdue_invalidation_count_;
  co_await wait_for_shard_invalidation(shard, TimePoint::max());
  --overdue_invalidation_count_;
}

Task<> CachedPages::invalidate_at_lock_expiry(ShardSession& session, ShardId shard, std::function<bool()> has_locks) {
  while (session.is_valid() && has_locks()) co_await sleep_until(session.get_expiry_time());
  shards_with_lock_timer_.erase(shard);
  if (has_locks()) start_invalidation_of_writable_pages();
}

void CachedPages::erase_if_unused(InodeId inode) {
  const File& file = files_.at(inode);
  if (std::ranges::all_of(file.pages, &RangeSet::is_empty) && file.reads.empty() && file.invalidations.empty()) {
    files_.erase(inode);
  }
}

}  // namespace dcfs::client
