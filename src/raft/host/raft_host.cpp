#include "raft/host/raft_host.h"

#include <charconv>
#include <map>

#include "common/log.h"
#include "common/timeouts.h"
#include "raft/core/membership.h"
#include "raft/host/replica_driver.h"
#include "raft/host/state_import.h"

namespace dcfs {
namespace {

using raft::ReplicaDriver;
using raft::ReplicaIdentity;

constexpr Duration kFirstReopenDelay = 1s;
constexpr Duration kMaxReopenDelay = 32 * kFirstReopenDelay;
// Before the name of a store that only the operator may delete.
constexpr std::string_view kDivergedPrefix = "diverged-";

bool is_disk_error(const Status& status) {
  return status.get_code() == ErrorCode::kNoSpace || status.get_code() == ErrorCode::kIoError;
}

std::string make_store_name(const ReplicaIdentity& identity) {
  return fmt::format("{}-{}", identity.raft_group_id, identity.replica_id);
}

std::optional<ReplicaIdentity> parse_store_name(const std::string& name) {
  ReplicaIdentity identity;
  const char* end = name.data() + name.size();
  const char* separator = std::from_chars(name.data(), end, identity.raft_group_id).ptr;
  if (separator != end) std::from_chars(separator + 1, end, identity.replica_id);
  return make_store_name(identity) == name ? std::optional(identity) : std::nullopt;
}

Result<raft::Membership> get_initial_membership(const proto::CreateReplica::Request& request, ServerId server_id) {
  raft::Membership membership;
  if (request.initial_members().empty()) return membership;
  *membership.mutable_members() = request.initial_members();
  DCFS_RETURN_IF_ERROR(raft::validate_membership(membership));
  const auto* member = raft::find_member(membership, request.replica_id());
  if (member == nullptr || member->server_id() != server_id) {
    return make_error(ErrorCode::kInvalidArgument, "initial_members has no replica {} on server {}",
                      request.replica_id(), server_id);
  }
  return membership;
}

}  // namespace

// A handler must not use a replica after a co_await, because the replica may have been deleted.
class RaftHost::Implementation {
 public:
  Implementation(ServerId server_id, RpcEndpoint& endpoint, KeyValueEngine& engine, StateMachineFactory factory,
                 RaftOptions options)
      : server_id_(server_id),
        endpoint_(endpoint),
        engine_(engine),
        factory_(std::move(factory)),
        options_(std::move(options)),
        service_(endpoint) {}

  Task<Status> start() {
    DCFS_CO_ASSIGN_OR_RETURN(const auto identities, list_stored_replicas());
    for (const ReplicaIdentity& identity : identities) {
      const Status status = co_await open_replica(identity, std::nullopt);
      if (status.get_code() == ErrorCode::kUnsupported) co_return status;
      if (is_disk_error(status))
        stopped_replicas_[make_store_name(identity)] = {identity.raft_group_id, identity.replica_id};
      if (!status.is_ok())
        DCFS_LOG_ERROR("cannot open Raft store {}: {}", make_store_name(identity), status.to_string());
    }
    add_method<proto::CreateReplica>(Role::kAdministrator, &Implementation::create_replica);
    add_method<proto::DeleteReplica>(Role::kServer, &Implementation::delete_replica);
    add_method<proto::GetRaftStatus>(Role::kTeam, &Implementation::get_raft_status);
    add_method<proto::VerifyReplicas>(Role::kAdministrator, &Implementation::verify_replicas);
    add_method<proto::ChangeMembership>(Role::kAdministrator, &Implementation::change_membership);
    add_method<proto::TransferLeadership>(Role::kAdministrator, &Implementation::transfer_leadership);
    add_method<proto::OpenStateExport>(Role::kAdministrator, &Implementation::open_export);
    add_method<proto::ConfirmStateExport>(Role::kAdministrator, &Implementation::confirm_export);
    add_method<proto::ReadStateExport>(Role::kAdministrator, &Implementation::read_export);
    add_method<proto::CloseStateExport>(Role::kAdministrator, &Implementation::close_export);
    add_method<proto::ImportState>(Role::kAdministrator, &Implementation::import_state);
    add_peer_method<proto::RequestRaftVote>();
    add_peer_method<proto::AppendRaftEntries>();
    add_peer_method<proto::InstallRaftSnapshot>();
    co_return Status();
  }

  std::vector<HostedReplica> list_replicas() const {
    std::vector<HostedReplica> replicas;
    for (const auto& [raft_group_id, replica] : replicas_) {
      if (!replica->check_store().is_ok()) continue;
      replicas.push_back({raft_group_id, replica->get_replica_id(), replica->get_term(), replica->is_leader(),
                          replica->get_damage().get_message()});
    }
    return replicas;
  }

  std::set<RaftGroupId> list_diverged_groups() {
    if (!may_have_diverged_stores_) return {};
    const auto names = engine_.list_stores();
    if (!names.is_ok()) return diverged_groups_;
    diverged_groups_.clear();
    for (const std::string& name : *names) {
      const bool is_renamed = name.starts_with(kDivergedPrefix);
      if (!is_renamed && !diverged_store_names_.contains(name)) continue;
      if (const auto identity = parse_store_name(name.substr(is_renamed ? kDivergedPrefix.size() : 0))) {
        diverged_groups_.insert(identity->raft_group_id);
      }
    }
    may_have_diverged_stores_ = !diverged_groups_.empty();
    return diverged_groups_;
  }

  std::vector<HostedReplica> collect_stopped_replicas() {
    for (auto next = replicas_.begin(); next != replicas_.end();) {
      const auto position = next++;
      const auto& [raft_group_id, replica] = *position;
      if (!is_disk_error(replica->get_store_status())) continue;
      const ReplicaId replica_id = replica->get_replica_id();
      stopped_replicas_[make_store_name({raft_group_id, replica_id})] = {
          raft_group_id, replica_id, replica->get_term(), false, "", replica->get_commit_position()};
      replicas_.extract(position).mapped().reset();
    }
    std::vector<HostedReplica> replicas;
    replicas.reserve(stopped_replicas_.size());
    for (const auto& [name, replica] : stopped_replicas_) replicas.push_back(replica);
    return replicas;
  }

  // The back-off lets the manager replace a replica that fails again and again.
  Task<> reopen_replica(ReplicaIdentity identity) {
    const std::string name = make_store_name(identity);
    const auto permit = co_await store_mutex_.acquire();
    if (!stopped_replicas_.contains(name) || replicas_.contains(identity.raft_group_id)) co_return;
    auto& [next_time, delay] = reopen_schedules_[identity.raft_group_id];
    if (get_time() < next_time) co_return;
    delay = get_time() > next_time + kMaxReopenDelay ? kFirstReopenDelay : std::min(2 * delay, kMaxReopenDelay);
    next_time = get_time() + delay;
    const Status status = co_await open_replica(identity, std::nullopt);
    DCFS_LOG_INFO("reopening Raft store {}: {}", name, status.to_string());
    if (!is_disk_error(status)) stopped_replicas_.erase(name);
  }

  Task<> delete_stopped_replica(ReplicaIdentity identity, TermGaps leader_term_gaps = {}) {
    const auto permit = co_await store_mutex_.acquire();
    const Status status =
        co_await delete_replicas(identity.raft_group_id, identity.replica_id, std::move(leader_term_gaps));
    DCFS_LOG_INFO("retiring Raft store {}: {}", make_store_name(identity), status.to_string());
  }

  bool has_other_address(const proto::ReplicaLocation& location) const {
    const auto replica = find_replica(location.raft_group_id());
    return replica.is_ok() && (*replica)->has_other_address(location.server_id(), location.address());
  }

  void record_address(RaftGroupId raft_group_id, ReplicaId replica_id, const Address& address) {
    if (const auto replica = find_replica(raft_group_id); replica.is_ok())
      (*replica)->record_address(replica_id, address);
  }

  std::vector<proto::SurveyServer::Replica> survey_replicas() const {
    std::vector<proto::SurveyServer::Replica> surveys;
    for (const auto& [raft_group_id, replica] : replicas_) {
      if (!replica->check_store().is_ok()) continue;
      auto& survey = surveys.emplace_back();
      survey.set_raft_group_id(raft_group_id);
      *survey.mutable_status() = replica->get_status();
      *survey.mutable_last_entry() = replica->get_last_position();
      if (replica->is_leader()) *survey.mutable_status()->mutable_term_gaps() = replica->list_term_gaps();
      survey.set_is_suspended(replica->is_suspended());
      survey.set_has_lost_state(replica->has_lost_state());
    }
    return surveys;
  }

  void suspend_replica(RaftGroupId raft_group_id, ReplicaId replica_id) {
    suspended_replica_ids_.insert(replica_id);
    apply_suspension(raft_group_id);
  }

  void resume_replica(RaftGroupId raft_group_id, ReplicaId replica_id) {
    suspended_replica_ids_.extract(replica_id);
    apply_suspension(raft_group_id);
  }

  void retire_generations(RaftGroupId raft_group_id, uint64_t first_term) {
    first_terms_[raft_group_id] = first_term;
    const auto replica = replicas_.find(raft_group_id);
    if (replica == replicas_.end()) return;
    const ReplicaIdentity identity{raft_group_id, replica->second->get_replica_id()};
    if (retire_if_superseded(identity, replica->second->get_term())) replicas_.extract(replica).mapped().reset();
  }

  Task<Status> activate_import(proto::ActivateImport::Request request) {
    const ReplicaIdentity identity{request.generation().raft_group_id(), request.replica_id()};
    const auto permit = co_await store_mutex_.acquire();
    auto import = imports_.extract(identity.raft_group_id);
    if (!import) {
      co_return make_error(ErrorCode::kNotFound, "server {} has no import of Raft group {}", server_id_,
                           identity.raft_group_id);
    }
    if (const auto replaced = find_replica(identity.raft_group_id);
        replaced.is_ok() && request.has_max_replaced_position() &&
        is_before(request.max_replaced_position(), (*replaced)->get_last_position())) {
      co_return make_error(ErrorCode::kStaleVersion, "its replica has passed max_replaced_position (term {}, index {})",
                           request.max_replaced_position().term(), request.max_replaced_position().index());
    }
    DCFS_CO_RETURN_IF_ERROR(co_await import.mapped().finish(request, server_id_));
    DCFS_CO_RETURN_IF_ERROR(co_await open_replica(identity, std::nullopt));
    co_return co_await delete_idle_stores(identity.raft_group_id);
  }

 private:
  struct ReopenSchedule {
    TimePoint next_time = TimePoint::min();
    Duration delay{};
  };

  template <typename Method>
  using Response = Task<Result<typename Method::Response>>;

  template <typename Method>
  void add_method(Role minimum_role, Response<Method> (Implementation::*handler)(typename Method::Request)) {
    service_.add_method<Method>(minimum_role, [this, handler](typename Method::Request request, CallContext&) {
      return (this->*handler)(std::move(request));
    });
  }

  template <typename Method>
  void add_peer_method() {
    add_method<Method>(Role::kServer, &Implementation::handle_peer_request<Method>);
  }

  Result<ReplicaDriver*> find_replica(RaftGroupId raft_group_id) const {
    const auto replica = replicas_.find(raft_group_id);
    if (replica != replicas_.end() && replica->second->check_store().is_ok()) return replica->second.get();
    return make_error(ErrorCode::kNotFound, "server {} has no replica of Raft group {}", server_id_, raft_group_id);
  }

  Result<std::vector<ReplicaIdentity>> list_stored_replicas() const {
    DCFS_ASSIGN_OR_RETURN(const auto names, engine_.list_stores());
    std::vector<ReplicaIdentity> identities;
    for (const std::string& name : names) {
      if (const auto identity = parse_store_name(name)) identities.push_back(*identity);
    }
    return identities;
  }

  // With `initial_membership`, which may have no members, the store is new.
  Task<Status> open_replica(ReplicaIdentity identity, std::optional<raft::Membership> initial_membership,
                            uint64_t first_term = 0) {
    DCFS_CO_ASSIGN_OR_RETURN(auto store, co_await engine_.open_store(make_store_name(identity)));
    if (initial_membership) raft::RaftStorage::format_store(*store, *initial_membership, first_term);
    // The previous process may have left writes that are visible but not durable.
    DCFS_CO_RETURN_IF_ERROR(co_await store->sync());
    DCFS_CO_ASSIGN_OR_RETURN(auto storage, raft::RaftStorage::load(std::move(store)));
    if (retire_if_superseded(identity, storage->get_term())) co_return Status();
    replicas_.erase(identity.raft_group_id);
    auto replica = std::make_unique<ReplicaDriver>(identity, std::move(storage), endpoint_, factory_, options_);
    replica->set_divergence_handler([this, identity] {
      record_divergence(identity);
      deletions_.spawn(delete_stopped_replica(identity));
    });
    replicas_.emplace(identity.raft_group_id, std::move(replica));
    if (suspended_replica_ids_.contains(identity.replica_id)) apply_suspension(identity.raft_group_id);
    co_return Status();
  }

  void apply_suspension(RaftGroupId raft_group_id) {
    if (const auto replica = find_replica(raft_group_id); replica.is_ok())
      (*replica)->set_suspended(suspended_replica_ids_.contains((*replica)->get_replica_id()));
  }

  void record_divergence(ReplicaIdentity identity) {
    diverged_store_names_.insert(make_store_name(identity));
    may_have_diverged_stores_ = true;
  }

  // Call it before a removed replica is deleted. It may hold the only copy of entries that its group has lost.
  void detect_divergence(ReplicaIdentity identity, const proto::LogPosition& commit_position,
                         const TermGaps& leader_term_gaps) {
    if (!is_entry_superseded_by_term_gap(leader_term_gaps, commit_position.index(), commit_position.term())) return;
    DCFS_LOG_ERROR("Raft store {} has committed entries up to index {} that the leader lacks",
                   make_store_name(identity), commit_position.index());
    record_divergence(identity);
  }

  // A store that has diverged or is superseded is only renamed.
  Task<Status> delete_store(ReplicaIdentity identity) {
    const std::string name = make_store_name(identity);
    if (diverged_store_names_.contains(name)) {
      DCFS_CO_RETURN_IF_ERROR(co_await engine_.rename_store(name, fmt::format("{}{}", kDivergedPrefix, name)));
    } else if (superseded_store_names_.contains(name)) {
      const uint64_t first_term = first_terms_.at(identity.raft_group_id);
      DCFS_CO_RETURN_IF_ERROR(co_await engine_.rename_store(name, fmt::format("superseded-{}-{}", first_term, name)));
    } else {
      DCFS_CO_RETURN_IF_ERROR(co_await engine_.delete_store(name));
    }
    stopped_replicas_.erase(name);
    co_return Status();
  }

  // Deletes the replica `replica_id`, or else any replica of the group, whether it is running or damaged.
  Task<Status> delete_replicas(RaftGroupId raft_group_id, std::optional<ReplicaId> replica_id,
                               TermGaps leader_term_gaps = {}) {
    const auto is_selected = [&](RaftGroupId other_group_id, ReplicaId other_id) {
      return other_group_id == raft_group_id && replica_id.value_or(other_id) == other_id;
    };
    std::erase_if(imports_, [&](const auto& entry) { return is_selected(entry.first, entry.second.get_replica_id()); });
    const auto replica = replicas_.find(raft_group_id);
    if (replica != replicas_.end() && is_selected(raft_group_id, replica->second->get_replica_id())) {
      detect_divergence({raft_group_id, replica->second->get_replica_id()}, replica->second->get_commit_position(),
                        leader_term_gaps);
      // Extracted first, so that the state machine's destructor sees a consistent map.
      replicas_.extract(replica).mapped().reset();
    }
    DCFS_CO_ASSIGN_OR_RETURN(const auto identities, list_stored_replicas());
    for (const ReplicaIdentity& identity : identities) {
      if (!is_selected(identity.raft_group_id, identity.replica_id)) continue;
      if (const auto stopped = stopped_replicas_.find(make_store_name(identity)); stopped != stopped_replicas_.end())
        detect_divergence(identity, stopped->second.commit_position, leader_term_gaps);
      DCFS_CO_RETURN_IF_ERROR(co_await delete_store(identity));
    }
    co_return Status();
  }

  // Deletes the stores of the group other than that of its running replica.
  Task<Status> delete_idle_stores(RaftGroupId raft_group_id) {
    imports_.erase(raft_group_id);
    DCFS_CO_ASSIGN_OR_RETURN(const auto identities, list_stored_replicas());
    for (const ReplicaIdentity& identity : identities) {
      const auto running = replicas_.find(raft_group_id);
      const bool is_running = running != replicas_.end() && running->second->get_replica_id() == identity.replica_id;
      if (identity.raft_group_id != raft_group_id || is_running) continue;
      DCFS_CO_RETURN_IF_ERROR(co_await delete_store(identity));
    }
    co_return Status();
  }

  // Returns true, and renames the replica's store in the background, if a later generation has replaced its group.
  // A new learner has term 0 in every generation.
  bool retire_if_superseded(ReplicaIdentity identity, uint64_t term) {
    const auto first_term = first_terms_.find(identity.raft_group_id);
    if (first_term == first_terms_.end() || term == 0 || term >= first_term->second) return false;
    DCFS_LOG_WARNING("Raft group {} was recovered without replica {}, which is retired", identity.raft_group_id,
                     identity.replica_id);
    superseded_store_names_.insert(make_store_name(identity));
    deletions_.spawn(delete_stopped_replica(identity));
    return true;
  }

  // A late or repeated request can recreate a replica that a wiped disk has lost. That is safe, because every replica
  // starts out recovering: its empty store is just a very old disk.
  Response<proto::CreateReplica> create_replica(proto::CreateReplica::Request request) {
    const ReplicaIdentity identity{request.raft_group_id(), request.replica_id()};
    if (identity.replica_id == 0) co_return make_error(ErrorCode::kInvalidArgument, "replica_id is 0");
    if (request.has_server_id() && request.server_id() != server_id_) {
      co_return make_error(ErrorCode::kInvalidArgument, "server_id is {}, but this is server {}", request.server_id(),
                           server_id_);
    }
    DCFS_CO_ASSIGN_OR_RETURN(raft::Membership membership, get_initial_membership(request, server_id_));
    const auto permit = co_await store_mutex_.acquire();
    if (const auto existing = find_replica(identity.raft_group_id); existing.is_ok()) {
      const ReplicaId existing_id = (*existing)->get_replica_id();
      if (existing_id == identity.replica_id) co_return proto::CreateReplica::Response();
      if (!membership.members().empty() && (*existing)->get_applied_index() > 0) {
        co_return make_error(ErrorCode::kAlreadyExists, "cannot found Raft group {}: server {} has its replica {}",
                             identity.raft_group_id, server_id_, existing_id);
      }
      // The later membership can only list it if it was added after the requested replica was removed. A replica whose
      // log does not reach its own addition yet has never voted, so deleting that one loses nothing.
      const proto::GetRaftStatus::Response status = (*existing)->get_status();
      if (membership.members().empty() && status.membership_index() > request.previous_membership_index() &&
          std::ranges::count(status.members(), existing_id, &proto::RaftMember::replica_id) > 0) {
        co_return make_error(ErrorCode::kAlreadyExists,
                             "server {} has replica {} of Raft group {}, which is newer than {}", server_id_,
                             existing_id, identity.raft_group_id, identity.replica_id);
      }
    }
    DCFS_CO_RETURN_IF_ERROR(co_await delete_replicas(identity.raft_group_id, std::nullopt, request.term_gaps()));
    DCFS_CO_RETURN_IF_ERROR(co_await open_replica(identity, std::move(membership), request.first_term()));
    co_return proto::CreateReplica::Response();
  }

  Response<proto::DeleteReplica> delete_replica(proto::DeleteReplica::Request request) {
    const auto permit = co_await store_mutex_.acquire();
    DCFS_CO_RETURN_IF_ERROR(
        co_await delete_replicas(request.raft_group_id(), request.replica_id(), request.term_gaps()));
    co_return proto::DeleteReplica::Response();
  }

  Response<proto::GetRaftStatus> get_raft_status(proto::GetRaftStatus::Request request) {
    DCFS_CO_ASSIGN_OR_RETURN(const ReplicaDriver* replica, find_replica(request.raft_group_id()));
    proto::GetRaftStatus::Response status = replica->get_status();
    if (request.includes_term_gaps()) *status.mutable_term_gaps() = replica->list_term_gaps();
    if (options_.get_rehearsal_lineage_id) status.set_rehearsal_lineage_id(options_.get_rehearsal_lineage_id());
    co_return status;
  }

  Response<proto::VerifyReplicas> verify_replicas(proto::VerifyReplicas::Request request) {
    std::vector<Future<Status>> outcomes;
    for (const auto& [raft_group_id, replica] : replicas_) {
      if (std::ranges::count(request.replica_ids(), replica->get_replica_id()) == 0) continue;
      if (replica->check_store().is_ok()) outcomes.push_back(replica->request_verification());
    }
    proto::VerifyReplicas::Response response;
    for (const Future<Status>& outcome : outcomes) {
      if (const Status status = co_await outcome.wait(); !status.is_ok()) response.add_damages(status.get_message());
    }
    co_return response;
  }

  Response<proto::ChangeMembership> change_membership(proto::ChangeMembership::Request request) {
    DCFS_CO_ASSIGN_OR_RETURN(ReplicaDriver * replica, find_replica(request.raft_group_id()));
    DCFS_CO_ASSIGN_OR_RETURN(const auto outcome, replica->change_membership(request));
    DCFS_CO_RETURN_IF_ERROR(co_await outcome.wait());
    co_return proto::ChangeMembership::Response();
  }

  Response<proto::TransferLeadership> transfer_leadership(proto::TransferLeadership::Request request) {
    DCFS_CO_ASSIGN_OR_RETURN(ReplicaDriver * replica, find_replica(request.raft_group_id()));
    DCFS_CO_ASSIGN_OR_RETURN(const auto ended, replica->transfer_leadership(request.replica_id()));
    if (co_await run_with_deadline(ended.wait(), get_time() + timeouts::kMaxElectionTimeout)) {
      co_return proto::TransferLeadership::Response();
    }
    co_return make_error(ErrorCode::kUnavailable, "replica {} did not catch up in time", request.replica_id());
  }

  Response<proto::OpenStateExport> open_export(proto::OpenStateExport::Request request) {
    DCFS_CO_ASSIGN_OR_RETURN(ReplicaDriver * replica, find_replica(request.raft_group_id()));
    co_return replica->open_export(request.kind());
  }

  // The confirmation in the export's term proves that no other leader has served since the export began.
  Response<proto::ConfirmStateExport> confirm_export(proto::ConfirmStateExport::Request request) {
    DCFS_CO_ASSIGN_OR_RETURN(ReplicaDriver * replica, find_replica(request.raft_group_id()));
    DCFS_CO_RETURN_IF_ERROR(replica->get_exporter().resume(request.export_id()));
    DCFS_CO_RETURN_IF_ERROR(co_await replica->confirm_leadership());
    co_return proto::ConfirmStateExport::Response();
  }

  Response<proto::ReadStateExport> read_export(proto::ReadStateExport::Request request) {
    DCFS_CO_ASSIGN_OR_RETURN(ReplicaDriver * replica, find_replica(request.raft_group_id()));
    co_return co_await replica->get_exporter().read_page_in_background(std::move(request));
  }

  Response<proto::CloseStateExport> close_export(proto::CloseStateExport::Request request) {
    DCFS_CO_ASSIGN_OR_RETURN(ReplicaDriver * replica, find_replica(request.raft_group_id()));
    replica->get_exporter().close(request.export_id());
    co_return proto::CloseStateExport::Response();
  }

  Response<proto::ImportState> import_state(proto::ImportState::Request request) {
    const ReplicaIdentity identity{request.raft_group_id(), request.replica_id()};
    const auto permit = co_await store_mutex_.acquire();
    if (request.page_index() == 0) {
      const auto running = replicas_.find(identity.raft_group_id);
      if (running != replicas_.end() && running->second->get_replica_id() == identity.replica_id) {
        co_return make_error(ErrorCode::kAlreadyExists, "replica_id {} is in use", identity.replica_id);
      }
      DCFS_CO_RETURN_IF_ERROR(co_await delete_idle_stores(identity.raft_group_id));
      DCFS_CO_ASSIGN_OR_RETURN(auto store, co_await engine_.open_store(make_store_name(identity)));
      imports_.try_emplace(identity.raft_group_id, identity.replica_id, std::move(store));
    }
    const auto import = imports_.find(identity.raft_group_id);
    if (import == imports_.end()) {
      co_return make_error(ErrorCode::kNotFound, "server {} has no import of Raft group {}", server_id_,
                           identity.raft_group_id);
    }
    DCFS_CO_RETURN_IF_ERROR(co_await import->second.add_page(request));
    co_return proto::ImportState::Response();
  }

  template <typename Method>
  Response<Method> handle_peer_request(Method::Request request) {
    const proto::RaftRequestHeader& header = request.header();
    DCFS_CO_ASSIGN_OR_RETURN(ReplicaDriver * replica, find_replica(header.raft_group_id()));
    if (replica->get_replica_id() != header.destination_replica_id()) {
      co_return make_error(ErrorCode::kNotFound, "destination_replica_id is {}, but server {} has replica {}",
                           header.destination_replica_id(), server_id_, replica->get_replica_id());
    }
    DCFS_CO_ASSIGN_OR_RETURN(auto deferred, replica->handle_request(std::move(request)));
    DCFS_CO_RETURN_IF_ERROR(co_await deferred.permission.wait());
    co_return std::move(deferred.response);
  }

  ServerId server_id_;
  RpcEndpoint& endpoint_;
  KeyValueEngine& engine_;
  StateMachineFactory factory_;
  RaftOptions options_;
  Semaphore store_mutex_{1};  // Serializes the creation and deletion of replicas.
  std::map<RaftGroupId, std::unique_ptr<ReplicaDriver>> replicas_;
  std::map<RaftGroupId, raft::StateImport> imports_;       // Changed only under `store_mutex_`.
  std::map<RaftGroupId, uint64_t> first_terms_;            // Of the latest generations.
  std::map<std::string, HostedReplica> stopped_replicas_;  // By store name.
  std::map<RaftGroupId, ReopenSchedule> reopen_schedules_;
  std::set<std::string> diverged_store_names_;  // Without the prefix. They diverged in this process.
  std::set<std::string> superseded_store_names_;
  std::multiset<ReplicaId> suspended_replica_ids_;
  std::set<RaftGroupId> diverged_groups_;
  bool may_have_diverged_stores_ = true;
  TaskScope deletions_;
  RpcService service_;
};

RaftHost::RaftHost(ServerId server_id, RpcEndpoint& endpoint, KeyValueEngine& engine, StateMachineFactory factory,
                   RaftOptions options)
    : implementation_(
          std::make_unique<Implementation>(server_id, endpoint, engine, std::move(factory), std::move(options))) {}

RaftHost::~RaftHost() = default;

Task<Status> RaftHost::start() { return implementation_->start(); }

std::vector<RaftHost::HostedReplica> RaftHost::list_replicas() const { return implementation_->list_replicas(); }

std::set<RaftGroupId> RaftHost::list_diverged_groups() { return implementation_->list_diverged_groups(); }

std::vector<RaftHost::HostedReplica> RaftHost::collect_stopped_replicas() {
  return implementation_->collect_stopped_replicas();
}

Task<> RaftHost::reopen_replica(HostedReplica replica) {
  return implementation_->reopen_replica({replica.raft_group_id, replica.replica_id});
}

Task<> RaftHost::delete_stopped_replica(HostedReplica replica, const TermGaps& leader_term_gaps) {
  return implementation_->delete_stopped_replica({replica.raft_group_id, replica.replica_id}, leader_term_gaps);
}

void RaftHost::suspend_replica(RaftGroupId raft_group_id, ReplicaId replica_id) {
  implementation_->suspend_replica(raft_group_id, replica_id);
}

void RaftHost::resume_replica(RaftGroupId raft_group_id, ReplicaId replica_id) {
  implementation_->resume_replica(raft_group_id, replica_id);
}

bool RaftHost::has_other_address(const proto::ReplicaLocation& location) const {
  return implementation_->has_other_address(location);
}

void RaftHost::record_address(RaftGroupId raft_group_id, ReplicaId replica_id, const Address& address) {
  implementation_->record_address(raft_group_id, replica_id, address);
}

std::vector<proto::SurveyServer::Replica> RaftHost::survey_replicas() const {
  return implementation_->survey_replicas();
}

void RaftHost::retire_generations(RaftGroupId raft_group_id, uint64_t first_term) {
  implementation_->retire_generations(raft_group_id, first_term);
}

Task<Status> RaftHost::activate_import(proto::ActivateImport::Request request) {
  return implementation_->activate_import(std::move(request));
}

}  // namespace dcfs
