#include "drive/journal_salvage.h"

#include <algorithm>
#include <ranges>

#include "codec/stripe_codec.h"
#include "drive/block_encoding.h"

namespace dcfs::drive {
namespace {

constexpr uint32_t kReflectedCrc32cPolynomial = 0x82f63b78;

// Returns a copy of `block` in which one wrong byte is corrected, if that explains its checksum. Greater damage looks
// like that in 1 of 4,000 cases, so the result is not trusted either.
Buffer correct_one_byte(const Buffer& block) {
  Buffer copy = Buffer::copy_from(block.get_span());
  // A CRC is linear. The difference of the checksums is the state of a CRC of the error pattern, which is run
  // backwards.
  uint32_t state = ByteReader(block.get_span()).read_integer(kBlockChecksumSize) ^
                   compute_crc32c(block.get_span().subspan(kBlockChecksumSize));
  for (int shift = 0; shift < 32; shift += 8) {
    if ((state & ~(uint32_t{UINT8_MAX} << shift)) != 0) continue;
    store_block_checksum(copy.get_span());
    return copy;
  }
  for (size_t offset = block.size(); offset-- > kBlockChecksumSize;) {
    for (int bit = 0; bit < 8; ++bit) {
      state = (state >> 31) != 0 ? (state ^ kReflectedCrc32cPolynomial) << 1 | 1 : state << 1;
    }
    if (state > UINT8_MAX) continue;
    copy.data()[offset] ^= state;
    break;
  }
  return copy;
}

// Returns the records of `block` if their encoding has its stored checksum, whatever its unused bytes are.
std::vector<JournalRecord> decode_confirmed_records(const Buffer& block, uint64_t drive_block_count) {
  ByteReader reader(block.get_span());
  const uint64_t stored_checksum = reader.read_integer(kBlockChecksumSize);
  reader.read_bytes(kBlockChecksumSize);
  const uint64_t format_id = reader.read_integer(8);
  const uint64_t sequence = reader.read_integer(8);
  const Buffer copy = Buffer::copy_from(block.get_span());
  store_block_checksum(copy.get_span());
  JournalBlockHeader header =
      decode_journal_header(copy.get_span(), format_id, sequence).value_or(JournalBlockHeader());
  Result<std::vector<JournalRecord>> records = decode_journal_records(header, copy.get_span());
  if (!records.is_ok()) return {};
  // Older programs did not store the block count.
  for (const uint64_t count : {drive_block_count, uint64_t{0}}) {
    header.drive_block_count = count;
    if (encode_journal_block(header, *records, copy.get_span()) == stored_checksum) return *std::move(records);
  }
  return {};
}

// A read error says nothing about the piece.
Task<Result<bool>> may_piece_be_intact(ScheduledDevice& device, Extent data_area, const PutRecord& record) {
  const auto is_in_data_area = [&](const Extent& extent) {
    return extent.first_block >= data_area.first_block && extent.get_end_block() <= data_area.get_end_block();
  };
  if (!parse_layout(serialize_layout(record.layout)).is_ok() || !std::ranges::all_of(record.extents, is_in_data_area)) {
    co_return false;
  }
  const PieceShape shape = get_piece_shape(record.key, record.layout);
  const Buffer blocks = Buffer::allocate(shape.get_block_count() * kBlockSize);
  const Status status = co_await device.read(record.extents, blocks, TrafficClass::kControl);
  if (status.get_code() == ErrorCode::kIoError) co_return true;
  DCFS_CO_RETURN_IF_ERROR(status);
  PieceRange piece{record.layout.get_piece_index(record.key.stripe, record.key.slot.slot), 0,
                   blocks.slice(0, record.layout.piece_size), record.inline_checksums};
  if (shape.checksum_block_count > 0) {
    piece.checksums = blocks.get_string_view().substr(record.layout.piece_size, shape.get_checksum_size());
  }
  co_return verify_piece_range(record.key.stripe, record.layout, piece).is_ok();
}

}  // namespace

std::optional<std::string> salvage_inline_checksums(const PutRecord& record, const Buffer& block) {
  std::vector<PutRecord> candidates = find_put_records(correct_one_byte(block).get_span());
  for (PutRecord& candidate : std::views::reverse(candidates)) {
    if (candidate.key == record.key && candidate.layout == record.layout && candidate.extents == record.extents) {
      return std::move(candidate.inline_checksums);
    }
  }
  return std::nullopt;
}

Task<Result<std::vector<JournalRecord>>> salvage_put_records(ScheduledDevice& device, Extent data_area, Buffer block) {
  std::vector<JournalRecord> records;
  // An intact block of another sequence or format shows a lost or misdirected write.
  if (has_valid_block_checksum(block.get_span())) co_return records;
  // The checksums of a piece do not cover its group or its layout, so the block's checksum has to confirm the records.
  const uint64_t drive_block_count = data_area.get_end_block() + 1;
  std::vector<JournalRecord> candidates = decode_confirmed_records(block, drive_block_count);
  if (candidates.empty()) candidates = decode_confirmed_records(correct_one_byte(block), drive_block_count);
  for (JournalRecord& record : candidates) {
    const auto* put = std::get_if<PutRecord>(&record);
    if (put == nullptr) continue;
    DCFS_CO_ASSIGN_OR_RETURN(const bool may_be_intact, co_await may_piece_be_intact(device, data_area, *put));
    if (may_be_intact) records.push_back(std::move(record));
  }
  co_return records;
}

std::set<uint64_t> remove_overwritten_pieces(PieceIndex& index, JournalWindow window) {
  struct Allocation {
    Extent extent;
    PieceKey key;
    uint64_t sequence = 0;
  };
  std::vector<Allocation> allocations;
  for (const SlotKey slot : index.list_slots()) {
    for (const PieceEntry& piece : index.list_pieces(slot)) {
      const PieceKey key{slot, piece.stripe};
      const PieceLocation location = index.find_location(key).value();
      const uint64_t sequence = window.get_sequence(location.journal_position);
      for (const Extent& extent : location.extents) allocations.push_back({extent, key, sequence});
    }
  }
  std::ranges::sort(allocations, {}, [](const Allocation& allocation) { return allocation.extent.first_block; });
  std::set<uint64_t> sequences;
  for (auto first = allocations.begin(); first != allocations.end(); ++first) {
    for (auto second = std::next(first);
         second != allocations.end() && second->extent.first_block < first->extent.get_end_block(); ++second) {
      const Allocation& older = first->sequence < second->sequence ? *first : *second;
      index.apply_record(DeleteRecord{older.key}, 0);
      sequences.insert(older.sequence);
    }
  }
  return sequences;
}

}  // namespace dcfs::drive
