#include "codec/block_checksum.h"

#include <bit>

#include "common/crc32c.h"
#include "common/hash.h"
#include "common/units.h"

namespace dcfs {
namespace {

static_assert(std::endian::native == std::endian::little, "checksums are stored in little-endian byte order");

// Returns the CRC32C of a block and the checksums that it carries. Its initial value is a hash of the address, so a
// block that is valid elsewhere is invalid here.
uint32_t compute_block_checksum(BlockAddress address, const uint8_t* block, std::string_view carried_checksums) {
  const uint64_t position = uint64_t{address.piece_index + 1} << 32 | address.offset;
  const uint32_t checksum = compute_crc32c({block, kBlockSize}, mix_bits(mix_bits(address.stripe) ^ position));
  if (carried_checksums.empty()) return checksum;
  return compute_crc32c({reinterpret_cast<const uint8_t*>(carried_checksums.data()), carried_checksums.size()},
                        checksum);
}

std::string_view view_bytes(const uint32_t& checksum) {
  return {reinterpret_cast<const char*>(&checksum), kChecksumSize};
}

}  // namespace

void append_block_checksums(std::string& checksums, BlockAddress address, const uint8_t* block,
                            std::string_view data_checksums) {
  checksums += view_bytes(compute_block_checksum(address, block, data_checksums));
  checksums += data_checksums;
}

bool is_block_intact(BlockAddress address, const uint8_t* block, std::string_view checksums) {
  return checksums.starts_with(view_bytes(compute_block_checksum(address, block, checksums.substr(kChecksumSize))));
}

}  // namespace dcfs
