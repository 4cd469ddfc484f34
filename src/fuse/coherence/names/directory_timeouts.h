#pragma once

#include <memory>
#include <set>
#include <unordered_map>

#include "client/file_system.h"
#include "fuse/coherence/names/directory_nodes.h"
#include "fuse/coherence/names/timed_replies.h"

namespace dcfs::fuse {

class KernelOwnerships;
class PageCache;

struct DirectoryTimeoutOptions {
  // A path walk waits for at most about this long after another client has moved or removed a cached directory.
  Duration timeout = 50ms;
  Duration min_remaining_lease_time = 1s;
  Duration suspension_duration = 1s;
  Duration poll_interval = 1ms;
  size_t max_entry_count = 32;  // In one directory. Each GETATTR of that directory checks them all.
};

// Lets the kernel cache the entries and attributes of directories, within their read leases (docs/design/mount.md).
//
// The kernel needs valid attributes of a directory before it uses any entry in it. So a change invalidates only those
// attributes, which takes no lock, and the next GETATTR waits until the outdated entries have expired.
class DirectoryTimeouts {
 public:
  using Location = DirectoryNodes::Location;

  DirectoryTimeouts(FileSystem& file_system, int device, DirectoryNodes& nodes, KernelOwnerships& ownerships,
                    PageCache& pages, DirectoryTimeoutOptions options = {});
  ~DirectoryTimeouts();

  // Takes over the timeouts of the previous program from the restart log, and begins to grant some. The timeout of
  // attributes can outlast the lease while no process of the mount runs. That of an entry alone answers no call.
  void start(bool grants_attribute_timeouts);

  // Call it for each LOOKUP and GETATTR.
  void record_request(pid_t thread) { replies_.record_request(thread); }
  // Returns the version of the directory if the attributes of `node` may get a timeout now, and otherwise 0.
  uint64_t find_cacheable_version(NodeId node) const;
  // Both return the timeout for a reply to `thread`, which must follow without a suspension. The first is only for
  // GETATTR, because a notification misses an inode that a reply to LOOKUP has yet to create.
  Duration grant_attribute_timeout(NodeId node, uint64_t version, pid_t thread);
  Duration grant_entry_timeout(const Location& location, NodeId node, pid_t thread);
  // For each GETATTR, with its result. Returns once each entry in `node` was current during the call or has expired.
  Task<> wait_for_outdated_entries(NodeId node, const proto::Attributes& attributes);

  // These two follow a successful change through this mount, just before its reply.
  void record_removal(const Location& location, pid_t thread);
  void record_rename(const Location& source, const Location& target, bool is_exchange, pid_t thread);
  // Call it when a LOOKUP has found `directory`. Calls suspend() if the kernel may move its entry, because
  // DirectoryNodes infers the outcome from the GETATTR before each LOOKUP.
  void record_lookup(const Location& location, InodeId directory);
  // Returns the locations from which record_lookup() has seen `directory` move, and which may have had a timeout.
  std::set<Location> list_old_locations(InodeId directory) const;

  // Invalidates all attributes, and grants no timeout for the suspension duration.
  void suspend();
  Task<> suspend_until_expired();
  // False if each step of each path walk since `time` has sent its requests.
  bool may_have_skipped_requests(TimePoint time) const;

 private:
  using Reply = TimedReplies::Reply;

  struct Entry {
    std::string name;
    InodeId inode = 0;
    std::shared_ptr<Reply> grant;
    std::shared_ptr<Reply> removal;  // Optional. The kernel drops or moves the entry when it applies this reply.
  };
  using Entries = std::vector<std::shared_ptr<Entry>>;
  struct Directory {
    std::vector<std::shared_ptr<Reply>> attribute_grants;
    Entries entries;
  };

  bool is_suspended() const { return get_time() < suspension_end_time_; }
  bool has_grants() const { return !directories_.empty() || !inherited_grants_.empty(); }
  bool has_expired(const Entry& entry);
  Directory& get_directory(NodeId node);
  Entries list_entries(const Location& location) const;
  // The kernel keeps the timeout of an entry that it moves.
  void copy_entries(const Entries& entries, const Location& target);
  Task<> wait_unless_current(InodeId directory, std::shared_ptr<Entry> entry, bool is_ownership_current);
  // A `directory` of 0 stands for all.
  void handle_change(InodeId directory);
  void revoke_attributes(NodeId node, Directory& directory);
  void erase_expired_grants();
  Task<> erase_expired_grants_periodically();

  FileSystem& file_system_;
  client::MetadataClient& metadata_;
  const int device_;
  DirectoryNodes& nodes_;
  KernelOwnerships& ownerships_;
  PageCache& pages_;
  const DirectoryTimeoutOptions options_;
  TimedReplies replies_;
  bool is_started_ = false;
  bool grants_attribute_timeouts_ = false;
  std::unordered_map<NodeId, Directory> directories_;
  std::vector<std::shared_ptr<Reply>> inherited_grants_;
  TimePoint last_expiry_time_ = TimePoint::min();
  TimePoint suspension_end_time_ = TimePoint::min();
  std::unordered_map<InodeId, std::set<Location>> old_locations_;  // In this suspension, while timeouts remained.
  Condition granted_;
  TaskScope tasks_;
};

}  // namespace dcfs::fuse
