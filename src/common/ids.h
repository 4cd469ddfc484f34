#pragma once

#include <cstdint>
#include <string>

namespace dcfs {

using ClusterId = std::string;  // 32 hexadecimal digits, derived from the cluster's certificate authority.
using ServerId = uint32_t;      // Set in the server's configuration. Counts from 0.
using DriveId = uint32_t;       // Assigned by the manager, from 1. A reformatted drive gets a new id.
using GroupId = uint32_t;       // A placement group. Counts from 1 and is never reused.
using ShardId = uint32_t;       // A metadata shard. Counts from 0.
using RaftGroupId = uint32_t;
using ReplicaId = uint64_t;  // One incarnation of a Raft replica. Never 0 and never reused.
using SessionId = uint64_t;
using InodeId = uint64_t;   // The shard id in the high 16 bits, a counter in the rest.
using StripeId = uint64_t;  // The same structure as InodeId. Never reused.
using VolumeId = uint64_t;  // The InodeId of the volume's root directory. 0 stands for the files outside volumes.

inline constexpr RaftGroupId kManagerRaftGroup = 0;
inline constexpr InodeId kRootInode = 1;
inline constexpr int kShardShift = 48;

constexpr RaftGroupId get_raft_group_of_shard(ShardId shard) { return shard + 1; }
constexpr ShardId get_shard_of_raft_group(RaftGroupId group) { return group - 1; }
// Returns the shard that owns an inode or a stripe.
constexpr ShardId get_owner_shard(uint64_t id) { return static_cast<ShardId>(id >> kShardShift); }
constexpr uint64_t make_sharded_id(ShardId shard, uint64_t counter) { return uint64_t{shard} << kShardShift | counter; }

}  // namespace dcfs
