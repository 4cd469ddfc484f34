#pragma once

#include <map>
#include <set>

#include "client/scope_exit.h"
#include "fuse/cached_sizes.h"

namespace dcfs::fuse {

// Runs the SETATTR requests that set a size.
//
// The kernel holds back a file's write-backs until such a request has its reply. The truncation may wait for another
// client, which may wait for those write-backs. In that case it is answered early, and continues in the background like
// a buffered write.
class Truncations {
 public:
  Truncations(FileSystem& file_system, CachedSizes& sizes) : file_system_(file_system), sizes_(sizes) {}

  Task<Result<proto::Attributes>> truncate(proto::SetAttributes::Request changes, Caller caller);
  // Waits for the truncations of the file that were answered early.
  Task<> wait_for_background(InodeId inode);
  // Waits until the request in progress on the file, if any, has its result.
  Task<> wait_for_reply(InodeId inode);
  // Tells that an invalidation needs the file's write-backs, until the result is destroyed.
  auto require_write_backs(InodeId inode) {
    changed_.notify_all();
    return client::ScopeExit([this, entry = invalidated_inodes_.insert(inode)] { invalidated_inodes_.erase(entry); });
  }

 private:
  struct Truncation {
    std::optional<Result<proto::Attributes>> result;
    bool is_answered = false;
  };
  struct Background {
    size_t truncation_count = 0;
    bool shrinks_file = false;
  };

  Task<> run_truncation(proto::SetAttributes::Request changes, Caller caller, std::shared_ptr<Truncation> truncation);

  FileSystem& file_system_;
  CachedSizes& sizes_;
  std::multiset<InodeId> invalidated_inodes_;
  std::map<InodeId, uint64_t> request_numbers_;  // The kernel sends one request at a time for a file.
  uint64_t request_count_ = 0;
  std::map<InodeId, Background> background_;
  Condition changed_;
  TaskScope tasks_;
};

}  // namespace dcfs::fuse
