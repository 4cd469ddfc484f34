#include "fuse/coherence/names/directory_timeouts.h"

#include "client/metadata/metadata_client.h"
#include "cluster/files/ownership.h"
#include "fuse/coherence/names/kernel_ownerships.h"
#include "fuse/coherence/pages/page_cache.h"
#include "fuse/transport/notifications.h"

namespace dcfs::fuse {

DirectoryTimeouts::DirectoryTimeouts(FileSystem& file_system, int device, DirectoryNodes& nodes,
                                     KernelOwnerships& ownerships, PageCache& pages, DirectoryTimeoutOptions options)
    : file_system_(file_system),
      metadata_(file_system.get_metadata_client()),
      device_(device),
      nodes_(nodes),
      ownerships_(ownerships),
      pages_(pages),
      options_(options),
      replies_(file_system.get_restart_log()) {}

DirectoryTimeouts::~DirectoryTimeouts() {
  metadata_.set_change_handler({});
  handle_change(/*directory=*/0);
}

void DirectoryTimeouts::start(bool grants_attribute_timeouts) {
  inherited_grants_ = replies_.recover_replies();
  for (const auto& grant : inherited_grants_) invalidate_attributes(device_, grant->node);
  last_expiry_time_ = get_time();
  is_started_ = true;
  grants_attribute_timeouts_ = grants_attribute_timeouts;
  metadata_.set_change_handler(std::bind_front(&DirectoryTimeouts::handle_change, this));
  tasks_.spawn(erase_expired_grants_periodically());
}

uint64_t DirectoryTimeouts::find_cacheable_version(NodeId node) const {
  // The kernel lets root use whatever has a timeout.
  if (file_system_.squashes_root()) return 0;
  const InodeId inode = nodes_.get_inode(node);
  if (!is_started_ || (node != inode && node != kRootNode) || !nodes_.contains(node) || is_suspended()) return 0;
  return metadata_.find_leased_version(inode, get_time() + options_.min_remaining_lease_time);
}

// An outdated name needs both its entry and its parent's attributes. Each kind is granted only once the timeouts of the
// other have started, so one of the two ends within the lease even if this process never runs again.
Duration DirectoryTimeouts::grant_attribute_timeout(NodeId node, uint64_t version, pid_t thread) {
  if (!grants_attribute_timeouts_ || thread == 0 || version == 0 || find_cacheable_version(node) != version ||
      !inherited_grants_.empty())
    return 0s;
  Directory& directory = get_directory(node);
  for (const auto& entry : directory.entries) {
    if (!replies_.is_applied(*entry->grant)) return 0s;
    if (metadata_.find_leased_entry(nodes_.get_inode(node), entry->name) != entry->inode && !has_expired(*entry))
      return 0s;
  }
  if (directory.attribute_grants.empty()) pages_.set_directory_cached(node, true);
  directory.attribute_grants.push_back(replies_.add_reply(thread, node, options_.timeout));
  return options_.timeout;
}

Duration DirectoryTimeouts::grant_entry_timeout(const Location& location, NodeId node, pid_t thread) {
  // Only a LOOKUP repeats the check of the search permission if the kernel may have used another ownership.
  if (thread == 0 || find_cacheable_version(location.parent) == 0 ||
      metadata_.find_leased_entry(nodes_.get_inode(location.parent), location.name) != node ||
      !ownerships_.find_unambiguous_attributes(location.parent, /*may_overlap_update=*/true)) {
    return 0s;
  }
  Directory& directory = get_directory(location.parent);
  std::erase_if(directory.entries, [this](const auto& entry) { return has_expired(*entry); });
  if (directory.entries.size() >= options_.max_entry_count ||
      !std::ranges::all_of(directory.attribute_grants,
                           [this](const auto& grant) { return replies_.is_applied(*grant); })) {
    return 0s;
  }
  directory.entries.push_back(
      std::make_shared<Entry>(location.name, node, replies_.add_reply(thread, node, options_.timeout)));
  return options_.timeout;
}

Task<> DirectoryTimeouts::wait_for_outdated_entries(NodeId node, const proto::Attributes& attributes) {
  while (!inherited_grants_.empty()) {
    co_await sleep_for(options_.poll_interval);
    erase_expired_grants();
  }
  const auto directory = directories_.find(node);
  if (directory == directories_.end() || directory->second.entries.empty()) co_return;
  const auto cached = ownerships_.find_unambiguous_attributes(node, /*may_overlap_update=*/true);
  const bool is_ownership_current = cached && check_ownership(make_ownership(*cached), attributes).is_ok();
  TaskScope waits;
  for (const auto& entry : Entries(directory->second.entries)) {
    if (is_ownership_current && metadata_.find_leased_entry(attributes.inode_id(), entry->name) == entry->inode)
      continue;
    if (!has_expired(*entry)) waits.spawn(wait_unless_current(attributes.inode_id(), entry, is_ownership_current));
  }
  co_await waits.join();
}

// FUSE_NOTIFY_INVAL_ENTRY would need the directory's lock, and unmount the file systems below the entry.
Task<> DirectoryTimeouts::wait_unless_current(InodeId directory, std::shared_ptr<Entry> entry,
                                              bool is_ownership_current) {
  if (is_ownership_current) {
    const auto found = co_await run_with_deadline(file_system_.lookup(directory, entry->name, RemoteWrites::kIgnored),
                                                  get_time() + options_.timeout);
    if (found && found->is_ok() && (*found)->inode_id() == entry->inode) co_return;
  }
  while (!has_expired(*entry)) co_await sleep_for(options_.poll_interval);
}

void DirectoryTimeouts::record_removal(const Location& location, pid_t thread) {
  if (thread == 0) return;
  for (const auto& entry : list_entries(location)) {
    if (!entry->removal) entry->removal = replies_.add_reply(thread, location.parent, 0s);
  }
}

void DirectoryTimeouts::record_rename(const Location& source, const Location& target, bool is_exchange, pid_t thread) {
  const Entries source_entries = list_entries(source);
  const Entries target_entries = list_entries(target);
  record_removal(source, thread);
  record_removal(target, thread);
  copy_entries(source_entries, target);
  if (is_exchange) copy_entries(target_entries, source);
}

void DirectoryTimeouts::record_lookup(const Location& location, InodeId directory) {
  const std::optional<Location> old_location = nodes_.find_location(directory);
  if (!nodes_.may_need_move(directory, location.parent) && old_location.value_or(location) == location) return;
  suspend();
  if (old_location && may_have_skipped_requests(get_time() - options_.suspension_duration))
    old_locations_[directory].insert(*old_location);
  // An earlier reply can set its timeout after the move.
  Entries entries = old_location ? list_entries(*old_location) : Entries();
  std::erase_if(entries, [this](const auto& entry) { return replies_.is_applied(*entry->grant); });
  copy_entries(entries, location);
}

std::set<DirectoryTimeouts::Location> DirectoryTimeouts::list_old_locations(InodeId directory) const {
  const auto locations = old_locations_.find(directory);
  return locations != old_locations_.end() && is_suspended() ? locations->second : std::set<Location>();
}

void DirectoryTimeouts::suspend() {
  if (!is_suspended()) old_locations_.clear();
  suspension_end_time_ = get_time() + options_.suspension_duration;
  handle_change(/*directory=*/0);
}

Task<> DirectoryTimeouts::suspend_until_expired() {
  for (suspend(); has_grants(); suspend()) {
    co_await sleep_for(options_.poll_interval);
    erase_expired_grants();
  }
}

bool DirectoryTimeouts::may_have_skipped_requests(TimePoint time) const {
  return has_grants() || time <= last_expiry_time_;
}

bool DirectoryTimeouts::has_expired(const Entry& entry) {
  return replies_.has_expired(*entry.grant) || (entry.removal && replies_.is_applied(*entry.removal));
}

DirectoryTimeouts::Directory& DirectoryTimeouts::get_directory(NodeId node) {
  if (directories_.empty()) granted_.notify_all();
  return directories_[node];
}

DirectoryTimeouts::Entries DirectoryTimeouts::list_entries(const Location& location) const {
  Entries entries;
  if (const auto directory = directories_.find(location.parent); directory != directories_.end()) {
    std::ranges::copy_if(directory->second.entries, std::back_inserter(entries),
                         [&](const auto& entry) { return entry->name == location.name; });
  }
  return entries;
}

void DirectoryTimeouts::copy_entries(const Entries& entries, const Location& target) {
  for (const auto& entry : entries) {
    if (has_expired(*entry)) continue;
    Directory& directory = get_directory(target.parent);
    revoke_attributes(target.parent, directory);
    directory.entries.push_back(std::make_shared<Entry>(target.name, entry->inode, entry->grant));
  }
}

void DirectoryTimeouts::handle_change(InodeId directory) {
  if (directory == 0) {
    for (auto& [node, cached] : directories_) revoke_attributes(node, cached);
    return;
  }
  const auto cached = directories_.find(directory == nodes_.get_inode(kRootNode) ? kRootNode : directory);
  if (cached != directories_.end()) revoke_attributes(cached->first, cached->second);
}

// The notification also makes the kernel discard the replies that it has not applied.
void DirectoryTimeouts::revoke_attributes(NodeId node, Directory& directory) {
  if (directory.attribute_grants.empty()) return;
  invalidate_attributes(device_, node);
  directory.attribute_grants.clear();
  pages_.set_directory_cached(node, false);
}

void DirectoryTimeouts::erase_expired_grants() {
  if (!has_grants()) return;
  std::erase_if(inherited_grants_, [this](const auto& grant) { return replies_.has_expired(*grant); });
  const TimePoint min_reply_time = get_time() - options_.timeout;
  for (auto& [node, directory] : directories_) {
    std::erase_if(directory.entries, [this](const auto& entry) { return has_expired(*entry); });
    if (!directory.attribute_grants.empty() && directory.attribute_grants.front()->send_time < min_reply_time)
      revoke_attributes(node, directory);
  }
  std::erase_if(directories_, [](const auto& cached) {
    return cached.second.entries.empty() && cached.second.attribute_grants.empty();
  });
  last_expiry_time_ = get_time();
}

Task<> DirectoryTimeouts::erase_expired_grants_periodically() {
  while (true) {
    if (!has_grants()) co_await granted_.wait();
    co_await sleep_for(options_.timeout);
    erase_expired_grants();
  }
}

}  // namespace dcfs::fuse
