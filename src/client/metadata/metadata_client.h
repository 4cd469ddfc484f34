#pragma once

#include "client/metadata/metadata_cache.h"
#include "client/types/file_types.h"
#include "common/scope_exit.h"

namespace dcfs::features {

// Commit.attribute_change.
inline constexpr Feature kAttributeChangeInCommit{4};

}  // namespace dcfs::features

namespace dcfs::client {

// The committed state of a file range at one version.
struct ExtentSnapshot {
  uint64_t file_size = 0;
  uint64_t truncation_count = 0;
  Range range;  // A non-empty prefix of the requested range. If it is shorter, it ends on a block boundary.
  ExtentMap extents;
  bool is_leased = false;
};

// Metadata operations through the cache. They know nothing of buffered writes. A result is never older than a commit or
// write lease of this client whose response arrived first, so that the caller can lay its buffered writes over it.
class MetadataClient {
 public:
  struct CreatedInode {
    proto::Attributes attributes;
    std::optional<proto::LeaseOrder> write_lease;  // On the whole file.
  };

  struct ChangedInode {
    proto::Attributes attributes;
    bool is_size_watched = false;  // By another session.
  };

  // A change that a commit may include, which saves its own log entry.
  struct AttributeChange {
    proto::SetAttributes::Request request;
    MutationGuard guard;
    std::optional<proto::Attributes> result;  // Set if the commit has applied it.
  };

  MetadataClient(SessionTable& sessions, MetadataCache& cache) : sessions_(sessions), cache_(cache) {}

  Task<Result<proto::Attributes>> lookup(InodeId directory, const std::string& name, RemoteWrites remote_writes);
  Task<Result<proto::Attributes>> get_attributes(InodeId inode, RemoteWrites remote_writes = RemoteWrites::kIncluded,
                                                 Duration timeout = kOperationTimeout);
  // Returns once the other clients have committed the writes that they have buffered, or are fenced.
  Task<Status> commit_remote_writes(InodeId inode);
  Task<Result<DirectoryPage>> read_directory(InodeId directory, const std::string& after_name,
                                             uint32_t max_entry_count = kEntriesPerPage);
  // Like get_attributes(), and afterwards the session has a read lease or a size watch on the file.
  Task<Result<proto::Attributes>> watch_size(InodeId inode, Duration timeout);
  // Like watch_size(), for a file that this client runs as a program.
  Task<Result<proto::Attributes>> watch_executable(InodeId inode);
  // Returns kExecutableBusy if another client does.
  Task<Status> check_not_executed(InodeId inode, Duration timeout = kOperationTimeout);
  // See proto::GetExtents for `needs_read_lease`.
  Task<Result<ExtentSnapshot>> get_extents(InodeId inode, Range range, bool needs_read_lease = false);
  std::optional<ExtentSnapshot> find_cached_extents(InodeId inode, Range range);
  Task<Result<std::vector<proto::Extent>>> list_extents(InodeId inode);

  Task<Result<CreatedInode>> create_inode(InodeId directory, const std::string& name, const NewInode& inode,
                                          bool acquire_write_lease, MutationGuard guard);
  Task<Result<proto::Attributes>> link(InodeId inode, InodeId directory, const std::string& name,
                                       const proto::Preconditions& preconditions, MutationGuard guard);
  Task<Status> remove(InodeId directory, const std::string& name, bool is_directory,
                      const proto::Preconditions& preconditions, MutationGuard guard);
  Task<Status> rename(const proto::Rename::Request& request, MutationGuard guard);
  Task<Result<ChangedInode>> set_attributes(const proto::SetAttributes::Request& request, MutationGuard guard);

  Task<Result<proto::AcquireWriteLease::Response>> acquire_write_lease(InodeId inode, Range range,
                                                                       proto::AcquireWriteLease::Purpose purpose,
                                                                       bool checks_execution);
  // Releases the write leases up to `order`, which must have no uncommitted writes, soon and together with those of
  // other files. Returns false, and does nothing, if that could release the read lease too.
  bool try_queue_release(InodeId inode, const proto::LeaseOrder& order);
  // Retries until the shard answers.
  Task<Result<proto::Changes>> commit(proto::Commit::Request request, std::weak_ptr<AttributeChange> change = {});

  // Returns the attribute `name`, or all names if `name` is unset.
  Task<Result<proto::GetExtendedAttributes::Response>> get_extended_attributes(InodeId inode,
                                                                               std::optional<std::string> name);
  Task<Status> set_extended_attribute(const proto::SetExtendedAttribute::Request& request, MutationGuard guard);

  // Returns the cached version of `inode`, or 0 if it may be changing or its lease ends before `min_expiry_time`.
  uint64_t find_leased_version(InodeId inode, TimePoint min_expiry_time);
  // See MetadataCache for these two.
  std::optional<InodeId> find_leased_entry(InodeId directory, const std::string& name) {
    return cache_.find_entry(directory, name);
  }
  void set_change_handler(std::function<void(InodeId)> handler) { cache_.set_change_handler(std::move(handler)); }

 private:
  static constexpr uint32_t kEntriesPerPage = 1024;

  // Spans a change of an entry in `directory` that affects `inode`, which is 0 for none and unset if it is unknown. The
  // shard does not recall this client's own leases, so another client can see the new link counts and times before the
  // response has arrived here.
  auto record_entry_change(InodeId directory, std::optional<InodeId> inode) {
    if (inode != 0) cache_.report_change(inode.value_or(0));
    std::multiset<InodeId>& ids = inode ? changing_inodes_ : parents_of_unknown_inodes_;
    return ScopeExit(
        [this, &ids, first = changing_inodes_.insert(directory), second = ids.insert(inode.value_or(directory))] {
          changing_inodes_.erase(first);
          ids.erase(second);
        });
  }
  bool may_be_changing(const proto::Attributes& cached) const;
  Task<Result<proto::Attributes>> read_attributes(proto::GetAttributes::Request request, Duration timeout);
  std::optional<DirectoryPage> find_cached_listing(InodeId directory);
  Task<> prefetch_entries(InodeId directory);
  Task<Result<proto::Attributes>> lookup_once(InodeId directory, const std::string& name, RemoteWrites remote_writes);

  SessionTable& sessions_;
  MetadataCache& cache_;
  std::multiset<InodeId> changing_inodes_;
  std::multiset<InodeId> parents_of_unknown_inodes_;
  // The latest run of lookups that missed the cache, all in one directory.
  InodeId missed_directory_ = 0;
  uint32_t miss_count_ = 0;
  // The entries of the latest listing since a lookup in its directory.
  InodeId listed_directory_ = 0;
  uint64_t unused_attribute_count_ = 0;
  // Lookups and listings ask for extents until then, because this client has been reading small files.
  TimePoint extent_prefetch_end_time_ = TimePoint::min();
  bool is_prefetching_ = false;  // Concurrent lookups would otherwise all list the same page.
};

}  // namespace dcfs::client
