#pragma once

#include "bench/history/history.h"

namespace dcfs::history {

// A write or a truncation.
struct Mutation {
  const Operation* operation = nullptr;
  // The range of a write. An append without a known offset has none until a read reveals it. A truncation clears
  // everything from `begin`.
  bool has_range = true;
  uint64_t begin = 0;
  uint64_t end = 0;
  TimePoint latest_time;     // If it takes effect at all, it does by this time.
  bool is_definite = false;  // It must take effect and must not be lost.
};

// The operations on one regular file.
struct FileHistory {
  std::map<WriteId, Mutation> writes;
  std::vector<Mutation> truncations;
  std::vector<const Operation*> reads;       // The successful ones.
  std::vector<const Operation*> size_reads;  // Successful reads, appends and kGetSize.
};

std::vector<FileHistory> split_by_file(const History& history);

// Each of these returns the first violation that it finds.
// Checks that every byte that was read is zero, or is from a write to that offset that had started.
std::optional<Violation> resolve_sources(FileHistory& file);
std::optional<Violation> find_torn_block(const FileHistory& file);
std::optional<Violation> find_stale_data(const FileHistory& file);
std::optional<Violation> find_wrong_size(const FileHistory& file);

// Lists the non-null `operations` below `summary`.
Violation make_violation(std::string promise, std::string summary, const std::vector<const Operation*>& operations);

}  // namespace dcfs::history
