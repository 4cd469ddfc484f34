#include "client/metadata/metadata_client.h"

#include <sys/stat.h>

#include "common/inode_number.h"

namespace dcfs::client {
namespace {

// After this many consecutive misses in one directory, the client lists more of it, in pages that double. Lookups that
// are spread over directories cause no listing, and those in a huge one waste a bounded amount.
constexpr uint32_t kMissesPerPrefetch = 16;
constexpr size_t kMinPrefetchedEntryCount = 64;
constexpr size_t kMaxPrefetchedEntryCount = 8192;
// Attributes are most of a listing's cost. The cache would not hold many more, so a listing that no lookup follows goes
// on without them.
constexpr uint64_t kMaxUnusedAttributeCount = 32768;
constexpr Duration kExtentPrefetchDuration = 1s;
// If more inodes of a cached listing are missing, a new listing costs less than their lookups.
constexpr int kMaxMissingInodeCount = 2;
constexpr size_t kMaxNameLength = 255;
// A lookup starts over if its inode is replaced and purged between its two steps.
constexpr int kMaxLookupAttempts = 4;
// A log entry of its own for each release would be one of three for a small file.
constexpr Duration kMaxReleaseDelay = 20ms;

Result<proto::Attributes> find_changed_attributes(const proto::Changes& changes, InodeId inode) {
  for (const proto::Attributes& attributes : changes.inodes()) {
    if (attributes.inode_id() == inode) return attributes;
  }
  return make_error(ErrorCode::kInternal, "the response to a mutation lacks the attributes of inode {}",
                    to_inode_number(inode));
}

MetadataCache::ContentsUpdate make_entry_update(InodeId directory, const std::string& name, InodeId inode) {
  return [directory, &name, inode](InodeId changed, InodeContents& contents) {
    if (changed == directory) contents.set_entry(name, inode);
  };
}

void add_listing(InodeContents& contents, const std::string& after_name, const proto::ReadDirectory::Response& page) {
  for (const auto& entry : page.entries()) contents.set_entry(entry.name(), entry.inode_id());
  if (after_name.empty() && page.is_last()) {
    auto& listing = contents.listing.emplace();
    listing.reserve(page.entries_size());
    for (const auto& entry : page.entries()) {
      proto::ReadDirectory::Entry& copy = listing.emplace_back();
      copy.set_name(entry.name());
      copy.set_inode_id(entry.inode_id());
      copy.set_file_type(entry.file_type());
    }
  }
  if (after_name != contents.listed_through) return;
  if (!page.entries().empty()) contents.listed_through = page.entries().rbegin()->name();
  contents.has_all_entries |= page.is_last();
}

}  // namespace

Task<Result<proto::Attributes>> MetadataClient::lookup(InodeId directory, const std::string& name,
                                                       RemoteWrites remote_writes) {
  if (name.size() > kMaxNameLength) {
    co_return make_error(ErrorCode::kNameTooLong, "name has {} bytes, above {}", name.size(), kMaxNameLength);
  }
  if (directory == listed_directory_) unused_attribute_count_ = 0;
  for (int attempt = 1;; ++attempt) {
    auto attributes = co_await lookup_once(directory, name, remote_writes);
    if (attributes.get_code() != ErrorCode::kStaleInode || attempt == kMaxLookupAttempts) co_return attributes;
  }
}

Task<Result<proto::Attributes>> MetadataClient::lookup_once(InodeId directory, const std::string& name,
                                                            RemoteWrites remote_writes) {
  std::optional<InodeId> inode = cache_.find_entry(directory, name);
  if (!inode) {
    co_await prefetch_entries(directory);
    inode = cache_.find_entry(directory, name);
  }
  if (!inode) {
    const MetadataCache::Request pending(cache_, directory);
    proto::Lookup::Request request;
    request.set_directory_id(directory);
    request.set_name(name);
    request.set_with_extents(get_time() < extent_prefetch_end_time_);
    DCFS_CO_ASSIGN_OR_RETURN(const auto response, co_await pending.get_session().query<proto::Lookup>(request));
    inode = response.inode_id();
    cache_.insert(pending, response.directory(), make_entry_update(directory, name, *inode));
    cache_.insert(pending, response.inode());
    if (response.inode().has_attributes() && !cache_.is_outdated(response.inode().attributes())) {
      co_return response.inode().attributes();
    }
  }
  if (*inode == 0)
    co_return make_error(ErrorCode::kNotFound, "directory {} has no entry '{}'", to_inode_number(directory), name);
  co_return co_await get_attributes(*inode, remote_writes);
}

Task<> MetadataClient::prefetch_entries(InodeId directory) {
  if (std::exchange(missed_directory_, directory) != directory) miss_count_ = 0;
  const auto* cached = cache_.find(directory);
  if (cached == nullptr || is_prefetching_ || ++miss_count_ < kMissesPerPrefetch) co_return;
  miss_count_ = 0;
  const size_t cached_count = cached->contents.entries.size();
  if (cached->contents.has_all_entries || cached_count >= kMaxPrefetchedEntryCount) co_return;
  const std::string after_name = cached->contents.listed_through;
  is_prefetching_ = true;
  const ScopeExit end_prefetch([this] { is_prefetching_ = false; });
  // The lookup that follows reports any error.
  std::ignore = co_await read_directory(directory, after_name,
                                        std::clamp<size_t>(cached_count, kMinPrefetchedEntryCount, kEntriesPerPage));
}

Task<Result<proto::Attributes>> MetadataClient::get_attributes(InodeId inode, RemoteWrites remote_writes,
                                                               Duration timeout) {
  proto::GetAttributes::Request request;
  request.set_inode_id(inode);
  request.set_ignores_buffered_writes(remote_writes == RemoteWrites::kIgnored);
  return read_attributes(std::move(request), timeout);
}

Task<Result<proto::Attributes>> MetadataClient::watch_size(InodeId inode, Duration timeout) {
  proto::GetAttributes::Request request;
  request.set_inode_id(inode);
  request.set_watch_listing(sessions_.get_session(inode).get_next_listing_number());
  return read_attributes(std::move(request), timeout);
}

Task<Result<proto::Attributes>> MetadataClient::watch_executable(InodeId inode) {
  proto::GetAttributes::Request request;
  request.set_inode_id(inode);
  request.set_watch_listing(sessions_.get_session(inode).get_next_listing_number());
  request.set_is_executed(true);
  return read_attributes(std::move(request), kOperationTimeout);
}

Task<Status> MetadataClient::check_not_executed(InodeId inode, Duration timeout) {
  proto::GetAttributes::Request request;
  request.set_inode_id(inode);
  request.set_ignores_buffered_writes(true);
  request.set_checks_execution(true);
  const MetadataCache::Request pending(cache_, inode);
  DCFS_CO_ASSIGN_OR_RETURN(const auto response,
                           co_await pending.get_session().query<proto::GetAttributes>(request, timeout));
  cache_.insert(pending, response.inode());
  co_return Status();
}

bool MetadataClient::may_be_changing(const proto::Attributes& cached) const {
  if (changing_inodes_.contains(cached.inode_id())) return true;
  return S_ISDIR(cached.mode()) ? parents_of_unknown_inodes_.contains(cached.parent_id())
                                : !parents_of_unknown_inodes_.empty();
}

uint64_t MetadataClient::find_leased_version(InodeId inode, TimePoint min_expiry_time) {
  const auto* cached = cache_.find(inode);
  if (cached == nullptr || may_be_changing(cached->attributes)) return 0;
  return sessions_.get_session(inode).get_expiry_time() < min_expiry_time ? 0 : cached->attributes.version();
}

Task<Status> MetadataClient::commit_remote_writes(InodeId inode) {
  if (cache_.find(inode) != nullptr) co_return Status();
  const MetadataCache::Request pending(cache_, inode);
  proto::GetAttributes::Request request;
  request.set_inode_id(inode);
  const auto response = co_await pending.get_session().query<proto::GetAttributes>(request);
  if (response.is_ok()) cache_.insert(pending, response->inode());
  co_return response.get_code() == ErrorCode::kStaleInode ? Status() : response.get_status();
}

Task<Result<proto::Attributes>> MetadataClient::read_attributes(proto::GetAttributes::Request request,
                                                                Duration timeout) {
  while (true) {
    const auto* cached = cache_.find(request.inode_id());
    if (cached != nullptr && (request.ignores_buffered_writes() || !may_be_changing(cached->attributes))) {
      co_return cached->attributes;
    }
    const MetadataCache::Request pending(cache_, request.inode_id());
    DCFS_CO_ASSIGN_OR_RETURN(const auto response,
                             co_await pending.get_session().query<proto::GetAttributes>(request, timeout));
    cache_.insert(pending, response.inode());
    if (!cache_.is_outdated(response.inode().attributes())) co_return response.inode().attributes();
  }
}

std::optional<DirectoryPage> MetadataClient::find_cached_listing(InodeId directory) {
  const auto* cached = cache_.find(directory);
  if (cached == nullptr || !cached->contents.listing || may_be_changing(cached->attributes)) return std::nullopt;
  DirectoryPage page{.entries = *cached->contents.listing, .is_last = true};
  const auto is_missing = [&](const proto::ReadDirectory::Entry& entry) {
    return get_owner_shard(entry.inode_id()) == get_owner_shard(directory) && cache_.find(entry.inode_id()) == nullptr;
  };
  if (std::ranges::count_if(page.entries, is_missing) > kMaxMissingInodeCount) return std::nullopt;
  return page;
}

Task<Result<DirectoryPage>> MetadataClient::read_directory(InodeId directory, const std::string& after_name,
                                                           uint32_t max_entry_count) {
  if (auto page =
          after_name.empty() && max_entry_count == kEntriesPerPage ? find_cached_listing(directory) : std::nullopt)
    co_return *std::move(page);
  const MetadataCache::Request pending(cache_, directory);
  proto::ReadDirectory::Request request;
  request.set_directory_id(directory);
  request.set_after_name(after_name);
  request.set_max_entry_count(max_entry_count);
  if (std::exchange(listed_directory_, directory) != directory || after_name.empty()) unused_attribute_count_ = 0;
  request.set_with_attributes(unused_attribute_count_ < kMaxUnusedAttributeCount);
  request.set_with_extents(get_time() < extent_prefetch_end_time_);
  unused_attribute_count_ += max_entry_count;
  DCFS_CO_ASSIGN_OR_RETURN(auto response, co_await pending.get_session().query<proto::ReadDirectory>(request));
  cache_.insert(pending, response.directory(),
                [&](InodeId, InodeContents& contents) { add_listing(contents, after_name, response); });
  DirectoryPage page{.entries = {}, .is_last = response.is_last()};
  for (auto& entry : *response.mutable_entries()) {
    cache_.insert(pending, entry.inode());
    if (cache_.is_outdated(entry.inode().attributes())) entry.clear_inode();
    page.entries.push_back(std::move(entry));
  }
  co_return page;
}

std::optional<ExtentSnapshot> MetadataClient::find_cached_extents(InodeId inode, Range range) {
  const auto* cached = cache_.find(inode);
  if (cached == nullptr) return std::nullopt;
  const uint64_t size = cached->attributes.size();
  if (size > 0 && size <= kMaxSmallFileSize) extent_prefetch_end_time_ = get_time() + kExtentPrefetchDuration;
  const uint64_t covered_end = cached->contents.covered.find_run(range.begin).end;
  if (covered_end < std::min(range.end, size)) range.end = align_down(covered_end, kBlockSize);
  if (range.is_empty()) return std::nullopt;
  ExtentSnapshot snapshot{.file_size = size,
                          .truncation_count = cached->attributes.truncation_count(),
                          .range = range,
                          .extents = {},
                          .is_leased = true};
  snapshot.extents.assign_from(cached->contents.extents, range);
  return snapshot;
}

Task<Result<ExtentSnapshot>> MetadataClient::get_extents(InodeId inode, Range range, bool needs_read_lease) {
  if (auto cached = find_cached_extents(inode, range)) co_return std::move(*cached);
  while (true) {
    const MetadataCache::Request pending(cache_, inode);
    proto::GetExtents::Request request;
    request.set_inode_id(inode);
    *request.mutable_range() = range.expand_to_blocks().to_proto();
    request.set_needs_read_lease(needs_read_lease);
    DCFS_CO_ASSIGN_OR_RETURN(const auto response, co_await pending.get_session().query<proto::GetExtents>(request));
    const Range covered = Range::from_proto(response.covered());
    if (covered.begin > range.begin || covered.end <= range.begin) {
      co_return make_error(ErrorCode::kInternal, "the extents [{}, {}) of inode {} do not cover offset {}",
                           covered.begin, covered.end, to_inode_number(inode), range.begin);
    }
    ExtentMap extents;
    assign_extents(extents, response.extents());
    cache_.insert(pending, response.inode(), [&](InodeId, InodeContents& contents) {
      contents.extents.assign_from(extents, covered);
      contents.covered.add(covered);
    });
    if (auto cached = find_cached_extents(inode, range)) co_return std::move(*cached);
    if (cache_.is_outdated(response.inode().attributes())) continue;
    co_return ExtentSnapshot{.file_size = response.inode().attributes().size(),
                             .truncation_count = response.inode().attributes().truncation_count(),
                             .range = range.intersect(covered),
                             .extents = std::move(extents)};
  }
}

Task<Result<std::vector<proto::Extent>>> MetadataClient::list_extents(InodeId inode) {
  std::vector<proto::Extent> extents;
  for (Range rest{0, kMaxFileSize}; !rest.is_empty();) {
    DCFS_CO_ASSIGN_OR_RETURN(const ExtentSnapshot snapshot, co_await get_extents(inode, rest));
    snapshot.extents.visit(snapshot.range, [&](Range part, const StripeLocation& location) {
      proto::Extent& extent = extents.emplace_back();
      extent.set_file_offset(part.begin);
      extent.set_length(static_cast<uint32_t>(part.get_length()));
      *extent.mutable_stripe() = *location.stripe;
      extent.set_stripe_offset(location.stripe_offset);
    });
    rest = {snapshot.range.end, snapshot.file_size};
  }
  co_return extents;
}

Task<Result<MetadataClient::CreatedInode>> MetadataClient::create_inode(InodeId directory, const std::string& name,
                                                                        const NewInode& inode, bool acquire_write_lease,
                                                                        MutationGuard guard) {
  proto::CreateInode::Request request;
  request.set_directory_id(directory);
  request.set_name(name);
  request.set_mode(inode.mode);
  request.set_user_id(inode.user_id);
  request.set_group_id(inode.group_id);
  request.set_symlink_target(inode.symlink_target);
  request.set_device_number(inode.device_number);
  request.set_acquire_write_lease(acquire_write_lease);
  request.mutable_extents()->Add(inode.extents.begin(), inode.extents.end());
  *request.mutable_preconditions() = inode.preconditions;

  const auto change = record_entry_change(directory, /*inode=*/0);
  const MetadataCache::Bypass bypass(cache_, directory, name);
  const MetadataCache::Request pending(cache_, directory);
  ShardSession& session = pending.get_session();
  const uint64_t fencing_count = session.get_fencing_count();
  DCFS_CO_ASSIGN_OR_RETURN(const auto response, co_await session.mutate<proto::CreateInode>(
                                                    std::move(request), kOperationTimeout, std::move(guard)));
  CreatedInode created{.attributes = response.inode().attributes(), .write_lease = {}};
  const InodeId id = created.attributes.inode_id();
  cache_.apply_changes(response.changes(), make_entry_update(directory, name, id));
  cache_.insert(pending, response.inode(),
                [&](InodeId, InodeContents& contents) { contents.has_all_entries = S_ISDIR(inode.mode); });
  // Another call of this client may have changed the file while the response was on its way.
  if (response.has_write_lease() && !cache_.is_outdated(created.attributes) &&
      fencing_count == session.get_fencing_count() && !cache_.is_recalled(id, response.write_lease())) {
    created.write_lease = response.write_lease();
  }
  co_return created;
}

Task<Result<proto::Attributes>> MetadataClient::link(InodeId inode, InodeId directory, const std::string& name,
                                                     const proto::Preconditions& preconditions, MutationGuard guard) {
  proto::Link::Request request;
  request.set_directory_id(directory);
  request.set_name(name);
  request.set_inode_id(inode);
  *request.mutable_preconditions() = preconditions;
  const auto change = record_entry_change(directory, inode);
  const MetadataCache::Bypass bypass(cache_, directory, name);
  DCFS_CO_ASSIGN_OR_RETURN(const auto response, co_await sessions_.get_session(directory).mutate<proto::Link>(
                                                    std::move(request), kOperationTimeout, std::move(guard)));
  cache_.apply_changes(response.changes(), make_entry_update(directory, name, inode));
  if (!response.has_inode()) co_return find_changed_attributes(response.changes(), inode);
  // Those in the response may be older than a commit of ours. The link exists even if newer ones cannot be read.
  const Result<proto::Attributes> current = co_await get_attributes(inode);
  co_return current.is_ok() ? *current : response.inode();
}

Task<Status> MetadataClient::remove(InodeId directory, const std::string& name, bool is_directory,
                                    const proto::Preconditions& preconditions, MutationGuard guard) {
  proto::Remove::Request request;
  request.set_directory_id(directory);
  request.set_name(name);
  request.set_is_directory(is_directory);
  *request.mutable_preconditions() = preconditions;
  const auto change = record_entry_change(directory, cache_.find_entry(directory, name));
  const MetadataCache::Bypass bypass(cache_, directory, name);
  DCFS_CO_ASSIGN_OR_RETURN(const auto response, co_await sessions_.get_session(directory).mutate<proto::Remove>(
                                                    std::move(request), kOperationTimeout, std::move(guard)));
  cache_.apply_changes(response.changes(), make_entry_update(directory, name, 0));
  co_return Status();
}

Task<Status> MetadataClient::rename(const proto::Rename::Request& request, MutationGuard guard) {
  const InodeId source = request.source_directory_id();
  const InodeId target = request.target_directory_id();
  const auto source_change = record_entry_change(source, cache_.find_entry(source, request.source_name()));
  const auto target_change = record_entry_change(target, cache_.find_entry(target, request.target_name()));
  const MetadataCache::Bypass source_bypass(cache_, request.source_directory_id(), request.source_name());
  const MetadataCache::Bypass target_bypass(cache_, request.target_directory_id(), request.target_name());
  ShardSession& session = sessions_.get_session(request.source_directory_id());
  DCFS_CO_ASSIGN_OR_RETURN(const auto response,
                           co_await session.mutate<proto::Rename>(request, kOperationTimeout, std::move(guard)));
  cache_.apply_changes(response.changes(), [&](InodeId inode, InodeContents& contents) {
    if (inode == request.source_directory_id()) contents.set_entry(request.source_name(), response.source_inode_id());
    if (inode == request.target_directory_id()) contents.set_entry(request.target_name(), response.target_inode_id());
  });
  co_return Status();
}

Task<Result<MetadataClient::ChangedInode>> MetadataClient::set_attributes(const proto::SetAttributes::Request& request,
                                                                          MutationGuard guard) {
  const MetadataCache::Bypass bypass(cache_, request.inode_id());
  ShardSession& session = sessions_.get_session(request.inode_id());
  DCFS_CO_ASSIGN_OR_RETURN(const auto response,
                           co_await session.mutate<proto::SetAttributes>(request, kOperationTimeout, std::move(guard)));
  cache_.apply_changes(response.changes(), [&](InodeId, InodeContents& contents) {
    if (request.has_size() || request.has_punch_hole()) contents = {};
  });
  DCFS_CO_ASSIGN_OR_RETURN(auto attributes, find_changed_attributes(response.changes(), request.inode_id()));
  co_return ChangedInode{std::move(attributes), response.is_size_watched()};
}

Task<Result<proto::AcquireWriteLease::Response>> MetadataClient::acquire_write_lease(
    InodeId inode, Range range, proto::AcquireWriteLease::Purpose purpose, bool checks_execution) {
  proto::AcquireWriteLease::Request request;
  request.set_purpose(purpose);
  request.set_checks_execution(checks_execution);
  request.set_inode_id(inode);
  *request.mutable_range() = range.to_proto();
  const MetadataCache::Request pending(cache_, inode);
  DCFS_CO_ASSIGN_OR_RETURN(auto response, co_await pending.get_session().mutate<proto::AcquireWriteLease>(request));
  cache_.record_version(response.inode().attributes());
  cache_.insert(pending, response.inode());
  // The release of this lease ends that of the file's creation too, whose response may still be on its way.
  cache_.record_recall(inode, response.write_lease());
  co_return response;
}

bool MetadataClient::try_queue_release(InodeId inode, const proto::LeaseOrder& order) {
  if (!cache_.has_lease_after(inode, order)) return false;
  proto::Recall release;
  release.set_inode_id(inode);
  *release.mutable_order() = order;
  *release.mutable_write_range() = kWholeFile.to_proto();
  sessions_.get_session(inode).release_lease(std::move(release), kMaxReleaseDelay);
  return true;
}

Task<Result<proto::Changes>> MetadataClient::commit(proto::Commit::Request request,
                                                    std::weak_ptr<AttributeChange> change) {
  ShardSession& session = sessions_.get_session(request.inode_id());
  const Semaphore::Permit permit = co_await session.admit_commit();
  std::optional<MetadataCache::Bypass> bypass;
  if (const auto included = change.lock(); included && session.has_feature(features::kAttributeChangeInCommit)) {
    bypass.emplace(cache_, request.inode_id());
    *request.mutable_attribute_change() = included->request;
    *request.mutable_attribute_change()->mutable_header()->mutable_deadline() =
        session.make_fixed_deadline(included->guard);
  }
  DCFS_CO_ASSIGN_OR_RETURN(const auto response, co_await session.mutate<proto::Commit>(request, kNoTimeout));
  session.observe_term(response.term());
  cache_.apply_changes(response.changes(),
                       [&](InodeId, InodeContents& contents) { assign_extents(contents.extents, request.extents()); });
  if (const auto included = change.lock(); included && response.is_attribute_change_applied()) {
    DCFS_CO_ASSIGN_OR_RETURN(included->result, find_changed_attributes(response.changes(), request.inode_id()));
  }
  co_return response.changes();
}

Task<Result<proto::GetExtendedAttributes::Response>> MetadataClient::get_extended_attributes(
    InodeId inode, std::optional<std::string> name) {
  // The kernel asks for security attributes on every write, and most inodes have none.
  const auto* cached = cache_.find(inode);
  if (cached != nullptr && cached->attributes.extended_attribute_count() == 0) {
    co_return proto::GetExtendedAttributes::Response();
  }
  proto::GetExtendedAttributes::Request request;
  request.set_inode_id(inode);
  if (name) request.set_name(std::move(*name));
  co_return co_await sessions_.get_session(inode).query<proto::GetExtendedAttributes>(std::move(request));
}

Task<Status> MetadataClient::set_extended_attribute(const proto::SetExtendedAttribute::Request& request,
                                                    MutationGuard guard) {
  const MetadataCache::Bypass bypass(cache_, request.inode_id());
  ShardSession& session = sessions_.get_session(request.inode_id());
  DCFS_CO_ASSIGN_OR_RETURN(const auto response, co_await session.mutate<proto::SetExtendedAttribute>(
                                                    request, kOperationTimeout, std::move(guard)));
  cache_.apply_changes(response.changes());
  co_return Status();
}

}  // namespace dcfs::client
