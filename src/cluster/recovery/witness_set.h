#pragma once

#include <set>

#include "cluster/map/cluster_map.h"

// The one definition of a quorum that deletions and recoveries share. See docs/design/recovery.md.
namespace dcfs {

using Witnesses = google::protobuf::RepeatedPtrField<proto::WitnessSet::Witness>;

// Its version is 0 until the manager has published one.
const proto::WitnessSet& get_witness_set(const ClusterMap& map);
// Returns the servers of both lists.
std::set<ServerId> list_witness_ids(const proto::WitnessSet& set);
// Returns the witnesses that are not in `servers`.
std::set<ServerId> list_other_witness_ids(const proto::WitnessSet& set, const std::set<ServerId>& servers);
std::set<ServerId> list_up_server_ids(const ClusterMap& map);
// True if, for each list of `set`, `servers` has most witnesses of most failure domains. Any two quorums intersect.
bool is_quorum(const proto::WitnessSet& set, const std::set<ServerId>& servers);
// True if `servers` is a quorum, and the data would survive the loss of the other witnesses of the latest list. So a
// recovery that has fenced more than that stops its predecessor, whether or not it has met every quorum.
bool is_deletion_quorum(const ClusterMap& map, const proto::WitnessSet& set, const std::set<ServerId>& servers);
// True if is_deletion_quorum() may accept servers under `next` that it refuses under `current`.
bool may_shrink_deletion_quorum(const ClusterSettings& current, const ClusterSettings& next);
// True if `map` has no witnesses, or if those that it shows as up are such a quorum.
bool has_deletion_quorum_up(const ClusterMap& map);
// True if every quorum of either list of `set` has one of `servers`.
bool intersects_every_quorum(const proto::WitnessSet& set, const std::set<ServerId>& servers);

// Returns the servers of `map` that are not out, draining or in `ineligible_servers`, in the order of their ids. If
// they have fewer failure domains than a Raft group has replicas, those of `current` in the other domains stay, unless
// they were removed. With a rack limit, it omits servers of a rack whose loss could otherwise cost the quorum.
Witnesses select_witnesses(const ClusterMap& map, const Witnesses& current = {},
                           const std::set<ServerId>& ineligible_servers = {});
// Removes `server` from both lists without a quorum. That is safe only if it never runs again.
void erase_witness(proto::WitnessSet& set, ServerId server);

}  // namespace dcfs
