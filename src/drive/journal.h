#pragma once

#include <deque>
#include <set>

#include "drive/extent_allocator.h"
#include "drive/journal_ring.h"
#include "drive/piece_index.h"

namespace dcfs::drive {

// Commits records in batches, applies them to the index once they are durable, and then releases the space that they
// free. Compacts the ring incrementally, by copying the live records of its oldest blocks to the head.
//
// A damaged block would cost the next replay its records. The index still has the live ones, so compaction moves past
// it.
class Journal {
 public:
  Journal(ScheduledDevice& device, const Superblock& superblock, PieceIndex& index, ExtentAllocator& allocator)
      : device_(device),
        index_(index),
        allocator_(allocator),
        ring_(device, superblock),
        superblock_writer_(device, superblock) {}

  // Loads the index and the allocator, and starts committing. Call it first.
  Task<Status> recover();

  // Queues `record`, which is then committed whether or not anyone waits. The data of a put must have been written,
  // but need not be synced. Returns kNoSpace if the index cannot grow; a deletion is always accepted.
  Status append_record(JournalRecord record);
  // Waits until every record appended so far is durable and applied.
  Task<Status> wait_for_commit();

  // Returns the inline checksums of the piece at `location`, or nothing if compaction has moved its record. Returns
  // kIoError if they are lost.
  Task<Result<std::optional<std::string>>> read_inline_checksums(PieceKey key, const PieceLocation& location,
                                                                 TrafficClass traffic_class);
  // Sets the device's failure unless the superblocks are as they were written, and it has not lost the newest commit.
  Task<Status> verify_device();
  // Reads every block that a replay needs, and returns once it needs no damaged one.
  Task<Status> verify_blocks();
  Task<Status> reserve_blocks() { return ring_.reserve_blocks(); }
  bool is_waiting_for_space() const { return ring_.is_waiting_for_space(); }
  uint64_t count_written_blocks() const { return std::min(ring_.get_bounds().head_sequence, ring_.get_capacity()); }
  uint64_t get_damaged_block_count() const { return damaged_block_count_; }

  const ScrubProgress& get_scrub_progress() const { return superblock_writer_.get_scrub_progress(); }
  void set_scrub_progress(const ScrubProgress& progress);
  const GenerationMarks& get_generation_marks() const { return superblock_writer_.get_generation_marks(); }
  void set_generation_marks(const GenerationMarks& marks);
  Task<Status> wait_for_generation_marks();
  void set_commit_marks(std::vector<CommitMark> marks);
  const ExtentList& get_suspect_extents() const { return superblock_writer_.get_suspect_extents(); }
  // They are durable before any record that is appended later.
  void add_suspect_extents(const ExtentList& extents);

 private:
  Task<> run_commit_loop();
  Task<> run_superblock_loop();
  Task<Status> commit_batch();
  Task<Status> reclaim_space(uint64_t block_count);
  Task<Status> persist_tail(uint64_t block_count);
  Task<Status> compact_tail(uint64_t block_count);
  // Returns the records of `blocks` that the index needs, in their order.
  std::deque<JournalRecord> collect_live_records(std::vector<JournalRing::Block> blocks) const;
  // Like JournalRing::read_blocks(), and has the damaged ones replaced in the background.
  Task<Result<std::vector<JournalRing::Block>>> read_blocks(uint64_t first_sequence, uint64_t block_count,
                                                            TrafficClass traffic_class);
  Task<Status> advance_past_damage();
  bool has_space_for(const JournalRecord& record) const;
  bool is_compaction_due() const;

  ScheduledDevice& device_;
  PieceIndex& index_;
  ExtentAllocator& allocator_;
  JournalRing ring_;
  SuperblockWriter superblock_writer_;

  std::deque<JournalRecord> queue_;
  uint64_t uncommitted_weight_ = 0;
  uint64_t appended_count_ = 0;
  uint64_t committed_count_ = 0;
  std::set<uint64_t> damaged_sequences_;  // Of blocks that a superblock copy still needs.
  uint64_t damaged_block_count_ = 0;
  std::optional<uint64_t> checked_sequence_;  // Of the block that verify_device() read last.
  Condition work_added_;
  Condition batch_committed_;
  Condition superblock_updated_;
  TaskScope loops_;
};

}  // namespace dcfs::drive
