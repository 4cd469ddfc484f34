#include "drive/journal_format.h"

#include <algorithm>
#include <bit>

#include "drive/block_encoding.h"

namespace dcfs::drive {

namespace {

// From this size on, one checksum block costs 3% or less.
constexpr uint32_t kMinBlocksForChecksumBlock = 32;
constexpr uint32_t kMaxInlineChecksumSize = 2 * kKiB;

enum class RecordType : uint8_t { kPut = 1, kDelete, kSeal, kForget };

constexpr size_t kPutRecordBaseSize = 23;
constexpr size_t kExtentSize = 7;
constexpr size_t kDeleteRecordSize = 14;
constexpr size_t kSealRecordSize = 13;
constexpr size_t kForgetRecordSize = 5;

size_t get_put_record_size(size_t extent_count, size_t inline_checksum_size) {
  return kPutRecordBaseSize + extent_count * kExtentSize + inline_checksum_size;
}

size_t convert_size_to_weight(size_t size) { return size <= kSmallRecordSize ? size : 2 * size; }

void encode_prefix(ByteWriter& writer, RecordType type, GroupId group) {
  writer.write_integer(static_cast<uint8_t>(type), 1);
  writer.write_integer(group, 4);
}

void encode_key(ByteWriter& writer, RecordType type, const PieceKey& key) {
  encode_prefix(writer, type, key.slot.group);
  writer.write_integer(key.slot.slot, 1);
  writer.write_integer(key.stripe, 8);
}

void encode_record(ByteWriter& writer, const PutRecord& record) {
  encode_key(writer, RecordType::kPut, record.key);
  writer.write_integer(static_cast<uint8_t>(record.layout.codec), 1);
  writer.write_integer(record.layout.data_count, 1);
  writer.write_integer(record.layout.parity_count, 1);
  writer.write_integer(record.layout.group_width, 1);
  writer.write_integer(record.layout.piece_size / kBlockSize, 2);
  writer.write_integer(std::countr_zero(record.layout.cell_size), 1);
  writer.write_integer(record.extents.size(), 2);
  for (const Extent& extent : record.extents) {
    writer.write_integer(extent.first_block, 5);
    writer.write_integer(extent.block_count, 2);
  }
  writer.write_bytes(record.inline_checksums);
}

void encode_record(ByteWriter& writer, const DeleteRecord& record) {
  encode_key(writer, RecordType::kDelete, record.key);
}

void encode_record(ByteWriter& writer, const SealRecord& record) {
  encode_prefix(writer, RecordType::kSeal, record.group);
  writer.write_integer(record.version, 8);
}

void encode_record(ByteWriter& writer, const ForgetRecord& record) {
  encode_prefix(writer, RecordType::kForget, record.group);
}

PieceKey decode_key(ByteReader& reader, GroupId group) {
  const auto slot = static_cast<uint32_t>(reader.read_integer(1));
  return {{group, slot}, reader.read_integer(8)};
}

std::optional<JournalRecord> decode_put_record(ByteReader& reader, GroupId group) {
  PutRecord record{decode_key(reader, group)};
  record.layout.codec = static_cast<CodecId>(reader.read_integer(1));
  record.layout.data_count = reader.read_integer(1);
  record.layout.parity_count = reader.read_integer(1);
  record.layout.group_width = reader.read_integer(1);
  record.layout.piece_size = reader.read_integer(2) * kBlockSize;
  const uint64_t cell_shift = reader.read_integer(1);
  record.layout.cell_size = cell_shift < 32 ? uint32_t{1} << cell_shift : 0;
  if (!is_storable(record.key, record.layout)) return std::nullopt;

  record.extents.resize(reader.read_integer(2));
  for (Extent& extent : record.extents) {
    extent = {reader.read_integer(5), reader.read_integer(2)};
    if (extent.block_count == 0) return std::nullopt;
  }
  const PieceShape shape = get_piece_shape(record.key, record.layout);
  if (count_blocks(record.extents) != shape.get_block_count()) return std::nullopt;
  record.inline_checksums = reader.read_bytes(shape.get_inline_checksum_size());
  return record;
}

std::optional<JournalRecord> decode_record(ByteReader& reader) {
  const auto type = static_cast<RecordType>(reader.read_integer(1));
  const auto group = static_cast<GroupId>(reader.read_integer(4));
  switch (type) {
    case RecordType::kPut:
      return decode_put_record(reader, group);
    case RecordType::kDelete:
      return DeleteRecord{decode_key(reader, group)};
    case RecordType::kSeal:
      return SealRecord{group, reader.read_integer(8)};
    case RecordType::kForget:
      return ForgetRecord{group};
  }
  return std::nullopt;
}

}  // namespace

bool is_storable(const PieceKey& key, const StripeLayout& layout) {
  return key.slot.slot < kMaxGroupWidth && layout.group_width > 0 && layout.data_count <= kMaxGroupWidth &&
         layout.piece_size > 0 && layout.piece_size <= kMaxPieceSize && layout.piece_size % kBlockSize == 0 &&
         std::has_single_bit(layout.cell_size);
}

PieceShape get_piece_shape(const PieceKey& key, const StripeLayout& layout) {
  PieceShape shape;
  shape.data_block_count = layout.piece_size / kBlockSize;
  shape.checksum_stride = layout.get_checksum_stride(layout.get_piece_index(key.stripe, key.slot.slot));
  if (shape.data_block_count >= kMinBlocksForChecksumBlock || shape.get_checksum_size() > kMaxInlineChecksumSize) {
    shape.checksum_block_count = divide_round_up(shape.get_checksum_size(), kBlockSize);
  }
  return shape;
}

size_t get_record_size(const JournalRecord& record) {
  if (const auto* put = std::get_if<PutRecord>(&record)) {
    return get_put_record_size(put->extents.size(), put->inline_checksums.size());
  }
  if (std::holds_alternative<DeleteRecord>(record)) return kDeleteRecordSize;
  return std::holds_alternative<SealRecord>(record) ? kSealRecordSize : kForgetRecordSize;
}

size_t get_record_weight(const JournalRecord& record) { return convert_size_to_weight(get_record_size(record)); }

size_t get_put_record_weight(size_t extent_count, size_t inline_checksum_size) {
  return convert_size_to_weight(get_put_record_size(extent_count, inline_checksum_size));
}

uint32_t encode_journal_block(const JournalBlockHeader& header, std::span<const JournalRecord> records,
                              std::span<uint8_t> block) {
  std::ranges::fill(block, 0);
  ByteWriter writer(block.subspan(kBlockChecksumSize));
  writer.write_integer(header.previous_checksum, 4);
  writer.write_integer(header.format_id, 8);
  writer.write_integer(header.sequence, 8);
  writer.write_integer(header.epoch, 4);
  writer.write_integer(header.index_in_batch, 2);
  writer.write_integer(records.size(), 2);
  for (const JournalRecord& record : records) {
    std::visit([&](const auto& alternative) { encode_record(writer, alternative); }, record);
  }
  if (writer.get_remaining_size() >= kBlockSize - kDriveBlockCountOffset) {
    ByteWriter(block.subspan(kDriveBlockCountOffset)).write_integer(header.drive_block_count, 8);
  }
  return store_block_checksum(block);
}

std::optional<JournalBlockHeader> decode_journal_header(std::span<const uint8_t> block, uint64_t format_id,
                                                        uint64_t sequence) {
  ByteReader reader(block);
  JournalBlockHeader header;
  header.checksum = reader.read_integer(kBlockChecksumSize);
  header.previous_checksum = reader.read_integer(4);
  header.format_id = reader.read_integer(8);
  header.sequence = reader.read_integer(8);
  header.epoch = reader.read_integer(4);
  header.index_in_batch = reader.read_integer(2);
  header.record_count = reader.read_integer(2);
  if (header.format_id != format_id || header.sequence != sequence || !has_valid_block_checksum(block)) {
    return std::nullopt;
  }
  return header;
}

Result<std::vector<JournalRecord>> decode_journal_records(const JournalBlockHeader& header,
                                                          std::span<const uint8_t> block) {
  ByteReader reader(block.subspan(kJournalHeaderSize));
  std::vector<JournalRecord> records;
  records.reserve(header.record_count);
  while (records.size() < header.record_count) {
    std::optional<JournalRecord> record = decode_record(reader);
    if (!record || reader.has_overrun()) {
      return make_error(ErrorCode::kCorruption, "record {} of journal block {} is invalid", records.size(),
                        header.sequence);
    }
    records.push_back(*std::move(record));
  }
  return records;
}

std::vector<PutRecord> find_put_records(std::span<const uint8_t> block) {
  std::vector<PutRecord> records;
  for (size_t offset = kJournalHeaderSize; offset < block.size(); ++offset) {
    if (block[offset] != static_cast<uint8_t>(RecordType::kPut)) continue;
    ByteReader reader(block.subspan(offset));
    std::optional<JournalRecord> record = decode_record(reader);
    if (record && !reader.has_overrun()) records.push_back(std::get<PutRecord>(*std::move(record)));
  }
  return records;
}

}  // namespace dcfs::drive
