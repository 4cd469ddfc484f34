#pragma once

#include <map>
#include <memory>

#include "client/file_system.h"
#include "fuse/request.h"

namespace dcfs::fuse {

// The requests on open directories.
class DirectoryOperations {
 public:
  explicit DirectoryOperations(FileSystem& file_system) : file_system_(file_system) {}

  Task<Status> open(Request& request, InodeId inode, fuse_file_info file);
  Task<Status> read(Request& request, InodeId inode, size_t capacity, off_t offset, fuse_file_info file);
  Task<Status> sync(Request& request, InodeId inode, int is_data_only, fuse_file_info file);
  Task<Status> release(Request& request, InodeId inode, fuse_file_info file);

 private:
  // An offset stands for the position after one name, so it stays valid for seekdir() whatever else is added or
  // removed. That takes remembering the names that were returned since the last rewind.
  struct Listing {
    std::string names;
    std::vector<size_t> name_ends{0};  // By offset. Offset 0 is the start of the directory.
    // The entries last read, "." and ".." included. Their offsets count from `page_offset` + 1.
    DirectoryPage page;
    size_t page_offset = 0;
  };

  // Replaces the page with the entries after `offset`.
  Task<Status> load_page(Listing& listing, InodeId inode, size_t offset);

  FileSystem& file_system_;
  std::map<uint64_t, std::shared_ptr<Listing>> listings_;
  uint64_t next_handle_ = 1;
};

}  // namespace dcfs::fuse
