#include "server/recovery_service.h"

#include <algorithm>

#include "cluster/recovery/generation.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

Status check_generation(const proto::RaftGeneration& generation) {
  if (generation.first_term() != 0 && generation.first_term() == get_first_term(generation.first_term())) return {};
  return make_error(ErrorCode::kInvalidArgument, "first_term {} is not a positive multiple of {}",
                    generation.first_term(), kTermsPerGeneration);
}

}  // namespace

RecoveryService::RecoveryService(ClusterClient& cluster, RaftHost& raft, GenerationService& generations,
                                 const MetadataDiskMonitor& disk_monitor, proto::ServerRecord server)
    : cluster_(cluster),
      raft_(raft),
      generations_(generations),
      disk_monitor_(disk_monitor),
      server_(std::move(server)),
      service_(cluster.get_endpoint()) {}

template <typename... Methods>
void RecoveryService::add_methods(Role minimum_role) {
  (service_.add_method<Methods>(minimum_role,
                                [this](Methods::Request request, CallContext&) { return handle(std::move(request)); }),
   ...);
}

void RecoveryService::start() {
  add_methods<proto::SurveyServer, proto::SurveyPeers, proto::ConfirmMoves, proto::LockRecovery, proto::FenceDeletions,
              proto::ActivateImport, proto::AnnounceGenerations>(Role::kAdministrator);
  add_methods<proto::CancelRecovery>(Role::kServer);
}

RecoveryService::Answer<proto::SurveyServer> RecoveryService::handle(proto::SurveyServer::Request /*request*/) {
  proto::SurveyServer::Response response;
  *response.mutable_server() = server_;
  for (proto::SurveyServer::Replica& replica : raft_.survey_replicas()) {
    if (const auto lineage_id = generations_.find_replica_lineage_id(replica.status().replica_id()))
      replica.set_lineage_id(*lineage_id);
    *response.add_replicas() = std::move(replica);
  }
  for (const auto& replica : raft_.collect_stopped_replicas()) response.add_stopped_raft_groups(replica.raft_group_id);
  response.set_metadata_disk_fault(disk_monitor_.get_fault());
  *response.mutable_generations() = generations_.list_generations();
  *response.mutable_witness_state() = generations_.get_witness_state();
  if (!cluster_.get_map().is_superseded()) response.set_map_epoch(cluster_.get_map().get_epoch());
  response.set_is_map_current(cluster_.is_map_current());
  for (const Address& address : generations_.list_known_addresses()) response.add_peer_addresses(address);
  co_return response;
}

RecoveryService::Answer<proto::SurveyPeers> RecoveryService::handle(proto::SurveyPeers::Request request) {
  std::vector<Answer<proto::SurveyServer>> calls;
  for (const Address& address : request.addresses())
    calls.push_back(cluster_.get_endpoint().call<proto::SurveyServer>(address, {}, {timeouts::kPeerCallTimeout}));
  auto servers = co_await when_all(std::move(calls));
  proto::SurveyPeers::Response response;
  for (int index = 0; index < request.addresses_size(); ++index) {
    const ErrorCode code = servers[index].get_code();
    if (code == ErrorCode::kOk) *response.add_servers() = *std::move(servers[index]);
    if (code == ErrorCode::kUnavailable || code == ErrorCode::kUnsupported)
      response.add_refusing_addresses(request.addresses(index));
  }
  co_return response;
}

RecoveryService::Answer<proto::ConfirmMoves> RecoveryService::handle(proto::ConfirmMoves::Request request) {
  confirmed_moves_ = std::move(request);
  co_return proto::ConfirmMoves::Response();
}

bool RecoveryService::is_move_confirmed(ReplicaId replica_id, const Address& recorded_address,
                                        const Address& current_address) const {
  return std::ranges::any_of(confirmed_moves_.moves(), [&](const proto::ConfirmMoves::Move& move) {
    return move.replica_id() == replica_id && move.recorded_address() == recorded_address &&
           move.current_address() == current_address;
  });
}

Status RecoveryService::check_lock(uint64_t recovery_id) const {
  if (recovery_id != 0 && recovery_id == recovery_id_) return {};
  return make_error(ErrorCode::kStaleVersion, "server {} has restarted, or another recovery has taken its lock",
                    server_.id());
}

Status RecoveryService::check_lock_has_expired() const {
  if (get_time() >= lock_expiry_ && activation_count_ == 0) return {};
  return make_error(ErrorCode::kAlreadyExists, "another recovery is running on server {}", server_.id());
}

RecoveryService::Answer<proto::LockRecovery> RecoveryService::handle(proto::LockRecovery::Request request) {
  if (request.is_renewal()) DCFS_CO_RETURN_IF_ERROR(check_lock(request.recovery_id()));
  if (request.recovery_id() != recovery_id_) {
    DCFS_CO_RETURN_IF_ERROR(check_lock_has_expired());
    recovery_id_ = request.recovery_id();
    previous_first_term_ = std::max(previous_first_term_, std::exchange(first_term_, 0));
  }
  first_term_ = std::max(first_term_, request.first_term());
  lock_expiry_ = get_time() + timeouts::kRecoveryLockLifetime;
  proto::LockRecovery::Response response;
  response.set_previous_first_term(previous_first_term_);
  if (request.suspensions().empty()) co_return response;
  suspender_.suspend_replicas(request);
  for (proto::SurveyServer::Replica& replica : raft_.survey_replicas()) *response.add_replicas() = std::move(replica);
  co_return response;
}

// A recovery only renews its locks once it has suspended a replica, so one that has lost this lock cannot activate.
RecoveryService::Answer<proto::CancelRecovery> RecoveryService::handle(proto::CancelRecovery::Request request) {
  if (request.server_id() != server_.id()) {
    co_return make_error(ErrorCode::kInvalidArgument, "server_id is {}, but this is server {}", request.server_id(),
                         server_.id());
  }
  if (request.recovery_id() == recovery_id_ && !cancelled_recovery_ids_.contains(recovery_id_)) {
    DCFS_CO_RETURN_IF_ERROR(check_lock_has_expired());
    cancelled_recovery_ids_.insert(recovery_id_);
  }
  proto::CancelRecovery::Response response;
  response.set_first_term(cluster_.get_map().get_latest_first_term(request.raft_group_id()));
  for (const RaftHost::HostedReplica& replica : raft_.list_replicas()) {
    if (replica.raft_group_id == request.raft_group_id())
      response.set_first_term(std::max(response.first_term(), get_first_term(replica.term)));
  }
  co_return response;
}

RecoveryService::Answer<proto::FenceDeletions> RecoveryService::handle(proto::FenceDeletions::Request request) {
  DCFS_CO_RETURN_IF_ERROR(check_lock(request.recovery_id()));
  generations_.update_witness_state(request.state());
  DCFS_CO_RETURN_IF_ERROR(co_await generations_.synchronize_store());
  proto::FenceDeletions::Response response;
  *response.mutable_witness_set() = generations_.get_witness_state().witness_set();
  co_return response;
}

// The generation becomes known only once a complete replica of it exists, so an interrupted recovery never has the
// last copy of a state deleted. An activation outlives its call, so the lock's next holder sees its whole effect.
RecoveryService::Answer<proto::ActivateImport> RecoveryService::handle(proto::ActivateImport::Request request) {
  const proto::RaftGeneration generation = request.generation();
  DCFS_CO_RETURN_IF_ERROR(check_generation(generation));
  DCFS_CO_RETURN_IF_ERROR(check_lock(request.recovery_id()));
  if (cancelled_recovery_ids_.contains(request.recovery_id())) {
    co_return make_error(
        ErrorCode::kStaleVersion,
        "the command's lock on server {} has expired, so the earlier replicas may have resumed: run it again",
        server_.id());
  }
  // It may have learned of this generation from a member that was activated first.
  const uint64_t known_first_term = cluster_.get_map().get_latest_first_term(generation.raft_group_id());
  if (generation.first_term() < known_first_term) {
    co_return make_error(ErrorCode::kStaleVersion, "first_term is {}, but {} was already recovered at term {}",
                         generation.first_term(), describe_raft_group(generation.raft_group_id()), known_first_term);
  }
  if (const proto::WitnessState& state = generations_.get_witness_state();
      state.lineage_id() == generation.lineage_id() && state.has_witness_set() &&
      state.fence().first_term() < generation.first_term()) {
    co_return make_error(ErrorCode::kUnsupported,
                         "the recovery has not fenced server {}: run the command of the servers' release",
                         server_.id());
  }
  const Future<Status> outcome;
  ++activation_count_;
  scope_.spawn([this, request = std::move(request), generation, outcome]() -> Task<> {
    const Status status = co_await raft_.activate_import(request);
    if (status.is_ok()) co_await generations_.adopt_generations({&generation, std::next(&generation)});
    --activation_count_;
    outcome.set(status);
  });
  DCFS_CO_RETURN_IF_ERROR(co_await outcome.wait());
  co_return proto::ActivateImport::Response();
}

RecoveryService::Answer<proto::AnnounceGenerations> RecoveryService::handle(
    proto::AnnounceGenerations::Request request) {
  if (recovery_id_ != 0) DCFS_CO_RETURN_IF_ERROR(check_lock(request.recovery_id()));
  for (const proto::RaftGeneration& generation : request.generations())
    DCFS_CO_RETURN_IF_ERROR(check_generation(generation));
  co_await generations_.adopt_generations(request.generations(), request.manager_addresses());
  co_return proto::AnnounceGenerations::Response();
}

}  // namespace dcfs
