#pragma once

#include "metadata/leader/leadership.h"

// Keeps each inode in the volume of its directory. A volume id never changes, so these checks need no step of a plan.
namespace dcfs::metadata {

// A recovery can leave inodes of a volume that has no record. Those count as outside volumes.
Task<Status> check_same_volume(Leadership& leadership, const proto::RequestHeader& header, VolumeId source_volume_id,
                               VolumeId target_volume_id);
// For an inode whose directory is on this shard.
Status check_not_volume_root(const Leadership& leadership, InodeId inode_id);
// `target` has the target directory and its entry.
Task<Status> check_rename_volumes(Leadership& leadership, const proto::Rename::Request& request,
                                  const proto::EntryRecord& source, const proto::InspectInode::Response& target);

}  // namespace dcfs::metadata
