#include "fuse/coherence/names/nested_mounts.h"

#include "client/upgrade/restart_log.h"
#include "common/inode_number.h"
#include "common/log.h"
#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {
namespace {

// A thread that exits leaves its id behind.
constexpr size_t kMaxThreadCount = 65536;
// Concurrent renames can make the parents appear to form a cycle.
constexpr size_t kMaxPathLength = 4096;

// Maps the parent and the name of each entry to its node.
using LoggedEntries = std::map<std::pair<NodeId, std::string>, NodeId>;

Task<Result<std::string>> find_name(FileSystem& file_system, InodeId parent, InodeId inode) {
  for (std::string after_name;;) {
    DCFS_CO_ASSIGN_OR_RETURN(const DirectoryPage page, co_await file_system.read_directory(parent, after_name));
    for (const proto::ReadDirectory::Entry& entry : page.entries) {
      if (entry.inode_id() == inode) co_return entry.name();
      after_name = entry.name();
    }
    if (page.is_last) co_return make_error(ErrorCode::kNotFound, "inode {} has moved again", to_inode_number(inode));
  }
}

// Returns the path of `directory`, relative to `root`, or kNotFound if it is not below that.
Task<Result<std::filesystem::path>> find_path(FileSystem& file_system, InodeId root, InodeId directory) {
  std::filesystem::path path;
  while (directory != root && path.native().size() < kMaxPathLength) {
    DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes attributes, co_await file_system.get_attributes(directory));
    DCFS_CO_ASSIGN_OR_RETURN(const std::filesystem::path name,
                             co_await find_name(file_system, attributes.parent_id(), directory));
    path = path.empty() ? name : name / path;
    directory = attributes.parent_id();
  }
  co_return path;
}

Task<MountPointPaths> list_on_thread(KernelNotifier& notifier, MountPointPaths (*list_paths)(dev_t), dev_t device) {
  const auto paths = std::make_shared<MountPointPaths>();
  co_await notifier.run_function([paths, list_paths, device] { *paths = list_paths(device); });
  co_return std::move(*paths);
}

// Programs repeat a call after EINTR without a limit.
int reject_lookup(const NestedMounts::Location& location) {
  DCFS_LOG_WARNING(
      "a lookup of {:?} fails with ENOMEM, because another reply would unmount a file system at or below it",
      location.name);
  return ENOMEM;
}

}  // namespace

Task<> NestedMounts::prepare_walk(NodeId directory, pid_t thread) {
  pending_moves_.erase(thread);
  if (user_threads_.size() >= kMaxThreadCount) user_threads_.clear();
  user_threads_.insert(thread);
  if (table_watcher_.take_change()) {
    const MountPointPaths paths = co_await list_on_thread(notifier_, list_own_mount_points, mount_point_.get_device());
    if (std::exchange(own_mount_points_, paths) != paths) co_await refresh_entries();
  }
  if (entries_.empty()) co_return;
  // A relocation that is running can have missed the latest rename, so a second one may be necessary.
  for (int attempt = 0; attempt < 2; ++attempt) {
    if ((co_await list_moved_entries(directory)).empty() || is_own_thread(thread) || !co_await wait_for_relocation())
      break;
  }
  if (current_threads_.size() == kMaxThreadCount) current_threads_.clear();
  if (!vacated_entries_.empty()) current_threads_.insert(thread);
}

Task<int> NestedMounts::check_lookup(Location location, Result<InodeId> found, pid_t thread) {
  if (co_await would_uncover_file(location, found)) co_return reject_lookup(location);
  const InodeId inode = found.is_ok() ? *found : 0;
  const auto is_other_inode = [&](const Entries& entries) {
    return entries.contains(location) && nodes_.get_inode(entries.at(location)) != inode;
  };
  const NodeId cached_node = nodes_.find_node(location);
  const NodeId found_node = nodes_.get_shared_node(inode);
  bool may_move_entry = cached_node != found_node && nodes_.contains(found_node);
  if (!may_move_entry && cached_node != found_node && cached_node != 0)
    may_move_entry = !co_await is_removed(cached_node, found);
  for (const NodeId node : {cached_node, found_node}) {
    if (may_move_entry && nodes_.find_location(node) && !paths_.contains(node)) unchecked_nodes_.insert(node);
  }
  // No event reports the mounts in other namespaces.
  if (may_move_entry || is_other_inode(entries_) || pending_moves_.size() >= kMaxThreadCount)
    co_await refresh_entries();
  if (is_other_inode(entries_)) {
    if (co_await is_removed(entries_.at(location), found)) co_return 0;
    if ((found.is_ok() || found.get_code() == ErrorCode::kNotFound) && mount_point_.leads_to_mount()) {
      if (!is_own_thread(thread)) co_await wait_for_relocation();
      co_return EINTR;
    }
    co_return reject_lookup(location);
  }
  if (is_other_inode(vacated_entries_) && current_threads_.insert(thread).second) co_return EINTR;
  if (const NodeId node = find_protected_node(inode)) {
    unconfirmed_entries_[location] = node;
    if (std::exchange(entries_[location], node) != node) update_restart_record();
    pending_moves_[thread] = {location, node};
  }
  co_return 0;
}

Task<bool> NestedMounts::would_uncover_file(const Location& location, const Result<InodeId>& found) {
  const InodeId cached_file = files_.find_inode(location);
  if (cached_file == 0 || (found.is_ok() && *found == cached_file)) co_return false;
  if (!co_await is_removed(cached_file, found)) {
    co_await refresh_entries();
    if (covered_files_.contains(location)) co_return true;
  }
  if (files_.find_inode(location) == cached_file) files_.set_inode(location, 0);
  co_return false;
}

InodeId NestedMounts::find_covered_file(const Location& location) const {
  return covered_files_.contains(location) ? files_.find_inode(location) : 0;
}

void NestedMounts::record_reply(pid_t thread) {
  if (const auto move = pending_moves_.find(thread); move != pending_moves_.end()) move->second.has_reply = true;
}

NodeId NestedMounts::find_protected_node(InodeId directory) const {
  for (const auto& [node, path] : paths_) {
    if (nodes_.get_inode(node) == directory) return node;
  }
  return 0;
}

InodeId NestedMounts::resolve_temporary_name(const Location& location, pid_t thread) const {
  const auto entry = temporary_entries_.find(location);
  return entry != temporary_entries_.end() && is_own_thread(thread) ? nodes_.get_inode(entry->second) : 0;
}

Task<> NestedMounts::recover_entries() {
  const MountPointPaths paths = co_await list_on_thread(notifier_, list_all_mount_points, mount_point_.get_device());
  for (const std::filesystem::path& path : paths) co_await look_up_path(path);
  if (!paths.empty() || !entries_.empty()) co_await refresh_entries();
}

void NestedMounts::load_logged_entries() {
  for (const auto& record : file_system_.get_restart_log().list_entries(client::RestartRecord::kProtectedEntries)) {
    LoggedEntries entries;
    record.decode(entries);
    for (const auto& [location, node] : entries) entries_[{location.first, location.second}] = node;
  }
}

// A successor finds the other entries in the mount tables, but not those that a thread has taken before their move.
void NestedMounts::update_restart_record() {
  LoggedEntries logged_entries;
  for (const Entries* entries : {&entries_, &vacated_entries_}) {
    for (const auto& [location, node] : *entries) logged_entries.try_emplace({location.parent, location.name}, node);
  }
  file_system_.get_restart_log().put({client::RestartRecord::kProtectedEntries, {}}, logged_entries);
}

Task<MountPointPaths> NestedMounts::list_assumed_mount_points() {
  if (std::set<NodeId> nodes = std::exchange(unchecked_nodes_, {}); !nodes.empty()) {
    const auto is_hidden = std::make_shared<bool>(false);
    const auto threads = std::make_shared<std::unordered_set<pid_t>>(std::exchange(user_threads_, {}));
    co_await notifier_.run_function([is_hidden, threads, mount_point = mount_point_] {
      std::set<uint32_t> process_ids;
      std::erase_if(*threads, [&](pid_t thread) { return *process_ids.insert(get_process_id(thread)).first == 0; });
      process_ids.erase(::getpid());
      // After a lazy unmount, every mount is hidden and has lost its nested mounts.
      *is_hidden = mount_point.leads_to_mount() && has_hidden_mount(mount_point.get_device(), process_ids);
    });
    user_threads_.merge(*threads);
    // The next move of an earlier one is checked again.
    if (!*is_hidden || !is_relocating_) assumed_mount_points_.clear();
    if (*is_hidden) assumed_mount_points_.merge(nodes);
  }
  std::erase_if(assumed_mount_points_, [this](NodeId node) { return !nodes_.contains(node); });
  MountPointPaths paths;
  for (NodeId node : assumed_mount_points_) {
    std::filesystem::path path;
    for (auto location = nodes_.find_location(node); location && path.native().size() < kMaxPathLength;
         location = nodes_.find_location(node)) {
      path = path.empty() ? std::filesystem::path(location->name) : location->name / path;
      node = location->parent;
    }
    if (node == kRootNode) paths.insert(path);
  }
  co_return paths;
}

Task<> NestedMounts::refresh_entries() {
  const uint64_t earlier_refresh_count = started_refresh_count_;
  const Semaphore::Permit lock = co_await refresh_mutex_.acquire();
  if (last_finished_refresh_ > earlier_refresh_count) co_return;
  ++started_refresh_count_;
  std::erase_if(pending_moves_,
                [](const auto& move) { return move.second.has_reply && has_applied_reply(move.first); });
  const std::map<pid_t, PendingMove> earlier_moves = pending_moves_;
  unconfirmed_entries_.clear();
  MountPointPaths paths = co_await list_assumed_mount_points();
  paths.merge(co_await list_on_thread(notifier_, list_all_mount_points, mount_point_.get_device()));
  const Entries previous_entries = std::exchange(entries_, {});
  paths_.clear();
  covered_files_.clear();
  last_finished_refresh_ = started_refresh_count_;
  for (const std::filesystem::path& path : paths) {
    NodeId node = kRootNode;
    std::filesystem::path prefix;
    for (const std::filesystem::path& name : path) {
      const Location location{node, name};
      if (files_.find_inode(location) != 0) {
        covered_files_.insert(location);
        break;
      }
      node = nodes_.find_node(location);
      // The kernel can have failed to move the entry to the location of its last reply.
      if (node == 0 && previous_entries.contains(location)) node = previous_entries.at(location);
      if (node == 0) break;
      entries_[location] = node;
      paths_[node] = prefix /= name;
    }
  }
  for (const auto& [thread, move] : earlier_moves) {
    if (!move.has_reply || !entries_.contains(move.location)) {
      unconfirmed_entries_.emplace(move.location, move.node);
    } else if (pending_moves_.contains(thread) && !unconfirmed_entries_.contains(pending_moves_.at(thread).location)) {
      pending_moves_.erase(thread);
    }
  }
  for (const auto& [location, node] : unconfirmed_entries_) {
    if (paths_.contains(node)) entries_.emplace(location, node);
  }
  for (const auto& [location, node] : previous_entries) {
    if (!paths_.contains(node) || (entries_.contains(location) && entries_.at(location) == node)) continue;
    vacated_entries_[location] = node;
    current_threads_.clear();
  }
  std::erase_if(vacated_entries_, [this](const auto& entry) { return !paths_.contains(entry.second); });
  update_restart_record();
}

Task<NestedMounts::Entries> NestedMounts::list_moved_entries(std::optional<NodeId> parent) {
  const Entries candidates =
      parent ? Entries(entries_.lower_bound({*parent, ""}), entries_.lower_bound({*parent + 1, ""})) : entries_;
  Entries moved;
  for (const auto& [location, node] : candidates) {
    const auto found =
        co_await file_system_.lookup(nodes_.get_inode(location.parent), location.name, RemoteWrites::kIgnored);
    const bool is_outdated =
        found.is_ok() ? found->inode_id() != nodes_.get_inode(node) : found.get_code() == ErrorCode::kNotFound;
    if (is_outdated && !co_await is_removed(node)) moved[location] = node;
  }
  co_return moved;
}

// Linux also ends a mount whose mount point is removed in another namespace.
Task<bool> NestedMounts::is_removed(NodeId node) {
  const auto attributes = co_await file_system_.get_attributes(nodes_.get_inode(node));
  co_return attributes.is_ok() ? attributes->link_count() == 0 : attributes.get_code() == ErrorCode::kStaleInode;
}

Task<bool> NestedMounts::is_removed(NodeId node, const Result<InodeId>& found) {
  const bool has_answer =
      found.is_ok() || found.get_code() == ErrorCode::kNotFound || found.get_code() == ErrorCode::kStaleInode;
  co_return has_answer ? co_await is_removed(node) : false;
}

Task<bool> NestedMounts::wait_for_relocation() {
  if (!std::exchange(is_relocating_, true)) tasks_.spawn(relocate_entries());
  co_return co_await relocation_finished_.wait_until(get_time() + options_.relocation_timeout);
}

Task<> NestedMounts::relocate_entries() {
  co_await refresh_entries();
  const Entries moved = co_await list_moved_entries(std::nullopt);
  // The kernel never fails a move inside one parent. It also frees the names of directories that were exchanged.
  for (const auto& [location, node] : moved) {
    if (!paths_.contains(node)) continue;
    const std::string name = fmt::format(".dcfs-moved-{}", to_inode_number(nodes_.get_inode(node)));
    temporary_entries_[{location.parent, name}] = node;
    co_await look_up_path(paths_.at(node).parent_path() / name);
  }
  temporary_entries_.clear();
  co_await refresh_entries();
  for (const auto& [location, node] : moved) {
    const auto path = co_await find_path(file_system_, nodes_.get_inode(kRootNode), nodes_.get_inode(node));
    if (path.is_ok()) co_await look_up_path(*path);
  }
  co_await refresh_entries();
  is_relocating_ = false;
  relocation_finished_.notify_all();
}

// After a failure the entry stays protected, and the next walk through its parent starts another relocation.
Task<> NestedMounts::look_up_path(std::filesystem::path path) {
  return notifier_.run_function([mount_point = mount_point_, path = mount_point_.get_path() / path] {
    if (mount_point.leads_to_mount()) std::ignore = open_descriptor(path, O_PATH | O_NOFOLLOW);
  });
}

}  // namespace dcfs::fuse
