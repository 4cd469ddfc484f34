#include "drive/journal_ring.h"

#include <algorithm>

#include "common/log.h"

namespace dcfs::drive {

namespace {

constexpr uint64_t kMaxBatchSize = 64;
constexpr uint64_t kMinBatchesPerRing = 16;
constexpr uint64_t kBatchesPerReplayRead = 4;
constexpr Duration kSpaceRetryDelay = 1s;
// A drive that commits nothing cannot be reconciled and frees no space, so in the end it is rebuilt.
constexpr Duration kSpaceTimeout = 10min;

std::span<uint8_t> get_block(const Buffer& buffer, uint64_t index) {
  return buffer.get_span().subspan(index * kBlockSize, kBlockSize);
}

Status make_invalid_block_error(uint64_t sequence) {
  return make_error(ErrorCode::kCorruption, "journal block {} was durable, but is now invalid", sequence);
}

}  // namespace

JournalRing::JournalRing(ScheduledDevice& device, const Superblock& superblock)
    : device_(device),
      area_(superblock.geometry.get_journal_area()),
      format_id_(superblock.identity.format_id),
      epoch_(static_cast<uint32_t>(superblock.generation)),
      tail_(superblock.journal_bounds.tail),
      head_(tail_) {}

Task<Status> JournalRing::replay(uint64_t durable_sequence, RecordVisitor visit_record) {
  const uint64_t chunk_size = kBatchesPerReplayRead * get_max_batch_size();
  // The scan goes one batch beyond the end of the chain, to find the first block of any later batch.
  for (uint64_t sequence = tail_.sequence; sequence <= head_.sequence + get_max_batch_size(); sequence += chunk_size) {
    DCFS_CO_ASSIGN_OR_RETURN(const std::vector<Block> blocks,
                             co_await read_contents(sequence, chunk_size, TrafficClass::kControl));
    for (const Block& block : blocks) {
      // Nothing verifies the unused blocks, so a bad sector among them must not fail the drive.
      if (!block.contents.is_ok() && block.sequence > head_.sequence) continue;
      DCFS_CO_RETURN_IF_ERROR(block.contents);
      DCFS_CO_RETURN_IF_ERROR(replay_block(block.sequence, block.contents->get_span(), durable_sequence, visit_record));
    }
    co_await yield_now();
  }
  co_return head_.sequence < durable_sequence ? make_invalid_block_error(head_.sequence) : Status();
}

Status JournalRing::replay_block(uint64_t sequence, std::span<const uint8_t> block, uint64_t& durable_sequence,
                                 const RecordVisitor& visit_record) {
  const std::optional<JournalBlockHeader> header = decode_journal_header(block, format_id_, sequence);
  if (!header) return {};
  durable_sequence = std::max(durable_sequence, sequence - header->index_in_batch);
  if (JournalCursor{sequence, header->previous_checksum} != head_) return {};
  DCFS_ASSIGN_OR_RETURN(const std::vector<JournalRecord> records, decode_journal_records(*header, block));
  for (const JournalRecord& record : records) visit_record(record, get_position(sequence));
  head_ = {sequence + 1, header->checksum};
  checksums_.push_back(header->checksum);
  return {};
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
                                    .index_in_batch = static_cast<uint16_t>(index)};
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

uint64_t JournalRing::get_sequence(uint32_t position) const {
  return tail_.sequence + (position + get_capacity() - get_position(tail_.sequence)) % get_capacity();
}

ExtentList JournalRing::get_extents(uint64_t first_sequence, uint64_t block_count) const {
  return slice_extents({area_, area_}, get_position(first_sequence), block_count);
}

}  // namespace dcfs::drive
