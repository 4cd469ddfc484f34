#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "drive/journal_format.h"

namespace dcfs::drive {

struct PieceLocation {
  StripeLayout layout;
  ExtentList extents;
  uint32_t journal_position = 0;  // The block of the journal area that holds the piece's record.
};

// The durable pieces and seals of a drive: the result of applying its journal records in order.
class PieceIndex {
 public:
  // Returns the extents of the piece that `record` replaced or deleted, if any.
  ExtentList apply_record(const JournalRecord& record, uint32_t journal_position);
  // The same for a replay. Consecutive records belong to different slots, so each would miss the processor's caches.
  // This applies them in batches by slot. Call apply_queued_records() before any other method.
  void queue_record(const JournalRecord& record, uint32_t journal_position);
  void apply_queued_records();
  // Returns whether the index would be different without `record`, were it the oldest in the journal.
  bool is_live(const JournalRecord& record, uint32_t journal_position) const;
  // Returns the live records at each of `journal_positions`, without inline checksums. It scans the whole index.
  std::map<uint32_t, std::vector<JournalRecord>> list_live_records(const std::set<uint32_t>& journal_positions) const;
  // The total weight of the live records.
  uint64_t get_live_weight() const { return live_weight_; }

  std::optional<PieceLocation> find_location(const PieceKey& key) const;
  std::optional<StripeLayout> find_layout(const PieceKey& key) const;
  std::vector<SlotKey> list_slots() const;
  std::vector<PieceEntry> list_pieces(SlotKey slot) const;
  std::vector<PieceEntry> list_unsorted_pieces(SlotKey slot) const;
  std::vector<PackedExtent> list_used_extents() const;
  uint64_t get_piece_count() const { return piece_count_; }
  // Returns 0 if `group` has no seal.
  uint64_t get_sealed_version(GroupId group) const;
  std::vector<GroupId> list_sealed_groups() const;

 private:
  struct Entry {
    uint64_t first_block : 40;
    uint64_t data_block_count : 16;
    uint64_t cell_shift : 7;
    uint64_t is_fragmented : 1;
    uint32_t journal_position;
    CodecId codec;
    uint8_t data_count;
    uint8_t parity_count;
    uint8_t group_width;

    StripeLayout get_layout() const;
  };
  static_assert(sizeof(Entry) == 16);

  struct Seal {
    uint64_t version = 0;
    uint32_t journal_position = 0;
  };

  using EntryTable = boost::unordered_flat_map<StripeId, Entry>;

  // A put of one extent, or a deletion.
  struct QueuedChange {
    StripeId stripe = 0;
    Entry entry{};

    bool is_deletion() const { return entry.data_block_count == 0; }
  };
  using ChangeQueue = std::vector<QueuedChange>;

  static Entry make_entry(const PutRecord& record, uint32_t journal_position);
  void apply_queue(SlotKey slot, ChangeQueue& queue);
  // Does not store the extents of a fragmented piece. Returns those of the piece that it replaced.
  ExtentList put_entry(EntryTable& entries, const PieceKey& key, const Entry& entry, size_t extent_count);
  const Entry* find_entry(const PieceKey& key) const;
  ExtentList get_extents(const PieceKey& key, const Entry& entry) const;
  ExtentList put_piece(const PutRecord& record, uint32_t journal_position);
  ExtentList delete_piece(const PieceKey& key);
  // Removes everything about a piece except `entry` itself, and returns its extents.
  ExtentList retire_entry(const PieceKey& key, const Entry& entry);

  std::map<SlotKey, EntryTable> slots_;
  boost::unordered_flat_map<std::pair<GroupId, uint32_t>, ChangeQueue> queues_;  // By slot.
  std::map<PieceKey, ExtentList> fragmented_extents_;
  std::map<GroupId, Seal> seals_;
  uint64_t piece_count_ = 0;
  uint64_t live_weight_ = 0;
};

}  // namespace dcfs::drive
