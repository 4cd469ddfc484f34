#pragma once

#include <functional>
#include <set>

#include "cluster/map/cluster_map.h"
#include "runtime/rpc/rpc.h"

namespace dcfs {

namespace features {

// Every server serves GetGroups, so a client's first map may omit groups.
inline constexpr Feature kPartialMaps{4};

}  // namespace features

inline constexpr GroupId kMaxGroupsPerRequest = 16 * GroupMirror::kGroupsPerChunk;

// Answers `request` from the complete `map`.
Result<proto::GetGroups::Response> serve_groups(const ClusterMap& map, const proto::GetGroups::Request& request);

// Adds the omitted groups to a partial map on demand. See journal/groups-on-demand.md.
class GroupLoader {
 public:
  // `server` is asked first, until another one from `choose_server` has answered before it.
  GroupLoader(RpcEndpoint& endpoint, ClusterMap& map, Address server, std::function<Address()> choose_server);

  // See ClusterClient::load_groups().
  Task<Status> load_groups(GroupId first_id, GroupId end_id, Duration timeout);

 private:
  // Requests the chunk of `first_id`, and the following ones below `end_id` up to the first that needs no request.
  void start_request(GroupId first_id, GroupId end_id);
  // Asks further servers while none has answered.
  Task<> run_request(proto::GetGroups::Request request);
  Task<Status> fetch_chunks(Address server, proto::GetGroups::Request request);

  RpcEndpoint& endpoint_;
  ClusterMap& map_;
  Address preferred_server_;
  const std::function<Address()> choose_server_;
  std::set<GroupId> requested_chunks_;  // By first id.
  Status last_error_;
  Condition request_ended_;
  TaskScope requests_;
};

}  // namespace dcfs
