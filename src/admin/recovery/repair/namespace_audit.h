#pragma once

#include <set>
#include <span>

#include "admin/recovery/repair/namespace_snapshot.h"

namespace dcfs::recovery {

// One atomic correction. Its steps fail if a client has changed what they expect.
struct Repair {
  std::vector<proto::NamespaceStep> steps;
  // If its inode id is not 0, the inode has no name, and gets this entry in the lost+found of its volume.
  proto::EntryRecord lost_entry;
  std::string description;
  VolumeId volume_id = 0;  // Of the inode of `lost_entry`.
  Link former_link;        // Unless its directory is 0, it replaces the name in lost+found if it is free.
};

// Returns the shards that await a repair. `shards` has the export of each shard.
Task<Result<std::set<ShardId>>> list_unrepaired_shards(std::span<const RemoteExport> shards);

// Finds where the shards disagree: entries without an inode, inodes without an entry, wrong link counts, directories
// with two names, cycles, and trash entries without a record. Transactions that are decided count as finished. Where
// there is a choice, a shard outside `recovered_shards` is right. It needs 8 bytes of memory for each file, and the
// names of all directories.
// Without `recovered_shards`, it fails if an entry refers to a shard that `shards` lacks, which may still return.
Task<Result<std::vector<Repair>>> audit_namespace(std::span<const RemoteExport> shards,
                                                  std::set<ShardId> recovered_shards);

// An `entry` whose inode id is 0 stands for a new inode, and no `entry` removes the name.
proto::NamespaceStep make_entry_step(InodeId directory, const std::string& name, InodeId expected_inode,
                                     const std::optional<proto::EntryRecord>& entry);
proto::NamespaceStep make_parent_step(InodeId directory, InodeId parent);
// Marks `entry`, which has `name` in the trash directory, as partial. Returns the repair that stores it.
Repair make_partial_repair(const std::string& name, proto::EntryRecord& entry, std::string_view reason);
// Returns the inode's name in /lost+found.
std::string make_lost_name(InodeId inode);

}  // namespace dcfs::recovery
