#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/ids.h"

namespace dcfs {

inline constexpr uint32_t kChecksumSize = sizeof(uint32_t);

// Identifies one block of one piece.
struct BlockAddress {
  StripeId stripe;
  uint32_t piece_index;
  uint32_t offset;
};

// `data_checksums` are those of the data blocks at the same offset for a parity block, and empty for a data block.
void append_block_checksums(std::string& checksums, BlockAddress address, const uint8_t* block,
                            std::string_view data_checksums);
// `checksums` is what append_block_checksums appended for the block.
bool is_block_intact(BlockAddress address, const uint8_t* block, std::string_view checksums);

}  // namespace dcfs
