#include "drive/journal_ring.h"

#include <algorithm>

#include "common/log.h"
#include "drive/journal_salvage.h"

namespace dcfs::drive {

namespace {

constexpr uint64_t kMaxBatchSize = 64;
constexpr uint64_t kMinBatchesPerRing = 16;
constexpr uint64_t kBatchesPerReplayRead = 4;
// Stands for the checksum of a block that a replay found damaged. A later replay may find that block intact.
constexpr uint32_t kUnknownChecksum = 0;
// For a batch of deletions and the compaction that makes space for it. After its first lap, the whole ring is
// allocated.
constexpr uint64_t kMinReservedBlockCount = 2 * kMaxBatchSize;
constexpr Duration kSpaceRetryDelay = 1s;
// A drive that commits nothing cannot be reconciled and frees no space, so in the end it is rebuilt.
constexpr Duration kSpaceTimeout = 10min;

std::span<uint8_t> get_block(const Buffer& buffer, uint64_t index) {
  return buffer.get_span().subspan(index * kBlockSize, kBlockSize);
}

}  // namespace

JournalRing::JournalRing(ScheduledDevice& device, const Superblock& superblock)
    : device_(device),
      geometry_(superblock.geometry),
      area_(superblock.geometry.get_journal_area()),
      format_id_(superblock.identity.format_id),
      epoch_(static_cast<uint32_t>(superblock.generation)),
      tail_(superblock.journal_bounds.tail),
      head_(tail_) {}

Task<Result<std::set<uint64_t>>> JournalRing::replay(uint64_t durable_sequence, BlockVisitor visit_block) {
  const uint64_t chunk_size = kBatchesPerReplayRead * get_max_batch_size();
  std::set<uint64_t> damaged_sequences;
  std::vector<uint64_t> unreadable_sequences;
  std::deque<Block> blocks;  // From the head.
  // The scan goes one batch beyond the end of the chain, to find the first block of any later batch.
  for (uint64_t sequence = tail_.sequence; sequence <= head_.sequence + get_max_batch_size(); sequence += chunk_size) {
    DCFS_CO_ASSIGN_OR_RETURN(std::vector<Block> chunk,
                             co_await read_contents(sequence, chunk_size, TrafficClass::kControl));
    for (Block& block : chunk) {
      if (block.contents.is_ok()) {
        const auto header = decode_journal_header(block.contents->get_span(), format_id_, block.sequence);
        if (header && header->index_in_batch <= block.sequence) {
          durable_sequence = std::max(durable_sequence, block.sequence - header->index_in_batch);
        }
      }
      blocks.push_back(std::move(block));
    }
    if (durable_sequence > tail_.sequence + get_capacity()) {
      co_return make_error(ErrorCode::kCorruption, "the journal from block {} to {} exceeds its capacity of {}",
                           tail_.sequence, durable_sequence, get_capacity());
    }
    for (; !blocks.empty(); blocks.pop_front()) {
      DCFS_CO_ASSIGN_OR_RETURN(const bool is_in_use,
                               co_await replay_block(blocks.front(), durable_sequence, visit_block, damaged_sequences));
      if (!is_in_use) break;
      if (!blocks.front().contents.is_ok()) unreadable_sequences.push_back(blocks.front().sequence);
    }
    co_await yield_now();
  }
  // The block at the head may have been acknowledged, and the device may be failing only for a while. Nothing verifies
  // the unused blocks beyond it, so a bad sector among them must not fail the drive.
  DCFS_CO_RETURN_IF_ERROR(blocks.front().contents);
  // A burst of errors may have ended just before the head was read.
  for (const uint64_t sequence : unreadable_sequences) DCFS_CO_RETURN_IF_ERROR(co_await confirm_unreadable(sequence));
  co_return damaged_sequences;
}

Task<Status> JournalRing::confirm_unreadable(uint64_t sequence) {
  DCFS_CO_ASSIGN_OR_RETURN(const std::vector<Block> blocks,
                           co_await read_contents(sequence, 1, TrafficClass::kControl));
  if (!blocks.front().contents.is_ok()) co_return Status();
  co_return make_error(ErrorCode::kIoError, "journal block {} had a transient read error", sequence);
}

Task<Result<bool>> JournalRing::replay_block(const Block& block, uint64_t durable_sequence,
                                             const BlockVisitor& visit_block, std::set<uint64_t>& damaged_sequences) {
  const uint64_t sequence = block.sequence;
  const bool is_durable = sequence < durable_sequence;
  if (!block.contents.is_ok()) {
    if (!is_durable) co_return false;
    DCFS_CO_RETURN_IF_ERROR(co_await confirm_unreadable(sequence));
  }
  const std::optional<JournalBlockHeader> header =
      block.contents.is_ok() ? decode_journal_header(block.contents->get_span(), format_id_, sequence) : std::nullopt;
  ReplayedBlock replayed{get_position(sequence), header};
  if (header) {
    if (header->previous_checksum != head_.previous_checksum) {
      const bool follows_damage =
          damaged_sequences.contains(sequence - 1) || header->previous_checksum == kUnknownChecksum;
      // Otherwise it is left from a torn batch.
      if (!is_durable && (header->index_in_batch != 0 || !follows_damage)) co_return false;
      if (!checksums_.empty()) {
        damaged_sequences.insert(sequence - 1);
        checksums_.back() = header->previous_checksum;
      } else if (sequence == 0 ||
                 (tail_.previous_checksum != kUnknownChecksum && header->previous_checksum != kUnknownChecksum)) {
        co_return make_error(ErrorCode::kCorruption, "journal block {} does not continue the superblock", sequence);
      }
    }
    replayed.contents = *block.contents;
  } else {
    if (!is_durable) co_return false;
    damaged_sequences.insert(sequence);
    if (block.contents.is_ok()) {
      DCFS_CO_ASSIGN_OR_RETURN(replayed.salvaged_records,
                               co_await salvage_put_records(device_, geometry_.get_data_area(), *block.contents));
    }
  }
  DCFS_CO_RETURN_IF_ERROR(co_await visit_block(std::move(replayed)));
  head_ = {sequence + 1, header ? header->checksum : kUnknownChecksum};
  checksums_.push_back(head_.previous_checksum);
  co_return true;
}

Task<Status> JournalRing::append_batch(std::vector<std::vector<JournalRecord>> blocks, RecordVisitor visit_record) {
  if (blocks.empty()) co_return Status();
  DCFS_CHECK(blocks.size() <= get_max_batch_size());
  const uint64_t first_sequence = head_.sequence;
  const Buffer batch = Buffer::allocate(blocks.size() * kBlockSize);
  uint32_t checksum = head_.previous_checksum;
  std::vector<uint32_t> checksums;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const JournalBlockHeader header{.previous_checksum = checksum,
                                    .format_id = format_id_,
                                    .sequence = first_sequence + index,
                                    .epoch = epoch_,
                                    .index_in_batch = static_cast<uint16_t>(index),
                                    .drive_block_count = geometry_.block_count};
    checksum = encode_journal_block(header, blocks[index], get_block(batch, index));
    checksums.push_back(checksum);
  }
  const ExtentList extents = get_extents(first_sequence, blocks.size());
  DCFS_CO_RETURN_IF_ERROR(co_await write_when_space_allows(extents, batch));
  DCFS_CO_RETURN_IF_ERROR(co_await device_.sync());

  head_ = {first_sequence + blocks.size(), checksum};
  checksums_.insert(checksums_.end(), checksums.begin(), checksums.end());
  for (size_t index = 0; index < blocks.size(); ++index) {
    for (const JournalRecord& record : blocks[index]) visit_record(record, get_position(first_sequence + index));
  }
  co_return Status();
}

Task<Status> JournalRing::reserve_blocks() {
  const auto has_reserve = [this] {
    return reserved_end_sequence_ >= std::min(head_.sequence + kMinReservedBlockCount, get_capacity()) ||
           head_.sequence >= get_capacity();
  };
  if (has_reserve()) co_return Status();
  const Semaphore::Permit lock = co_await reservation_mutex_.acquire();
  // In steps, because on tmpfs a failure frees the earlier reservations in its range too.
  while (!has_reserve()) {
    const uint64_t first_sequence = std::max(reserved_end_sequence_, head_.sequence);
    const uint64_t block_count = std::min(kMaxBatchSize, get_capacity() - first_sequence);
    DCFS_CO_RETURN_IF_ERROR(co_await device_.allocate(get_extents(first_sequence, block_count)));
    reserved_end_sequence_ = first_sequence + block_count;
  }
  co_return Status();
}

// One file system can be below many drives, which must not all fail because it is full for a while.
Task<Status> JournalRing::write_when_space_allows(ExtentList extents, Buffer blocks) {
  for (const TimePoint deadline = get_time() + kSpaceTimeout;; co_await sleep_for(kSpaceRetryDelay)) {
    Status status = co_await device_.write(extents, {blocks}, TrafficClass::kControl);
    const bool should_wait = status.get_code() == ErrorCode::kNoSpace && get_time() < deadline;
    if (should_wait && !is_waiting_for_space_) DCFS_LOG_WARNING("{}; its journal waits", status.get_message());
    is_waiting_for_space_ = should_wait;
    if (!should_wait) co_return status;
  }
}

Task<Result<std::vector<JournalRing::Block>>> JournalRing::read_contents(uint64_t first_sequence, uint64_t block_count,
                                                                         TrafficClass traffic_class) {
  const Buffer buffer = Buffer::allocate(block_count * kBlockSize);
  const Status batch_status = co_await device_.read(get_extents(first_sequence, block_count), buffer, traffic_class);
  std::vector<Block> blocks;
  blocks.reserve(block_count);
  for (uint64_t index = 0; index < block_count; ++index) {
    const Buffer contents = buffer.slice(index * kBlockSize, kBlockSize);
    Status status = batch_status;
    if (status.get_code() == ErrorCode::kIoError && block_count > 1) {
      status = co_await device_.read(get_extents(first_sequence + index, 1), contents, traffic_class);
    }
    if (status.get_code() != ErrorCode::kIoError) DCFS_CO_RETURN_IF_ERROR(status);
    blocks.push_back({first_sequence + index, status.is_ok() ? Result<Buffer>(contents) : Result<Buffer>(status)});
  }
  co_return blocks;
}

Task<Result<std::vector<JournalRing::Block>>> JournalRing::read_blocks(uint64_t first_sequence, uint64_t block_count,
                                                                       TrafficClass traffic_class) {
  DCFS_CO_ASSIGN_OR_RETURN(std::vector<Block> blocks,
                           co_await read_contents(first_sequence, block_count, traffic_class));
  for (Block& block : blocks) {
    if (!block.contents.is_ok() || block.sequence < tail_.sequence || block.sequence >= head_.sequence) continue;
    const auto header = decode_journal_header(block.contents->get_span(), format_id_, block.sequence);
    if (!header || header->checksum != checksums_[block.sequence - tail_.sequence]) continue;
    DCFS_CO_ASSIGN_OR_RETURN(block.records, decode_journal_records(*header, block.contents->get_span()));
  }
  co_return blocks;
}

void JournalRing::advance_tail(uint64_t block_count) {
  tail_ = {tail_.sequence + block_count, checksums_.at(block_count - 1)};
  checksums_.erase(checksums_.begin(), checksums_.begin() + static_cast<ptrdiff_t>(block_count));
}

uint64_t JournalRing::get_max_batch_size() const {
  return std::min(kMaxBatchSize, get_capacity() / kMinBatchesPerRing);
}

ExtentList JournalRing::get_extents(uint64_t first_sequence, uint64_t block_count) const {
  return slice_extents({area_, area_}, get_position(first_sequence), block_count);
}

}  // namespace dcfs::drive
