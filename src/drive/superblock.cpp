#include "drive/superblock.h"

#include <algorithm>
#include <set>

#include "drive/block_encoding.h"
#include "drive/foreign_signature.h"
#include "drive/journal_format.h"

namespace dcfs::drive {

namespace {

constexpr std::string_view kMagic = "dcfs drive\r\n";
constexpr size_t kMaxClusterIdSize = 255;
constexpr size_t kScrubProgressOffset = 336;  // Beyond the longest cluster id.
constexpr size_t kBlockCountOffset = 32;
constexpr size_t kGenerationMarksOffset = 360;
constexpr size_t kSuspectExtentsOffset = 512;
constexpr size_t kExtentFieldSize = 5;
constexpr size_t kCommitMarksOffset = 1024;
constexpr size_t kMaxSuspectExtentCount = (kCommitMarksOffset - kSuspectExtentsOffset) / (2 * kExtentFieldSize);
constexpr size_t kCommitMarkSize = 24;
// It follows the end of the commit marks. Releases up to 0.5.0 can have further ones there instead.
constexpr size_t kRestoreMarksOffset = kCommitMarksOffset + (kMaxCommitMarkCount + 1) * kCommitMarkSize;
static_assert(kRestoreMarksOffset + kRestoreMarksLengthSize + kMaxRestoreMarksSize == kBlockSize);
constexpr uint64_t kMinBlockCount = 2 * kMiB / kBlockSize;
constexpr uint64_t kMaxBlockCount = uint64_t{1} << 40;
// 102 bytes of journal per block index a drive that is full of 4 KiB pieces, and leave space for compaction.
constexpr uint64_t kBlocksPerJournalBlock = 40;
constexpr uint64_t kMinJournalBlockCount = 128;
constexpr uint64_t kMaxJournalBlockCount = 64 * kGiB / kBlockSize;
// No drive counts this far, and a counter that starts below it cannot wrap around.
constexpr uint64_t kMaxCounter = uint64_t{1} << 62;
// Partition tables and the common file systems have a signature in this many leading blocks.
constexpr uint64_t kBlankCheckBlockCount = 64;
// The first partition starts within this many. They were zero before the first format.
constexpr uint64_t kForeignCheckBlockCount = 4 * kMiB / kBlockSize;
constexpr size_t kPartitionSignatureOffset = 510;
constexpr std::string_view kPartitionSignature = "\x55\xaa";
constexpr size_t kJournalFormatIdOffset = 8;

uint64_t get_journal_block_count(uint64_t block_count) {
  return std::clamp(block_count / kBlocksPerJournalBlock, kMinJournalBlockCount, kMaxJournalBlockCount);
}

Buffer encode_superblock(const Superblock& superblock) {
  Buffer block = Buffer::allocate_zeroed(kBlockSize);
  ByteWriter writer(block.get_span().subspan(kBlockChecksumSize));
  writer.write_bytes(kMagic);
  writer.write_integer(kDriveFormatVersion, 4);
  writer.write_integer(superblock.identity.server_id, 4);
  writer.write_integer(superblock.identity.format_id, 8);
  writer.write_integer(superblock.geometry.block_count, 8);
  writer.write_integer(superblock.geometry.journal_block_count, 8);
  writer.write_integer(superblock.generation, 8);
  writer.write_integer(superblock.journal_bounds.head_sequence, 8);
  writer.write_integer(superblock.journal_bounds.tail.sequence, 8);
  writer.write_integer(superblock.journal_bounds.tail.previous_checksum, 4);
  writer.write_integer(superblock.identity.cluster_id.size(), 1);
  writer.write_bytes(superblock.identity.cluster_id);
  ByteWriter scrub_writer(block.get_span().subspan(kScrubProgressOffset));
  scrub_writer.write_integer(superblock.scrub_progress.last_key.slot.group, 4);
  scrub_writer.write_integer(superblock.scrub_progress.last_key.slot.slot, 4);
  scrub_writer.write_integer(superblock.scrub_progress.last_key.stripe, 8);
  scrub_writer.write_integer(superblock.scrub_progress.wall_time_ns, 8);
  ByteWriter marks_writer(block.get_span().subspan(kGenerationMarksOffset));
  marks_writer.write_integer(superblock.generation_marks.lineage_id, 8);
  marks_writer.write_integer(superblock.generation_marks.manager_first_term, 8);
  marks_writer.write_integer(superblock.generation_marks.max_first_term, 8);
  marks_writer.write_integer(superblock.generation_marks.max_id_floor, 8);
  marks_writer.write_integer(superblock.generation_marks.cluster_level, 4);
  marks_writer.write_integer(superblock.generation_marks.min_client_level, 4);
  ByteWriter extents_writer(block.get_span().subspan(kSuspectExtentsOffset));
  for (const Extent& extent : superblock.suspect_extents) {
    extents_writer.write_integer(extent.first_block, kExtentFieldSize);
    extents_writer.write_integer(extent.block_count, kExtentFieldSize);
  }
  ByteWriter commit_marks_writer(block.get_span().subspan(kCommitMarksOffset));
  for (const CommitMark& mark : superblock.commit_marks) {
    for (const uint64_t value : {mark.replica_id, mark.term, mark.index}) commit_marks_writer.write_integer(value, 8);
  }
  ByteWriter restore_marks_writer(block.get_span().subspan(kRestoreMarksOffset));
  restore_marks_writer.write_integer(superblock.generation_marks.restore_marks.size(), kRestoreMarksLengthSize);
  restore_marks_writer.write_bytes(superblock.generation_marks.restore_marks);
  if (const std::string& history = superblock.generation_marks.revocation_history; !history.empty()) {
    restore_marks_writer.write_integer(history.size(), kRestoreMarksLengthSize);
    restore_marks_writer.write_bytes(history);
  }
  store_block_checksum(block.get_span());
  return block;
}

bool is_valid_geometry(const Geometry& geometry) {
  return geometry.block_count <= kMaxBlockCount && geometry.journal_block_count >= kMinJournalBlockCount &&
         geometry.journal_block_count <= std::min(kMaxJournalBlockCount, geometry.block_count / 2);
}

Status make_foreign_data_error() {
  return make_error(ErrorCode::kAlreadyExists, "the device holds data that is not from dcfs");
}

Result<Superblock> decode_superblock(const Buffer& block) {
  if (is_zero(block)) return make_error(ErrorCode::kNotFound, "the device is blank");
  ByteReader reader(block.get_span().subspan(kBlockChecksumSize));
  if (reader.read_bytes(kMagic.size()) != kMagic) return make_foreign_data_error();
  if (!has_valid_block_checksum(block.get_span())) {
    return make_error(ErrorCode::kCorruption, "the superblock does not match its checksum");
  }
  if (const uint64_t version = reader.read_integer(4); version != kDriveFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "the drive has format version {}, but this program supports version {}",
                      version, kDriveFormatVersion);
  }
  Superblock superblock;
  superblock.identity.server_id = reader.read_integer(4);
  superblock.identity.format_id = reader.read_integer(8);
  superblock.geometry.block_count = reader.read_integer(8);
  superblock.geometry.journal_block_count = reader.read_integer(8);
  superblock.generation = reader.read_integer(8);
  superblock.journal_bounds.head_sequence = reader.read_integer(8);
  superblock.journal_bounds.tail.sequence = reader.read_integer(8);
  superblock.journal_bounds.tail.previous_checksum = reader.read_integer(4);
  superblock.identity.cluster_id = reader.read_bytes(reader.read_integer(1));
  ByteReader scrub_reader(block.get_span().subspan(kScrubProgressOffset));
  superblock.scrub_progress.last_key.slot.group = scrub_reader.read_integer(4);
  superblock.scrub_progress.last_key.slot.slot = scrub_reader.read_integer(4);
  superblock.scrub_progress.last_key.stripe = scrub_reader.read_integer(8);
  superblock.scrub_progress.wall_time_ns = std::max<int64_t>(static_cast<int64_t>(scrub_reader.read_integer(8)), 0);
  ByteReader marks_reader(block.get_span().subspan(kGenerationMarksOffset));
  superblock.generation_marks.lineage_id = marks_reader.read_integer(8);
  superblock.generation_marks.manager_first_term = marks_reader.read_integer(8);
  superblock.generation_marks.max_first_term = marks_reader.read_integer(8);
  superblock.generation_marks.max_id_floor = marks_reader.read_integer(8);
  superblock.generation_marks.cluster_level = marks_reader.read_integer(4);
  superblock.generation_marks.min_client_level = marks_reader.read_integer(4);
  ByteReader extents_reader(block.get_span().subspan(kSuspectExtentsOffset));
  while (superblock.suspect_extents.size() < kMaxSuspectExtentCount) {
    const Extent extent{extents_reader.read_integer(kExtentFieldSize), extents_reader.read_integer(kExtentFieldSize)};
    if (extent.block_count == 0) break;
    superblock.suspect_extents.push_back(extent);
  }
  ByteReader commit_marks_reader(block.get_span().subspan(kCommitMarksOffset));
  while (commit_marks_reader.get_remaining_size() > 0) {
    const CommitMark mark{commit_marks_reader.read_integer(8), commit_marks_reader.read_integer(8),
                          commit_marks_reader.read_integer(8)};
    if (mark.replica_id == 0) break;
    superblock.commit_marks.push_back(mark);
  }
  if (std::vector<CommitMark>& marks = superblock.commit_marks; marks.size() > kMaxCommitMarkCount) {
    marks.erase(marks.begin(), marks.end() - kMaxCommitMarkCount);
  } else {
    ByteReader restore_marks_reader(block.get_span().subspan(kRestoreMarksOffset));
    superblock.generation_marks.restore_marks =
        restore_marks_reader.read_bytes(restore_marks_reader.read_integer(kRestoreMarksLengthSize));
    superblock.generation_marks.revocation_history =
        restore_marks_reader.read_bytes(restore_marks_reader.read_integer(kRestoreMarksLengthSize));
  }
  if (!is_valid_geometry(superblock.geometry)) {
    return make_error(ErrorCode::kCorruption, "the superblock has an invalid geometry: {} blocks, {} of them journal",
                      superblock.geometry.block_count, superblock.geometry.journal_block_count);
  }
  const JournalBounds& bounds = superblock.journal_bounds;
  const uint64_t counter = std::max({superblock.generation, bounds.head_sequence, bounds.tail.sequence});
  if (counter > kMaxCounter) {
    return make_error(ErrorCode::kCorruption, "the superblock has an invalid generation or sequence number {}",
                      counter);
  }
  return superblock;
}

Task<Result<Buffer>> read_blocks(ScheduledDevice& device, Extent extent) {
  Buffer blocks = Buffer::allocate(extent.block_count * kBlockSize);
  DCFS_CO_RETURN_IF_ERROR(co_await device.read({extent}, blocks, TrafficClass::kControl));
  co_return blocks;
}

Task<Result<Superblock>> read_copy(ScheduledDevice& device, uint64_t block_index) {
  DCFS_CO_ASSIGN_OR_RETURN(const Buffer block, co_await read_blocks(device, {block_index, 1}));
  co_return decode_superblock(block);
}

// Returns the error for a device on which the two copies have the errors `first` and `second`.
Task<Status> classify_device(ScheduledDevice& device, Status first, Status second) {
  const auto lacks_magic = [](const Status& status) {
    return status.get_code() == ErrorCode::kNotFound || status.get_code() == ErrorCode::kAlreadyExists;
  };
  if (!lacks_magic(first)) co_return first;
  if (second.get_code() != ErrorCode::kNotFound) co_return second;
  DCFS_CO_ASSIGN_OR_RETURN(const Buffer prefix, co_await read_blocks(device, {0, kBlankCheckBlockCount}));
  co_return is_zero(prefix) ? second : make_foreign_data_error();
}

Status check_device_size(uint64_t block_count, uint64_t expected_block_count) {
  if (block_count >= expected_block_count) return {};
  return make_error(ErrorCode::kCorruption, "the device is truncated: it has {} bytes, expected at least {}",
                    block_count * kBlockSize, expected_block_count * kBlockSize);
}

// The device may have grown. Its journal blocks, and the first copy unless it is wiped, say where it used to end.
Task<Result<Superblock>> find_second_copy(ScheduledDevice& device) {
  std::set<uint64_t> tried_counts;
  for (uint64_t index = 0; index < kBlankCheckBlockCount; ++index) {
    const Result<Buffer> block = co_await read_blocks(device, {index, 1});
    if (block.get_code() == ErrorCode::kIoError) continue;
    DCFS_CO_RETURN_IF_ERROR(block);
    if (index > 0 && !has_valid_block_checksum(block->get_span())) continue;
    const uint64_t count =
        ByteReader(block->get_span().subspan(index == 0 ? kBlockCountOffset : kDriveBlockCountOffset)).read_integer(8);
    if (count < kMinBlockCount || count >= device.get_block_count() || !tried_counts.insert(count).second) continue;
    Result<Superblock> copy = co_await read_copy(device, count - 1);
    if (copy.is_ok() && copy->geometry.block_count == count) co_return copy;
  }
  co_return make_error(ErrorCode::kNotFound, "no block locates a second superblock");
}

Status check_signature(uint64_t block_index, const Buffer& block) {
  // Clients determine some bytes of a journal block.
  if (has_valid_block_checksum(block.get_span())) return {};
  const auto name = find_foreign_signature(block_index, block.get_string_view());
  if (!name) return {};
  return make_error(ErrorCode::kAlreadyExists, "the device holds data that is not from dcfs: a signature of {}", *name);
}

// Some programs leave block 0 alone. A torn or damaged journal block is no reason to give up the drive, so only their
// signatures count.
Task<Status> check_for_foreign_signature(ScheduledDevice& device) {
  if (device.is_dedicated()) co_return Status();
  for (const uint64_t index : list_signature_blocks()) {
    const Result<Buffer> block = co_await read_blocks(device, {index, 1});
    if (block.get_code() == ErrorCode::kIoError) continue;
    DCFS_CO_RETURN_IF_ERROR(block);
    DCFS_CO_RETURN_IF_ERROR(check_signature(index, *block));
  }
  co_return Status();
}

}  // namespace

Task<Result<Superblock>> load_superblock(ScheduledDevice& device) {
  uint64_t block_count = device.get_block_count();
  DCFS_CO_RETURN_IF_ERROR(check_device_size(block_count, kMinBlockCount));
  const Result<Superblock> first = co_await read_copy(device, 0);
  if (first.get_code() == ErrorCode::kUnsupported) co_return first;
  if (first.is_ok()) {
    DCFS_CO_RETURN_IF_ERROR(check_device_size(block_count, first->geometry.block_count));
    block_count = first->geometry.block_count;
  }
  Result<Superblock> second = co_await read_copy(device, block_count - 1);
  if (!first.is_ok() && !second.is_ok() && second.get_code() != ErrorCode::kUnsupported) {
    Result<Superblock> copy = co_await find_second_copy(device);
    if (copy.get_code() != ErrorCode::kNotFound) second = std::move(copy);
  }
  if (second.get_code() == ErrorCode::kUnsupported) co_return second;
  if (first.is_ok()) {
    DCFS_CO_RETURN_IF_ERROR(co_await check_for_foreign_signature(device));
    // The format ids differ after an interrupted format, which writes the first copy first.
    const bool is_second_newer = second.is_ok() && second->identity.format_id == first->identity.format_id &&
                                 second->generation > first->generation;
    co_return is_second_newer ? second : first;
  }
  if (!second.is_ok()) co_return co_await classify_device(device, first.get_status(), second.get_status());
  DCFS_CO_RETURN_IF_ERROR(check_device_size(block_count, second->geometry.block_count));
  DCFS_CO_RETURN_IF_ERROR(
      co_await check_for_foreign_data(device, second->identity.format_id, second->geometry.block_count));
  co_return second;
}

Task<Status> check_for_foreign_data(ScheduledDevice& device, uint64_t format_id, uint64_t drive_block_count) {
  if (device.is_dedicated()) co_return Status();
  if (device.is_short_file()) {
    const Result<Superblock> first = co_await read_copy(device, 0);
    if (first.is_ok() && first->geometry.block_count > device.get_block_count())
      co_return co_await check_for_foreign_signature(device);
  }
  const uint64_t block_count =
      std::min({device.get_block_count(), 1 + get_journal_block_count(drive_block_count), kForeignCheckBlockCount});
  for (uint64_t index = 0; index < block_count; ++index) {
    const Result<Buffer> block = co_await read_blocks(device, {index, 1});
    if (block.get_code() == ErrorCode::kIoError) continue;
    DCFS_CO_RETURN_IF_ERROR(block);
    if (index == 0 && block->get_string_view().substr(kPartitionSignatureOffset).starts_with(kPartitionSignature)) {
      co_return make_foreign_data_error();
    }
    if (index == 0) DCFS_CO_RETURN_IF_ERROR(check_signature(index, *block));
    // A journal block with a few flipped bits still has the format id.
    const bool has_format_id =
        format_id != 0 && ByteReader(block->get_span().subspan(kJournalFormatIdOffset)).read_integer(8) == format_id;
    if (index > 0 && !is_zero(*block) && !has_valid_block_checksum(block->get_span()) && !has_format_id) {
      co_return make_foreign_data_error();
    }
  }
  co_return Status();
}

Result<Superblock> create_superblock(DriveIdentity identity, uint64_t block_count) {
  if (block_count < kMinBlockCount || block_count > kMaxBlockCount) {
    return make_error(ErrorCode::kInvalidArgument, "the drive size {} is not between {} and {}",
                      format_size(block_count * kBlockSize), format_size(kMinBlockCount * kBlockSize),
                      format_size(kMaxBlockCount * kBlockSize));
  }
  if (identity.format_id == 0 || identity.cluster_id.size() > kMaxClusterIdSize) {
    return make_error(ErrorCode::kInvalidArgument, "invalid drive identity: format_id {}, cluster_id '{}'",
                      identity.format_id, identity.cluster_id);
  }
  // The first write has generation 2, and so goes to the first copy.
  return Superblock{std::move(identity), {block_count, get_journal_block_count(block_count)}, 1};
}

Task<Status> SuperblockWriter::probe_write() {
  const Extent extent{superblock_.geometry.get_superblock_index((superblock_.generation + 1) % kSuperblockCopyCount),
                      1};
  const Result<Buffer> block = co_await read_blocks(device_, extent);
  if (!block.is_ok()) co_return device_.get_failure();
  co_return device_.record_status(co_await device_.write({extent}, {*block}, TrafficClass::kControl));
}

Task<Status> SuperblockWriter::initialize_copies(JournalBounds bounds) {
  DCFS_CO_RETURN_IF_ERROR(co_await write_next_copy(bounds));
  co_return co_await write_next_copy(bounds);
}

Task<Status> SuperblockWriter::update_bounds(JournalBounds bounds) {
  const Semaphore::Permit lock = co_await mutex_.acquire();
  DCFS_CO_RETURN_IF_ERROR(device_.record_status(co_await compare_copies()));
  co_return co_await write_next_copy(bounds);
}

Task<Status> SuperblockWriter::verify_copies() {
  const Semaphore::Permit lock = co_await mutex_.acquire();
  co_return device_.record_status(co_await compare_copies());
}

void SuperblockWriter::add_suspect_extents(const ExtentList& extents) {
  suspect_extents_.insert(suspect_extents_.end(), extents.begin(), extents.end());
  suspect_extents_ = cover_extents(std::move(suspect_extents_), kMaxSuspectExtentCount);
}

Task<Status> SuperblockWriter::write_next_copy(JournalBounds bounds) {
  superblock_.journal_bounds = bounds;
  superblock_.scrub_progress = scrub_progress_;
  superblock_.generation_marks = generation_marks_;
  superblock_.commit_marks = commit_marks_;
  superblock_.suspect_extents = suspect_extents_;
  const size_t copy_index = ++superblock_.generation % kSuperblockCopyCount;
  const Buffer block = encode_superblock(superblock_);
  const Extent extent{superblock_.geometry.get_superblock_index(copy_index), 1};
  DCFS_CO_RETURN_IF_ERROR(device_.record_status(co_await device_.write({extent}, {block}, TrafficClass::kControl)));
  DCFS_CO_RETURN_IF_ERROR(co_await device_.sync());
  copies_[copy_index] = {block, bounds.tail.sequence};
  durable_generation_marks_ = superblock_.generation_marks;
  durable_suspect_extents_ = superblock_.suspect_extents;
  co_return Status();
}

Task<Status> SuperblockWriter::compare_copies() {
  DCFS_CO_RETURN_IF_ERROR(device_.check_identity());
  for (size_t copy_index = 0; copy_index < kSuperblockCopyCount; ++copy_index) {
    const Extent extent{superblock_.geometry.get_superblock_index(copy_index), 1};
    DCFS_CO_ASSIGN_OR_RETURN(const Buffer block, co_await read_blocks(device_, extent));
    if (block.get_string_view() != copies_[copy_index].contents.get_string_view()) {
      co_return make_error(ErrorCode::kCorruption, "superblock copy {} was overwritten or rolled back", copy_index);
    }
  }
  co_return Status();
}

}  // namespace dcfs::drive
