#include "cluster/map/group_loader.h"

#include "cluster/recovery/lineage.h"
#include "common/timeouts.h"
#include "runtime/rpc/peer_health.h"

namespace dcfs {
namespace {

constexpr GroupId kGroupsPerChunk = GroupMirror::kGroupsPerChunk;

}  // namespace

Result<proto::GetGroups::Response> serve_groups(const ClusterMap& map, const proto::GetGroups::Request& request) {
  if (request.end_id() < request.first_id() || request.end_id() - request.first_id() > kMaxGroupsPerRequest) {
    return make_error(ErrorCode::kInvalidArgument, "first_id {} and end_id {} must span 0 to {} groups",
                      request.first_id(), request.end_id(), kMaxGroupsPerRequest);
  }
  proto::GetGroups::Response response;
  response.set_epoch(map.get_epoch());
  response.set_lineage_id(find_lineage_id(map).value_or(0));
  response.set_packed_groups(map.pack_groups(request.first_id(), request.end_id()));
  return response;
}

GroupLoader::GroupLoader(RpcEndpoint& endpoint, ClusterMap& map, Address server, std::function<Address()> choose_server)
    : endpoint_(endpoint), map_(map), preferred_server_(std::move(server)), choose_server_(std::move(choose_server)) {}

Task<Status> GroupLoader::load_groups(GroupId first_id, GroupId end_id, Duration timeout) {
  TimePoint deadline = get_deadline(timeout);
  while (const std::optional<GroupId> id = map_.get_groups().find_omitted_id(first_id, end_id)) {
    if (std::exchange(first_id, *id) != *id) deadline = get_deadline(timeout);
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "no server returned placement group {} within {}{}{}", *id,
                           format_duration(timeout), last_error_.is_ok() ? "" : ": ", last_error_.get_message());
    }
    start_request(*id, end_id);
    co_await request_ended_.wait_until(deadline);
  }
  co_return Status();
}

void GroupLoader::start_request(GroupId first_id, GroupId end_id) {
  proto::GetGroups::Request request;
  GroupId id = first_id - first_id % kGroupsPerChunk;
  request.set_first_id(id);
  end_id = std::min(end_id, id + kMaxGroupsPerRequest);
  while (map_.get_groups().find_omitted_id(id, end_id) == id && requested_chunks_.insert(id).second)
    id += kGroupsPerChunk;
  request.set_end_id(id);
  if (id > request.first_id()) requests_.spawn(run_request(std::move(request)), TrafficClass::kControl);
}

Task<> GroupLoader::run_request(proto::GetGroups::Request request) {
  const auto is_loaded = [&] { return !map_.get_groups().find_omitted_id(request.first_id(), request.end_id()); };
  PeerHealth& peer_health = *endpoint_.get_peer_health();
  std::set<Address> pending_servers;
  Condition loaded;
  const auto call_server = [&](Address server) -> Task<> {
    if (!pending_servers.insert(server).second) co_return;
    last_error_ = co_await fetch_chunks(server, request);
    pending_servers.erase(server);
    if (!last_error_.is_ok()) co_return;
    preferred_server_ = std::move(server);
    loaded.notify_all();
  };
  TaskScope calls;
  calls.spawn(call_server(preferred_server_));
  const TimePoint deadline = get_time() + timeouts::kNoProgressTimeout;
  for (Duration delay = peer_health.get_silence_timeout(); get_time() < deadline;
       delay = std::min(delay + delay / 2, timeouts::kStallTimeout)) {
    co_await loaded.wait_until(get_time() + delay);
    if (is_loaded()) break;
    if (pending_servers.empty() || peer_health.get_budget().try_spend(ExtraWork::kRetry))
      calls.spawn(call_server(choose_server_()));
  }
  requested_chunks_.erase(requested_chunks_.lower_bound(request.first_id()),
                          requested_chunks_.lower_bound(request.end_id()));
  request_ended_.notify_all();
}

Task<Status> GroupLoader::fetch_chunks(Address server, proto::GetGroups::Request request) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto response,
                           co_await endpoint_.call<proto::GetGroups>(server, request, {timeouts::kNoProgressTimeout}));
  if (const uint64_t min_epoch = map_.get_groups().get_omission_epoch(); response.epoch() < min_epoch) {
    co_return make_error(ErrorCode::kStaleVersion, "the server at {} has map epoch {}, expected at least {}", server,
                         response.epoch(), min_epoch);
  }
  if (const uint64_t lineage_id = find_lineage_id(map_).value_or(0); response.lineage_id() != lineage_id) {
    co_return make_error(ErrorCode::kUnavailable, "the server at {} has lineage id {:#x}, expected {:#x}", server,
                         response.lineage_id(), lineage_id);
  }
  DCFS_CO_RETURN_IF_ERROR(GroupMirror::validate(response.packed_groups()));
  map_.add_group_chunks(request.first_id(), request.end_id(), response.packed_groups());
  co_return Status();
}

}  // namespace dcfs
