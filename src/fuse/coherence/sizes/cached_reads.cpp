#include "fuse/coherence/sizes/cached_reads.h"

#include <sys/syscall.h>

#include "common/inode_number.h"
#include "common/scope_exit.h"
#include "common/timeouts.h"

namespace dcfs::fuse {
namespace {

constexpr Duration kAdmissionRetryDelay = 1ms;
// A call waits this long for the last block before it begins. It may not need it, if its range is unknown.
constexpr Duration kMaxFetchDelay = 100ms;
// A thread queues its request and then sleeps, but can be descheduled in between.
constexpr Duration kMinInspectionDelay = 10us;
constexpr Duration kMaxInspectionDelay = 1s;

// For a thread that waits for its GETATTR. Returns the end of the range that it may read, or nothing if it needs no
// tail.
Task<std::optional<uint64_t>> inspect_read_end(pid_t thread, InodeId inode) {
  Result<SystemCall> call = get_system_call(thread);
  for (Duration delay = kMinInspectionDelay; call.get_code() == ErrorCode::kUnavailable && delay < kMaxInspectionDelay;
       delay *= 2) {
    co_await sleep_for(delay);
    call = get_system_call(thread);
  }
  if (!call.is_ok()) co_return UINT64_MAX;
  // io_uring continues a short read with a second call, which would append a later version to the tail.
  if (call->is_in_io_uring_worker) co_return std::nullopt;
  if (call->is_32_bit) co_return UINT64_MAX;
  if (call->number == SYS_lseek || call->number == SYS_io_uring_enter) co_return std::nullopt;
  std::optional<uint64_t> offset;
  if (call->number == SYS_pread64) offset = call->arguments[3];
  if (call->number == SYS_read) {
    offset = get_call_offset(thread, {.descriptor = static_cast<int>(call->arguments[0]), .offset = {}}, inode);
  }
  co_return offset ? *offset + call->arguments[2] : UINT64_MAX;
}

}  // namespace

class CachedReads::TailFilter : public PageFilter {
 public:
  TailFilter(CachedReads& reads, InodeId inode, FileHandle handle, pid_t thread, Range range)
      : reads_(reads),
        sizes_(reads.sizes_),
        calls_(sizes_.get_read_calls(inode)),
        inode_(inode),
        handle_(handle),
        thread_(thread),
        range_(range) {}

  std::optional<BufferChain> try_apply(const BufferChain& data) override {
    if (calls_->is_tail_changing) return std::nullopt;
    if (is_unaffected(data)) return data;
    if (needs_smaller_tail(data) || prepared_tail_id_ != calls_->get_tail_id()) return std::nullopt;
    if (!calls_->get_fixed_size()) return starts_with_tail(data) ? std::optional(data) : std::nullopt;
    const uint64_t block_offset = calls_->get_tail().get_block_offset();
    sizes_.record_outdated_pages(inode_, block_offset);
    BufferChain pages = slice_chain(data, 0, Range{range_.begin, block_offset}.get_length());
    if (!block_.empty()) pages.push_back(block_);
    return pages;
  }

  // A later reply with the tail must not show an earlier block than this one.
  void record_reply(const BufferChain& pages) override {
    if (const auto block = find_block(pages); block && has_expected_length(pages) && !calls_->is_empty())
      calls_->update_tail_block(Buffer::copy_from(block->get_span()));
  }

  bool may_wait_for_lease(const BufferChain& data) const override {
    return !calls_->contains(thread_) || calls_->tail_mutex.get_used_units() > 0 || needs_smaller_tail(data);
  }

  Task<Status> prepare(BufferChain data) override {
    const bool may_wait = may_wait_for_lease(data);
    co_await calls_->remove_ended_calls();
    if (!calls_->contains(thread_) && !may_wait) co_return Status();
    if (!calls_->contains(thread_) && !is_unaffected(data) && !needs_smaller_tail(data)) {
      DCFS_CO_RETURN_IF_ERROR(co_await load_block(data));
      // A mapping shares the page. It gets an earlier block only if a call can be waiting for this very READ.
      if (!starts_with_tail(data)) {
        co_await calls_->wait_until_independent_or_blocked(
            [this] { return !sizes_.has_page_request_before(inode_, range_.begin); });
      }
    }
    const Semaphore::Permit lock = co_await calls_->tail_mutex.acquire();
    if (is_unaffected(data)) co_return Status();
    const uint64_t tail_id = calls_->get_tail_id();
    if (needs_smaller_tail(data)) {
      if (!may_wait) co_return Status();
      DCFS_CO_ASSIGN_OR_RETURN(TailVersion tail, co_await reads_.read_tail(*calls_, handle_, UINT64_MAX));
      if (tail_id == calls_->get_tail_id() && tail.size < calls_->get_tail().size)
        co_await change_tail(std::move(tail));
      co_return Status();
    }
    DCFS_CO_RETURN_IF_ERROR(co_await load_block(data));
    if (tail_id != calls_->get_tail_id()) co_return Status();
    prepared_tail_id_ = tail_id;
    if (calls_->get_fixed_size() || starts_with_tail(data) || !co_await change_tail(calls_->get_tail()))
      co_return Status();
    prepared_tail_id_ = calls_->get_tail_id();
    co_return (co_await sizes_.lower_for_pages(inode_, range_)).get_status();
  }

 private:
  uint64_t get_end(const BufferChain& data) const { return range_.begin + get_total_size(data); }
  Range get_block_range() const { return {calls_->get_tail().get_block_offset(), calls_->get_tail().size}; }

  // True if `data` is from a version in which `range_` has the same length as with the size of the tail.
  bool has_expected_length(const BufferChain& data) const {
    return get_end(data) == std::clamp(calls_->get_tail().size, range_.begin, range_.end);
  }

  // If no call reads the tail's block, a change of the size needs no wait.
  bool is_unaffected(const BufferChain& data) const {
    return calls_->is_empty() || has_expected_length(data) ||
           (!calls_->get_fixed_size() && !calls_->depends_on_size() && !needs_smaller_tail(data));
  }

  // Once a change has overtaken the calls, the kernel's size can already be below that of the tail.
  bool needs_smaller_tail(const BufferChain& data) const {
    const bool can_use_block = calls_->get_fixed_size() && calls_->get_tail().block;
    return get_end(data) < std::min(range_.end, can_use_block ? get_block_range().begin : get_block_range().end);
  }

  // Returns the bytes of `data` in the range of the tail's block, if it has them all.
  std::optional<Buffer> find_block(const BufferChain& data) const {
    const Range block = get_block_range();
    if (!range_.overlaps(block) || get_end(data) < block.end) return std::nullopt;
    return flatten_chain(slice_chain(data, block.begin - range_.begin, block.get_length()));
  }

  // If no call reads that block, any version of it will do.
  Task<Status> load_block(const BufferChain& data) {
    const std::optional<Future<Result<Buffer>>> block = calls_->get_tail().block;
    if (block && range_.overlaps(get_block_range())) {
      DCFS_CO_ASSIGN_OR_RETURN(block_, co_await block->wait());
    } else {
      block_ = find_block(data).value_or(Buffer());
    }
    co_return Status();
  }

  // If so, `data` is right under the size of the tail and under its own.
  bool starts_with_tail(const BufferChain& data) const {
    return find_block(data).value_or(Buffer()).get_string_view() == block_.get_string_view();
  }

  // For a `tail` below the kernel's size. Returns false if the calls have changed meanwhile.
  Task<bool> change_tail(TailVersion tail) {
    const uint64_t tail_id = calls_->get_tail_id();
    calls_->is_tail_changing = true;
    const client::ScopeExit end_change([this] { calls_->is_tail_changing = false; });
    co_await sizes_.drop_pages_of_readers(inode_, tail.get_block_offset());
    if (tail_id != calls_->get_tail_id()) co_return false;
    calls_->set_tail(std::move(tail));
    sizes_.start_update(inode_);
    co_return true;
  }

  CachedReads& reads_;
  CachedSizes& sizes_;
  const std::shared_ptr<ReadCalls> calls_;
  const InodeId inode_;
  const FileHandle handle_;
  const pid_t thread_;
  const Range range_;
  std::optional<uint64_t> prepared_tail_id_;
  Buffer block_;  // Of that tail, if it is in `range_`.
};

Task<Result<std::optional<uint64_t>>> CachedReads::begin_call(InodeId inode, FileHandle handle, pid_t thread) {
  const std::optional<uint64_t> end = co_await inspect_read_end(thread, inode);
  if (!end) co_return co_await sizes_.increase_kernel_size(inode, /*precedes_reply=*/true);
  const std::shared_ptr<ReadCalls> calls = sizes_.get_read_calls(inode);
  // A call that ends before the last block does not wait for the calls that read it.
  const auto ends_before_tail = [&] {
    const uint64_t size = std::min(calls->get_tail().size, sizes_.get_size(inode).value_or(0));
    return !calls->is_empty() && *end <= align_down(size, kBlockSize) && !sizes_.may_be_larger(inode);
  };
  if (ends_before_tail()) co_await calls->wait_until_unlocked();
  if (ends_before_tail()) {
    const std::shared_ptr<void> request = sizes_.add_read_call(inode, thread, handle, *end);
    co_return co_await sizes_.raise_to_target(inode);
  }
  const std::shared_ptr<void> admission = co_await calls->begin_admission();
  const auto may_join = [&](uint64_t size) { return !calls->depends_on_size(size) || calls->get_fixed_size() == size; };
  co_await calls->wait_until_unlocked();
  if (const uint64_t size = sizes_.get_size(inode).value_or(0); !may_join(size))
    co_await calls->wait_until_independent(size);
  for (const TimePoint deadline = get_time() + timeouts::kNoProgressTimeout; get_time() < deadline;) {
    co_await sizes_.finish_lowering(inode);
    DCFS_CO_ASSIGN_OR_RETURN(TailVersion tail, co_await read_tail(*calls, handle, *end));
    const uint64_t size = tail.size;
    if (!may_join(size)) co_await calls->wait_until_independent(size);
    co_await calls->wait_until_unlocked();
    if (may_join(size) && sizes_.is_reachable_by_raise(inode, size)) {
      if (!tail.block && calls->depends_on_size(size)) tail.block = calls->get_tail().block;
      const std::shared_ptr<void> request = sizes_.add_read_call(inode, thread, handle, *end);
      calls->set_tail(std::move(tail));
      const uint64_t tail_id = calls->get_tail_id();
      co_await sizes_.raise_to_target(inode);
      if (tail_id == calls->get_tail_id() && calls->get_fixed_size()) co_return std::optional(size);
      calls->remove_call(thread);
      continue;
    }
    calls->release_size_if_independent(size);
    // The kernel can have the size of writes that were lost.
    if (size < sizes_.get_size(inode)) DCFS_CO_RETURN_IF_ERROR(co_await file_system_.get_attributes(inode));
    co_await sleep_for(kAdmissionRetryDelay);
  }
  co_return make_error(ErrorCode::kIoError, "concurrent calls keep changing the kernel's size of inode {}",
                       to_inode_number(inode));
}

Task<Result<TailVersion>> CachedReads::read_tail(ReadCalls& calls, FileHandle handle, uint64_t call_end) {
  for (std::string failed_location;;) {
    DCFS_CO_ASSIGN_OR_RETURN(FileTail tail, co_await file_system_.take_tail_snapshot(handle));
    TailVersion version{.size = tail.size, .block = {}};
    if (call_end <= version.get_block_offset() || tail.size == version.get_block_offset()) co_return version;
    if (calls.fetched_block && !tail.location.empty() && calls.fetched_block->first == tail.location) {
      version.block = calls.fetched_block->second;
    } else {
      calls.fetched_block.emplace(tail.location, version.block.emplace());
      fetches_.spawn([read_block = std::move(tail.read_block), handle, block = *version.block]() -> Task<> {
        const Result<BufferChain> data = co_await read_block(handle);
        // A slice would keep the whole fetch in memory.
        block.set(data.is_ok() ? Result<Buffer>(Buffer::copy_from(flatten_chain(*data).get_span()))
                               : data.get_status());
      });
      co_await run_with_deadline(version.block->wait(), get_time() + kMaxFetchDelay);
    }
    if (!version.block->is_ready() || (co_await version.block->wait()).is_ok()) co_return version;
    calls.fetched_block.reset();
    if (std::exchange(failed_location, tail.location) == tail.location) co_return version;
  }
}

std::unique_ptr<PageFilter> CachedReads::create_filter(InodeId inode, FileHandle handle, pid_t thread, Range range) {
  return std::make_unique<TailFilter>(*this, inode, handle, thread, range);
}

}  // namespace dcfs::fuse
