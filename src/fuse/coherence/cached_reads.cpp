#include "fuse/coherence/cached_reads.h"

#include "common/inode_number.h"
#include "common/scope_exit.h"
#include "common/timeouts.h"

namespace dcfs::fuse {
namespace {

constexpr Duration kAdmissionRetryDelay = 1ms;

Range get_block_range(const FileTail& tail) { return {align_down(tail.size, kBlockSize), tail.size}; }

class TailFilter : public PageFilter {
 public:
  TailFilter(FileSystem& file_system, CachedSizes& sizes, InodeId inode, FileHandle handle, Range range)
      : file_system_(file_system),
        sizes_(sizes),
        calls_(sizes.get_read_calls(inode)),
        inode_(inode),
        handle_(handle),
        range_(range) {}

  std::optional<BufferChain> try_apply(const BufferChain& data) override {
    if (calls_->is_tail_changing) return std::nullopt;
    if (calls_->is_empty() || has_expected_length(data)) return data;
    if (lacks_blocks(data) || prepared_tail_id_ != calls_->get_tail_id()) return std::nullopt;
    if (!calls_->get_fixed_size()) return starts_with_tail(data) ? std::optional(data) : std::nullopt;
    const uint64_t block_offset = get_block_range(calls_->get_tail()).begin;
    sizes_.record_outdated_pages(inode_, block_offset);
    BufferChain pages = slice_chain(data, 0, Range{range_.begin, block_offset}.get_length());
    if (!block_.empty()) pages.push_back(block_);
    return pages;
  }

  bool may_wait_for_lease(const BufferChain& data) const override {
    return calls_->tail_mutex.get_used_units() > 0 || needs_smaller_tail(data);
  }

  Task<Status> prepare(BufferChain data) override {
    const bool may_take_snapshot = may_wait_for_lease(data);
    // A mapping shares the pages, and must not get an old block for a call that has ended.
    co_await calls_->wait_until_empty_or_blocked();
    const Semaphore::Permit lock = co_await calls_->tail_mutex.acquire();
    if (calls_->is_empty() || has_expected_length(data)) co_return Status();
    const uint64_t tail_id = calls_->get_tail_id();
    FileTail tail = calls_->get_tail();
    if (needs_smaller_tail(data)) {
      if (!may_take_snapshot) co_return Status();
      DCFS_CO_ASSIGN_OR_RETURN(FileTail current, co_await file_system_.take_tail_snapshot(handle_));
      if (tail_id == calls_->get_tail_id() && current.size < tail.size) co_await change_tail(std::move(current));
      co_return Status();
    }
    block_ = {};
    if (range_.overlaps(get_block_range(tail))) {
      DCFS_CO_ASSIGN_OR_RETURN(const BufferChain block, co_await tail.read_block(handle_));
      block_ = flatten_chain(block);
    }
    if (tail_id != calls_->get_tail_id()) co_return Status();
    prepared_tail_id_ = tail_id;
    if (calls_->get_fixed_size() || starts_with_tail(data) || !co_await change_tail(std::move(tail)))
      co_return Status();
    prepared_tail_id_ = calls_->get_tail_id();
    co_return (co_await sizes_.lower_for_pages(inode_, range_)).get_status();
  }

 private:
  uint64_t get_end(const BufferChain& data) const { return range_.begin + get_total_size(data); }

  // True if `data` is from a version in which `range_` has the same length as with the size of the tail.
  bool has_expected_length(const BufferChain& data) const {
    return get_end(data) == std::clamp(calls_->get_tail().size, range_.begin, range_.end);
  }

  // True if `data` ends before the block of the tail, and before the end of `range_`.
  bool lacks_blocks(const BufferChain& data) const {
    return get_end(data) < std::min(range_.end, get_block_range(calls_->get_tail()).begin);
  }

  // Once a change has overtaken the calls, the kernel's size can already be below that of the tail.
  bool needs_smaller_tail(const BufferChain& data) const {
    return lacks_blocks(data) ||
           (!calls_->get_fixed_size() && get_end(data) < std::min(range_.end, calls_->get_tail().size));
  }

  // If so, `data` is right under the size of the tail and under its own.
  bool starts_with_tail(const BufferChain& data) const {
    if (block_.empty()) return true;
    const Range block = get_block_range(calls_->get_tail());
    return get_end(data) >= block.end &&
           flatten_chain(slice_chain(data, block.begin - range_.begin, block.get_length())).get_string_view() ==
               block_.get_string_view();
  }

  // For a `tail` below the kernel's size. Returns false if the calls have changed meanwhile.
  Task<bool> change_tail(FileTail tail) {
    const uint64_t tail_id = calls_->get_tail_id();
    calls_->is_tail_changing = true;
    const client::ScopeExit end_change([this] { calls_->is_tail_changing = false; });
    co_await sizes_.drop_pages_of_readers(inode_, get_block_range(tail).begin);
    if (tail_id != calls_->get_tail_id()) co_return false;
    calls_->set_tail(std::move(tail));
    sizes_.start_update(inode_);
    co_return true;
  }

  FileSystem& file_system_;
  CachedSizes& sizes_;
  const std::shared_ptr<ReadCalls> calls_;
  const InodeId inode_;
  const FileHandle handle_;
  const Range range_;
  std::optional<uint64_t> prepared_tail_id_;
  Buffer block_;  // Of that tail, if it is in `range_`.
};

}  // namespace

Task<Result<uint64_t>> CachedReads::begin_call(InodeId inode, FileHandle handle, pid_t thread) {
  const std::shared_ptr<ReadCalls> calls = sizes_.get_read_calls(inode);
  const std::shared_ptr<void> admission = co_await calls->begin_admission();
  const auto may_join = [&](std::optional<uint64_t> size) {
    return calls->is_empty() || calls->get_fixed_size() == size;
  };
  co_await calls->wait_until_unlocked();
  if (!may_join(sizes_.get_size(inode))) co_await calls->wait_until_empty();
  for (const TimePoint deadline = get_time() + timeouts::kNoProgressTimeout; get_time() < deadline;) {
    co_await sizes_.finish_lowering(inode);
    DCFS_CO_ASSIGN_OR_RETURN(FileTail tail, co_await file_system_.take_tail_snapshot(handle));
    const uint64_t size = tail.size;
    if (!may_join(size)) co_await calls->wait_until_empty();
    co_await calls->wait_until_unlocked();
    if (may_join(size) && sizes_.is_reachable_by_raise(inode, size)) {
      const std::shared_ptr<void> request = sizes_.add_read_call(inode, thread, handle, std::move(tail));
      const uint64_t tail_id = calls->get_tail_id();
      co_await sizes_.raise_to_target(inode);
      if (tail_id == calls->get_tail_id() && calls->get_fixed_size()) co_return size;
      calls->remove_call(thread);
      continue;
    }
    // The kernel can have the size of writes that were lost.
    if (size < sizes_.get_size(inode)) DCFS_CO_RETURN_IF_ERROR(co_await file_system_.get_attributes(inode));
    co_await sleep_for(kAdmissionRetryDelay);
  }
  co_return make_error(ErrorCode::kIoError, "concurrent calls keep changing the kernel's size of inode {}",
                       to_inode_number(inode));
}

std::unique_ptr<PageFilter> CachedReads::create_filter(InodeId inode, FileHandle handle, Range range) {
  return std::make_unique<TailFilter>(file_system_, sizes_, inode, handle, range);
}

}  // namespace dcfs::fuse
