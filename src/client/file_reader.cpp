#include "client/file_reader.h"

namespace dcfs::client {
namespace {

// A stripe that is still referenced looks deleted if the only servers that answer have old disks, as when a cluster
// starts after a power cut.
constexpr Duration kMissingStripeTimeout = 10s;
constexpr Duration kMissingStripeRetryDelay = 250ms;

void append_chain(BufferChain& chain, BufferChain suffix) {
  chain.insert(chain.end(), std::make_move_iterator(suffix.begin()), std::make_move_iterator(suffix.end()));
}

// A hold is void once the session has expired, because other clients could then write the block.
bool has_valid_read_hold(OpenFile& file, uint64_t thread_id) {
  const BlockHold* hold = file.get_holds().find(thread_id);
  const ShardSession& session = file.get_session();
  return hold != nullptr && hold->kind == BlockHold::Kind::kRead && session.is_valid() &&
         hold->expiry_count == session.get_expiry_count();
}

// True if the thread's hold has everything from `offset` to the end of the file. Reading on after that would mix two
// versions of the block.
bool holds_end_of_file(OpenFile& file, uint64_t offset, uint64_t thread_id) {
  BlockHolds& holds = file.get_holds();
  const BlockHold* hold = holds.find(thread_id);
  return has_valid_read_hold(file, thread_id) && hold->cut_offset == offset && hold->range.end == kWholeFile.end &&
         !holds.contains([](const BlockHold& other) { return other.kind != BlockHold::Kind::kRead; });
}

// Returns up to `length` bytes that the thread's previous request has left for `offset`. Ends the thread's hold, unless
// this request is cut inside the same block again.
BufferChain take_held_data(OpenFile& file, uint64_t offset, uint64_t length, CallContinuation call) {
  BlockHolds& holds = file.get_holds();
  BlockHold* hold = holds.find(call.thread_id);
  if (hold == nullptr) return {};
  BufferChain data;
  if (has_valid_read_hold(file, call.thread_id) && hold->cut_offset == offset && !hold->data.empty()) {
    const uint64_t taken = std::min<uint64_t>(length, hold->data.size());
    data.push_back(hold->data.slice(0, taken));
    hold->data = hold->data.slice(taken, hold->data.size() - taken);
    hold->cut_offset += taken;
    if (call.may_continue && !hold->data.empty()) return data;
  }
  holds.end(call.thread_id);
  return data;
}

// Moves the bytes of `data` after `range` to the thread's hold.
void hold_excess_data(BlockHolds& holds, const CallContinuation& call, Range range, BufferChain& data) {
  const uint64_t length = range.get_length();
  const uint64_t total_size = get_total_size(data);
  if (total_size < length) {
    holds.end(call.thread_id);
    return;
  }
  if (BlockHold* hold = holds.find(call.thread_id)) {
    hold->cut_offset = range.end;
    hold->data = flatten_chain(slice_chain(data, length, total_size - length));
    holds.finish_request(call, length);
  }
  data = slice_chain(data, 0, length);
}

}  // namespace

FileReader::Source FileReader::Source::slice(uint64_t offset, uint64_t length) const {
  if (location.stripe) return {{}, location.slice(offset, length)};
  return {data.slice(offset, length), {}};
}

FileReader::FileReader(StripeReader& stripe_reader, MetadataClient& metadata, MetadataCache& metadata_cache,
                       uint64_t cache_capacity)
    : metadata_(metadata),
      metadata_cache_(metadata_cache),
      cache_(stripe_reader, cache_capacity),
      call_prefetcher_(stripe_reader) {}

Task<Result<BufferChain>> FileReader::read(Handle& handle, uint64_t offset, uint64_t length, CallContinuation call) {
  DCFS_CO_RETURN_IF_ERROR(handle.read_error);
  if (offset >= kMaxFileSize || length == 0) co_return BufferChain();
  const Range range{offset, offset + std::min(length, kMaxFileSize - offset)};
  OpenFile& file = *handle.file;
  const auto direct_call = handle.flags.is_direct ? call_prefetcher_.record_request(range, call) : nullptr;
  const bool is_at_end_of_file = holds_end_of_file(file, offset, call.thread_id);
  BufferChain data = take_held_data(file, offset, length, call);
  Range rest{offset + get_total_size(data), range.end};
  if (rest.is_empty() || is_at_end_of_file) co_return data;

  // A held write may be a whole call that has returned.
  if (!file.get_holds().is_empty()) {
    const bool may_extend_range = file.get_pipeline().get_buffered_end() < rest.end;
    co_await file.get_holds().wait_for_existing([rest, may_extend_range](const BlockHold& hold) {
      return hold.kind != BlockHold::Kind::kRead && hold.cut_offset > rest.begin &&
             (hold.range.begin < rest.end || may_extend_range);
    });
  }
  const uint64_t holding_thread = call.may_continue && range.end % kBlockSize != 0 ? call.thread_id : 0;
  if (holding_thread != 0) {
    rest.end = align_up(rest.end, kBlockSize);
    co_await file.wait_for_queued_writes();
  }
  while (!rest.is_empty()) {
    auto part = co_await read_part(handle, rest, holding_thread, direct_call.get());
    if (!part.is_ok()) {
      file.get_holds().end(holding_thread);
      co_return part.get_status();
    }
    rest.begin += get_total_size(part->data);
    append_chain(data, std::move(part->data));
    if (part->reaches_end_of_file) break;
  }
  if (holding_thread != 0) hold_excess_data(file.get_holds(), call, range, data);
  co_return data;
}

Task<Result<FileReader::Part>> FileReader::read_part(Handle& handle, Range range, uint64_t holding_thread,
                                                     CallPrefetcher::Call* direct_call) {
  const InodeId inode = handle.file->get_inode();
  const TimePoint start_time = get_time();
  StripeId failed_stripe = 0;
  Status failure;
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(const Snapshot snapshot, co_await take_snapshot(*handle.file, range, holding_thread));
    DCFS_CO_RETURN_IF_ERROR(handle.read_error);
    // A stripe that cannot be read is no error if it has been overwritten, and perhaps deleted, since the last
    // snapshot.
    const auto uses_failed_stripe = [&](const auto& entry) {
      const auto& stripe = entry.second.value.location.stripe;
      return stripe && stripe->id() == failed_stripe;
    };
    const bool is_retry = !failure.is_ok() && std::ranges::any_of(snapshot.sources.get_intervals(), uses_failed_stripe);
    const Duration elapsed = get_time() - start_time;
    const bool may_reappear = failure.get_code() == ErrorCode::kNotFound && elapsed < kMissingStripeTimeout;
    if (!failure.is_ok() && (elapsed >= kOperationTimeout || (is_retry && !may_reappear))) {
      co_return make_error(ErrorCode::kIoError, "cannot read inode {}: {}", inode, failure.to_string());
    }
    if (is_retry) co_await sleep_for(kMissingStripeRetryDelay);
    const bool has_hold = handle.file->get_holds().find(holding_thread) != nullptr;
    auto data = co_await fetch(handle, snapshot, direct_call, failed_stripe);
    // The thread's next request would get the rest of the cut block from a later snapshot.
    if (data.is_ok() && has_hold && !has_valid_read_hold(*handle.file, holding_thread) &&
        get_time() < start_time + kOperationTimeout) {
      handle.file->get_holds().end(holding_thread);
      failure = {};
      continue;
    }
    if (data.is_ok()) co_return Part{*std::move(data), snapshot.reaches_end_of_file};
    failure = data.get_status();
    handle.file->get_holds().end(holding_thread);
    metadata_cache_.evict(inode);
  }
}

Task<Result<FileReader::Snapshot>> FileReader::take_snapshot(OpenFile& file, Range range, uint64_t holding_thread) {
  while (true) {
    const uint64_t cache_generation = file.get_session().get_cache_generation();
    DCFS_CO_ASSIGN_OR_RETURN(const ExtentSnapshot committed, co_await metadata_.get_extents(file.get_inode(), range));
    if (!file.may_overlay_writes()) {
      DCFS_CO_RETURN_IF_ERROR(co_await file.wait_until_overlay_allowed());
      continue;
    }
    const BlockHolds::Predicate is_half_written = [range](const BlockHold& hold) {
      return hold.is_flushed && hold.range.overlaps(range);
    };
    if (file.get_holds().contains(is_half_written)) {
      co_await file.get_holds().wait_for_existing(is_half_written);
      continue;
    }
    const WritePipeline& pipeline = file.get_pipeline();
    const uint64_t size = std::max(committed.file_size, pipeline.get_buffered_end());
    Snapshot snapshot{.range = committed.range.intersect({0, size}),
                      .reaches_end_of_file = size <= committed.range.end,
                      .sources = {}};
    const bool includes_cut_block = committed.range.end == range.end && size > range.end - kBlockSize;
    // A hold from an earlier iteration may have timed out during the wait for the extents.
    if (holding_thread != 0 && includes_cut_block && file.get_holds().find(holding_thread) == nullptr) {
      // A failover has voided the read lease. Asking again is quick, while a write lease waits for every session.
      if (!committed.is_leased && cache_generation != file.get_session().get_cache_generation()) continue;
      if (!committed.is_leased || !file.try_hold_for_read(holding_thread, range)) {
        DCFS_CO_RETURN_IF_ERROR(co_await file.lease_and_hold_for_read(holding_thread, range));
        continue;
      }
    }
    // If the file ends in the cut block, the hold keeps it from growing.
    BlockHold* hold = file.get_holds().find(holding_thread);
    if (hold != nullptr && includes_cut_block && size < range.end) hold->range.end = kWholeFile.end;
    committed.extents.visit(snapshot.range, [&](Range part, StripeLocation location) {
      snapshot.sources.assign(part, {{}, std::move(location)});
    });
    pipeline.get_fragments(snapshot.range).visit(snapshot.range, [&](Range part, Fragment fragment) {
      snapshot.sources.assign(part, {std::move(fragment.data), {}});
    });
    co_return snapshot;
  }
}

Task<Result<BufferChain>> FileReader::fetch(Handle& handle, const Snapshot& snapshot, CallPrefetcher::Call* direct_call,
                                            StripeId& failed_stripe) {
  // All fetches start before any is awaited.
  std::vector<std::vector<DataCache::Slice>> slices;
  bool has_to_wait = false;
  for (const auto& [end, source] : snapshot.sources.get_intervals()) {
    const StripeLocation& location = source.value.location;
    if (!location.stripe) continue;
    const uint64_t length = source.range.get_length();
    slices.push_back(direct_call != nullptr ? std::vector{direct_call->read(location, length)}
                                            : cache_.read(location, length, handle.file->get_handle_count() > 1));
    has_to_wait |= std::ranges::any_of(slices.back(), [](const auto& slice) { return !slice.fetch.is_ready(); });
  }
  if (direct_call != nullptr) {
    prefetch_call(handle.file->get_inode(), *direct_call);
  } else if (!snapshot.reaches_end_of_file) {
    read_ahead(handle, snapshot.range, has_to_wait);
  }

  BufferChain data;
  uint64_t offset = snapshot.range.begin;
  auto next_slices = slices.begin();
  for (const auto& [end, source] : snapshot.sources.get_intervals()) {
    append_zeros(data, source.range.begin - std::exchange(offset, end));
    if (!source.value.location.stripe) {
      data.push_back(source.value.data);
      continue;
    }
    for (const DataCache::Slice& slice : *next_slices++) {
      const Result<BufferChain> fetched = co_await slice.fetch.wait();
      if (!fetched.is_ok()) {
        failed_stripe = slice.is_prefetch ? 0 : source.value.location.stripe->id();
        co_return fetched.get_status();
      }
      append_chain(data, slice_chain(*fetched, slice.offset, slice.length));
    }
  }
  append_zeros(data, Range{offset, snapshot.range.end}.get_length());
  co_return data;
}

void FileReader::prefetch_call(InodeId inode, CallPrefetcher::Call& call) {
  for (Range request; !(request = call.take_expected_request()).is_empty();) {
    const auto committed = metadata_.find_cached_extents(inode, request);
    if (!committed) return;
    committed->extents.visit(committed->range, [&](Range part, const StripeLocation& location) {
      call.prefetch(location, part.get_length());
    });
  }
}

void FileReader::read_ahead(Handle& handle, Range range, bool had_to_wait) {
  const Range ahead = handle.read_ahead.record_read(range, had_to_wait, cache_.get_prefetch_room());
  if (ahead.is_empty()) return;
  // Only leased extents are used: asking for more would recall the leases of writers that the reader may never meet.
  const auto committed = metadata_.find_cached_extents(handle.file->get_inode(), ahead);
  if (!committed) return;
  committed->extents.visit(committed->range, [this](Range part, const StripeLocation& location) {
    cache_.prefetch(location, part.get_length());
  });
  handle.read_ahead.record_prefetch(committed->range.end);
}

}  // namespace dcfs::client
