#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "drive/piece_store.h"
#include "proto/manager.pb.h"

namespace dcfs::storage {

// Running totals of one drive's slots, and which of them the manager has yet to hear about.
class SlotUsageTable {
 public:
  void add_piece(const PieceKey& key, const StripeLayout& layout);
  void remove_piece(const PieceKey& key, const StripeLayout& layout);

  // A damaged piece is either stored and corrupt, or missing.
  void set_damaged(const PieceKey& key, bool is_damaged);
  bool is_damaged(const PieceKey& key) const;
  std::vector<StripeId> list_damaged_stripes(SlotKey slot) const;

  void record_client_read(SlotKey slot, uint64_t byte_count);
  void halve_client_reads();

  proto::SlotUsage get_usage(SlotKey slot) const;
  // Returns a hash of the stripes of each class, in the order of get_usage().classes().
  std::vector<uint64_t> get_digests(SlotKey slot) const;
  // Returns the slots that have pieces or damage.
  std::vector<SlotKey> list_slots() const;

  void mark_changed(SlotKey slot) { changed_slots_.insert(slot); }
  void mark_all_changed();
  bool has_changed_slots() const { return !changed_slots_.empty(); }
  // Returns the usage of one changed slot, which then counts as unchanged.
  proto::SlotUsage take_changed_slot();

 private:
  struct StripeClass {
    uint64_t piece_count = 0;
    uint64_t piece_bytes = 0;
    uint64_t digest = 0;
  };

  struct Slot {
    std::map<uint32_t, StripeClass> classes;  // By slot mask.
    std::set<StripeId> damaged_stripes;
    uint64_t client_read_bytes = 0;
  };

  void finish_change(SlotKey slot);

  std::map<SlotKey, Slot> slots_;
  std::set<SlotKey> changed_slots_;
};

}  // namespace dcfs::storage
