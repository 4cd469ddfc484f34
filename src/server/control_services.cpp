#include "server/control_services.h"

#include <algorithm>

#include "cluster/map/group_loader.h"
#include "common/timeouts.h"
#include "proto/credentials.pb.h"

namespace dcfs {
namespace {

constexpr Duration kReplicaReportInterval = 250ms;

Task<Result<proto::RunForwardedCall::Response>> run_forwarded_call(ClusterClient& cluster,
                                                                   proto::RunForwardedCall::Request request,
                                                                   CallContext& /*context*/) {
  DCFS_CO_RETURN_IF_ERROR(find_active_credential(cluster.get_map(), request.credential_id()));
  proto::RunForwardedCall::Response response;
  DCFS_CO_ASSIGN_OR_RETURN(*response.mutable_message(),
                           co_await cluster.get_endpoint().run_team_call(request.credential_id(), request.method_id(),
                                                                         std::move(*request.mutable_message())));
  co_return response;
}

}  // namespace

ControlServices::ControlServices(RpcEndpoint& endpoint, KeyValueEngine& engine, proto::ServerRecord server,
                                 std::vector<Address> seeds, RaftOptions raft_options)
    : server_(std::move(server)),
      cluster_(endpoint, seeds, ClusterClient::MapSource::kManager),
      manager_(cluster_),
      metadata_(cluster_),
      raft_(
          server_.id(), endpoint, engine,
          [this](Replica& replica) {
            return replica.get_raft_group_id() == kManagerRaftGroup ? manager_.create_state_machine(replica)
                                                                    : metadata_.create_state_machine(replica);
          },
          complete_raft_options(std::move(raft_options))),
      generations_(cluster_, engine, raft_, server_, seeds, *commit_marks_),
      directory_(cluster_, raft_, generations_, server_, std::move(seeds)),
      disk_monitor_(cluster_, engine, raft_, generations_),
      recovery_(cluster_, raft_, generations_, disk_monitor_, server_),
      service_(endpoint) {}

RaftOptions ControlServices::complete_raft_options(RaftOptions options) const {
  options.commit_marks = commit_marks_;
  options.address = server_.address();
  options.is_move_confirmed = std::bind_front(&RecoveryService::is_move_confirmed, &recovery_);
  options.get_rehearsal_lineage_id = [this] { return generations_.get_rehearsal_lineage_id(); };
  return options;
}

Task<Status> ControlServices::start() {
  DCFS_CO_RETURN_IF_ERROR(co_await generations_.load_generations());
  DCFS_CO_RETURN_IF_ERROR(co_await raft_.start());
  generations_.start();
  recovery_.start();
  witness_.start();
  directory_.start();
  scope_.spawn(disk_monitor_.run());
  update_replica_reports();
  scope_.spawn([this]() -> Task<> {
    while (true) {
      co_await sleep_for(kReplicaReportInterval);
      update_replica_reports();
    }
  });
  service_.add_method<proto::WatchMap>(Role::kTeam, [this](proto::WatchMap::Request request, CallContext& context) {
    return watch_map(std::move(request), context);
  });
  service_.add_method<proto::GetGroups>(
      Role::kTeam, [this](proto::GetGroups::Request request, CallContext&) -> Task<Result<proto::GetGroups::Response>> {
        co_return serve_groups(cluster_.get_map(), request);
      });
  service_.add_method<proto::ForwardCall>(
      Role::kTeam,
      [this](proto::ForwardCall::Request request, CallContext& context) {
        return forward_call(cluster_.get_endpoint(), cluster_.get_map(), std::move(request), context);
      },
      OnCancellation::kStop);
  service_.add_method<proto::RunForwardedCall>(Role::kServer, std::bind_front(run_forwarded_call, std::ref(cluster_)),
                                               OnCancellation::kStop);
  service_.add_method<proto::DescribeServer>(
      Role::kTeam,
      [this](proto::DescribeServer::Request, CallContext&) -> Task<Result<proto::DescribeServer::Response>> {
        proto::DescribeServer::Response response;
        *response.mutable_server() = server_;
        response.set_is_initialized(!raft_.list_replicas().empty() || cluster_.get_map().get_epoch() > 0);
        co_return response;
      });
  co_return Status();
}

std::vector<proto::ReplicaReport> ControlServices::list_replicas() const {
  const std::lock_guard lock(replica_reports_mutex_);
  return replica_reports_;
}

void ControlServices::update_replica_reports() {
  std::vector<proto::ReplicaReport> reports;
  for (const auto& replica : raft_.list_replicas()) {
    auto& report = reports.emplace_back();
    report.set_raft_group_id(replica.raft_group_id);
    report.set_replica_id(replica.replica_id);
    report.set_term(replica.term);
    report.set_is_leader(replica.is_leader);
    report.set_damage(replica.damage);
  }
  for (const RaftGroupId raft_group : raft_.list_diverged_groups()) {
    auto& report = reports.emplace_back();
    report.set_raft_group_id(raft_group);
    report.set_has_diverged(true);
  }
  const std::lock_guard lock(replica_reports_mutex_);
  replica_reports_ = std::move(reports);
}

Task<Result<proto::WatchMap::Response>> ControlServices::watch_map(proto::WatchMap::Request request,
                                                                   const CallContext& context) {
  const Duration wait = std::min<Duration>(std::chrono::milliseconds(request.wait_ms()), timeouts::kLongCallTimeout);
  const bool has_changes = co_await cluster_.wait_for_epoch(request.since_epoch() + 1, get_time() + wait);
  const ClusterMap& map = cluster_.get_map();
  proto::WatchMap::Response response;
  response.set_rehearsal_lineage_id(generations_.get_rehearsal_lineage_id());
  for (const auto& [raft_group, first_term] : map.get_unpublished_first_terms()) {
    if (const auto* generation = generations_.find_generation(raft_group)) *response.add_generations() = *generation;
  }
  if (context.caller_role == Role::kClient)
    response.set_estimated_client_count(relay_.count_client(context.connection_id));
  response.set_is_election_waiting(cluster_.is_manager_election_waiting());
  if (cluster_.is_map_current() || (has_changes && !map.is_superseded())) {
    const bool is_partial =
        request.since_epoch() == 0 && request.initial_group_count() > 0 && map.has_feature(features::kPartialMaps);
    *response.mutable_delta() =
        is_partial ? map.make_partial_delta(request.initial_group_count()) : map.make_delta(request.since_epoch());
  } else if (response.generations().empty() && !response.is_election_waiting()) {
    const Status cause = co_await cluster_.wait_for_map(0s);
    co_return make_error(ErrorCode::kUnavailable, "server {} has no contact with the manager{}{}", server_.id(),
                         cause.is_ok() ? "" : ": ", cause.get_message());
  }
  co_return response;
}

}  // namespace dcfs
