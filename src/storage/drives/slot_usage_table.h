#pragma once

#include <array>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "drive/piece_store.h"
#include "proto/manager.pb.h"

namespace dcfs::storage {

// What has been found on a drive since it was opened.
struct CorruptionState {
  uint64_t corrupt_piece_count = 0;
  uint64_t repaired_bytes = 0;
  proto::DriveReport::ScrubState scrub_state = proto::DriveReport::NOT_REQUESTED;
  // A reader has found a corrupt piece since the scrub began, perhaps where the scrub had already been.
  bool needs_another_pass = false;
  uint64_t damaged_journal_block_count = 0;  // As far as `corrupt_piece_count` includes them.
  bool has_failed_read_back = false;         // Every later write is then read back too.
  bool has_last_read_back_failed = false;
};

enum class ReportPriority {
  kUrgent,   // The health or a task depends on it.
  kInitial,  // The leader has had no report of it.
  kRoutine,
};

// Running totals of one drive's slots, and which of them the manager has yet to hear about.
//
// Thread-safe: the drive's thread changes the totals, and the reporting thread alone takes the pending slots.
class SlotUsageTable {
 public:
  void add_piece(const PieceKey& key, const StripeLayout& layout);
  void add_pieces(SlotKey slot, std::span<const PieceEntry> pieces);
  void remove_piece(const PieceKey& key, const StripeLayout& layout);
  // Does both at once, so that no report counts the piece twice.
  void replace_piece(const PieceKey& key, const std::optional<StripeLayout>& old_layout,
                     const std::optional<StripeLayout>& new_layout);

  // A damaged piece is either stored and corrupt, or missing.
  void set_damaged(const PieceKey& key, bool is_damaged);
  bool is_damaged(const PieceKey& key) const;
  std::vector<StripeId> list_damaged_stripes(SlotKey slot) const;

  // A stored piece is released if its shard has decided to delete it, and the witnesses have yet to confirm that.
  void release_piece(const PieceKey& key, const StripeLayout& layout);
  // Forgets the releases if `recovery_term` has changed, because a recovered shard may refer to their stripes.
  void set_recovery_term(uint64_t recovery_term);

  bool has_damage() const;
  bool has_unreported_damage() const;
  // Only for the drive's thread.
  CorruptionState& get_corruption() { return corruption_; }

  void record_client_read(SlotKey slot, uint64_t byte_count);
  void halve_client_reads();

  proto::SlotUsage get_usage(SlotKey slot) const;
  // Returns a hash of the stripes of each class, in the order of get_usage().classes().
  std::vector<uint64_t> get_digests(SlotKey slot) const;
  // Returns the slots that have pieces or damage.
  std::vector<SlotKey> list_slots() const;

  void mark_changed(SlotKey slot);
  // For a new leader, which knows none of the slots.
  void mark_all_unreported();
  // Moves a slot ahead of the others, if the manager lacks its usage or its recent reads.
  void expedite_slot(SlotKey slot);
  // While a slot is watched, each of its changes is urgent.
  void set_watched(SlotKey slot, bool is_watched);
  // Returns the slots that have pieces, damage or an unreported change, or are watched.
  std::vector<SlotKey> list_tracked_slots() const;
  bool has_slot(SlotKey slot) const;

  bool has_pending_slots(ReportPriority priority) const;
  // Returns the usage of one pending slot, which then counts as reported. The slots take turns.
  proto::SlotUsage take_pending_slot(ReportPriority priority);
  void add_pending_slot(SlotKey slot, ReportPriority priority);

 private:
  struct StripeClass {
    uint64_t piece_count = 0;
    uint64_t piece_bytes = 0;
    uint64_t digest = 0;
    std::set<StripeId> released_stripes;
  };

  struct Slot {
    std::map<uint32_t, StripeClass> classes;  // By slot mask.
    std::set<StripeId> damaged_stripes;
    uint64_t client_read_bytes = 0;
  };

  void finish_change(SlotKey slot);
  std::set<SlotKey>& get_pending_slots(ReportPriority priority) {
    return pending_slots_[static_cast<size_t>(priority)];
  }

  mutable std::recursive_mutex mutex_;
  std::map<SlotKey, Slot> slots_;
  std::array<std::set<SlotKey>, 3> pending_slots_;  // By ReportPriority. A slot may be in several.
  std::set<SlotKey> watched_slots_;
  SlotKey last_taken_slot_;
  uint64_t recovery_term_ = 0;
  CorruptionState corruption_;
};

}  // namespace dcfs::storage
