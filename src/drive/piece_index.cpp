#include "drive/piece_index.h"

#include <algorithm>
#include <bit>

namespace dcfs::drive {

namespace {

// Below this load factor, a slot's table returns its unused memory.
constexpr float kMinLoadFactor = 0.2F;
// Above the piece count of a slot on a full 30 TB drive, so that most tables are built at once, in the cache.
constexpr size_t kMaxQueuedChangesPerSlot = 32768;

}  // namespace

StripeLayout PieceIndex::Entry::get_layout() const {
  const auto piece_size = static_cast<uint32_t>(data_block_count * kBlockSize);
  return {codec, data_count, parity_count, group_width, piece_size, uint32_t{1} << cell_shift};
}

ExtentList PieceIndex::apply_record(const JournalRecord& record, uint32_t journal_position) {
  if (const auto* put = std::get_if<PutRecord>(&record)) return put_piece(*put, journal_position);
  if (const auto* deletion = std::get_if<DeleteRecord>(&record)) return delete_piece(deletion->key);
  if (const auto* seal = std::get_if<SealRecord>(&record)) {
    const auto [entry, is_new] = seals_.try_emplace(seal->group);
    if (is_new) live_weight_ += get_record_weight(record);
    if (seal->version >= entry->second.version) entry->second = {seal->version, journal_position};
  } else if (seals_.erase(std::get<ForgetRecord>(record).group) > 0) {
    live_weight_ -= get_record_weight(SealRecord{});
  }
  return {};
}

void PieceIndex::queue_record(const JournalRecord& record, uint32_t journal_position) {
  const auto* put = std::get_if<PutRecord>(&record);
  const auto* deletion = std::get_if<DeleteRecord>(&record);
  if (put == nullptr && deletion == nullptr) {
    apply_record(record, journal_position);
    return;
  }
  const PieceKey& key = put != nullptr ? put->key : deletion->key;
  ChangeQueue& queue = queues_[{key.slot.group, key.slot.slot}];
  if (put != nullptr && put->extents.size() > 1) {
    apply_queue(key.slot, queue);
    put_piece(*put, journal_position);
    return;
  }
  queue.push_back({key.stripe, put != nullptr ? make_entry(*put, journal_position) : Entry{}});
  if (queue.size() == kMaxQueuedChangesPerSlot) apply_queue(key.slot, queue);
}

void PieceIndex::apply_queued_records() {
  for (auto& [slot, queue] : std::exchange(queues_, {})) apply_queue({slot.first, slot.second}, queue);
}

void PieceIndex::apply_queue(SlotKey slot, ChangeQueue& queue) {
  const ChangeQueue changes = std::exchange(queue, {});
  const size_t deletion_count = std::ranges::count_if(changes, &QueuedChange::is_deletion);
  if (changes.size() > 2 * deletion_count) {
    EntryTable& table = slots_[slot];
    // reserve() would also shrink the table, at the cost of a rehash.
    const size_t expected_size = table.size() + changes.size() - 2 * deletion_count;
    if (expected_size > table.max_load()) table.reserve(expected_size);
  }
  EntryTable* entries = nullptr;
  for (const QueuedChange& change : changes) {
    if (change.is_deletion()) {
      delete_piece({slot, change.stripe});
      entries = nullptr;  // The deletion of its last piece erases the table.
      continue;
    }
    if (entries == nullptr) entries = &slots_[slot];
    put_entry(*entries, {slot, change.stripe}, change.entry, /*extent_count=*/1);
  }
}

bool PieceIndex::is_live(const JournalRecord& record, uint32_t journal_position) const {
  // One block may hold several records for a key, so the position alone does not identify the live one.
  if (const auto* put = std::get_if<PutRecord>(&record)) {
    const Entry* entry = find_entry(put->key);
    return entry != nullptr && entry->journal_position == journal_position &&
           entry->first_block == put->extents.front().first_block;
  }
  if (const auto* seal = std::get_if<SealRecord>(&record)) {
    const auto entry = seals_.find(seal->group);
    return entry != seals_.end() && entry->second.journal_position == journal_position &&
           entry->second.version == seal->version;
  }
  return false;
}

std::map<uint32_t, std::vector<JournalRecord>> PieceIndex::list_live_records(
    const std::set<uint32_t>& journal_positions) const {
  std::map<uint32_t, std::vector<JournalRecord>> records;
  if (journal_positions.empty()) return records;
  for (const auto& [slot, entries] : slots_) {
    for (const auto& [stripe, entry] : entries) {
      if (!journal_positions.contains(entry.journal_position)) continue;
      const PieceKey key{slot, stripe};
      records[entry.journal_position].emplace_back(PutRecord{key, entry.get_layout(), get_extents(key, entry)});
    }
  }
  for (const auto& [group, seal] : seals_) {
    if (journal_positions.contains(seal.journal_position)) {
      records[seal.journal_position].emplace_back(SealRecord{group, seal.version});
    }
  }
  return records;
}

std::optional<PieceLocation> PieceIndex::find_location(const PieceKey& key) const {
  const Entry* entry = find_entry(key);
  if (entry == nullptr) return std::nullopt;
  return PieceLocation{entry->get_layout(), get_extents(key, *entry), entry->journal_position};
}

std::optional<StripeLayout> PieceIndex::find_layout(const PieceKey& key) const {
  const Entry* entry = find_entry(key);
  return entry == nullptr ? std::nullopt : std::optional(entry->get_layout());
}

std::vector<SlotKey> PieceIndex::list_slots() const {
  std::vector<SlotKey> slots;
  slots.reserve(slots_.size());
  for (const auto& [slot, entries] : slots_) slots.push_back(slot);
  return slots;
}

std::vector<PieceEntry> PieceIndex::list_pieces(SlotKey slot) const {
  std::vector<PieceEntry> pieces = list_unsorted_pieces(slot);
  std::ranges::sort(pieces, {}, &PieceEntry::stripe);
  return pieces;
}

std::vector<PieceEntry> PieceIndex::list_unsorted_pieces(SlotKey slot) const {
  const auto entries = slots_.find(slot);
  if (entries == slots_.end()) return {};
  std::vector<PieceEntry> pieces;
  pieces.reserve(entries->second.size());
  for (const auto& [stripe, entry] : entries->second) pieces.push_back({stripe, entry.get_layout()});
  return pieces;
}

std::vector<PackedExtent> PieceIndex::list_used_extents() const {
  std::vector<PackedExtent> used_extents;
  used_extents.reserve(piece_count_);
  for (const auto& [slot, entries] : slots_) {
    for (const auto& [stripe, entry] : entries) {
      for (const Extent& extent : get_extents({slot, stripe}, entry)) used_extents.emplace_back(extent);
    }
  }
  return used_extents;
}

std::vector<GroupId> PieceIndex::list_sealed_groups() const {
  std::vector<GroupId> groups;
  groups.reserve(seals_.size());
  for (const auto& [group, seal] : seals_) groups.push_back(group);
  return groups;
}

uint64_t PieceIndex::get_sealed_version(GroupId group) const {
  const auto seal = seals_.find(group);
  return seal == seals_.end() ? 0 : seal->second.version;
}

const PieceIndex::Entry* PieceIndex::find_entry(const PieceKey& key) const {
  const auto entries = slots_.find(key.slot);
  if (entries == slots_.end()) return nullptr;
  const auto entry = entries->second.find(key.stripe);
  return entry == entries->second.end() ? nullptr : &entry->second;
}

ExtentList PieceIndex::get_extents(const PieceKey& key, const Entry& entry) const {
  if (entry.is_fragmented) return fragmented_extents_.at(key);
  return {{entry.first_block, get_piece_shape(key, entry.get_layout()).get_block_count()}};
}

PieceIndex::Entry PieceIndex::make_entry(const PutRecord& record, uint32_t journal_position) {
  return {.first_block = record.extents.front().first_block,
          .data_block_count = record.layout.piece_size / kBlockSize,
          .cell_shift = static_cast<uint64_t>(std::countr_zero(record.layout.cell_size)),
          .is_fragmented = record.extents.size() > 1,
          .journal_position = journal_position,
          .codec = record.layout.codec,
          .data_count = record.layout.data_count,
          .parity_count = record.layout.parity_count,
          .group_width = record.layout.group_width};
}

ExtentList PieceIndex::put_piece(const PutRecord& record, uint32_t journal_position) {
  const Entry entry = make_entry(record, journal_position);
  ExtentList replaced_extents = put_entry(slots_[record.key.slot], record.key, entry, record.extents.size());
  if (entry.is_fragmented) fragmented_extents_.emplace(record.key, record.extents);
  return replaced_extents;
}

ExtentList PieceIndex::put_entry(EntryTable& entries, const PieceKey& key, const Entry& entry, size_t extent_count) {
  const auto [position, is_new] = entries.try_emplace(key.stripe, entry);
  ExtentList replaced_extents = is_new ? ExtentList() : retire_entry(key, std::exchange(position->second, entry));
  ++piece_count_;
  live_weight_ +=
      get_put_record_weight(extent_count, get_piece_shape(key, entry.get_layout()).get_inline_checksum_size());
  return replaced_extents;
}

ExtentList PieceIndex::delete_piece(const PieceKey& key) {
  const Entry* entry = find_entry(key);
  if (entry == nullptr) return {};
  ExtentList extents = retire_entry(key, *entry);
  auto& entries = slots_.at(key.slot);
  entries.erase(key.stripe);
  if (entries.empty()) {
    slots_.erase(key.slot);
  } else if (entries.load_factor() < kMinLoadFactor) {
    entries.rehash(2 * entries.size());
  }
  return extents;
}

ExtentList PieceIndex::retire_entry(const PieceKey& key, const Entry& entry) {
  ExtentList extents = get_extents(key, entry);
  if (entry.is_fragmented) fragmented_extents_.erase(key);
  --piece_count_;
  const PieceShape shape = get_piece_shape(key, entry.get_layout());
  live_weight_ -= get_put_record_weight(extents.size(), shape.get_inline_checksum_size());
  return extents;
}

}  // namespace dcfs::drive
