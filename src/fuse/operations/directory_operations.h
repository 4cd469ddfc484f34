#pragma once

#include <map>
#include <memory>

#include "client/file_system.h"
#include "fuse/coherence/mount_state.h"
#include "fuse/operations/directory_positions.h"

namespace dcfs::fuse {

// The requests on open directories.
class DirectoryOperations {
 public:
  DirectoryOperations(FileSystem& file_system, MountState& state) : file_system_(file_system), state_(state) {}

  Task<Status> open(Request& request, NodeId node, fuse_file_info file);
  Task<Status> read(Request& request, NodeId node, size_t capacity, off_t offset, fuse_file_info file);
  Task<Status> sync(Request& request, NodeId node, int is_data_only, fuse_file_info file);
  Task<Status> release(Request& request, NodeId node, fuse_file_info file);

 private:
  friend class StateSerializer;

  struct Entry {
    uint64_t position = 0;
    InodeId inode = 0;
    uint32_t file_type = 0;
  };
  struct Listing {
    DirectoryPositions positions;
    std::vector<Entry> page;  // The entries last read, "." and ".." included.
    bool is_last_page = false;
    // Since the last read from the start, unless the stream has jumped since.
    std::optional<size_t> loaded_entry_count;
    uint64_t logged_name_count = 0;  // Of the digest in the restart log.
  };

  struct Reply {
    uint64_t handle = 0;
    NodeId node = 0;
    uint64_t issued_count = 0;
    std::vector<std::pair<uint64_t, std::string>> names;  // With their positions.
  };

  // Records all names of `reply` for the successor of a crash, and reduces an older stream's record to its last name.
  void update_restart_record(Reply reply);
  // Returns the index in the page of the entry that follows `position`. It is the page's size only at the end.
  Task<Result<size_t>> seek(Listing& listing, InodeId inode, uint64_t position);
  // Reads the names again that the stream `handle` had listed before a crash, if they include that of `position`. It
  // restores their positions only if the directory still starts with exactly those.
  Task<Status> restore_positions(Listing& listing, uint64_t handle, InodeId inode, uint64_t position);
  // Replaces the page with the entries after `position`, which is 0 or has a name.
  Task<Status> load_page(Listing& listing, InodeId inode, uint64_t position);

  FileSystem& file_system_;
  MountState& state_;
  NameChunkPool name_chunks_;
  std::map<uint64_t, std::shared_ptr<Listing>> listings_;
  std::deque<Reply> recent_replies_;  // Each has only its last name.
  uint64_t next_handle_ = 1;
};

}  // namespace dcfs::fuse
