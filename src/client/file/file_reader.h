#pragma once

#include "client/file/open_file.h"
#include "client/read/call_prefetcher.h"
#include "client/read/data_cache.h"

namespace dcfs::client {

// Reads files. Each read takes one snapshot of the committed extents and of this client's buffered writes, and then
// fetches immutable stripes, so every block that it returns is from one moment.
class FileReader {
 public:
  // Buffered bytes, or else a part of a stripe.
  struct Source {
    Buffer data;
    StripeLocation location;

    Source slice(uint64_t offset, uint64_t length) const;
  };

  struct Snapshot {
    // Names the stripes of all bytes. Returns an empty string if some are buffered.
    std::string describe_location() const;

    Range range;  // A prefix of the requested range.
    bool reaches_end_of_file = false;
    FileSize file_size;
    IntervalMap<Source> sources;  // Gaps are holes.
  };

  FileReader(StripeReader& stripe_reader, MetadataClient& metadata, MetadataCache& metadata_cache,
             uint64_t cache_capacity);

  // Releases `read_lease_lock` before it asks the shard, whose answer can wait for a recall of that lease.
  Task<Result<BufferChain>> read(Handle& handle, uint64_t offset, uint64_t length, FileReadOptions options,
                                 RangeLock* read_lease_lock = nullptr);
  // FileSystem::seek().
  Task<Result<std::optional<uint64_t>>> seek(Handle& handle, uint64_t offset, bool is_hole);
  // Its range is the partial last block of the file, and is empty at an aligned size.
  Task<Result<Snapshot>> take_tail_snapshot(OpenFile& file);
  Task<Result<BufferChain>> read_snapshot(Handle& handle, const Snapshot& snapshot);

 private:
  struct Part {
    BufferChain data;
    bool reaches_end_of_file = false;
  };

  // `range_lock` is FileReadOptions::last_block_lock. `direct_call` is null unless the handle has O_DIRECT.
  Task<Result<Part>> read_part(Handle& handle, Range range, RangeLock* range_lock, CallPrefetcher::Call* direct_call);
  Task<Result<Snapshot>> take_snapshot(OpenFile& file, Range range, RangeLock* range_lock);
  // See ReadOptions for `first_attempt_time`. On failure, sets `failed_stripe`.
  Task<Result<BufferChain>> fetch(Handle& handle, const Snapshot& snapshot, CallPrefetcher::Call* direct_call,
                                  TimePoint first_attempt_time, StripeId& failed_stripe);
  void prefetch_call(InodeId inode, CallPrefetcher::Call& call);
  void read_ahead(Handle& handle, Range range, bool had_to_wait);

  StripeReader& stripe_reader_;
  MetadataClient& metadata_;
  MetadataCache& metadata_cache_;
  DataCache cache_;
  CallPrefetcher call_prefetcher_;
};

}  // namespace dcfs::client
