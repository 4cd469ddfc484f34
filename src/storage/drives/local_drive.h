#pragma once

#include <map>
#include <memory>

#include "drive/piece_store.h"
#include "runtime/async/task_scope.h"
#include "storage/drives/slot_usage_table.h"

namespace dcfs::storage {

// An open drive of this server. All mutations of its pieces pass through here, which keeps the usage exact: a piece
// has at most one mutation at a time, and one that has reached the journal runs to its end even if its caller is
// cancelled. Before that, a cancelled write leaves the drive's queue.
//
// A mutation is admitted before its coroutine first suspends, so no other code runs between a caller's check and it.
class LocalDrive {
 public:
  // Counts the usage of all slots, in steps.
  static Task<std::shared_ptr<LocalDrive>> create(std::unique_ptr<BlockDevice> device,
                                                  std::unique_ptr<PieceStore> store);

  // Do not write or delete pieces through it.
  PieceStore& get_store() { return *store_; }
  SlotUsageTable& get_usage() { return *usage_; }
  // For another thread, which must not own the drive itself.
  const std::shared_ptr<SlotUsageTable>& share_usage() const { return usage_; }

  // Counts each journal block that the store has since found damaged as a corrupt piece, which requests a scrub.
  void count_journal_damage();

  std::optional<SparseSpace> measure_sparse_space() const { return device_->measure_sparse_space(); }

  // For a failed drive. True if its path names another file now.
  bool is_replaced() { return device_->check_identity().get_code() == ErrorCode::kAlreadyExists; }
  // For a failed drive. As in BlockDevice.
  Task<Status> undo_writes_after_truncation() { return device_->undo_writes_after_truncation(); }
  // For a failed drive. True if it still serves reads, and could not be opened again once it is closed.
  Task<bool> is_only_readable();

  bool has_mutation(const PieceKey& key) const { return mutation_numbers_.contains(key); }
  // Returns when `key` has no mutation.
  Task<> wait_for_piece(PieceKey key);
  // Returns when the mutations in `slot` that were admitted before this call have ended.
  Task<> wait_for_slot(SlotKey slot);

  // Stores or replaces a piece, which is then no longer damaged. `key` must have no mutation. The replacement of a
  // corrupt piece is read back, like any piece in the blocks of an earlier one, and is damaged if that fails.
  Task<Status> write_piece(PieceKey key, StripeLayout layout, StoredRange piece, IoOrigin origin);
  // Deletes the pieces and forgets their damage. Skips those that have a mutation.
  Task<Status> delete_pieces(std::vector<PieceKey> keys);
  // Reports that no file refers to the pieces any more, until a recovery after `recovery_term`. They stay readable.
  void release_pieces(std::span<const PieceKey> keys, uint64_t recovery_term);

 private:
  class Mutation;

  LocalDrive(std::unique_ptr<BlockDevice> device, std::unique_ptr<PieceStore> store);

  // Waits for the commit of the staged `piece`. If `is_suspect` or it has a suspect block, marks `mutation` as damaged
  // unless the drive returns that piece.
  Task<Status> commit_and_read_back(Mutation& mutation, PieceKey key, StoredRange piece, bool is_suspect,
                                    IoOrigin origin);
  // Runs `operation` to its end even if the caller is cancelled, and then ends `mutation`.
  Task<Status> commit_mutation(std::unique_ptr<Mutation> mutation, Task<Status> operation);

  std::unique_ptr<BlockDevice> device_;
  std::unique_ptr<PieceStore> store_;
  const std::shared_ptr<SlotUsageTable> usage_ = std::make_shared<SlotUsageTable>();
  std::map<PieceKey, uint64_t> mutation_numbers_;  // Of the running mutations.
  uint64_t mutation_count_ = 0;
  // It has served before, and may have been unable to read its writes then. So its first write is read back.
  bool is_unverified_ = false;
  Condition mutation_ended_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
