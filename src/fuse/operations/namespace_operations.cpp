#include "fuse/operations/namespace_operations.h"

#include <sys/xattr.h>
#include <unistd.h>

#include <cstdio>

#include "cluster/files/ownership.h"
#include "common/inode_number.h"
#include "fuse/coherence/calls/call_classifier.h"
#include "fuse/coherence/calls/caller.h"
#include "fuse/operations/authorizer.h"
#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {

namespace {

// A `capacity` of 0 asks for the size.
void reply_with_attribute_value(Request& request, std::string_view value, size_t capacity) {
  if (capacity == 0) {
    fuse_reply_xattr(request.release(), value.size());
  } else if (value.size() > capacity) {
    request.reply_errno(ERANGE);
  } else {
    request.reply_bytes(value);
  }
}

// The "system" namespace holds access control lists, which nothing would enforce. Version 0.1.0 stored any other name,
// so those can be read and removed.
Status check_attribute_name(std::string_view name, bool is_stored) {
  if (!is_stored && !name.starts_with("system.")) return {};
  for (const std::string_view prefix : {kUserNamespace, std::string_view("trusted."), std::string_view("security.")}) {
    if (name == prefix) return make_error(ErrorCode::kInvalidArgument, "name '{}' has only a namespace", name);
    if (name.starts_with(prefix)) return {};
  }
  return make_error(ErrorCode::kUnsupported, "extended attribute {} is not supported", name);
}

}  // namespace

NewInode make_new_inode(const Request& request, mode_t mode) {
  NewInode inode;
  inode.mode = mode;
  inode.user_id = request.get_caller().uid;
  inode.group_id = request.get_caller().gid;
  return inode;
}

Task<> NamespaceOperations::reply_with_entry(Request& request, DirectoryNodes::Location location,
                                             proto::Attributes attributes, DirectoryNodes::Lookup lookup) {
  NodeId node = attributes.inode_id();
  if (link_removals_.find_required_count(attributes, request.get_caller().pid)) {
    co_await state_.notifier.discard_attribute_replies(node);
  }
  std::optional<uint64_t> raised_size;
  if (!is_own_thread(request.get_caller().pid)) {
    co_await state_.ownerships.update(node, attributes);
    co_await state_.pages.prepare_entry_reply(attributes);
    raised_size = co_await state_.sizes.increase_kernel_size(node);
  }
  Duration timeout{};
  if (S_ISDIR(attributes.mode())) {
    lookup.required_node = state_.nested_mounts.find_protected_node(node);
    state_.nested_mounts.record_reply(lookup.thread);
    // The creation of an entry can sleep before it starts the timeout.
    const bool has_entry = nodes_.find_node(location) == node;
    node = nodes_.add_reference(node, location, lookup);
    if (has_entry) timeout = state_.directory_timeouts.grant_entry_timeout(location, node, lookup.thread);
  } else {
    state_.file_locations.set_inode(location, node);
  }
  reply_with_node(request, node, std::move(attributes), raised_size, timeout);
}

void NamespaceOperations::reply_with_node(Request& request, NodeId node, proto::Attributes attributes,
                                          std::optional<uint64_t> raised_size, Duration timeout) {
  state_.add_reference(node, attributes, request.get_caller().pid, raised_size);
  if (!request.reply_entry(attributes, node, timeout)) state_.remove_references(node, 1);
}

Task<Status> NamespaceOperations::look_up_internal_name(Request& request, InodeId inode) {
  DCFS_CO_ASSIGN_OR_RETURN(proto::Attributes attributes,
                           co_await file_system_.get_attributes(inode, RemoteWrites::kIgnored));
  if (const auto count = link_removals_.find_required_count(attributes, request.get_caller().pid))
    attributes.set_link_count(*count);
  reply_with_node(request, inode, std::move(attributes));
  co_return {};
}

Task<Status> NamespaceOperations::lookup(Request& request, NodeId directory, std::string name) {
  DirectoryTimeouts& timeouts = state_.directory_timeouts;
  timeouts.record_request(request.get_caller().pid);
  if (const auto inode = InodeOpener::parse_internal_name(name); inode && is_own_thread(request.get_caller().pid))
    co_return co_await look_up_internal_name(request, *inode);
  const DirectoryNodes::Location location{directory, std::move(name)};
  const uint64_t arrival_tick = state_.anonymous_lookups.get_tick_count();
  const Status access = co_await Authorizer(file_system_, state_, request).check_access(directory, X_OK);
  Result<proto::Attributes> attributes = proto::Attributes();
  if (!access.is_ok()) {
    attributes = access;
  } else if (const InodeId moved = state_.nested_mounts.resolve_temporary_name(location, request.get_caller().pid)) {
    attributes = co_await file_system_.get_attributes(moved);
  } else {
    // The kernel asks again before it reports any attribute, and other clients buffer no change of the ownership.
    attributes = co_await file_system_.lookup(nodes_.get_inode(directory), location.name, RemoteWrites::kIgnored);
  }
  const InodeId inode = attributes.is_ok() ? attributes->inode_id() : 0;
  const Result<InodeId> found = attributes.is_ok() ? Result<InodeId>(inode) : attributes.get_status();
  if (const int error_number = co_await state_.nested_mounts.check_lookup(location, found, request.get_caller().pid)) {
    // umount(2) can reach the mount on a renamed file only through its old name.
    const InodeId covered_file = state_.nested_mounts.find_covered_file(location);
    if (covered_file != 0 && co_await is_in_unmount(request.get_caller().pid, inspection_workers_))
      co_return co_await look_up_internal_name(request, covered_file);
    request.reply_errno(error_number);
    co_return attributes.get_status();
  }
  DCFS_CO_RETURN_IF_ERROR(access);
  const auto source = state_.renames.record_lookup(request.get_caller().pid, location, inode);
  link_removals_.record_lookup(request.get_caller().pid, attributes);
  DCFS_CO_RETURN_IF_ERROR(attributes);
  if (S_ISDIR(attributes->mode())) timeouts.record_lookup(location, inode);
  if (!timeouts.may_have_skipped_requests(state_.renames.get_start_time(request.get_caller().pid))) {
    if (source)
      co_return co_await reply_with_rename_target(request, source->location, location, *attributes,
                                                  /*is_certain=*/true);
  } else if (const auto possible_source =
                 co_await find_possible_source(request.get_caller().pid, source, location, inode)) {
    co_return co_await reply_with_rename_target(request, *possible_source, location, *attributes, /*is_certain=*/false);
  }
  if (request.get_caller().pid == 0) {
    DCFS_CO_ASSIGN_OR_RETURN(const bool may_be_target,
                             co_await may_complete_anonymous_rename(location, *attributes, arrival_tick));
    if (may_be_target) co_return co_await reply_to_anonymous_target(request, location, *attributes);
    state_.anonymous_lookups.record_lookup(inode, location);
  }
  DirectoryNodes::Lookup lookup{.thread = request.get_caller().pid};
  if (S_ISDIR(attributes->mode()) && nodes_.may_need_move(attributes->inode_id(), directory)) {
    lookup = co_await inspect_lookup(lookup.thread, location.name, inspection_workers_);
  }
  co_await reply_with_entry(request, location, *attributes, lookup);
  co_return {};
}

// `previous` can be from an earlier call, and a rename sends no LOOKUP for a source with a timeout.
Task<std::optional<DirectoryNodes::Location>> NamespaceOperations::find_possible_source(
    pid_t thread, std::optional<RenameDetector::Source> previous, const DirectoryNodes::Location& target,
    InodeId inode) {
  std::set<DirectoryNodes::Location> sources = state_.directory_timeouts.list_old_locations(inode);
  if (previous) sources.insert(previous->location);
  sources.erase(target);
  if (sources.empty() || thread == 0 || is_own_thread(thread)) co_return std::nullopt;
  for (const DirectoryNodes::Location& source : sources) {
    if (co_await may_be_renaming(thread, source.name, target.name, inspection_workers_)) co_return source;
  }
  state_.renames.discard_source(thread);
  co_return std::nullopt;
}

Task<Status> NamespaceOperations::restart_path_walk(Request& request, DirectoryNodes::Location location) {
  co_await state_.directory_timeouts.suspend_until_expired();
  const Status error = make_error(ErrorCode::kStaleInode, "entry {} may be the target of a rename", location.name);
  if (const int error_number = co_await state_.nested_mounts.check_lookup(location, error, request.get_caller().pid))
    request.reply_errno(error_number);
  co_return error;
}

// An error or an alias makes the kernel send the rename, which the shard decides atomically.
Task<Status> NamespaceOperations::reply_with_rename_target(Request& request, DirectoryNodes::Location source,
                                                           DirectoryNodes::Location target,
                                                           proto::Attributes attributes, bool is_certain) {
  // If the source is gone, a target would turn ENOENT into EEXIST. Callers without an id may be two different threads.
  if (is_certain && request.get_caller().pid != 0) {
    DCFS_CO_RETURN_IF_ERROR(
        co_await file_system_.lookup(nodes_.get_inode(source.parent), source.name, RemoteWrites::kIgnored));
  }
  if (!S_ISDIR(attributes.mode()) && attributes.link_count() > 1) {
    // This rename changes nothing, and succeeds only while both names are links of the inode.
    proto::Rename::Request check = make_rename(source, target);
    check.mutable_preconditions()->set_source_inode_id(attributes.inode_id());
    check.mutable_preconditions()->set_target_inode_id(attributes.inode_id());
    if ((co_await file_system_.rename(std::move(check))).is_ok()) {
      if (request.get_caller().pid == 0) state_.anonymous_lookups.record_lookup(attributes.inode_id(), target);
      co_await reply_with_entry(request, target, attributes, {request.get_caller().pid});
      co_return {};
    }
  }
  if (!is_certain) co_return co_await restart_path_walk(request, target);
  reply_with_alias(request, target, std::move(attributes));
  co_return {};
}

void NamespaceOperations::reply_with_alias(Request& request, const DirectoryNodes::Location& location,
                                           proto::Attributes attributes) {
  nodes_.record_replacement(location);
  const NodeId alias = nodes_.add_private_alias(attributes.inode_id());
  reply_with_node(request, alias, std::move(attributes));
}

InodeId NamespaceOperations::find_kernel_inode(const DirectoryNodes::Location& location) const {
  const NodeId directory = nodes_.find_node(location);
  return directory != 0 ? nodes_.get_inode(directory) : state_.file_locations.find_inode(location);
}

Task<Result<bool>> NamespaceOperations::may_complete_anonymous_rename(DirectoryNodes::Location target,
                                                                      proto::Attributes attributes,
                                                                      uint64_t arrival_tick) {
  const InodeId inode = attributes.inode_id();
  // Any other reply would unmount a file system.
  if (state_.nested_mounts.find_covered_file(target) != 0 || state_.nested_mounts.find_protected_node(inode) != 0)
    co_return false;
  for (const DirectoryNodes::Location& source : state_.anonymous_lookups.list_sources(inode, target, arrival_tick)) {
    // During a rename, the kernel itself refuses to move the entry of a directory to another parent.
    if (S_ISDIR(attributes.mode()) && source.parent != target.parent) continue;
    if (!nodes_.contains(source.parent)) continue;
    const auto found =
        co_await file_system_.lookup(nodes_.get_inode(source.parent), source.name, RemoteWrites::kIgnored);
    if (found.get_status().to_errno() == EIO) co_return found.get_status();
    if (!found.is_ok() || found->inode_id() != inode) co_return true;
  }
  co_return false;
}

Task<Status> NamespaceOperations::reply_to_anonymous_target(Request& request, DirectoryNodes::Location target,
                                                            proto::Attributes attributes) {
  if (S_ISREG(attributes.mode()) || S_ISLNK(attributes.mode())) {
    reply_with_alias(request, target, std::move(attributes));
    co_return {};
  }
  // An alias would be another directory or FIFO to its users. A LOOKUP of a name without an entry holds the lock of its
  // directory, so it belongs to the rename, or that has ended.
  if (find_kernel_inode(target) == 0) state_.anonymous_lookups.erase_inode(attributes.inode_id());
  nodes_.record_replacement(target);
  state_.file_locations.set_inode(target, 0);
  co_return co_await restart_path_walk(request, target);
}

Task<Status> NamespaceOperations::get_attributes(Request& request, NodeId node, fuse_file_info file) {
  DirectoryTimeouts& timeouts = state_.directory_timeouts;
  timeouts.record_request(request.get_caller().pid);
  // Walks that use the timeout skip prepare_walk(), so that must have seen the same version.
  const uint64_t cacheable_version = timeouts.find_cacheable_version(node);
  nodes_.record_use(node, request.get_caller().pid);
  if (nodes_.contains(node)) co_await state_.nested_mounts.prepare_walk(node, request.get_caller().pid);
  const InodeId inode = nodes_.get_inode(node);
  state_.renames.start_sequence(request.get_caller().pid, get_time());
  if (node != inode && nodes_.find_location(node) == DirectoryNodes::Location()) {
    // The kernel has created the entry of this alias under the lock of its directory.
    state_.anonymous_lookups.erase_inode(inode);
  } else if (request.get_caller().pid == 0 &&
             state_.openers->lower_bound({inode, 0}) == state_.openers->lower_bound({inode + 1, 0})) {
    state_.anonymous_lookups.record_attribute_read(inode);  // That of an open file needs no lookup.
  }
  // KernelNotifier asks only for the known size or the ownership, and other clients wait for it.
  const bool is_notifier =
      (state_.sizes.get_size(inode) || state_.ownerships.is_updating(node)) && is_own_thread(request.get_caller().pid);
  Result<proto::Attributes> result =
      co_await file_system_.get_attributes(inode, is_notifier ? RemoteWrites::kIgnored : RemoteWrites::kIncluded);
  // Only an open regular file delays the purge of its inode. A FIFO, a directory or O_PATH needs no more than this.
  if (result.get_code() == ErrorCode::kStaleInode && !state_.sizes.get_size(inode)) {
    if (auto removed = state_.ownerships.find_as_removed(node)) result = *std::move(removed);
  }
  DCFS_CO_ASSIGN_OR_RETURN(proto::Attributes attributes, std::move(result));
  DCFS_CO_RETURN_IF_ERROR(
      co_await Authorizer(file_system_, state_, request).check_permission_call(attributes, inspection_workers_));
  // A larger size that is announced during the request may be that of writes that were lost before it began.
  const uint64_t confirmed_size = attributes.size();
  if (S_ISDIR(attributes.mode())) co_await timeouts.wait_for_outdated_entries(node, attributes);
  if (const auto count = link_removals_.find_required_count(attributes, request.get_caller().pid)) {
    // These need the size in the kernel, and show no count. stat(2) takes that even from a discarded reply.
    if (is_notifier || (file.fh != 0 && state_.sizes.may_need_lowering(inode))) {
      attributes.set_link_count(*count);
    } else {
      co_await state_.notifier.discard_attribute_replies(inode);
    }
  }
  if (!is_notifier) co_await state_.ownerships.update(node, attributes);
  // Another time would make the kernel drop the pages.
  if (const auto cached = is_notifier ? state_.ownerships.find_as_removed(node) : std::nullopt) {
    attributes.set_modification_time_ns(cached->modification_time_ns());
  }
  // SEEK_END and cached reads use the kernel's size instead of that in the reply.
  if (file.fh != 0 && confirmed_size < state_.sizes.get_size(inode)) co_await file_system_.correct_known_size(inode);
  if (file.fh != 0 && state_.sizes.may_need_lowering(inode)) co_await state_.sizes.update(inode);
  co_await (is_notifier ? state_.pages.prepare_entry_reply(attributes) : state_.pages.prepare_attribute_reply(inode));
  // Each attempt makes the kernel discard this reply, and SEEK_END then uses the cached size. It excludes writes.
  if (file.fh != 0) co_await state_.sizes.wait_for_lowering(inode);
  // A read from the page cache sends no other request.
  if (file.fh != 0) DCFS_CO_RETURN_IF_ERROR(file_system_.check_readable(file.fh));
  // The caller gets the size even if the kernel discards the reply, and may then touch a mapping up to it.
  std::optional<uint64_t> raised_size;
  if (state_.pages.may_cache_reads(file.fh)) {
    DCFS_CO_ASSIGN_OR_RETURN(
        raised_size, co_await state_.pages.get_cached_reads().begin_call(inode, file.fh, request.get_caller().pid));
  } else if (!is_notifier) {
    raised_size = co_await state_.sizes.increase_kernel_size(inode, /*precedes_reply=*/true);
  }
  if (file.fh != 0) state_.sizes.record_page_reader(inode, request.get_caller().pid);
  if (node == inode) state_.sizes.prepare_reply(attributes, request.get_caller().pid, raised_size);
  const bool has_earlier_size = state_.sizes.get_target_size(inode) != state_.sizes.get_size(inode);
  if (!is_notifier && file.fh == 0 && (confirmed_size < attributes.size() || has_earlier_size)) {
    state_.pages.discard_attribute_reply(inode);
    attributes.set_size(confirmed_size);
  }
  state_.ownerships.record_reply(node, attributes);
  const bool is_cacheable = cacheable_version == attributes.version() && !state_.nested_mounts.needs_each_walk(node);
  request.reply_attributes(
      attributes,
      is_cacheable ? timeouts.grant_attribute_timeout(node, cacheable_version, request.get_caller().pid) : 0s);
  co_return {};
}

Task<Status> NamespaceOperations::set_attributes(Request& request, NodeId node, struct stat values, int field_mask,
                                                 fuse_file_info file) {
  const auto get_time_value = [&](const timespec& time, int now_flag) {
    return field_mask & now_flag ? Executor::get_current().get_wall_time() : convert_to_nanoseconds(time);
  };
  const InodeId inode = nodes_.get_inode(node);
  const std::shared_ptr<void> page_block =
      field_mask & FUSE_SET_ATTR_SIZE ? state_.truncations.begin_request(inode, request.get_caller().pid) : nullptr;
  const bool truncates_through_handle = field_mask == FUSE_SET_ATTR_SIZE && file.fh != 0;
  const Result<bool> must_keep_size = co_await state_.truncation_guard.check_attribute_change(
      inode, request.get_caller().pid, truncates_through_handle,
      truncates_through_handle && state_.sizes.get_append_offsets(inode).contains(values.st_size), inspection_workers_);
  if (!must_keep_size.is_ok()) {
    co_await state_.sizes.record_failed_write(inode);
    co_return must_keep_size.get_status();
  }
  if (*must_keep_size) co_return co_await confirm_size(request, inode, values.st_size);
  proto::SetAttributes::Request changes;
  changes.set_inode_id(inode);
  if (field_mask & FUSE_SET_ATTR_MODE) changes.set_permissions(values.st_mode & ALLPERMS);
  if (field_mask & FUSE_SET_ATTR_UID) changes.set_user_id(values.st_uid);
  if (field_mask & FUSE_SET_ATTR_GID) changes.set_group_id(values.st_gid);
  if (field_mask & FUSE_SET_ATTR_SIZE) changes.set_size(values.st_size);
  if (field_mask & FUSE_SET_ATTR_ATIME)
    changes.set_access_time_ns(get_time_value(values.st_atim, FUSE_SET_ATTR_ATIME_NOW));
  if (field_mask & FUSE_SET_ATTR_MTIME)
    changes.set_modification_time_ns(get_time_value(values.st_mtim, FUSE_SET_ATTR_MTIME_NOW));
  state_.split_io_tracker.end_call(inode, request.get_caller().pid);
  if (changes.has_size() && node != inode) co_return make_error(ErrorCode::kStaleInode, "node {:#x} is an alias", node);
  state_.sizes.record_locking_request(node);
  const auto exclusive_request = state_.split_io_tracker.record_exclusive_request(node, request.get_caller().pid);
  if (changes.has_modification_time_ns() && !changes.has_size()) {
    // A later write-back of earlier stores would replace the time.
    const auto inode_lock = state_.pages.record_locking_request(inode);
    co_await state_.pages.write_back_stores(inode);
  }
  Authorizer authorizer(file_system_, state_, request);
  Result<proto::Attributes> result = proto::Attributes();
  do {
    proto::SetAttributes::Request authorized = changes;
    DCFS_CO_RETURN_IF_ERROR(co_await authorizer.check_changes(node, authorized, field_mask, file.fh != 0));
    result =
        co_await (changes.has_size() ? state_.truncations.truncate(authorized, make_caller(request, state_, file.fh))
                                     : file_system_.set_attributes(authorized, make_caller(request, state_)));
  } while (authorizer.should_repeat(result.get_status()));
  DCFS_CO_RETURN_IF_ERROR(result);
  co_await reply_with_changed_attributes(request, node, *std::move(result));
  co_return {};
}

Task<Status> NamespaceOperations::confirm_size(Request& request, InodeId inode, uint64_t size) {
  DCFS_CO_ASSIGN_OR_RETURN(proto::Attributes attributes,
                           co_await file_system_.get_attributes(inode, RemoteWrites::kIgnored));
  DCFS_CO_RETURN_IF_ERROR(co_await file_system_.renew_size_watch(inode));
  if (state_.sizes.get_size(inode) == size) {
    co_await reply_with_changed_attributes(request, inode, std::move(attributes));
    co_return {};
  }
  // The kernel has locked the inode, so no call that has read an earlier size remains.
  co_await state_.sizes.record_failed_write(inode, /*end=*/UINT64_MAX);
  co_return make_error(ErrorCode::kIoError,
                       "cannot tell whether thread {} has requested the truncation of inode {} to {} bytes, or the "
                       "kernel has after a failed write",
                       request.get_caller().pid, to_inode_number(inode), size);
}

Task<> NamespaceOperations::reply_with_changed_attributes(Request& request, NodeId node, proto::Attributes attributes) {
  const InodeId inode = attributes.inode_id();
  co_await state_.sizes.wait_for_notifications(inode);
  if (node == inode) co_await state_.sizes.prepare_unconditional_reply(attributes, request.get_caller().pid);
  state_.sizes.record_unversioned_reply(node, request.get_caller().pid, /*holds_inode_lock=*/true);
  state_.ownerships.record_unconditional_reply(node, attributes);
  request.reply_attributes(attributes);
}

Task<Status> NamespaceOperations::read_symlink(Request& request, NodeId node) {
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                           co_await file_system_.get_attributes(nodes_.get_inode(node)));
  request.reply_bytes(attributes.symlink_target());
  co_return {};
}

Task<Status> NamespaceOperations::get_statistics(Request& request, NodeId node) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto statistics, co_await file_system_.get_statistics(nodes_.get_inode(node)));
  fuse_reply_statfs(request.release(), &statistics);
  co_return {};
}

Task<Status> NamespaceOperations::create_node(Request& request, NodeId directory, std::string name, mode_t mode,
                                              dev_t device) {
  NewInode inode = make_new_inode(request, mode);
  inode.device_number = device;
  return create_inode(request, directory, std::move(name), std::move(inode));
}

Task<Status> NamespaceOperations::create_directory(Request& request, NodeId directory, std::string name, mode_t mode) {
  return create_node(request, directory, std::move(name), S_IFDIR | mode, 0);
}

Task<Status> NamespaceOperations::create_symlink(Request& request, std::string target, NodeId directory,
                                                 std::string name) {
  NewInode inode = make_new_inode(request, S_IFLNK | ACCESSPERMS);
  inode.symlink_target = std::move(target);
  return create_inode(request, directory, std::move(name), std::move(inode));
}

Task<Status> NamespaceOperations::create_inode(Request& request, NodeId directory, std::string name, NewInode inode) {
  for (Authorizer authorizer(file_system_, state_, request);;) {
    DCFS_CO_RETURN_IF_ERROR(co_await authorizer.check_access(directory, W_OK | X_OK));
    inode.preconditions = authorizer.get_preconditions();
    const auto attributes =
        co_await file_system_.create_inode(nodes_.get_inode(directory), name, inode, make_caller(request, state_));
    if (authorizer.should_repeat(attributes.get_status())) continue;
    if (attributes.is_ok())
      co_await reply_with_entry(request, {directory, name}, *attributes, {request.get_caller().pid});
    co_return attributes.get_status();
  }
}

Task<Status> NamespaceOperations::create_link(Request& request, NodeId node, NodeId directory, std::string name) {
  state_.renames.start_sequence(request.get_caller().pid, get_time());
  for (Authorizer authorizer(file_system_, state_, request);;) {
    DCFS_CO_RETURN_IF_ERROR(co_await authorizer.check_access(directory, W_OK | X_OK));
    DCFS_CO_RETURN_IF_ERROR(co_await authorizer.check_link_source(node));
    auto attributes = co_await file_system_.link(nodes_.get_inode(node), nodes_.get_inode(directory), name,
                                                 authorizer.get_preconditions(), make_caller(request, state_));
    if (authorizer.should_repeat(attributes.get_status())) continue;
    DCFS_CO_RETURN_IF_ERROR(attributes);
    co_await state_.pages.prepare_unversioned_reply(*attributes);
    state_.sizes.record_unversioned_reply(attributes->inode_id(), request.get_caller().pid, /*holds_inode_lock=*/false);
    reply_with_node(request, attributes->inode_id(), *attributes);
    co_return {};
  }
}

Task<Status> NamespaceOperations::remove_file(Request& request, NodeId directory, std::string name) {
  return remove_entry(request, directory, std::move(name), /*is_directory=*/false);
}

Task<Status> NamespaceOperations::remove_directory(Request& request, NodeId directory, std::string name) {
  return remove_entry(request, directory, std::move(name), /*is_directory=*/true);
}

Task<Status> NamespaceOperations::remove_entry(Request& request, NodeId directory, std::string name,
                                               bool is_directory) {
  std::shared_ptr<void> removal;
  if (!is_directory) {
    DCFS_CO_ASSIGN_OR_RETURN(removal, co_await link_removals_.begin_removal(request.get_caller().pid));
  }
  for (Authorizer authorizer(file_system_, state_, request);;) {
    DCFS_CO_RETURN_IF_ERROR(co_await authorizer.check_removal(directory, name));
    const Status status = co_await file_system_.remove(nodes_.get_inode(directory), name, is_directory,
                                                       authorizer.get_preconditions(), make_caller(request, state_));
    if (status.is_ok()) {
      state_.anonymous_lookups.erase_inode(find_kernel_inode({directory, name}));
      state_.file_locations.set_inode({directory, name}, 0);
    }
    if (status.is_ok() && is_directory) {
      nodes_.record_replacement({directory, name});
      state_.directory_timeouts.record_removal({directory, name}, request.get_caller().pid);
    }
    if (!authorizer.should_repeat(status)) co_return status;
  }
}

proto::Rename::Request NamespaceOperations::make_rename(const DirectoryNodes::Location& source,
                                                        const DirectoryNodes::Location& target) const {
  proto::Rename::Request rename;
  rename.set_source_directory_id(nodes_.get_inode(source.parent));
  rename.set_source_name(source.name);
  rename.set_target_directory_id(nodes_.get_inode(target.parent));
  rename.set_target_name(target.name);
  return rename;
}

Task<Status> NamespaceOperations::rename(Request& request, NodeId source_directory, std::string source_name,
                                         NodeId target_directory, std::string target_name, unsigned flags) {
  if (flags & ~(RENAME_NOREPLACE | RENAME_EXCHANGE | RENAME_WHITEOUT)) {
    co_return make_error(ErrorCode::kInvalidArgument, "rename flags {:#x} are not supported", flags);
  }
  state_.renames.start_sequence(request.get_caller().pid, get_time());
  const DirectoryNodes::Location source{source_directory, source_name};
  const DirectoryNodes::Location target{target_directory, target_name};
  proto::Rename::Request rename = make_rename(source, target);
  rename.set_no_replace(flags & RENAME_NOREPLACE);
  rename.set_exchange(flags & RENAME_EXCHANGE);
  if (flags & RENAME_WHITEOUT) {
    rename.mutable_whiteout()->set_user_id(request.get_caller().uid);
    rename.mutable_whiteout()->set_group_id(request.get_caller().gid);
  }
  std::shared_ptr<void> removal;
  if (!rename.exchange()) {
    DCFS_CO_ASSIGN_OR_RETURN(removal, co_await link_removals_.begin_removal(request.get_caller().pid));
  }
  for (Authorizer authorizer(file_system_, state_, request);;) {
    DCFS_CO_RETURN_IF_ERROR(co_await authorizer.check_rename(source, target, rename.exchange()));
    *rename.mutable_preconditions() = authorizer.get_preconditions();
    const Status status = co_await file_system_.rename(rename, make_caller(request, state_));
    if (status.is_ok()) {
      for (const DirectoryNodes::Location& location : {source, target})
        state_.anonymous_lookups.erase_inode(find_kernel_inode(location));
      nodes_.record_rename(source, target, rename.exchange(), request.get_caller().pid);
      state_.file_locations.record_rename(source, target, rename.exchange());
      state_.directory_timeouts.record_rename(source, target, rename.exchange(), request.get_caller().pid);
    }
    if (!authorizer.should_repeat(status)) co_return status;
  }
}

Task<Status> NamespaceOperations::get_extended_attribute(Request& request, NodeId node, std::string name,
                                                         size_t capacity) {
  DCFS_CO_RETURN_IF_ERROR(check_attribute_name(name, /*is_stored=*/false));
  DCFS_CO_RETURN_IF_ERROR(
      co_await Authorizer(file_system_, state_, request).check_extended_attribute(node, name, R_OK));
  state_.truncation_guard.record_attribute_read(nodes_.get_inode(node), request.get_caller().pid, name);
  const Result<std::string> value = co_await file_system_.get_extended_attribute(nodes_.get_inode(node), name);
  if (name == kCapabilitiesAttribute)
    co_await state_.truncations.prepare(nodes_.get_inode(node), request.get_caller().pid);
  DCFS_CO_RETURN_IF_ERROR(value);
  reply_with_attribute_value(request, *value, capacity);
  co_return {};
}

Task<Status> NamespaceOperations::list_extended_attributes(Request& request, NodeId node, size_t capacity) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto names, co_await file_system_.list_extended_attributes(nodes_.get_inode(node)));
  std::string list;
  for (const std::string& name : names) {
    if (request.get_caller().uid == 0 || !name.starts_with("trusted.")) list.append(name).push_back('\0');
  }
  reply_with_attribute_value(request, list, capacity);
  co_return {};
}

Task<Status> NamespaceOperations::set_extended_attribute(Request& request, NodeId node, std::string name,
                                                         std::optional<std::string> value, int flags) {
  DCFS_CO_RETURN_IF_ERROR(check_attribute_name(name, /*is_stored=*/value.has_value()));
  proto::SetExtendedAttribute::Request change;
  change.set_inode_id(nodes_.get_inode(node));
  change.set_name(std::move(name));
  if (value) change.set_value(*std::move(value));
  change.set_must_create(flags & XATTR_CREATE);
  change.set_must_replace(flags & XATTR_REPLACE);
  for (Authorizer authorizer(file_system_, state_, request);;) {
    DCFS_CO_RETURN_IF_ERROR(co_await authorizer.check_extended_attribute(node, change.name(), W_OK));
    *change.mutable_preconditions() = authorizer.get_preconditions();
    const Status status = co_await file_system_.set_extended_attribute(change, make_caller(request, state_));
    if (!authorizer.should_repeat(status)) co_return status;
  }
}

Task<Status> NamespaceOperations::remove_extended_attribute(Request& request, NodeId node, std::string name) {
  state_.split_io_tracker.record_inode_lock(node);
  const Status status = co_await set_extended_attribute(request, node, name, std::nullopt, XATTR_REPLACE);
  // Before a change of the file, the kernel reads that attribute and removes it. Another client can come in between.
  if (status.get_code() == ErrorCode::kNoAttribute && name == kCapabilitiesAttribute &&
      !co_await may_be_removing_attribute(request.get_caller().pid, inspection_workers_)) {
    co_return Status();
  }
  co_return status;
}

}  // namespace dcfs::fuse
