#pragma once

#include <deque>
#include <functional>
#include <set>

#include "drive/journal_format.h"
#include "drive/superblock.h"

namespace dcfs::drive {

// Converts the positions of the blocks in use to their sequences.
struct JournalWindow {
  uint64_t tail_sequence = 0;
  uint64_t capacity = 0;

  uint64_t get_sequence(uint32_t position) const {
    return tail_sequence + (position + capacity - tail_sequence % capacity) % capacity;
  }
};

// The journal area as a circular sequence of blocks, each chained to its predecessor by checksum. A block is written
// once, so no write can tear a record that was acknowledged.
class JournalRing {
 public:
  using RecordVisitor = std::function<void(const JournalRecord& record, uint32_t position)>;

  struct Block {
    uint64_t sequence = 0;
    Result<Buffer> contents;
    // Nothing unless the block is in use, and is as it was written.
    std::optional<std::vector<JournalRecord>> records;
  };

  struct ReplayedBlock {
    uint32_t position = 0;
    std::optional<JournalBlockHeader> header;  // Nothing if the block is damaged.
    Buffer contents;                           // Only with a header.
    std::vector<JournalRecord> salvaged_records;
  };
  using BlockVisitor = std::function<Task<Status>(ReplayedBlock block)>;

  JournalRing(ScheduledDevice& device, const Superblock& superblock);

  // Visits every block from the tail, and finds the head. Discards a torn last batch. A block is damaged instead if
  // the superblock or a later block shows it to have been durable. Returns the sequences of those, and visits the put
  // records that can be salvaged from them.
  Task<Result<std::set<uint64_t>>> replay(uint64_t durable_sequence, BlockVisitor visit_block);
  // Writes and syncs one batch: at most get_max_batch_size() blocks of records. Then advances the head and visits them.
  Task<Status> append_batch(std::vector<std::vector<JournalRecord>> blocks, RecordVisitor visit_record);
  // An I/O error affects only the blocks that cause it.
  Task<Result<std::vector<Block>>> read_blocks(uint64_t first_sequence, uint64_t block_count,
                                               TrafficClass traffic_class);
  // Allocates the space below the next blocks of a sparse file, so that deletions can commit when its file system is
  // full. Returns kNoSpace if it already is.
  Task<Status> reserve_blocks();
  // Discards the oldest blocks.
  void advance_tail(uint64_t block_count);

  // True while append_batch() waits for the storage below the device, which is full.
  bool is_waiting_for_space() const { return is_waiting_for_space_; }
  JournalBounds get_bounds() const { return {tail_, head_.sequence}; }
  uint64_t get_capacity() const { return area_.block_count; }
  uint64_t get_used_block_count() const { return head_.sequence - tail_.sequence; }
  uint64_t get_max_batch_size() const;
  uint32_t get_position(uint64_t sequence) const { return sequence % area_.block_count; }
  JournalWindow get_window() const { return {tail_.sequence, get_capacity()}; }

 private:
  ExtentList get_extents(uint64_t first_sequence, uint64_t block_count) const;
  Task<Result<std::vector<Block>>> read_contents(uint64_t first_sequence, uint64_t block_count,
                                                 TrafficClass traffic_class);
  Task<Status> write_when_space_allows(ExtentList extents, Buffer blocks);
  // Returns kIoError if the block can be read now: records are given up only for an error that persists.
  Task<Status> confirm_unreadable(uint64_t sequence);
  // Advances the head past `block`, which is at the head. Returns false if the journal may end before it.
  Task<Result<bool>> replay_block(const Block& block, uint64_t durable_sequence, const BlockVisitor& visit_block,
                                  std::set<uint64_t>& damaged_sequences);

  ScheduledDevice& device_;
  Geometry geometry_;
  Extent area_;
  uint64_t format_id_;
  uint32_t epoch_;
  JournalCursor tail_;
  JournalCursor head_;
  std::deque<uint32_t> checksums_;  // Of the blocks from the tail to the head.
  bool is_waiting_for_space_ = false;
  uint64_t reserved_end_sequence_ = 0;
  Semaphore reservation_mutex_{1};
};

}  // namespace dcfs::drive
