#pragma once

#include <optional>
#include <span>
#include <variant>

#include "drive/extent.h"
#include "drive/piece_types.h"

// The records and blocks of the index journal, as docs/design/formats.md specifies them.
namespace dcfs::drive {

// How a piece is stored: its data blocks, then its checksum blocks. A small piece has no checksum blocks, because they
// would be a large part of its size: its checksums are inline in its journal record.
struct PieceShape {
  uint32_t data_block_count = 0;
  uint32_t checksum_stride = 0;
  uint32_t checksum_block_count = 0;

  uint32_t get_block_count() const { return data_block_count + checksum_block_count; }
  uint32_t get_checksum_size() const { return data_block_count * checksum_stride; }
  uint32_t get_inline_checksum_size() const { return checksum_block_count == 0 ? get_checksum_size() : 0; }
};

// Returns whether the format can represent the piece. get_piece_shape() requires it.
bool is_storable(const PieceKey& key, const StripeLayout& layout);
PieceShape get_piece_shape(const PieceKey& key, const StripeLayout& layout);

struct PutRecord {
  PieceKey key;
  StripeLayout layout;
  ExtentList extents;
  std::string inline_checksums;
};

struct DeleteRecord {
  PieceKey key;
};

struct SealRecord {
  GroupId group = 0;
  uint64_t version = 0;
};

struct ForgetRecord {
  GroupId group = 0;
};

using JournalRecord = std::variant<PutRecord, DeleteRecord, SealRecord, ForgetRecord>;

inline constexpr size_t kJournalHeaderSize = 32;
inline constexpr size_t kJournalPayloadSize = kBlockSize - kJournalHeaderSize;
// It locates the second superblock of a device that has grown and lost its first.
inline constexpr size_t kDriveBlockCountOffset = kBlockSize - 8;
// A record never spans blocks, so it may leave up to its own size unused in the previous block. The weight of a record
// is its size, doubled above this limit. Each filled block then accounts for a weight of kJournalBlockWeight or more.
inline constexpr size_t kSmallRecordSize = 256;
inline constexpr size_t kJournalBlockWeight = kJournalPayloadSize - kSmallRecordSize;

size_t get_record_size(const JournalRecord& record);
size_t get_record_weight(const JournalRecord& record);
size_t get_put_record_weight(size_t extent_count, size_t inline_checksum_size);

struct JournalBlockHeader {
  uint32_t checksum = 0;
  uint32_t previous_checksum = 0;
  uint64_t format_id = 0;
  uint64_t sequence = 0;
  uint32_t epoch = 0;           // Differs for each opening of the drive, so that no rewritten block equals a torn one.
  uint16_t index_in_batch = 0;  // The blocks before `sequence - index_in_batch` were durable when this was written.
  uint16_t record_count = 0;
  uint64_t drive_block_count = 0;  // Stored at kDriveBlockCountOffset, if the records leave space. Not decoded.
};

// Fills `block`, and returns its checksum. Ignores `header.checksum` and `header.record_count`.
uint32_t encode_journal_block(const JournalBlockHeader& header, std::span<const JournalRecord> records,
                              std::span<uint8_t> block);
// Returns nothing unless `block` is intact and has `format_id` and `sequence`.
std::optional<JournalBlockHeader> decode_journal_header(std::span<const uint8_t> block, uint64_t format_id,
                                                        uint64_t sequence);
Result<std::vector<JournalRecord>> decode_journal_records(const JournalBlockHeader& header,
                                                          std::span<const uint8_t> block);
// Returns whatever decodes as a put record at any offset of a damaged `block`.
std::vector<PutRecord> find_put_records(std::span<const uint8_t> block);

}  // namespace dcfs::drive
