#pragma once

#include <deque>

#include "drive/extent_allocator.h"
#include "drive/journal_ring.h"
#include "drive/piece_index.h"

namespace dcfs::drive {

// Commits records in batches, applies them to the index once they are durable, and then releases the space that they
// free. Compacts the ring incrementally, by copying the live records of its oldest blocks to the head.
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

  // Returns the inline checksums of the piece at `location`, or nothing if compaction has moved its record.
  Task<Result<std::optional<std::string>>> read_inline_checksums(const PieceLocation& location,
                                                                 TrafficClass traffic_class);
  // Sets the device's failure unless the superblocks and the newest journal block are as they were written.
  Task<Status> verify_device();

 private:
  Task<> run_commit_loop();
  Task<> run_superblock_loop();
  Task<Status> commit_batch();
  Task<Status> reclaim_space(uint64_t block_count);
  Task<Status> persist_tail(uint64_t block_count);
  Task<Status> compact_tail(uint64_t block_count);
  // Returns nothing if the tail passed the block during the read.
  Task<Result<std::optional<JournalRing::Block>>> read_block(uint64_t sequence, TrafficClass traffic_class);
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
  Condition record_appended_;
  Condition batch_committed_;
  TaskScope loops_;
};

}  // namespace dcfs::drive
