#include "storage/pieces/hot_piece_cache.h"

#include "storage/drives/drive_directory.h"

namespace dcfs::storage {
namespace {

// Clients that find their pieces here catch up with the first one, so they stay close together. The lifetime also
// bounds how long a read error or a damaged copy outlasts its repair.
constexpr Duration kEntryLifetime = 2s;
constexpr Duration kExpiryInterval = 500ms;
constexpr uint64_t kMaxCachedBytes = 64 * kMiB;
constexpr size_t kMaxEntryCount = 16384;

Task<> load_piece(std::shared_ptr<LocalDrive> drive, PieceKey key, uint32_t size, HotPieceCache::Piece piece) {
  piece.set(co_await drive->get_store().read_piece(key, 0, size, TrafficClass::kReadAhead));
}

}  // namespace

HotPieceCache::HotPieceCache(double share)
    : max_cached_bytes_(scale_limit(kMaxCachedBytes, share)), max_entry_count_(scale_limit(kMaxEntryCount, share)) {
  tasks_.spawn(expire_entries());
}

std::optional<HotPieceCache::Piece> HotPieceCache::record_read(DriveId drive_id, std::shared_ptr<LocalDrive> drive,
                                                               PieceKey piece_key, uint32_t piece_size,
                                                               uint32_t length) {
  while (cached_bytes_ > max_cached_bytes_ || entries_.size() >= max_entry_count_) erase_oldest_entry();
  const auto [position, is_new] = entries_.try_emplace({drive_id, piece_key});
  if (is_new) {
    expiries_.emplace_back(get_time() + kEntryLifetime, position->first);
    entry_added_.notify_all();
  }
  Entry& entry = position->second;
  entry.requested_bytes += length;
  if (!entry.piece && entry.requested_bytes > piece_size) {
    entry.cached_bytes = piece_size;
    cached_bytes_ += piece_size;
    tasks_.spawn(load_piece(std::move(drive), piece_key, piece_size, entry.piece.emplace()));
  }
  return entry.piece;
}

Task<> HotPieceCache::expire_entries() {
  while (true) {
    while (expiries_.empty()) co_await entry_added_.wait();
    co_await sleep_for(kExpiryInterval);
    while (!expiries_.empty() && expiries_.front().first <= get_time()) erase_oldest_entry();
  }
}

void HotPieceCache::erase_oldest_entry() {
  cached_bytes_ -= entries_.extract(expiries_.front().second).mapped().cached_bytes;
  expiries_.pop_front();
}

Task<Result<StoredBlocks>> read_hot_piece(HotPieceCache::Piece hot_piece, uint32_t offset, uint32_t length) {
  DCFS_CO_ASSIGN_OR_RETURN(const StoredRange piece, co_await hot_piece.wait());
  const size_t stride = piece.checksums.size() / (piece.data.size() / kBlockSize);
  co_return StoredBlocks{{piece.data.slice(offset, length)},
                         piece.checksums.substr(offset / kBlockSize * stride, length / kBlockSize * stride)};
}

}  // namespace dcfs::storage
