#include "client/stripe/writable_groups.h"

#include <algorithm>

namespace dcfs {

const std::vector<GroupId>& WritableGroups::list_open_groups() const {
  apply_changes();
  return open_groups_;
}

StripeLayout WritableGroups::get_widest_layout() const {
  apply_changes();
  if (widest_group_ != 0) return get_full_layout(*map_.get_groups().find(widest_group_));
  if (!open_groups_.empty()) return get_full_layout(*map_.get_groups().find(open_groups_.back()));
  const ClusterSettings& settings = map_.get_settings();
  return make_layout(settings.data_piece_count + settings.parity_piece_count, settings.parity_piece_count);
}

StripeLayout WritableGroups::get_full_layout(const proto::GroupRecord& group) const {
  return make_layout(group.drive_ids_size(), group.parity_count());
}

void WritableGroups::apply_changes() const {
  const GroupMirror& groups = map_.get_groups();
  if (epoch_ == map_.get_epoch() && added_chunk_count_ == groups.get_added_chunks().size()) return;
  bool has_new_set = false;
  const auto apply_group = [&](const proto::GroupRecord& group) {
    const StripeLayout layout = get_full_layout(group);
    const bool is_open =
        !group.is_closed() && !group.is_retired() && parse_layout(serialize_layout(choose_layout(layout, 1))).is_ok();
    const uint8_t data_count = is_open ? layout.data_count : 0;
    if (group.id() >= data_counts_.size()) data_counts_.resize(group.id() + 1);
    const uint8_t old_data_count = std::exchange(data_counts_[group.id()], data_count);
    if (data_count == old_data_count) return true;
    has_new_set = true;
    if (data_count > 0) ++group_counts_by_data_count_[data_count];
    if (old_data_count > 0) --group_counts_by_data_count_[old_data_count];
    return true;
  };
  groups.visit_changes(std::exchange(epoch_, map_.get_epoch()), apply_group);
  for (proto::GroupRecord group; added_chunk_count_ < groups.get_added_chunks().size(); ++added_chunk_count_) {
    const GroupId first_id = groups.get_added_chunks()[added_chunk_count_];
    for (GroupId id = first_id; id < first_id + GroupMirror::kGroupsPerChunk; ++id) {
      if (groups.load(id, group)) apply_group(group);
    }
  }
  if (has_new_set) {
    open_groups_.clear();
    for (GroupId id = 0; id < data_counts_.size(); ++id) {
      if (data_counts_[id] > 0) open_groups_.push_back(id);
    }
  }
  find_widest_group();
}

// Usually the first group that it examines is writable.
void WritableGroups::find_widest_group() const {
  proto::GroupRecord record;
  for (const auto& [data_count, group_count] : group_counts_by_data_count_) {
    if (group_count == 0) continue;
    const auto is_match = [&](GroupId id) {
      return data_counts_[id] == data_count && map_.get_groups().load(id, record) && map_.is_group_writable(record);
    };
    if (widest_group_ != 0 && is_match(widest_group_)) return;
    if (const auto match = std::ranges::find_if(open_groups_, is_match); match != open_groups_.end()) {
      widest_group_ = *match;
      return;
    }
  }
  widest_group_ = 0;
}

StripeLayout WritableGroups::make_layout(uint32_t width, uint32_t parity_count) const {
  return {.codec = is_clay_enabled(map_.get_settings(), parity_count) ? CodecId::kClay : CodecId::kReedSolomon,
          .data_count = static_cast<uint8_t>(width - parity_count),
          .parity_count = static_cast<uint8_t>(parity_count),
          .group_width = static_cast<uint8_t>(width),
          .piece_size = static_cast<uint32_t>(map_.get_settings().piece_size),
          .cell_size = static_cast<uint32_t>(map_.get_settings().cell_size)};
}

}  // namespace dcfs
