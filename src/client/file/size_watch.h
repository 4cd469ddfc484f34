#pragma once

#include "client/metadata/metadata_client.h"
#include "client/types/file_types.h"
#include "cluster/files/file_size.h"

namespace dcfs::client {

// The client's side of the size watches on one open file (proto/metadata.proto): it keeps the latest size that this
// client knows, and announces this client's changes to the other watchers.
class SizeWatch {
 public:
  // `on_change` is called after each change of the known size.
  SizeWatch(MetadataClient& metadata, ShardSession& session, InodeId inode, std::function<void()> on_change)
      : metadata_(metadata), session_(session), inode_(inode), on_change_(std::move(on_change)) {}

  // Makes the known size follow every change by other clients. Call it again after the loss of all read leases.
  Task<Status> start(Duration timeout);
  bool is_started() const { return is_started_; }
  // Returns nothing while the session is invalid.
  std::optional<SizeEpoch> get_epoch() const;
  // False from the loss of all read leases until start() has read the size again.
  bool is_current() const { return watched_cache_generation_ == session_.get_cache_generation(); }

  FileSize get_known_size() const { return known_size_; }
  // The file has had `size` at some time.
  void observe_size(FileSize size) { set_known_size(std::max(known_size_, size)); }
  // The file has `size` now. That is less than an earlier value if another client has lost its buffered writes.
  void set_exact_size(FileSize size);
  // This client has made the size at least `size`.
  void record_change(FileSize size);

  // Another session watches the size.
  void record_other_watcher() { ++watcher_report_count_; }
  bool has_other_watcher() const { return watcher_report_count_ > outdated_report_count_; }
  bool needs_announcement(FileSize size) const { return has_other_watcher() && size > delivered_size_; }
  // Waits until the other watchers know the size that this client knows.
  Task<Status> announce();
  // Runs announce() in the background, if it is needed.
  void start_announcement();

 private:
  friend class StateSerializer;

  void set_known_size(FileSize size) {
    if (std::exchange(known_size_, size) != size) on_change_();
  }

  MetadataClient& metadata_;
  ShardSession& session_;
  const InodeId inode_;
  const std::function<void()> on_change_;
  bool is_started_ = false;
  std::optional<uint64_t> watched_cache_generation_;  // Of the session, when the watch last began.
  FileSize known_size_;
  FileSize changed_size_;    // The latest that this client was the first to know.
  FileSize delivered_size_;  // All watchers know this one.
  uint64_t watcher_report_count_ = 0;
  uint64_t outdated_report_count_ = 0;  // After so many, the shard has reported that there is no other watcher.
  TaskScope announcements_;
};

}  // namespace dcfs::client
