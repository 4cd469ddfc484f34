#include "common/crc32c.h"

#include <isa-l/crc.h>

#include <climits>

#include "common/check.h"

namespace dcfs {

uint32_t compute_crc32c(std::span<const uint8_t> bytes, uint32_t seed) {
  DCFS_CHECK(bytes.size() <= INT_MAX);
  // ISA-L omits the initial and the final inversion, and does not write through the pointer.
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~seed);
}

}  // namespace dcfs
