#include "fuse/operations/directory_positions.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/hash.h"

namespace dcfs::fuse {

void NameDigest::add_name(std::string_view name) {
  ++name_count;
  hash = mix_bits(hash ^ name.size());
  for (size_t offset = 0; offset < name.size(); offset += sizeof(hash)) {
    uint64_t word = 0;
    name.copy(reinterpret_cast<char*>(&word), sizeof(word), offset);
    hash = mix_bits(hash ^ word);
  }
}

uint64_t DirectoryPositions::add_name(std::string_view name, NameChunkPool& pool) {
  if (get_ordered_count() == 0 || get_ordered_name(get_ordered_count() - 1) < name) {
    last_chunk_.add_name(name);
    NameDigest digest;
    digest.add_name(name);
    if (digest.hash % kMeanChunkNameCount == 0 || last_chunk_.name_ends.size() == kMaxChunkNameCount)
      add_full_chunk(pool.share_chunk(std::exchange(last_chunk_, {})));
    return get_last_position();
  }
  const auto indexes = std::views::iota(size_t{0}, get_ordered_count());
  const size_t index =
      std::ranges::lower_bound(indexes, name, {}, [this](size_t other) { return get_ordered_name(other); }) -
      indexes.begin();
  if (get_ordered_name(index) == name) return kFirstPosition + skipped_count_ + index;

  if (const auto inserted = inserted_positions_.find(name); inserted != inserted_positions_.end()) {
    return inserted->second;
  }
  const uint64_t position = kFirstInsertedPosition + skipped_count_ + inserted_names_.size();
  inserted_positions_.emplace(inserted_names_.emplace_back(name), position);
  return position;
}

std::optional<std::string_view> DirectoryPositions::find_name(uint64_t position) const {
  if (position == 0) return std::nullopt;
  if (position < kFirstPosition) return position == 1 ? "." : "..";
  if (const auto name = recovered_names_.find(position); name != recovered_names_.end()) return name->second;
  if (position < kFirstPosition + skipped_count_) return std::nullopt;
  position -= skipped_count_;
  if (position - kFirstPosition < get_ordered_count()) return get_ordered_name(position - kFirstPosition);
  if (position < kFirstInsertedPosition || position - kFirstInsertedPosition >= inserted_names_.size()) {
    return std::nullopt;
  }
  return inserted_names_[position - kFirstInsertedPosition];
}

void DirectoryPositions::recover(uint64_t issued_count, std::map<uint64_t, std::string> names) {
  skipped_count_ = issued_count;
  recovered_names_ = std::move(names);
}

NameDigest DirectoryPositions::update_digest() {
  while (digest_.name_count < get_ordered_count()) digest_.add_name(get_ordered_name(digest_.name_count));
  return digest_;
}

void DirectoryPositions::restore_first_names(std::vector<std::string> names) {
  // The digest can be of a later reply than `skipped_count_`, which the crash has prevented.
  for (size_t index = 0; index < std::min<size_t>(names.size(), skipped_count_); ++index)
    recovered_names_.try_emplace(kFirstPosition + index, std::move(names[index]));
}

void DirectoryPositions::add_full_chunk(std::shared_ptr<const NameChunk> chunk) {
  chunk_begins_.push_back(chunk_begins_.back() + chunk->name_ends.size());
  full_chunks_.push_back(std::move(chunk));
}

size_t DirectoryPositions::find_chunk(size_t index) const {
  return std::ranges::upper_bound(chunk_begins_, index) - chunk_begins_.begin() - 1;
}

std::string_view DirectoryPositions::get_ordered_name(size_t index) const {
  const size_t chunk_index = find_chunk(index);
  return (chunk_index < full_chunks_.size() ? *full_chunks_[chunk_index] : last_chunk_)
      .get_name(index - chunk_begins_[chunk_index]);
}

}  // namespace dcfs::fuse
