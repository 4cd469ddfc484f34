#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "fuse/operations/name_chunks.h"

namespace dcfs::fuse {

// Identifies a sequence of names.
struct NameDigest {
  void add_name(std::string_view name);
  bool operator==(const NameDigest&) const = default;

  uint64_t name_count = 0;
  uint64_t hash = 0;
};

// The positions of one directory stream. Each stands for a name, so it stays valid whatever else is added or removed.
//
// Names that arrive in ascending order get consecutive positions. Streams of an unchanged directory therefore agree.
class DirectoryPositions {
 public:
  static constexpr uint64_t kFirstPosition = 3;  // After the start, "." and "..".

  // Returns the same position whenever it gets the same name.
  uint64_t add_name(std::string_view name, NameChunkPool& pool);
  std::optional<std::string_view> find_name(uint64_t position) const;
  // Returns that of the greatest name, or the one before kFirstPosition.
  uint64_t get_last_position() const { return kFirstPosition + skipped_count_ + get_ordered_count() - 1; }
  size_t get_count() const { return get_ordered_count() + inserted_names_.size(); }

  // For the successor of a crash, which knows only the `names` of some positions. Its new positions differ from all
  // earlier ones. `issued_count` is the last get_issued_count() of the crashed process.
  void recover(uint64_t issued_count, std::map<uint64_t, std::string> names);
  uint64_t get_issued_count() const { return skipped_count_ + get_count(); }
  bool has_lost_names() const { return skipped_count_ > 0; }
  // Returns the digest of the names with consecutive positions.
  NameDigest update_digest();
  // Gives the first positions the `names` that they had before a crash.
  void restore_first_names(std::vector<std::string> names);

 private:
  friend class StateSerializer;

  static constexpr uint64_t kFirstInsertedPosition = uint64_t{1} << 48;
  // A hash of its last name ends a chunk, so an added or removed name changes only the chunks near it.
  static constexpr size_t kMeanChunkNameCount = 64;
  static constexpr size_t kMaxChunkNameCount = 4 * kMeanChunkNameCount;

  void add_full_chunk(std::shared_ptr<const NameChunk> chunk);
  // Returns the index in `full_chunks_` of the chunk with the name `index`, or their count for `last_chunk_`.
  size_t find_chunk(size_t index) const;
  size_t get_ordered_count() const { return chunk_begins_.back() + last_chunk_.name_ends.size(); }
  std::string_view get_ordered_name(size_t index) const;

  std::vector<std::shared_ptr<const NameChunk>> full_chunks_;
  NameChunk last_chunk_;
  std::vector<size_t> chunk_begins_{0};  // The index of the first name of each full chunk, and then of the last chunk.
  NameDigest digest_;
  uint64_t skipped_count_ = 0;  // At the start of both ranges of positions.
  std::map<uint64_t, std::string> recovered_names_;
  // The names that were new when a greater one already had its position.
  std::deque<std::string> inserted_names_;
  std::map<std::string_view, uint64_t> inserted_positions_;
};

}  // namespace dcfs::fuse
