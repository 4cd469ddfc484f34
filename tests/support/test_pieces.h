#pragma once

#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "drive/piece_store.h"

namespace dcfs {

// A piece whose layout, data and checksums are a function of its members.
struct TestPiece {
  PieceKey key;
  uint32_t block_count = 1;
  uint64_t seed = 0;

  StripeLayout get_layout() const {
    return {CodecId::kReedSolomon, 8, 2, 10, static_cast<uint32_t>(block_count * kBlockSize), 64 * kKiB};
  }
  uint32_t get_checksum_stride() const {
    return get_layout().get_checksum_stride(get_layout().get_piece_index(key.stripe, key.slot.slot));
  }

  StoredRange generate_range(uint32_t first_block, uint32_t range_block_count) const {
    StoredRange range{Buffer::allocate_zeroed(range_block_count * kBlockSize)};
    for (uint64_t index = 0; index < range_block_count; ++index) {
      const uint64_t words[] = {key.slot.group, key.slot.slot, key.stripe, seed, first_block + index};
      std::memcpy(range.data.data() + index * kBlockSize, words, sizeof(words));
      std::minstd_rand random(key.stripe * 7919 + seed * 257 + first_block + index);
      for (uint32_t byte = 0; byte < get_checksum_stride(); ++byte) range.checksums += static_cast<char>(random() >> 8);
    }
    return range;
  }

  bool matches_range(const StoredRange& range, uint32_t first_block = 0) const {
    const StoredRange expected = generate_range(first_block, range.data.size() / kBlockSize);
    return range.data.get_string_view() == expected.data.get_string_view() && range.checksums == expected.checksums;
  }
};

inline TestPiece make_test_piece(StripeId stripe, uint32_t block_count, uint64_t seed = 0) {
  return {{{1, 0}, stripe}, block_count, seed};
}

inline Task<Status> write_piece(PieceStore& store, PieceKey key, StripeLayout layout, StoredRange piece,
                                TrafficClass traffic_class = TrafficClass::kClientWrite) {
  DCFS_CO_RETURN_IF_ERROR(co_await store.stage_piece(key, layout, std::move(piece), traffic_class));
  co_return co_await store.wait_for_commit();
}

inline Task<Status> write_test_piece(PieceStore& store, TestPiece piece,
                                     TrafficClass traffic_class = TrafficClass::kClientWrite) {
  return write_piece(store, piece.key, piece.get_layout(), piece.generate_range(0, piece.block_count), traffic_class);
}

// Returns kInternal if the store has other contents for the key of `piece`.
inline Task<Status> verify_test_piece(PieceStore& store, TestPiece piece,
                                      TrafficClass traffic_class = TrafficClass::kMaintenance) {
  DCFS_CO_ASSIGN_OR_RETURN(const StoredRange range,
                           co_await store.read_piece(piece.key, 0, piece.get_layout().piece_size, traffic_class));
  if (store.find_piece(piece.key) == piece.get_layout() && piece.matches_range(range)) co_return Status();
  co_return make_error(ErrorCode::kInternal, "the piece of stripe {} has unexpected contents", piece.key.stripe);
}

inline testing::AssertionResult is_success(const Status& status) {
  return status.is_ok() ? testing::AssertionSuccess() : testing::AssertionFailure() << status.to_string();
}

}  // namespace dcfs
