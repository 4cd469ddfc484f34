#include "storage/slot_usage_table.h"

#include <bit>

#include "common/hash.h"

namespace dcfs::storage {
namespace {

uint64_t hash_stripe(StripeId stripe, const StripeLayout& layout) {
  return mix_bits(mix_bits(stripe) + (uint64_t{layout.piece_size} << 8 | layout.data_count));
}

}  // namespace

void SlotUsageTable::add_piece(const PieceKey& key, const StripeLayout& layout) {
  StripeClass& stripe_class = slots_[key.slot].classes[get_slot_mask(key.stripe, layout)];
  ++stripe_class.piece_count;
  stripe_class.piece_bytes += layout.piece_size;
  stripe_class.digest += hash_stripe(key.stripe, layout);
  finish_change(key.slot);
}

void SlotUsageTable::remove_piece(const PieceKey& key, const StripeLayout& layout) {
  auto& classes = slots_[key.slot].classes;
  const auto position = classes.find(get_slot_mask(key.stripe, layout));
  DCFS_CHECK(position != classes.end());
  StripeClass& stripe_class = position->second;
  stripe_class.piece_bytes -= layout.piece_size;
  stripe_class.digest -= hash_stripe(key.stripe, layout);
  if (--stripe_class.piece_count == 0) classes.erase(position);
  finish_change(key.slot);
}

void SlotUsageTable::set_damaged(const PieceKey& key, bool is_damaged) {
  if (is_damaged == this->is_damaged(key)) return;
  auto& damaged_stripes = slots_[key.slot].damaged_stripes;
  if (is_damaged) {
    damaged_stripes.insert(key.stripe);
  } else {
    damaged_stripes.erase(key.stripe);
  }
  finish_change(key.slot);
}

bool SlotUsageTable::is_damaged(const PieceKey& key) const {
  const auto position = slots_.find(key.slot);
  return position != slots_.end() && position->second.damaged_stripes.contains(key.stripe);
}

std::vector<StripeId> SlotUsageTable::list_damaged_stripes(SlotKey slot) const {
  const auto position = slots_.find(slot);
  if (position == slots_.end()) return {};
  return {position->second.damaged_stripes.begin(), position->second.damaged_stripes.end()};
}

void SlotUsageTable::record_client_read(SlotKey slot, uint64_t byte_count) {
  const auto position = slots_.find(slot);
  if (position == slots_.end()) return;
  uint64_t& total = position->second.client_read_bytes;
  // The total only orders rebuilds, so its magnitude is enough. Otherwise each heartbeat would carry every slot read.
  if (std::bit_width(total + byte_count) != std::bit_width(total)) mark_changed(slot);
  total += byte_count;
}

void SlotUsageTable::halve_client_reads() {
  for (auto& [key, slot] : slots_) {
    if (slot.client_read_bytes == 0) continue;
    slot.client_read_bytes = align_down(slot.client_read_bytes / 2, kBlockSize);
    mark_changed(key);
  }
}

proto::SlotUsage SlotUsageTable::get_usage(SlotKey slot) const {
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
  }
  usage.set_damaged_piece_count(position->second.damaged_stripes.size());
  usage.set_client_read_bytes(position->second.client_read_bytes);
  return usage;
}

std::vector<uint64_t> SlotUsageTable::get_digests(SlotKey slot) const {
  std::vector<uint64_t> digests;
  if (const auto position = slots_.find(slot); position != slots_.end()) {
    for (const auto& [mask, stripe_class] : position->second.classes) digests.push_back(stripe_class.digest);
  }
  return digests;
}

std::vector<SlotKey> SlotUsageTable::list_slots() const {
  std::vector<SlotKey> keys;
  keys.reserve(slots_.size());
  for (const auto& [key, slot] : slots_) keys.push_back(key);
  return keys;
}

void SlotUsageTable::mark_all_changed() {
  for (const auto& [key, slot] : slots_) mark_changed(key);
}

proto::SlotUsage SlotUsageTable::take_changed_slot() {
  DCFS_CHECK(has_changed_slots());
  return get_usage(changed_slots_.extract(changed_slots_.begin()).value());
}

void SlotUsageTable::finish_change(SlotKey slot) {
  const auto position = slots_.find(slot);
  if (position->second.classes.empty() && position->second.damaged_stripes.empty()) slots_.erase(position);
  mark_changed(slot);
}

}  // namespace dcfs::storage
