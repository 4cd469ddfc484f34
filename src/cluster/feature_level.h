#pragma once

#include <compare>
#include <cstdint>

namespace dcfs {

// A command, record, stored format or message that servers below `level` would misread.
struct Feature {
  uint32_t level;
};

// The formats that a cluster may use. It rises when an upgrade is finalized, and never falls.
//
// A process can lag behind the cluster's level, because it learns it from the map. So it checks the level before it
// writes or sends a format, and always accepts every format that it supports.
struct FeatureLevel {
  uint32_t number;

  constexpr bool has_feature(Feature feature) const { return number >= feature.level; }
  auto operator<=>(const FeatureLevel&) const = default;
};

// The level of a cluster that stores none, and of a server or client that reports none.
inline constexpr FeatureLevel kBaseFeatureLevel{2};
// The highest level that this program supports. A new cluster starts there.
inline constexpr FeatureLevel kMaxFeatureLevel{6};

// Converts a field of a message, which is 0 if the sender is at the base level.
constexpr FeatureLevel decode_feature_level(uint32_t field) {
  return field == 0 ? kBaseFeatureLevel : FeatureLevel{field};
}

// Returns a request of `Method` that names the highest level of this program.
template <typename Method>
Method::Request make_request_with_level() {
  typename Method::Request request;
  request.set_max_feature_level(kMaxFeatureLevel.number);
  return request;
}

// A feature that only one component uses is declared in that component.
namespace features {

// Upgrades and the state of shards.

// Leaders log no field that they do not know, and a replica stops at an entry that has one.
inline constexpr Feature kStrictCommands{3};
// Superblocks store the cluster's levels, so that the restore of an earlier backup cannot lower them.
inline constexpr Feature kLevelsOnDrives{3};
// `fsck` corrects the counters of shards, and a further release of a pinned stripe leaves them unchanged.
inline constexpr Feature kCounterCorrection{3};
// The manager replaces those of its replicas whose ids another `dcfs init` may share.
inline constexpr Feature kUniqueReplicaIds{3};

// Recovery and membership.

// A quorum of witnesses confirms each deletion of a piece, and a recovery fences them.
inline constexpr Feature kDeletionWitnesses{3};
// Shards serve PurgeUnlinkedInode.
inline constexpr Feature kUnlinkedInodePurge{3};

// Raft.

// A learner replaces a voter through a joint membership.
inline constexpr Feature kJointConsensus{3};
// Superblocks have the commit marks of the server's replicas.
inline constexpr Feature kCommitMarks{3};

// Kernel caches.

// A shard refuses changes of a file that a mount runs as a program, and logs the error kExecutableBusy.
inline constexpr Feature kExecutableProtection{3};
// A shard logs how long a mount needs to drop its kernel's pages.
inline constexpr Feature kPageInvalidationTime{3};

}  // namespace features
}  // namespace dcfs
