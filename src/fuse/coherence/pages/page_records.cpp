#include "fuse/coherence/pages/page_records.h"

#include <unordered_map>
#include <unordered_set>

namespace dcfs::fuse {
namespace {

Range get_range(const SupervisorMemory::Record& record) { return {record.begin, record.end}; }

}  // namespace

void PageRecords::set_open(InodeId inode, bool is_open) { set_node_record(Kind::kOpenFile, inode, is_open); }

void PageRecords::set_directory_cached(uint64_t node, bool is_cached) {
  set_node_record(Kind::kDirectory, node, is_cached);
}

void PageRecords::set_read_only(InodeId inode, bool is_read_only) {
  set_node_record(Kind::kReadOnlyFile, inode, is_read_only);
}

void PageRecords::set_size(InodeId inode, uint64_t size) {
  if (const auto entry = node_indexes_.find({Kind::kReadOnlyFile, inode}); entry != node_indexes_.end())
    memory_->get_records()[entry->second].end = size;
}

void PageRecords::set_node_record(Kind kind, uint64_t node, bool exists) {
  if (exists) {
    node_indexes_.emplace(std::pair(kind, node), add_record(kind, node, {}));
  } else if (const auto entry = node_indexes_.extract({kind, node})) {
    erase_record(entry.mapped());
  }
}

void PageRecords::add_pages(InodeId inode, Range range, bool is_writable) {
  if (range.is_empty()) return;
  const Kind kind = is_writable ? Kind::kWritablePages : Kind::kCleanPages;
  // A sequential read extends one record.
  for (const uint64_t min_end : {range.begin, range.end + 1}) {
    const auto entry = page_indexes_.lower_bound({inode, min_end});
    if (entry == page_indexes_.end() || entry->first.first != inode) continue;
    const SupervisorMemory::Record& neighbor = memory_->get_records()[entry->second];
    if (neighbor.kind != kind || neighbor.begin > range.end) continue;
    range = {std::min(range.begin, neighbor.begin.load()), std::max(range.end, neighbor.end.load())};
  }
  const size_t index = add_record(kind, inode, range);
  remove_pages(inode, range);
  page_indexes_[{inode, range.end}] = index;
}

void PageRecords::remove_pages(InodeId inode, Range range) {
  while (true) {
    const auto entry = page_indexes_.upper_bound({inode, range.begin});
    if (entry == page_indexes_.end() || entry->first.first != inode) return;
    const size_t index = entry->second;
    const Range recorded = get_range(memory_->get_records()[index]);
    if (!recorded.overlaps(range)) return;
    page_indexes_.erase(entry);
    const Kind kind = memory_->get_records()[index].kind;
    for (const Range part : recorded.subtract(range)) page_indexes_[{inode, part.end}] = add_record(kind, inode, part);
    erase_record(index);
  }
}

std::vector<Range> PageRecords::list_writable_ranges(InodeId inode, Range range) const {
  std::vector<Range> ranges;
  const auto end = page_indexes_.lower_bound({inode + 1, 0});
  for (auto entry = page_indexes_.upper_bound({inode, range.begin}); entry != end; ++entry) {
    const SupervisorMemory::Record& record = memory_->get_records()[entry->second];
    if (record.kind == Kind::kWritablePages && get_range(record).overlaps(range))
      ranges.push_back(get_range(record).intersect(range));
  }
  return ranges;
}

size_t PageRecords::add_record(Kind kind, InodeId inode, Range range) {
  if (unused_indexes_.empty()) {
    if (next_index_ == memory_->get_records().size()) {
      // A failure is equivalent to an exhausted heap.
      if (const Status status = memory_->double_size(); !status.is_ok()) fail_check(status.to_string());
    }
    unused_indexes_.push_back(next_index_++);
  }
  const size_t index = unused_indexes_.back();
  unused_indexes_.pop_back();
  ++memory_->get_header().change_count;
  SupervisorMemory::Record& record = memory_->get_records()[index];
  record.node_id = inode;
  record.begin = range.begin;
  record.end = range.end;
  record.kind = kind;
  return index;
}

void PageRecords::erase_record(size_t index) {
  ++memory_->get_header().change_count;
  memory_->get_records()[index].kind = Kind::kUnused;
  unused_indexes_.push_back(index);
}

std::vector<PageRange> list_pages_of_open_files(const SupervisorMemory& memory) {
  using Kind = SupervisorMemory::RecordKind;
  std::unordered_set<InodeId> open_inodes;
  for (const SupervisorMemory::Record& record : memory.get_records()) {
    if (record.kind == Kind::kOpenFile) open_inodes.insert(record.node_id);
  }
  std::vector<PageRange> ranges;
  for (const Kind kind : {Kind::kCleanPages, Kind::kWritablePages}) {
    for (const SupervisorMemory::Record& record : memory.get_records()) {
      if (record.kind == kind && open_inodes.contains(record.node_id))
        ranges.push_back({record.node_id, get_range(record)});
    }
  }
  return ranges;
}

std::vector<KernelState::Pages> list_cached_pages(const SupervisorMemory& memory) {
  using Kind = SupervisorMemory::RecordKind;
  std::vector<KernelState::Pages> files;
  std::unordered_map<InodeId, size_t> indexes;
  for (const SupervisorMemory::Record& record : memory.get_records()) {
    if (record.kind != Kind::kCleanPages && record.kind != Kind::kWritablePages) continue;
    const Range range = get_range(record);
    const auto [index, is_new] = indexes.try_emplace(record.node_id, files.size());
    if (is_new) files.push_back({record.node_id, range});
    KernelState::Pages& pages = files[index->second];
    pages.range = {std::min(pages.range.begin, range.begin), std::max(pages.range.end, range.end)};
    pages.may_be_dirty |= record.kind == Kind::kWritablePages;
  }
  return files;
}

}  // namespace dcfs::fuse
