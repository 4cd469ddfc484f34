#pragma once

#include <memory>

#include "drive/extent_allocator.h"
#include "drive/journal_ring.h"
#include "drive/piece_index.h"

namespace dcfs::drive {

// Builds a drive's index and allocator from its journal. That takes seconds for a full drive, so a worker thread does
// it, and the executor only reads the journal. It is safe to cancel.
class IndexLoader {
 public:
  // Queues the next block of the journal. Returns the error of an earlier block that could not be decoded.
  Task<Status> add_block(JournalRing::ReplayedBlock block);
  // Returns once every block is in the index.
  Task<Status> finish_index();
  // Derives the free space of `data_area`. Returns the sequences of the journal blocks that list overwritten pieces,
  // which it removes from the index.
  Task<Result<std::set<uint64_t>>> build_allocator(Extent data_area, JournalWindow window);

  // These two end the loading.
  PieceIndex take_index() { return std::move(state_->index); }
  ExtentAllocator take_allocator() { return std::move(state_->allocator); }

 private:
  // Only the running step may access it.
  struct State {
    PieceIndex index;
    ExtentAllocator allocator;
    std::set<uint64_t> outdated_sequences;
    Status status;
  };

  Task<Status> submit_queued_blocks();
  // The previous step must have ended.
  void start_step(std::function<Status(State&)> step);
  Task<Status> wait_for_step();

  const std::shared_ptr<State> state_ = std::make_shared<State>();
  std::vector<JournalRing::ReplayedBlock> queued_blocks_;
  uint64_t block_count_ = 0;
  TaskScope step_scope_;
};

}  // namespace dcfs::drive
