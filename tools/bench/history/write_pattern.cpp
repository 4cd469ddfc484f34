#include "bench/history/write_pattern.h"

#include <bit>
#include <cstring>

#include "common/hash.h"

namespace dcfs::history {
namespace {

struct Cell {
  WriteId write_id;
  uint32_t offset_in_write;
  uint64_t checksum;
};
static_assert(sizeof(Cell) == kCellSize);

// It is 0 for a cell of zeros, which therefore decodes as DataRun::kZeros.
uint64_t compute_checksum(WriteId write_id, uint32_t offset_in_write) {
  return mix_bits(uint64_t{write_id} << 32 | offset_in_write);
}

DataRun decode_cell(uint64_t offset, std::span<const uint8_t> bytes) {
  DataRun run{.offset = offset, .length = bytes.size(), .write_id = DataRun::kGarbage};
  if (bytes.size() < kCellSize) return run;
  Cell cell{};
  std::memcpy(&cell, bytes.data(), kCellSize);
  if (cell.checksum != compute_checksum(cell.write_id, cell.offset_in_write)) return run;
  run.write_id = cell.write_id;
  if (cell.write_id != DataRun::kZeros) run.write_offset = offset - cell.offset_in_write;
  return run;
}

}  // namespace

std::array<uint8_t, kCellSize> make_cell(WriteId write_id, uint32_t offset_in_write) {
  return std::bit_cast<std::array<uint8_t, kCellSize>>(
      Cell{write_id, offset_in_write, compute_checksum(write_id, offset_in_write)});
}

void fill_write_data(WriteId write_id, std::span<uint8_t> data) {
  DCFS_CHECK(write_id != DataRun::kZeros && data.size() % kCellSize == 0 && data.size() <= UINT32_MAX);
  for (uint32_t offset = 0; offset < data.size(); offset += kCellSize) {
    std::memcpy(data.data() + offset, make_cell(write_id, offset).data(), kCellSize);
  }
}

std::vector<DataRun> decode_read_data(uint64_t offset, std::span<const uint8_t> data) {
  std::vector<DataRun> runs;
  for (size_t position = 0; position < data.size(); position += kCellSize) {
    const DataRun run =
        decode_cell(offset + position, data.subspan(position, std::min(kCellSize, data.size() - position)));
    if (!runs.empty() && runs.back().write_id == run.write_id && runs.back().write_offset == run.write_offset) {
      runs.back().length += run.length;
    } else {
      runs.push_back(run);
    }
  }
  for (DataRun& run : runs) {
    if (run.write_id != DataRun::kGarbage) continue;
    const auto bytes = data.subspan(run.offset - offset, std::min(run.length, kBlockSize));
    run.garbage_bytes.assign(bytes.begin(), bytes.end());
  }
  return runs;
}

}  // namespace dcfs::history
