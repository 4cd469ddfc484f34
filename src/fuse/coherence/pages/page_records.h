#pragma once

#include <map>
#include <vector>

#include "client/types/kernel_state.h"
#include "cluster/files/file_range.h"
#include "common/ids.h"
#include "fuse/supervisor/supervisor_memory.h"

namespace dcfs::fuse {

struct PageRange {
  bool operator==(const PageRange&) const = default;

  InodeId inode = 0;
  Range range;
};

// Writes the open files of a mount, and the pages that its kernel may have, to the supervisor's memory. A record is
// erased only after its replacement has been added, so that a pause between the two hides no page.
class PageRecords {
 public:
  explicit PageRecords(std::unique_ptr<SupervisorMemory> memory) : memory_(std::move(memory)) {}

  void set_open(InodeId inode, bool is_open);
  void set_directory_cached(uint64_t node, bool is_cached);
  void set_read_only(InodeId inode, bool is_read_only);
  // Does nothing unless the file is read-only.
  void set_size(InodeId inode, uint64_t size);
  void add_pages(InodeId inode, Range range, bool is_writable);
  void remove_pages(InodeId inode, Range range);
  // Returns the parts of `range` in which the kernel may have writable pages.
  std::vector<Range> list_writable_ranges(InodeId inode, Range range) const;
  void set_invalidation_deadline(TimePoint deadline) { memory_->get_header().invalidation_deadline = deadline; }

 private:
  using Kind = SupervisorMemory::RecordKind;

  void set_node_record(Kind kind, uint64_t node, bool exists);
  // Returns the index of the record.
  size_t add_record(Kind kind, InodeId inode, Range range);
  void erase_record(size_t index);

  const std::unique_ptr<SupervisorMemory> memory_;
  std::map<std::pair<Kind, uint64_t>, size_t> node_indexes_;     // Of the records without a range.
  std::map<std::pair<InodeId, uint64_t>, size_t> page_indexes_;  // By the end of each range. The ranges are disjoint.
  std::vector<size_t> unused_indexes_;                           // Below `next_index_`.
  size_t next_index_ = 0;
};

// For the supervisor. Returns the recorded pages of the open files, with the clean ones first. The result is consistent
// only if Header::change_count has not changed during the call.
std::vector<PageRange> list_pages_of_open_files(const SupervisorMemory& memory);

// For the successor of a crash. Returns one range for each file, open or not, that covers all its recorded pages.
std::vector<KernelState::Pages> list_cached_pages(const SupervisorMemory& memory);

}  // namespace dcfs::fuse
