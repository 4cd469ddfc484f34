// Damages the superblocks and the journal of a drive, and opens it. With recomputed checksums the damage reaches the
// parsers, and the store may believe anything, but it must still work. Without, it must never return wrong data,
// nor lack a piece unless it reports the damage.
#include "drive/block_encoding.h"
#include "fuzz/fuzz_support.h"
#include "simulation/drive/simulated_store.h"

namespace dcfs {
namespace {

constexpr uint64_t kDriveSize = 2 * kMiB;
constexpr uint64_t kUsedJournalBlockCount = 12;
constexpr size_t kPreviousChecksumOffset = 4;
// Blocks are zero after their last record.
constexpr size_t kMaxDamagedOffset = 160;

std::vector<TestPiece> list_test_pieces() {
  return {make_test_piece(1, 1), make_test_piece(8, 3), make_test_piece(3, 32), make_test_piece(9, 40)};
}

// Its journal has every type of record.
SimulatedDrive make_valid_drive() {
  SimulatedStore store(kDriveSize);
  for (const TestPiece& piece : list_test_pieces()) DCFS_CHECK(store.write(piece).is_ok());
  DCFS_CHECK(store.write(make_test_piece(20, 2)).is_ok());
  DCFS_CHECK(store.run(store->delete_pieces({make_test_piece(20, 2).key})).is_ok());
  DCFS_CHECK(store.run(store->seal_group(1, 5)).is_ok());
  DCFS_CHECK(store.run(store->seal_group(2, 6)).is_ok());
  DCFS_CHECK(store.run(store->forget_group(2)).is_ok());
  store.simulator.run_for(1s);
  store.crash();
  return store.drive;
}

// Returns the first superblock, the start of the journal and the second superblock, by block index.
std::map<uint64_t, Buffer> read_metadata_blocks(SimulatedStore& store) {
  std::map<uint64_t, Buffer> blocks{{store.geometry.block_count - 1, {}}};
  for (uint64_t index = 0; index <= kUsedJournalBlockCount; ++index) blocks[index] = {};
  for (auto& [index, block] : blocks) {
    block = Buffer::allocate(kBlockSize);
    DCFS_CHECK(store.read_raw(index * kBlockSize, block).is_ok());
  }
  return blocks;
}

void damage_blocks(FuzzedDataProvider& input, const std::map<uint64_t, Buffer>& blocks) {
  for (int count = input.ConsumeIntegralInRange(1, 6); count > 0; --count) {
    const auto block = std::next(blocks.begin(), input.ConsumeIntegralInRange<int>(0, blocks.size() - 1));
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, kMaxDamagedOffset);
    drive::ByteWriter writer(block->second.get_span().subspan(offset));
    const size_t size = input.PickValueInArray({1, 1, 2, 4, 8});
    writer.write_integer(consume_edge_integer(input), size);
  }
}

void recompute_checksums(const std::map<uint64_t, Buffer>& blocks) {
  uint32_t checksum = 0;
  for (const auto& [index, block] : blocks) {
    if (index > 1 && index <= kUsedJournalBlockCount) {
      drive::ByteWriter(block.get_span().subspan(kPreviousChecksumOffset)).write_integer(checksum, sizeof(checksum));
    }
    checksum = drive::store_block_checksum(block.get_span());
  }
}

void read_and_delete_listed_pieces(SimulatedStore& store) {
  for (const SlotKey slot : store->list_slots()) {
    for (const PieceEntry& piece : store->list_pieces(slot)) {
      const PieceKey key{slot, piece.stripe};
      std::ignore = store.run(store->read_piece(key, 0, piece.layout.piece_size, TrafficClass::kMaintenance));
      std::ignore = store.run(store->delete_pieces({key}));
    }
  }
}

}  // namespace

void run_fuzz_input(FuzzedDataProvider& input) {
  static const SimulatedDrive kValidDrive = make_valid_drive();
  SimulatedStore store(kDriveSize);
  store.crash();
  store.drive.restore(kValidDrive);
  DCFS_CHECK(store.read_identity().is_ok());

  const bool has_valid_checksums = input.ConsumeIntegralInRange(0, 7) < 7;
  const std::map<uint64_t, Buffer> blocks = read_metadata_blocks(store);
  damage_blocks(input, blocks);
  if (has_valid_checksums) recompute_checksums(blocks);
  for (const auto& [index, block] : blocks) DCFS_CHECK(store.overwrite(index * kBlockSize, block).is_ok());

  if (!store.reopen().is_ok()) return;
  if (!has_valid_checksums) {
    const bool has_found_damage = store->get_statistics().damaged_journal_block_count > 0;
    for (const TestPiece& piece : list_test_pieces()) {
      const Status status = store.verify(piece);
      DCFS_CHECK(status.is_ok() || (has_found_damage && status.get_code() == ErrorCode::kNotFound));
    }
  }
  const TestPiece new_piece = make_test_piece(100, 4);
  read_and_delete_listed_pieces(store);
  if (!store.write(new_piece).is_ok()) return;
  store.simulator.run_for(1s);
  if (store.reopen().is_ok()) DCFS_CHECK(store.verify(new_piece).is_ok());
}

}  // namespace dcfs
