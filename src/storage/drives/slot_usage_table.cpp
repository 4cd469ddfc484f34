#include "storage/drives/slot_usage_table.h"

#include "common/hash.h"

namespace dcfs::storage {
namespace {

uint64_t hash_stripe(StripeId stripe, const StripeLayout& layout) {
  return mix_bits(mix_bits(stripe) + (uint64_t{layout.piece_size} << 8 | layout.data_count));
}

}  // namespace

void SlotUsageTable::add_piece(const PieceKey& key, const StripeLayout& layout) {
  add_pieces(key.slot, std::array{PieceEntry{key.stripe, layout}});
}

void SlotUsageTable::add_pieces(SlotKey slot, std::span<const PieceEntry> pieces) {
  const std::lock_guard lock(mutex_);
  auto& classes = slots_[slot].classes;
  for (const auto& [stripe, layout] : pieces) {
    StripeClass& stripe_class = classes[get_slot_mask(stripe, layout)];
    ++stripe_class.piece_count;
    stripe_class.piece_bytes += layout.piece_size;
    stripe_class.digest += hash_stripe(stripe, layout);
  }
  finish_change(slot);
}

void SlotUsageTable::remove_piece(const PieceKey& key, const StripeLayout& layout) {
  const std::lock_guard lock(mutex_);
  auto& classes = slots_[key.slot].classes;
  const auto position = classes.find(get_slot_mask(key.stripe, layout));
  DCFS_CHECK(position != classes.end());
  StripeClass& stripe_class = position->second;
  stripe_class.piece_bytes -= layout.piece_size;
  stripe_class.digest -= hash_stripe(key.stripe, layout);
  stripe_class.released_stripes.erase(key.stripe);
  if (--stripe_class.piece_count == 0) classes.erase(position);
  finish_change(key.slot);
}

void SlotUsageTable::replace_piece(const PieceKey& key, const std::optional<StripeLayout>& old_layout,
                                   const std::optional<StripeLayout>& new_layout) {
  const std::lock_guard lock(mutex_);
  if (new_layout) add_piece(key, *new_layout);
  if (old_layout) remove_piece(key, *old_layout);
}

void SlotUsageTable::set_damaged(const PieceKey& key, bool is_damaged) {
  const std::lock_guard lock(mutex_);
  if (is_damaged == this->is_damaged(key)) return;
  auto& damaged_stripes = slots_[key.slot].damaged_stripes;
  if (is_damaged) {
    damaged_stripes.insert(key.stripe);
  } else {
    damaged_stripes.erase(key.stripe);
  }
  finish_change(key.slot);
  expedite_slot(key.slot);
}

bool SlotUsageTable::is_damaged(const PieceKey& key) const {
  const std::lock_guard lock(mutex_);
  const auto position = slots_.find(key.slot);
  return position != slots_.end() && position->second.damaged_stripes.contains(key.stripe);
}

std::vector<StripeId> SlotUsageTable::list_damaged_stripes(SlotKey slot) const {
  const std::lock_guard lock(mutex_);
  const auto position = slots_.find(slot);
  if (position == slots_.end()) return {};
  return {position->second.damaged_stripes.begin(), position->second.damaged_stripes.end()};
}

void SlotUsageTable::release_piece(const PieceKey& key, const StripeLayout& layout) {
  const std::lock_guard lock(mutex_);
  if (slots_.at(key.slot).classes.at(get_slot_mask(key.stripe, layout)).released_stripes.insert(key.stripe).second)
    add_pending_slot(key.slot, ReportPriority::kUrgent);
}

void SlotUsageTable::set_recovery_term(uint64_t recovery_term) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(recovery_term_, recovery_term) == recovery_term) return;
  for (auto& [key, slot] : slots_) {
    for (auto& [mask, stripe_class] : slot.classes) {
      if (!std::exchange(stripe_class.released_stripes, {}).empty()) mark_changed(key);
    }
  }
}

bool SlotUsageTable::has_damage() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(slots_, [](const auto& entry) { return !entry.second.damaged_stripes.empty(); });
}

bool SlotUsageTable::has_unreported_damage() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(pending_slots_[static_cast<size_t>(ReportPriority::kUrgent)], [&](SlotKey slot) {
    const auto position = slots_.find(slot);
    return position != slots_.end() && !position->second.damaged_stripes.empty();
  });
}

void SlotUsageTable::record_client_read(SlotKey slot, uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  const auto position = slots_.find(slot);
  // The total only orders rebuilds, so it causes no report until the slot is expedited.
  if (position != slots_.end()) position->second.client_read_bytes += byte_count;
}

void SlotUsageTable::halve_client_reads() {
  const std::lock_guard lock(mutex_);
  for (auto& [key, slot] : slots_) slot.client_read_bytes = align_down(slot.client_read_bytes / 2, kBlockSize);
}

proto::SlotUsage SlotUsageTable::get_usage(SlotKey slot) const {
  const std::lock_guard lock(mutex_);
  proto::SlotUsage usage;
  usage.set_group_id(slot.group);
  usage.set_slot(slot.slot);
  const auto position = slots_.find(slot);
  if (position == slots_.end()) return usage;
  for (const auto& [mask, stripe_class] : position->second.classes) {
    proto::StripeClassUsage& class_usage = *usage.add_classes();
    class_usage.set_slot_mask(mask);
    class_usage.set_piece_count(stripe_class.piece_count);
    class_usage.set_piece_bytes(stripe_class.piece_bytes);
    class_usage.set_released_piece_count(stripe_class.released_stripes.size());
  }
  usage.set_damaged_piece_count(position->second.damaged_stripes.size());
  usage.set_client_read_bytes(position->second.client_read_bytes);
  return usage;
}

std::vector<uint64_t> SlotUsageTable::get_digests(SlotKey slot) const {
  const std::lock_guard lock(mutex_);
  std::vector<uint64_t> digests;
  if (const auto position = slots_.find(slot); position != slots_.end()) {
    for (const auto& [mask, stripe_class] : position->second.classes) digests.push_back(stripe_class.digest);
  }
  return digests;
}

std::vector<SlotKey> SlotUsageTable::list_slots() const {
  const std::lock_guard lock(mutex_);
  std::vector<SlotKey> keys;
  keys.reserve(slots_.size());
  for (const auto& [key, slot] : slots_) keys.push_back(key);
  return keys;
}

void SlotUsageTable::mark_changed(SlotKey slot) {
  const std::lock_guard lock(mutex_);
  get_pending_slots(watched_slots_.contains(slot) ? ReportPriority::kUrgent : ReportPriority::kRoutine).insert(slot);
}

void SlotUsageTable::mark_all_unreported() {
  const std::lock_guard lock(mutex_);
  for (const auto& [key, slot] : slots_) {
    get_pending_slots(ReportPriority::kInitial).insert(key);
    if (watched_slots_.contains(key) || !slot.damaged_stripes.empty()) expedite_slot(key);
  }
}

void SlotUsageTable::expedite_slot(SlotKey slot) {
  const std::lock_guard lock(mutex_);
  const auto position = slots_.find(slot);
  if ((position != slots_.end() && position->second.client_read_bytes > 0) ||
      std::ranges::any_of(pending_slots_, [&](const std::set<SlotKey>& slots) { return slots.contains(slot); })) {
    get_pending_slots(ReportPriority::kUrgent).insert(slot);
  }
}

void SlotUsageTable::set_watched(SlotKey slot, bool is_watched) {
  const std::lock_guard lock(mutex_);
  if (!is_watched) {
    watched_slots_.erase(slot);
  } else if (watched_slots_.insert(slot).second) {
    expedite_slot(slot);
  }
}

std::vector<SlotKey> SlotUsageTable::list_tracked_slots() const {
  const std::lock_guard lock(mutex_);
  std::vector<SlotKey> keys = list_slots();
  const auto is_empty = [&](SlotKey slot) { return !has_slot(slot); };
  std::ranges::copy_if(pending_slots_[static_cast<size_t>(ReportPriority::kRoutine)], std::back_inserter(keys),
                       is_empty);
  std::ranges::copy_if(watched_slots_, std::back_inserter(keys), is_empty);
  return keys;
}

bool SlotUsageTable::has_slot(SlotKey slot) const {
  const std::lock_guard lock(mutex_);
  return slots_.contains(slot);
}

bool SlotUsageTable::has_pending_slots(ReportPriority priority) const {
  const std::lock_guard lock(mutex_);
  return !pending_slots_[static_cast<size_t>(priority)].empty();
}

void SlotUsageTable::add_pending_slot(SlotKey slot, ReportPriority priority) {
  const std::lock_guard lock(mutex_);
  get_pending_slots(priority).insert(slot);
}

proto::SlotUsage SlotUsageTable::take_pending_slot(ReportPriority priority) {
  const std::lock_guard lock(mutex_);
  const std::set<SlotKey>& candidates = get_pending_slots(priority);
  DCFS_CHECK(!candidates.empty());
  const auto position = candidates.upper_bound(last_taken_slot_);
  last_taken_slot_ = position == candidates.end() ? *candidates.begin() : *position;
  for (std::set<SlotKey>& slots : pending_slots_) slots.erase(last_taken_slot_);
  return get_usage(last_taken_slot_);
}

void SlotUsageTable::finish_change(SlotKey slot) {
  const auto position = slots_.find(slot);
  if (position->second.classes.empty() && position->second.damaged_stripes.empty()) slots_.erase(position);
  mark_changed(slot);
}

}  // namespace dcfs::storage
