#include "bench/history/file_history.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "bench/history/write_pattern.h"

namespace dcfs::history {
namespace {

using HandleKey = std::pair<ClientId, uint64_t>;

std::map<HandleKey, TimePoint> find_last_sync_times(const History& history) {
  std::map<HandleKey, TimePoint> times;
  for (const Operation& operation : history.operations) {
    if (operation.type != OperationType::kSync || !operation.has_succeeded()) continue;
    TimePoint& time = times[{operation.client, operation.handle}];
    time = std::max(time, operation.start_time);
  }
  return times;
}

Mutation make_mutation(const Operation& operation, uint64_t begin, uint64_t end) {
  return {.operation = &operation,
          .has_range = operation.type != OperationType::kAppend || operation.has_succeeded(),
          .begin = begin,
          .end = end,
          .latest_time = operation.has_succeeded() ? operation.end_time : TimePoint::max(),
          .is_definite = operation.has_succeeded()};
}

// Ignores the cells that a short count excludes.
bool overlaps(const Mutation& write, const DataRun& run) {
  const uint64_t short_count = write.operation->size;
  const uint64_t end = short_count == 0 ? write.end : write.begin + align_down(short_count, kCellSize);
  return write.begin < run.get_end() && run.offset < end;
}

// True if `read` may return `bytes`, which lie within one cell, at `offset`. They must be from a write, a truncation or
// a hole that no definite write had replaced before the read.
bool has_current_source(const FileHistory& file, const Operation& read, uint64_t offset,
                        std::span<const uint8_t> bytes) {
  const auto covers = [&](const Mutation& mutation) {
    return mutation.has_range && mutation.begin <= offset && offset < mutation.end;
  };
  TimePoint overwrite_time = TimePoint::min();
  for (const auto& [id, write] : file.writes) {
    if (covers(write) && write.is_definite && write.latest_time < read.start_time) {
      overwrite_time = std::max(overwrite_time, write.operation->start_time);
    }
  }
  const auto is_current = [&](const Mutation& mutation) {
    return covers(mutation) && mutation.latest_time >= overwrite_time &&
           mutation.operation->start_time <= read.end_time;
  };
  const auto is_source = [&](const Mutation& write) {
    const auto cell = make_cell(write.operation->write_id, align_down(offset, kCellSize) - write.begin);
    return is_current(write) && std::equal(bytes.begin(), bytes.end(), cell.begin() + offset % kCellSize);
  };
  const bool may_be_zero = overwrite_time == TimePoint::min() || std::ranges::any_of(file.truncations, is_current);
  return (may_be_zero && std::ranges::max(bytes) == 0) ||
         std::ranges::any_of(std::views::values(file.writes), is_source);
}

// True if short counts end inside each cell of `run`, and each part between them has a source.
bool is_mixed_by_short_writes(const FileHistory& file, const DataRun& run, const Operation& read) {
  if (run.garbage_bytes.size() != run.length) return false;
  for (uint64_t begin = run.offset; begin < run.get_end();) {
    const uint64_t cell_end = std::min(begin + kCellSize, run.get_end());
    std::set<uint64_t> part_ends;
    for (const auto& [id, write] : file.writes) {
      const uint64_t end = write.begin + write.operation->size;
      if (end % kCellSize != 0 && end > begin && end <= cell_end && write.operation->start_time <= read.end_time)
        part_ends.insert(end);
    }
    if (part_ends.empty()) return false;
    part_ends.insert(cell_end);
    for (const uint64_t end : part_ends) {
      if (!has_current_source(file, read, begin, std::span(run.garbage_bytes).subspan(begin - run.offset, end - begin)))
        return false;
      begin = end;
    }
  }
  return true;
}

Violation make_corruption(const DataRun& run, const Operation* read) {
  return make_violation("P1", fmt::format("bytes [{}, {}) are corrupt", run.offset, run.get_end()), {read});
}

// `run` shows inside the range of `write`, of which the same block shows another part. So it must be the later one.
bool may_follow(const FileHistory& file, const Operation& read, const DataRun& run, const Mutation& write,
                const std::vector<DataRun>& block) {
  if (run.write_id == DataRun::kZeros) {
    return std::ranges::any_of(file.truncations, [&](const Mutation& truncation) {
      return truncation.begin > align_down(run.offset, kBlockSize) &&
             truncation.begin <= std::max(run.offset, write.begin) &&
             truncation.latest_time >= write.operation->start_time && truncation.operation->start_time <= read.end_time;
    });
  }
  const Mutation& later = file.writes.at(run.write_id);
  return later.latest_time >= write.operation->start_time && std::ranges::none_of(block, [&](const DataRun& other) {
           return other.write_id == write.operation->write_id && overlaps(later, other);
         });
}

// Splits the result of `read` at block boundaries. Bytes after the end of the file count as zeros, and
// the cells that a short count has truncated are omitted.
std::map<uint64_t, std::vector<DataRun>> split_into_blocks(const Operation& read) {
  std::vector<DataRun> runs = read.runs;
  const uint64_t end = read.get_read_end();
  runs.push_back({.offset = end, .length = std::min(align_up(end, kBlockSize), read.offset + read.length) - end});
  std::map<uint64_t, std::vector<DataRun>> blocks;
  for (const DataRun& run : runs) {
    if (run.write_id == DataRun::kGarbage) continue;
    for (DataRun part = run; part.offset < run.get_end(); part.offset += part.length) {
      part.length = std::min(run.get_end(), align_down(part.offset, kBlockSize) + kBlockSize) - part.offset;
      blocks[align_down(part.offset, kBlockSize)].push_back(part);
    }
  }
  return blocks;
}

}  // namespace

std::vector<FileHistory> split_by_file(const History& history) {
  const std::map<HandleKey, TimePoint> sync_times = find_last_sync_times(history);
  std::map<InodeId, FileHistory> files;
  for (const Operation& operation : history.operations) {
    if (operation.is_namespace_operation()) continue;
    FileHistory& file = files[operation.inode];
    const OperationType type = operation.type;
    if (type == OperationType::kWrite || type == OperationType::kAppend) {
      Mutation write = make_mutation(operation, operation.offset, operation.offset + operation.length);
      const auto sync_time = sync_times.find({operation.client, operation.handle});
      write.is_definite &= sync_time != sync_times.end() && sync_time->second >= operation.end_time;
      file.writes[operation.write_id] = write;
    } else if (type == OperationType::kTruncate) {
      file.truncations.push_back(make_mutation(operation, operation.size, UINT64_MAX));
    }
    if (!operation.has_succeeded()) continue;
    if (type == OperationType::kRead) file.reads.push_back(&operation);
    if (type == OperationType::kRead || type == OperationType::kAppend || type == OperationType::kGetSize) {
      file.size_reads.push_back(&operation);
    }
  }
  std::vector<FileHistory> result;
  result.reserve(files.size());
  for (auto& [inode, file] : files) result.push_back(std::move(file));
  return result;
}

std::optional<Violation> resolve_sources(FileHistory& file) {
  for (const Operation* read : file.reads) {
    for (const DataRun& run : read->runs) {
      if (run.write_id == DataRun::kZeros || run.write_id == DataRun::kGarbage) continue;
      const auto position = file.writes.find(run.write_id);
      if (position == file.writes.end()) return make_corruption(run, read);
      Mutation& write = position->second;
      if (!std::exchange(write.has_range, true)) {
        write.begin = run.write_offset;
        write.end = write.begin + write.operation->length;
      }
      if (run.write_offset != write.begin || run.get_end() > write.end ||
          read->end_time < write.operation->start_time) {
        return make_violation("P1", fmt::format("bytes [{}, {}) are misplaced", run.offset, run.get_end()),
                              {write.operation, read});
      }
    }
  }
  // This needs the ranges of the appends.
  for (const Operation* read : file.reads) {
    for (const DataRun& run : read->runs) {
      if (run.write_id == DataRun::kGarbage && !is_mixed_by_short_writes(file, run, *read))
        return make_corruption(run, read);
    }
  }
  return std::nullopt;
}

std::optional<Violation> find_torn_block(const FileHistory& file) {
  for (const Operation* read : file.reads) {
    for (const auto& [offset, block] : split_into_blocks(*read)) {
      std::set<WriteId> write_ids;
      for (const DataRun& run : block) write_ids.insert(run.write_id);
      write_ids.erase(DataRun::kZeros);
      for (const WriteId id : write_ids) {
        const Mutation& write = file.writes.at(id);
        for (const DataRun& run : block) {
          if (run.write_id == id || !overlaps(write, run) || may_follow(file, *read, run, write, block)) continue;
          return make_violation("P2",
                                fmt::format("the block at {} is torn: it has a part of a write, but #{} at [{}, {})",
                                            offset, run.write_id, run.offset, run.get_end()),
                                {write.operation, read});
        }
      }
    }
  }
  return std::nullopt;
}

Violation make_violation(std::string promise, std::string summary, const std::vector<const Operation*>& operations) {
  for (const Operation* operation : operations) {
    if (operation != nullptr) summary += "\n    " + describe_operation(*operation);
  }
  return {std::move(promise), std::move(summary)};
}

}  // namespace dcfs::history
