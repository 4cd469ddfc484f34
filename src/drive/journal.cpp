#include "drive/journal.h"

#include <algorithm>

#include "common/log.h"
#include "drive/block_encoding.h"
#include "drive/index_loader.h"
#include "drive/journal_salvage.h"

namespace dcfs::drive {

namespace {

// Limits on the live records, as fractions of the ring. Compaction frees a block from every batch that is under 7/8
// full, and two batches of headroom take up to 1/8 of the ring, so below (7/8)^2 it always makes enough space.
constexpr double kMaxLiveFractionForPuts = 0.70;
constexpr double kMaxLiveFractionForSeals = 0.75;
// The ring stays within twice its live blocks plus this many, which bounds the time to load it.
constexpr uint64_t kMaxSlackBlockCount = 4 * kMiB / kBlockSize;
constexpr uint64_t kCompactedBlocksPerCommittedBlock = 16;
constexpr Duration kSuperblockUpdateInterval = 200ms;
// A server reopens a read-only drive every few seconds, which must not cost the replay of a longer journal each time.
constexpr uint64_t kMinBlockCountForWriteProbe = 1024;

// Removes records from the front of `records` and distributes them over at most `max_block_count` blocks.
std::vector<std::vector<JournalRecord>> pack_records(std::deque<JournalRecord>& records, uint64_t max_block_count) {
  std::vector<std::vector<JournalRecord>> blocks;
  size_t free_size = 0;
  for (; !records.empty(); records.pop_front()) {
    const size_t size = get_record_size(records.front());
    if (size > free_size) {
      if (blocks.size() == max_block_count) break;
      blocks.emplace_back();
      free_size = kJournalPayloadSize;
    }
    free_size -= size;
    blocks.back().push_back(std::move(records.front()));
  }
  return blocks;
}

bool has_put_record(const std::vector<std::vector<JournalRecord>>& blocks) {
  const auto is_put = [](const JournalRecord& record) { return std::holds_alternative<PutRecord>(record); };
  return std::ranges::any_of(blocks, [&](const auto& records) { return std::ranges::any_of(records, is_put); });
}

}  // namespace

Task<Status> Journal::recover() {
  const Superblock& superblock = superblock_writer_.get_superblock();
  const JournalBounds& bounds = superblock.journal_bounds;
  if (bounds.head_sequence > bounds.tail.sequence + kMinBlockCountForWriteProbe)
    DCFS_CO_RETURN_IF_ERROR(co_await superblock_writer_.probe_write());
  IndexLoader loader;
  DCFS_CO_ASSIGN_OR_RETURN(
      damaged_sequences_,
      co_await ring_.replay(bounds.head_sequence, std::bind_front(&IndexLoader::add_block, &loader)));
  DCFS_CO_RETURN_IF_ERROR(co_await loader.finish_index());
  if (!damaged_sequences_.empty()) {
    const Status status =
        co_await check_for_foreign_data(device_, superblock.identity.format_id, superblock.geometry.block_count);
    if (status.get_code() == ErrorCode::kAlreadyExists) {
      co_return make_error(ErrorCode::kCorruption, "journal block {} was overwritten", *damaged_sequences_.begin());
    }
    DCFS_CO_RETURN_IF_ERROR(status);
    checked_sequence_ = ring_.get_bounds().head_sequence - 1;
  }
  DCFS_CO_ASSIGN_OR_RETURN(std::set<uint64_t> outdated_sequences,
                           co_await loader.build_allocator(superblock.geometry.get_data_area(), ring_.get_window()));
  index_ = loader.take_index();
  allocator_ = loader.take_allocator();
  if (damaged_sequences_.empty()) damaged_sequences_ = std::move(outdated_sequences);
  damaged_block_count_ = damaged_sequences_.size();
  if (damaged_block_count_ > 0)
    DCFS_LOG_WARNING("a drive is opened with {} damaged journal blocks, and may lack pieces", damaged_block_count_);
  // After a crash of the process, the replayed blocks may not be durable yet.
  DCFS_CO_RETURN_IF_ERROR(co_await device_.sync());
  DCFS_CO_RETURN_IF_ERROR(co_await superblock_writer_.initialize_copies(ring_.get_bounds()));
  loops_.spawn(run_commit_loop());
  loops_.spawn(run_superblock_loop());
  co_return Status();
}

Status Journal::append_record(JournalRecord record) {
  DCFS_RETURN_IF_ERROR(device_.get_failure());
  if (!has_space_for(record)) {
    return make_error(ErrorCode::kNoSpace, "the drive's index is full at {} pieces", index_.get_piece_count());
  }
  ++appended_count_;
  uncommitted_weight_ += get_record_weight(record);
  queue_.push_back(std::move(record));
  work_added_.notify_all();
  return {};
}

Task<Status> Journal::wait_for_commit() {
  const uint64_t record_count = appended_count_;
  while (committed_count_ < record_count && device_.get_failure().is_ok()) co_await batch_committed_.wait();
  co_return device_.get_failure();
}

Task<Result<std::optional<std::string>>> Journal::read_inline_checksums(PieceKey key, const PieceLocation& location,
                                                                        TrafficClass traffic_class) {
  const uint64_t sequence = ring_.get_window().get_sequence(location.journal_position);
  DCFS_CO_ASSIGN_OR_RETURN(std::vector<JournalRing::Block> blocks, co_await read_blocks(sequence, 1, traffic_class));
  if (sequence < ring_.get_bounds().tail.sequence) co_return std::optional<std::string>();
  JournalRing::Block& block = blocks.front();
  DCFS_CO_RETURN_IF_ERROR(block.contents);
  if (!block.records) {
    std::optional<std::string> checksums =
        salvage_inline_checksums({key, location.layout, location.extents}, *block.contents);
    if (!checksums) co_return make_error(ErrorCode::kIoError, "journal block {} is damaged", sequence);
    co_return checksums;
  }
  for (JournalRecord& record : *block.records) {
    auto* put = std::get_if<PutRecord>(&record);
    if (put != nullptr && put->extents == location.extents) co_return std::optional(std::move(put->inline_checksums));
  }
  co_return device_.record_status(make_error(ErrorCode::kCorruption, "journal block {} lacks a record", sequence));
}

Task<Status> Journal::verify_device() {
  DCFS_CO_RETURN_IF_ERROR(co_await superblock_writer_.verify_copies());
  if (ring_.get_used_block_count() == 0) co_return Status();
  const uint64_t sequence = ring_.get_bounds().head_sequence - 1;
  const bool is_new = std::exchange(checked_sequence_, sequence) != sequence;
  const auto blocks = co_await read_blocks(sequence, 1, TrafficClass::kControl);
  if (!blocks.is_ok()) co_return device_.record_status(blocks.get_status());
  // A superblock shows a rollback only once it has been written.
  const JournalRing::Block& block = blocks->front();
  if (is_new && !block.records && sequence >= ring_.get_bounds().tail.sequence && block.contents.is_ok() &&
      (is_zero(*block.contents) || has_valid_block_checksum(block.contents->get_span()))) {
    co_return device_.record_status(make_error(ErrorCode::kCorruption, "journal block {} was rolled back", sequence));
  }
  co_return Status();
}

Task<Status> Journal::verify_blocks() {
  const uint64_t end_sequence = ring_.get_bounds().head_sequence;
  for (uint64_t sequence = 0; (sequence = std::max(sequence, ring_.get_bounds().tail.sequence)) < end_sequence;) {
    const uint64_t block_count = std::min(ring_.get_max_batch_size(), end_sequence - sequence);
    DCFS_CO_RETURN_IF_ERROR(co_await read_blocks(sequence, block_count, TrafficClass::kControl));
    DCFS_CO_RETURN_IF_ERROR(device_.get_failure());
    sequence += block_count;
  }
  while (!damaged_sequences_.empty() && device_.get_failure().is_ok()) co_await batch_committed_.wait();
  co_return device_.get_failure();
}

void Journal::set_generation_marks(const GenerationMarks& marks) {
  if (marks == get_generation_marks()) return;
  superblock_writer_.set_generation_marks(marks);
  batch_committed_.notify_all();
}

Task<Status> Journal::wait_for_generation_marks() {
  while (superblock_writer_.get_durable_generation_marks() != get_generation_marks() && device_.get_failure().is_ok())
    co_await superblock_updated_.wait_until(get_time() + kSuperblockUpdateInterval);
  co_return device_.get_failure();
}

void Journal::set_commit_marks(std::vector<CommitMark> marks) {
  superblock_writer_.set_commit_marks(std::move(marks));
  batch_committed_.notify_all();
}

void Journal::add_suspect_extents(const ExtentList& extents) {
  superblock_writer_.add_suspect_extents(extents);
  batch_committed_.notify_all();
}

void Journal::set_scrub_progress(const ScrubProgress& progress) {
  superblock_writer_.set_scrub_progress(progress);
  batch_committed_.notify_all();
}

Task<> Journal::run_commit_loop() {
  while (device_.get_failure().is_ok()) {
    while (queue_.empty() && damaged_sequences_.empty()) co_await work_added_.wait();
    if (!damaged_sequences_.empty()) {
      const Status status = device_.record_status(co_await advance_past_damage());
      if (!status.is_ok() || queue_.empty()) continue;
    }
    const uint64_t head_sequence = ring_.get_bounds().head_sequence;
    const Status status = device_.record_status(co_await commit_batch());
    batch_committed_.notify_all();
    if (status.is_ok() && is_compaction_due()) {
      // One step per batch, in proportion to its size: commits are never delayed long, and an idle drive does no I/O.
      const uint64_t batch_size = ring_.get_bounds().head_sequence - head_sequence;
      std::ignore = device_.record_status(co_await compact_tail(kCompactedBlocksPerCommittedBlock * batch_size));
    }
  }
  batch_committed_.notify_all();
}

// Records the head in the superblock, without which damage to the last batch would look like a torn write.
Task<> Journal::run_superblock_loop() {
  while (true) {
    while (superblock_writer_.is_current(ring_.get_bounds())) co_await batch_committed_.wait();
    if (!(co_await superblock_writer_.update_bounds(ring_.get_bounds())).is_ok()) co_return;
    superblock_updated_.notify_all();
    co_await sleep_for(kSuperblockUpdateInterval);
  }
}

Task<Status> Journal::commit_batch() {
  auto blocks = pack_records(queue_, ring_.get_max_batch_size());
  // A batch always leaves space for one more, so that compaction can proceed.
  DCFS_CO_RETURN_IF_ERROR(co_await reclaim_space(blocks.size() + ring_.get_max_batch_size()));
  // The data of a piece is durable before its record can be.
  if (has_put_record(blocks)) DCFS_CO_RETURN_IF_ERROR(co_await device_.sync());
  // So is the generation of the manager that placed it. Blocks are durably suspect before a record frees them.
  if (superblock_writer_.get_durable_generation_marks().manager_first_term !=
          get_generation_marks().manager_first_term ||
      !superblock_writer_.are_suspect_extents_durable()) {
    DCFS_CO_RETURN_IF_ERROR(co_await superblock_writer_.update_bounds(ring_.get_bounds()));
  }
  co_return co_await ring_.append_batch(std::move(blocks), [this](const JournalRecord& record, uint32_t position) {
    allocator_.release(index_.apply_record(record, position));
    uncommitted_weight_ -= get_record_weight(record);
    ++committed_count_;
  });
}

Task<Status> Journal::reclaim_space(uint64_t block_count) {
  while (ring_.get_used_block_count() + block_count > ring_.get_capacity()) {
    DCFS_CO_RETURN_IF_ERROR(co_await compact_tail(ring_.get_max_batch_size()));
  }
  co_return co_await persist_tail(block_count);
}

// Returns once neither superblock copy needs the next `block_count` blocks of the ring.
Task<Status> Journal::persist_tail(uint64_t block_count) {
  // Only the loss of records that a compaction had just copied can cause this.
  if (ring_.get_used_block_count() + block_count > ring_.get_capacity()) {
    co_return make_error(ErrorCode::kCorruption, "the journal has no space to compact {} blocks", block_count);
  }
  const uint64_t end_sequence = ring_.get_bounds().head_sequence + block_count;
  while (end_sequence > superblock_writer_.get_oldest_tail_sequence() + ring_.get_capacity()) {
    DCFS_CO_RETURN_IF_ERROR(co_await superblock_writer_.update_bounds(ring_.get_bounds()));
  }
  co_return Status();
}

Task<Status> Journal::compact_tail(uint64_t block_count) {
  block_count = std::min({block_count, ring_.get_max_batch_size(), ring_.get_used_block_count()});
  const uint64_t first_sequence = ring_.get_bounds().tail.sequence;
  DCFS_CO_ASSIGN_OR_RETURN(std::vector<JournalRing::Block> old_blocks,
                           co_await read_blocks(first_sequence, block_count, TrafficClass::kControl));
  if (std::ranges::any_of(old_blocks, [](const JournalRing::Block& block) { return !block.records; })) {
    // Inline checksums are given up only on a device that works, and that still is this drive.
    DCFS_CO_RETURN_IF_ERROR(co_await superblock_writer_.verify_copies());
    DCFS_CO_ASSIGN_OR_RETURN(old_blocks, co_await read_blocks(first_sequence, block_count, TrafficClass::kControl));
  }
  std::deque<JournalRecord> live_records = collect_live_records(std::move(old_blocks));
  auto new_blocks = pack_records(live_records, block_count);
  DCFS_CHECK(live_records.empty());
  DCFS_CO_RETURN_IF_ERROR(co_await persist_tail(new_blocks.size()));
  // A copied record replaces itself, so its extents stay allocated.
  DCFS_CO_RETURN_IF_ERROR(co_await ring_.append_batch(
      std::move(new_blocks),
      [this](const JournalRecord& record, uint32_t position) { index_.apply_record(record, position); }));
  ring_.advance_tail(block_count);
  batch_committed_.notify_all();
  co_return Status();
}

std::deque<JournalRecord> Journal::collect_live_records(std::vector<JournalRing::Block> blocks) const {
  std::set<uint32_t> damaged_positions;
  for (const JournalRing::Block& block : blocks) {
    if (!block.records) damaged_positions.insert(ring_.get_position(block.sequence));
  }
  auto indexed_records = index_.list_live_records(damaged_positions);
  std::deque<JournalRecord> live_records;
  for (JournalRing::Block& block : blocks) {
    const uint32_t position = ring_.get_position(block.sequence);
    for (JournalRecord& record : block.records ? *block.records : indexed_records[position]) {
      if (auto* put = std::get_if<PutRecord>(&record); put != nullptr && !block.records) {
        // With zeros the piece is corrupt, and is repaired like any other.
        const std::string zeros(get_piece_shape(put->key, put->layout).get_inline_checksum_size(), '\0');
        put->inline_checksums =
            block.contents.is_ok() ? salvage_inline_checksums(*put, *block.contents).value_or(zeros) : zeros;
      }
      if (index_.is_live(record, position)) live_records.push_back(std::move(record));
    }
  }
  return live_records;
}

Task<Result<std::vector<JournalRing::Block>>> Journal::read_blocks(uint64_t first_sequence, uint64_t block_count,
                                                                   TrafficClass traffic_class) {
  DCFS_CO_ASSIGN_OR_RETURN(std::vector<JournalRing::Block> blocks,
                           co_await ring_.read_blocks(first_sequence, block_count, traffic_class));
  for (const JournalRing::Block& block : blocks) {
    if (block.records || block.sequence < ring_.get_bounds().tail.sequence) continue;
    if (!damaged_sequences_.insert(block.sequence).second) continue;
    DCFS_LOG_WARNING("journal block {} of a drive is {}, and will be replaced", block.sequence,
                     block.contents.is_ok() ? "corrupt" : "unreadable");
    ++damaged_block_count_;
    work_added_.notify_all();
  }
  co_return blocks;
}

// One step, so that commits go on meanwhile.
Task<Status> Journal::advance_past_damage() {
  const uint64_t end_sequence = *damaged_sequences_.rbegin() + 1;
  const uint64_t tail_sequence = ring_.get_bounds().tail.sequence;
  if (tail_sequence < end_sequence) co_return co_await compact_tail(end_sequence - tail_sequence);
  DCFS_CO_RETURN_IF_ERROR(co_await superblock_writer_.update_bounds(ring_.get_bounds()));
  damaged_sequences_.erase(damaged_sequences_.begin(),
                           damaged_sequences_.lower_bound(superblock_writer_.get_oldest_tail_sequence()));
  batch_committed_.notify_all();
  co_return Status();
}

bool Journal::has_space_for(const JournalRecord& record) const {
  const auto weight = static_cast<double>(index_.get_live_weight() + uncommitted_weight_ + get_record_weight(record));
  const double fraction = weight / static_cast<double>(ring_.get_capacity() * kJournalBlockWeight);
  if (std::holds_alternative<PutRecord>(record)) return fraction <= kMaxLiveFractionForPuts;
  const auto* seal = std::get_if<SealRecord>(&record);
  return seal == nullptr || index_.get_sealed_version(seal->group) > 0 || fraction <= kMaxLiveFractionForSeals;
}

bool Journal::is_compaction_due() const {
  const uint64_t live_block_count = index_.get_live_weight() / kJournalBlockWeight;
  const uint64_t slack_block_count = std::min(kMaxSlackBlockCount, ring_.get_capacity() / 4);
  return ring_.get_used_block_count() > 2 * live_block_count + slack_block_count;
}

}  // namespace dcfs::drive
