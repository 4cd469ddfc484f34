#include "fuse/coherence/names/file_locations.h"

#include "client/upgrade/restart_log.h"

namespace dcfs::fuse {
namespace {

uint64_t hash_location(const FileLocations::Location& location) {
  return std::hash<std::string>()(fmt::format("{}/{}", location.parent, location.name));
}

}  // namespace

InodeId FileLocations::find_inode(const Location& location) const {
  const auto entry = inodes_by_hash_.find(hash_location(location));
  return entry == inodes_by_hash_.end() ? 0 : entry->second;
}

void FileLocations::set_inode(const Location& location, InodeId inode) {
  set_inode_by_hash(hash_location(location), inode);
}

void FileLocations::record_rename(const Location& source, const Location& target, bool is_exchange) {
  const InodeId source_inode = find_inode(source);
  set_inode(source, is_exchange ? find_inode(target) : 0);
  set_inode(target, source_inode);
}

void FileLocations::erase_inode(InodeId inode) {
  auto entry = hashes_by_inode_.lower_bound({inode, 0});
  while (entry != hashes_by_inode_.end() && entry->first == inode) set_inode_by_hash((entry++)->second, 0);
}

void FileLocations::set_inode_by_hash(uint64_t location_hash, InodeId inode) {
  const client::RestartKey key{client::RestartRecord::kFileLocation, {location_hash}};
  if (const auto entry = inodes_by_hash_.find(location_hash); entry != inodes_by_hash_.end()) {
    if (entry->second == inode) return;
    hashes_by_inode_.erase({entry->second, location_hash});
    inodes_by_hash_.erase(entry);
    restart_log_.erase(key);
  }
  if (inode == 0) return;
  inodes_by_hash_[location_hash] = inode;
  hashes_by_inode_.emplace(inode, location_hash);
  restart_log_.put(key, inode);
}

}  // namespace dcfs::fuse
