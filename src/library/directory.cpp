#include "library/directory.h"

namespace dcfs::library {

Result<const proto::ReadDirectory::Entry*> Directory::read_entry() {
  const std::lock_guard lock(mutex_);
  while (next_index_ == page_.entries.size()) {
    if (page_.is_last) return nullptr;
    DCFS_ASSIGN_OR_RETURN(page_, connection_->run_task([&](FileSystem& file_system) {
      return file_system.read_directory(inode_, last_name_);
    }));
    next_index_ = 0;
    if (!page_.entries.empty()) last_name_ = page_.entries.back().name();
  }
  return &page_.entries[next_index_++];
}

}  // namespace dcfs::library
