#include "admin/bootstrap.h"

#include <algorithm>
#include <set>

#include "admin/recovery/cluster_survey.h"
#include "cluster/map/racks.h"
#include "cluster/recovery/generation.h"
#include "common/hash.h"
#include "common/timeouts.h"
#include "proto/metadata.pb.h"

namespace dcfs {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr int kMaxIdleRoundCount = 3;

using Description = proto::DescribeServer::Response;

// Of a thousand handshakes at once, some exceed a peer's time limit. So a failed call is repeated until no server has
// answered for the first time in a whole round, `kMaxIdleRoundCount` times in a row.
Task<std::vector<Result<Description>>> call_servers(RpcEndpoint& endpoint, const std::vector<Address>& addresses) {
  std::vector<Result<Description>> results(addresses.size(), Status(ErrorCode::kUnavailable, "it was not called"));
  for (int idle_round_count = 0; idle_round_count++ < kMaxIdleRoundCount; co_await sleep_for(kPollInterval)) {
    TaskScope calls;
    for (size_t index = 0; index < addresses.size(); ++index) {
      if (results[index].is_ok()) continue;
      calls.spawn([&, index]() -> Task<> {
        results[index] =
            co_await endpoint.call<proto::DescribeServer>(addresses[index], {}, {timeouts::kLongCallTimeout});
        if (results[index].is_ok()) idle_round_count = 0;
      });
    }
    co_await calls.join();
    if (std::ranges::all_of(results, &Result<Description>::is_ok)) break;
  }
  co_return results;
}

Task<Result<std::vector<Description>>> describe_servers(RpcEndpoint& endpoint, const std::vector<Address>& addresses) {
  std::vector<Description> descriptions;
  std::map<ServerId, Address> addresses_by_id;
  for (auto& result : co_await call_servers(endpoint, addresses)) {
    const Address& address = addresses[descriptions.size()];
    if (!result.is_ok()) co_return result.get_status().add_context(fmt::format("server at {}", address));
    const auto [existing, is_new] = addresses_by_id.emplace(result->server().id(), address);
    if (!is_new) {
      co_return make_error(ErrorCode::kInvalidArgument, "the servers at {} and {} both have id {}", existing->second,
                           address, existing->first);
    }
    descriptions.push_back(*std::move(result));
  }
  std::ranges::sort(descriptions, {}, [](const Description& description) { return description.server().id(); });
  co_return descriptions;
}

// The initial members are a function of the servers, so that a repeated attempt completes the same group.
Result<std::vector<proto::RaftMember>> select_initial_members(const std::vector<Description>& descriptions,
                                                              const ClusterSettings& settings) {
  std::vector<proto::RaftMember> initial_members;
  std::set<uint64_t> domains;
  std::map<ServerId, proto::ServerRecord> servers;
  std::map<uint64_t, uint32_t> founder_counts;  // By rack.
  for (const Description& description : descriptions) {
    const proto::ServerRecord& server = description.server();
    servers[server.id()] = server;
    if (!domains.insert(get_failure_domain(server)).second ||
        initial_members.size() == get_raft_replica_count(settings))
      continue;
    if (settings.max_pieces_per_rack > 0 && founder_counts[get_rack(server)]++ >= settings.max_pieces_per_rack)
      continue;
    auto& initial_member = initial_members.emplace_back();
    initial_member.set_server_id(server.id());
    initial_member.set_address(server.address());
  }
  DCFS_RETURN_IF_ERROR(check_domain_count(settings, domains.size(), descriptions.front().server().has_rack()));
  DCFS_RETURN_IF_ERROR(check_rack_settings(settings, servers));
  return initial_members;
}

// True if some server has run as part of a cluster whose manager was elected.
Task<bool> has_manager_history(RpcEndpoint& endpoint, const std::vector<Description>& descriptions) {
  for (const Description& description : descriptions) {
    if (!description.is_initialized()) continue;
    const auto status =
        co_await endpoint.call<proto::GetRaftStatus>(description.server().address(), {}, {timeouts::kLongCallTimeout});
    if (!status.is_ok() || status->term() > 1 || !status->leader_address().empty()) co_return true;
  }
  co_return false;
}

// A new manager would know none of the pieces and replicas. Servers that the caller does not list may have them too.
Task<Result<recovery::DriveSurveys>> survey_empty_servers(RpcEndpoint& endpoint, const std::vector<Address>& addresses,
                                                          const std::vector<Description>& descriptions) {
  constexpr std::string_view kAdvice = "run `dcfs metadata recover-quorum`, or `dcfs metadata restore`";
  recovery::ClusterSurvey cluster_survey(endpoint, addresses);
  DCFS_CO_RETURN_IF_ERROR(co_await cluster_survey.refresh());
  std::vector<proto::ServerRecord> servers;
  servers.reserve(descriptions.size());
  for (const Description& description : descriptions) servers.push_back(description.server());
  for (const recovery::ClusterSurvey::Server& server : cluster_survey.get_servers()) {
    if (std::ranges::count(servers, server.server().id(), &proto::ServerRecord::id) == 0)
      servers.push_back(server.server());
  }
  DCFS_CO_ASSIGN_OR_RETURN(const auto surveys, co_await recovery::survey_drives(endpoint, std::move(servers)));
  for (const auto& [id, survey] : surveys) {
    if (survey.last_stripe_ids().empty()) continue;
    co_return make_error(ErrorCode::kAlreadyExists, "the drives of server {} hold pieces, but the manager is gone: {}",
                         id, kAdvice);
  }
  for (const recovery::ClusterSurvey::Server& server : cluster_survey.get_servers()) {
    for (const auto& replica : server.replicas()) {
      if (replica.raft_group_id() == kManagerRaftGroup && replica.status().term() <= 1) continue;
      co_return make_error(ErrorCode::kAlreadyExists, "server {} has a replica of {} from an earlier `dcfs init`: {}",
                           server.server().id(), describe_raft_group(replica.raft_group_id()), kAdvice);
    }
  }
  co_return surveys;
}

// Raft tells its members from the replicas of an earlier `dcfs init` only by their ids. So those depend on the
// initial members' drives, which a repeated or concurrent attempt shares, and an earlier cluster either lacks or has
// marked.
void assign_replica_ids(const recovery::DriveSurveys& surveys, std::vector<proto::RaftMember>& initial_members) {
  uint64_t hash = 0;
  for (const proto::RaftMember& initial_member : initial_members) {
    for (const proto::SurveyDrives::Drive& drive : surveys.at(initial_member.server_id()).drives())
      hash += mix_bits(drive.format_id() + drive.lineage_id());
  }
  ReplicaId replica_id = hash >> 32;
  for (proto::RaftMember& initial_member : initial_members) initial_member.set_replica_id(++replica_id);
}

Task<Status> found_manager(RpcEndpoint& endpoint, const std::vector<proto::RaftMember>& initial_members) {
  std::vector<Task<Result<proto::CreateReplica::Response>>> calls;
  for (const auto& initial_member : initial_members) {
    proto::CreateReplica::Request request;
    request.set_raft_group_id(kManagerRaftGroup);
    request.set_replica_id(initial_member.replica_id());
    request.mutable_initial_members()->Assign(initial_members.begin(), initial_members.end());
    calls.push_back(
        endpoint.call<proto::CreateReplica>(initial_member.address(), request, {timeouts::kLongCallTimeout}));
  }
  for (const auto& result : co_await when_all(std::move(calls))) DCFS_CO_RETURN_IF_ERROR(result);
  co_return Status();
}

Task<Status> check_ready(ClusterClient& cluster, const std::vector<ServerId>& server_ids, TimePoint deadline) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await get_cluster_status(cluster, deadline - get_time()));
  if (!co_await cluster.wait_for_epoch(status.map_epoch(), deadline)) {
    co_return make_error(ErrorCode::kUnavailable, "no server has map epoch {}", status.map_epoch());
  }
  const ClusterMap& map = cluster.get_map();
  for (const ServerId id : server_ids) {
    const auto* server = map.get_servers().find(id);
    if (server == nullptr || (server->state() != proto::UP && server->mode() != proto::REMOVED)) {
      co_return make_error(ErrorCode::kUnavailable, "server {} is not up", id);
    }
  }
  if (!status.accepts_writes() && !status.is_full())
    co_return Status(ErrorCode::kUnavailable, "no placement group is writable");
  if (map.get_shard_count() == 0 || map.get_shard_count() + 1 < map.get_raft_groups().get_records().size()) {
    co_return Status(ErrorCode::kUnavailable, "the metadata shards are being created");
  }
  for (ShardId shard = 0; shard < map.get_shard_count(); ++shard) {
    proto::GetShardStatistics::Request request;
    request.mutable_header()->set_shard_id(shard);
    DCFS_CO_RETURN_IF_ERROR(co_await cluster.call_leader<proto::GetShardStatistics>(get_raft_group_of_shard(shard),
                                                                                    request, deadline - get_time()));
  }
  co_return Status();
}

}  // namespace

Result<ClusterSettings> parse_settings(const std::vector<proto::SettingRecord>& records) {
  ClusterSettings settings{.feature_level = kMaxFeatureLevel.number};
  for (const auto& record : records) DCFS_RETURN_IF_ERROR(apply_setting(settings, record.key(), record.value()));
  DCFS_RETURN_IF_ERROR(check_levels(settings));
  return settings;
}

Status check_domain_count(const ClusterSettings& settings, size_t domain_count, bool has_racks) {
  if (domain_count >= get_raft_replica_count(settings)) return {};
  return make_error(
      ErrorCode::kInvalidArgument, "too few {0}: surviving {1} losses takes at least {2} {0}, but there are {3}",
      has_racks ? "racks" : "servers", settings.parity_piece_count, get_raft_replica_count(settings), domain_count);
}

Task<Status> initialize_cluster(ClusterClient& cluster, std::vector<Address> addresses,
                                std::vector<proto::SettingRecord> settings, Duration timeout) {
  const TimePoint deadline = get_time() + timeout;
  RpcEndpoint& endpoint = cluster.get_endpoint();
  DCFS_CO_ASSIGN_OR_RETURN(const ClusterSettings parsed_settings, parse_settings(settings));
  DCFS_CO_ASSIGN_OR_RETURN(const auto descriptions, co_await describe_servers(endpoint, addresses));
  DCFS_CO_ASSIGN_OR_RETURN(auto initial_members, select_initial_members(descriptions, parsed_settings));
  if (!co_await has_manager_history(endpoint, descriptions)) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto surveys, co_await survey_empty_servers(endpoint, addresses, descriptions));
    assign_replica_ids(surveys, initial_members);
    DCFS_CO_RETURN_IF_ERROR(co_await found_manager(endpoint, initial_members));
  }

  proto::InitializeCluster::Request request;
  request.set_server_count(descriptions.size());
  request.mutable_settings()->Assign(settings.begin(), settings.end());
  DCFS_CO_RETURN_IF_ERROR(
      co_await cluster.call_leader<proto::InitializeCluster>(kManagerRaftGroup, request, deadline - get_time()));
  co_return co_await wait_until_ready(cluster, {}, deadline - get_time());
}

Task<Result<proto::GetClusterStatus::Response>> get_cluster_status(ClusterClient& cluster, Duration timeout) {
  return cluster.call_leader<proto::GetClusterStatus>(kManagerRaftGroup, {}, timeout);
}

Task<Status> wait_until_ready(ClusterClient& cluster, std::vector<ServerId> server_ids, Duration timeout) {
  const TimePoint deadline = get_time() + timeout;
  while (true) {
    const Status status = co_await check_ready(cluster, server_ids, deadline);
    if (status.is_ok() || get_time() + 2 * kPollInterval >= deadline) {
      co_return status.add_context(fmt::format("the cluster is not ready after {}", format_duration(timeout)));
    }
    co_await sleep_for(kPollInterval);
  }
}

}  // namespace dcfs
