#pragma once

#include <unistd.h>

#include <array>
#include <list>
#include <map>
#include <set>
#include <unordered_map>

#include "client/file_system.h"

namespace dcfs::fuse {

// Turns the write-back of a page into a write of the bytes that stores have changed.
//
// The kernel writes back whole pages, whose other bytes may be outdated. So the mount keeps the base of each cached
// page: its contents at the last read or write-back. The latest bases are copies and the others are checksums, which
// suffice while the file still matches them (journal/dependency-review.md).
//
// Only an O_RDWR handle can have a writable shared mapping, so other files cost nothing. The kernel drops the cached
// pages at each open, and therefore none of them is older than the first such handle.
class MappedPages {
 public:
  explicit MappedPages(FileSystem& file_system);

  // Call it before the reply to OPEN, for O_RDWR.
  void add_handle(InodeId inode, FileHandle handle) { files_[inode].handles.insert(handle); }
  // Ignores a handle that was not added.
  void remove_handle(InodeId inode, FileHandle handle);

  // For a READ of `length` bytes into the page cache. The kernel pads `data` with zeros. Its cached size of the
  // file is at most `cached_size`.
  void record_read(InodeId inode, uint64_t offset, uint64_t length, const BufferChain& data, uint64_t cached_size);
  // Fails with kIoError if a page has no copy and no longer matches the file. It writes the other pages all the same.
  Task<Status> write_back(InodeId inode, FileHandle handle, uint64_t offset, Buffer data);

  // Call it before a truncation or a hole cuts the page at `offset`, which will then no longer match its checksum.
  Task<> restore_copy(InodeId inode, uint64_t offset);
  // The kernel drops the pages inside the hole [begin, end), and zeroes its part of the first and the last page.
  void record_hole(InodeId inode, uint64_t begin, uint64_t end);

 private:
  static constexpr size_t kChecksumsPerGroup = 64;

  struct Copy {
    InodeId inode = 0;
    uint64_t page_index = 0;
    std::vector<uint8_t> bytes;
  };

  struct File {
    std::set<FileHandle> handles;
    // By page index / kChecksumsPerGroup. 0 stands for a page that the kernel has not read.
    std::unordered_map<uint64_t, std::array<uint64_t, kChecksumsPerGroup>> checksums;
    std::unordered_map<uint64_t, std::list<Copy>::iterator> copies;  // By page index.
    // By page index: where the kernel's cached size has ended inside the page. A write-back or an extension
    // of the file may zero the bytes from there, so such zeros are not stores.
    std::unordered_map<uint64_t, size_t> padding_offsets;
  };

  // Returns the base, or an empty span if it is unavailable. `current` is the page in the file, if it has been read.
  std::span<const uint8_t> find_base(const File& file, uint64_t page_index, std::span<const uint8_t> current) const;
  void set_base(InodeId inode, File& file, uint64_t page_index, std::vector<uint8_t> bytes);

  FileSystem& file_system_;
  const size_t page_size_ = getpagesize();
  const std::vector<uint8_t> zero_page_;
  const uint64_t zero_checksum_;  // Such a page needs no copy.
  std::map<InodeId, File> files_;
  std::list<Copy> copies_;  // The oldest is first.
};

}  // namespace dcfs::fuse
