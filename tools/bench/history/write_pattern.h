#pragma once

#include <array>
#include <span>

#include "bench/history/history.h"

// Self-describing file contents. Each cell holds the id of its write, its offset in that write, and a checksum of both.
namespace dcfs::history {

// Offsets, lengths and file sizes in a history are multiples of this.
inline constexpr uint64_t kCellSize = 16;

void fill_write_data(WriteId write_id, std::span<uint8_t> data);
std::array<uint8_t, kCellSize> make_cell(WriteId write_id, uint32_t offset_in_write);
// Returns the sources of `data`, which a read returned from the file offset `offset`.
std::vector<DataRun> decode_read_data(uint64_t offset, std::span<const uint8_t> data);

}  // namespace dcfs::history
