#include "fuse/coherence/writes/append_offsets.h"

#include <algorithm>

namespace dcfs::fuse {
namespace {

constexpr size_t kMaxOffsetCount = 256;

}  // namespace

bool AppendOffsets::is_within_bounds(uint64_t offset) const {
  const auto next = generations_.lower_bound(offset);
  return contains(offset) || (next != generations_.end() && (next != generations_.begin() || untracked_end_ > 0));
}

bool AppendOffsets::has_offset_outside(uint64_t min_size, uint64_t max_size) const {
  return (untracked_end_ > 0 && untracked_end_ <= min_size) ||
         (!generations_.empty() && (generations_.begin()->first < min_size || generations_.rbegin()->first > max_size));
}

void AppendOffsets::add(uint64_t offset) {
  generations_[offset] = generation_;
  if (generations_.size() <= kMaxOffsetCount) return;
  untracked_end_ = std::max(untracked_end_, generations_.extract(generations_.begin()).key() + 1);
  untracked_generation_ = generation_;
}

void AppendOffsets::add_truncated_end(uint64_t offset) {
  add(offset);
  truncated_ends_.insert(offset);
}

void AppendOffsets::prune_truncated_ends() {
  std::erase_if(truncated_ends_, [this](uint64_t offset) { return !contains(offset); });
}

void AppendOffsets::remove_below(uint64_t offset) {
  generations_.erase(generations_.begin(), generations_.lower_bound(offset));
  if (untracked_end_ <= offset) untracked_end_ = 0;
  prune_truncated_ends();
}

uint64_t AppendOffsets::mark_current(uint64_t min_size, uint64_t max_size) {
  ++generation_;
  for (auto& [offset, generation] : generations_) {
    if (min_size <= offset && offset <= max_size) generation = generation_;
  }
  if (min_size < untracked_end_) untracked_generation_ = generation_;
  return generation_;
}

void AppendOffsets::remove_outdated(uint64_t generation) {
  std::erase_if(generations_, [generation](const auto& entry) { return entry.second < generation; });
  if (untracked_generation_ < generation) untracked_end_ = 0;
  prune_truncated_ends();
}

}  // namespace dcfs::fuse
