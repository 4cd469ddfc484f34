#include "fuse/directory_positions.h"

#include <algorithm>

namespace dcfs::fuse {

uint64_t DirectoryPositions::add_name(std::string_view name) {
  const auto entry = std::ranges::partition_point(
      name_ends_, [&](const size_t& end) { return get_ordered_name(&end - name_ends_.data()) < name; });
  const size_t index = entry - name_ends_.begin();
  if (index == name_ends_.size()) name_ends_.push_back(ordered_names_.append(name).size());
  if (get_ordered_name(index) == name) return kFirstPosition + index;

  if (const auto inserted = inserted_positions_.find(name); inserted != inserted_positions_.end()) {
    return inserted->second;
  }
  const uint64_t position = kFirstInsertedPosition + inserted_names_.size();
  inserted_positions_.emplace(inserted_names_.emplace_back(name), position);
  return position;
}

std::optional<std::string_view> DirectoryPositions::find_name(uint64_t position) const {
  if (position == 0) return std::nullopt;
  if (position < kFirstPosition) return position == 1 ? "." : "..";
  if (position <= get_last_position()) return get_ordered_name(position - kFirstPosition);
  if (position < kFirstInsertedPosition || position - kFirstInsertedPosition >= inserted_names_.size()) {
    return std::nullopt;
  }
  return inserted_names_[position - kFirstInsertedPosition];
}

std::string_view DirectoryPositions::get_ordered_name(size_t index) const {
  const size_t begin = index == 0 ? 0 : name_ends_[index - 1];
  return std::string_view(ordered_names_).substr(begin, name_ends_[index] - begin);
}

}  // namespace dcfs::fuse
