#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"
#include "storage/drives/local_drive.h"

namespace dcfs::storage {

// Keeps, for a few seconds, the pieces that several clients stream at once. When all clients restore one file, they
// are all at the same stripe, and its few drives would otherwise repeat each read while the other drives are idle.
class HotPieceCache {
 public:
  using Piece = Future<Result<StoredRange>>;

  // `share` is its fraction of the server's cache.
  explicit HotPieceCache(double share);

  // Counts a read-ahead request for `length` bytes of a piece that `drive` has. Returns the whole piece if more than
  // its size was requested recently, and otherwise nothing.
  std::optional<Piece> record_read(DriveId drive_id, std::shared_ptr<LocalDrive> drive, PieceKey piece_key,
                                   uint32_t piece_size, uint32_t length);

 private:
  using Key = std::pair<DriveId, PieceKey>;

  struct Entry {
    uint64_t requested_bytes = 0;
    uint64_t cached_bytes = 0;
    std::optional<Piece> piece;
  };

  Task<> expire_entries();
  void erase_oldest_entry();

  const uint64_t max_cached_bytes_;
  const size_t max_entry_count_;
  std::map<Key, Entry> entries_;
  std::deque<std::pair<TimePoint, Key>> expiries_;  // One for each entry, in ascending order.
  uint64_t cached_bytes_ = 0;
  Condition entry_added_;
  TaskScope tasks_;
};

// Returns a block-aligned range of `hot_piece`, once that is loaded.
Task<Result<StoredBlocks>> read_hot_piece(HotPieceCache::Piece hot_piece, uint32_t offset, uint32_t length);

}  // namespace dcfs::storage
