#include "metadata/metadata_service.h"

#include <map>

#include "cluster/command_fields.h"
#include "metadata/leader/access/team_access.h"
#include "metadata/leader/background/compactor.h"
#include "metadata/leader/background/maintenance.h"
#include "metadata/leader/call_confirmation.h"
#include "metadata/leader/client_levels.h"
#include "metadata/leader/handlers/client_handlers.h"
#include "metadata/leader/handlers/coordinator.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/handlers/participant.h"
#include "metadata/leader/open_stripe_ids.h"
#include "metadata/leader/orphan_holders.h"
#include "metadata/leader/prefetch.h"
#include "metadata/state/apply.h"
#include "raft/host/leader_call.h"

namespace dcfs {
namespace {

using metadata::Leadership;
using LeadershipMap = std::map<ShardId, Leadership*>;

constexpr size_t kMaxTasksPerShard = 200'000;
// Of a burst of requests, only this many at a time enter the executor's queue, in which Raft's messages wait too.
constexpr uint64_t kMaxStartingCallCount = 32;

// Their delay would expire sessions, or hold up calls that have started.
template <typename Method>
constexpr bool kIsUrgent =
    std::same_as<Method, proto::RenewSessions> || std::same_as<Method, proto::WaitForRecalledSessions> ||
    std::same_as<Method, proto::RenewSession> || std::same_as<Method, proto::WaitForRecalls> ||
    std::same_as<Method, proto::ReleaseLeases> || std::same_as<Method, proto::FinishTransaction>;

// Their requests have deadlines.
template <typename Method>
constexpr bool kIsChange = std::same_as<Method, proto::CreateInode> || std::same_as<Method, proto::Link> ||
                           std::same_as<Method, proto::Remove> || std::same_as<Method, proto::Rename> ||
                           std::same_as<Method, proto::SetAttributes> ||
                           std::same_as<Method, proto::SetExtendedAttribute> || std::same_as<Method, proto::SetLock>;

// Their handlers must learn that a call was cancelled or has lost its connection.
template <typename Method>
constexpr bool kIsCancellable = kIsChange<Method> || std::same_as<Method, proto::AcquireWriteLease>;

// Voids the deadline of a request if it is destroyed before finish(). The handler outlives such a call, and a client
// that has died cannot withdraw the request.
class CancellationRecorder {
 public:
  CancellationRecorder(const Leadership& leadership, const proto::RequestHeader& header)
      : session_(leadership.sessions.find(header.session_id())), request_id_(header.request_id()) {
    if (!session_) return;
    std::set<uint64_t>& ids = session_->cancelled_request_ids;
    ids.erase(ids.begin(), ids.lower_bound(header.lowest_pending_request_id()));
    ids.erase(request_id_);
  }
  CancellationRecorder(const CancellationRecorder&) = delete;
  CancellationRecorder& operator=(const CancellationRecorder&) = delete;
  ~CancellationRecorder() {
    if (session_) session_->cancelled_request_ids.insert(request_id_);
  }

  void finish() { session_.reset(); }

 private:
  std::shared_ptr<metadata::Session> session_;
  uint64_t request_id_;
};

Status make_not_leader_error(ShardId shard_id) {
  return make_error(ErrorCode::kNotLeader, "this server does not lead shard {}", shard_id);
}

class ShardStateMachine final : public StateMachine {
 public:
  ShardStateMachine(Replica& replica, ClusterClient& cluster, LeadershipMap& leaderships)
      : replica_(replica),
        cluster_(cluster),
        leaderships_(leaderships),
        shard_id_(get_shard_of_raft_group(replica.get_raft_group_id())) {
    if (const Status status = metadata::check_schema_version(replica.get_state()); !status.is_ok()) {
      fail_check(status.to_string());
    }
  }

  std::string apply(uint64_t log_index, std::string_view command, KeyValueTransaction& transaction) override {
    auto parsed_command = metadata::parse_record<proto::ShardCommand>(command);
    // Skipping any part of the command would make this replica diverge.
    if (const Status status = prepare_logged_command(parsed_command, {parsed_command.format_version()});
        !status.is_ok()) {
      fail_check(fmt::format("log entry {} of shard {}: {}", log_index, shard_id_, status.get_message()));
    }
    late_sessions_.observe_command(parsed_command);
    return metadata::apply_command(shard_id_, log_index, parsed_command, transaction, observer_).SerializeAsString();
  }

  void observe_applied_command(std::string_view command) override {
    if (proto::ShardCommand parsed_command; parsed_command.ParseFromArray(command.data(), command.size()))
      late_sessions_.observe_command(parsed_command);
  }

  KeyValueReader::ReadFunction make_prefetch_function(uint64_t log_index, std::string_view command) const override {
    return metadata::make_command_prefetch(shard_id_, log_index, command);
  }

  void start_leadership() override {
    leadership_ = std::make_unique<Leadership>(replica_, cluster_,
                                               late_sessions_.get_late_sessions(replica_.get_preceding_term()));
    observer_ = std::bind_front(&Leadership::mirror_write, leadership_.get());
    metadata::recover_prepared_transactions(*leadership_);
    metadata::recover_decisions(*leadership_);
    metadata::start_maintenance(*leadership_);
    metadata::start_compaction(*leadership_);
    leaderships_[shard_id_] = leadership_.get();
  }

  void stop_leadership() override {
    std::erase_if(leaderships_, [&](const auto& entry) { return entry.second == leadership_.get(); });
    observer_ = nullptr;
    leadership_.reset();
  }

  void record_listener_outage() override { leadership_->sessions.record_listener_outage(); }

  // The next leader would wait for such a session for a whole term again.
  bool is_ready_for_transfer() const override { return !leadership_->sessions.postpone_transfer(); }

 private:
  Replica& replica_;
  ClusterClient& cluster_;
  LeadershipMap& leaderships_;
  ShardId shard_id_;
  metadata::LateSessionTracker late_sessions_;
  std::unique_ptr<Leadership> leadership_;
  metadata::WriteObserver observer_;
};

template <typename Method>
metadata::Response<Method> run_call(Leadership& leadership, typename Method::Request& request) {
  if (!kIsUrgent<Method> && leadership.get_state().needs_prefetch())
    co_await metadata::prefetch_records(leadership.get_state(), request);
  if constexpr (std::same_as<Method, proto::AcquireWriteLease> || std::same_as<Method, proto::CreateInode>) {
    DCFS_CO_RETURN_IF_ERROR(metadata::check_may_acquire_write_lease(leadership, request.header().session_id()));
  }
  if constexpr (kIsChange<Method> && !std::same_as<Method, proto::SetLock>) {
    if (request.header().has_deadline()) co_await metadata::confirm_late_arrival(leadership, *request.mutable_header());
  }
  auto result = co_await metadata::handle_request(leadership, request);
  // The response may let the client open an inode that the record of its silent session, or of that inode, omits.
  if (!kIsUrgent<Method> && result.is_ok()) {
    if (const auto session = leadership.sessions.find(request.header().session_id());
        session && session->has_logged_late_exposures) {
      DCFS_CO_RETURN_IF_ERROR(co_await leadership.resume_late_session(*session));
    }
    DCFS_CO_RETURN_IF_ERROR(co_await leadership.resume_session(request.header().session_id()));
    if (!leadership.orphan_holders.empty()) {
      DCFS_CO_RETURN_IF_ERROR(
          co_await metadata::erase_incomplete_holder_lists(leadership, request.header().session_id()));
    }
  }
  if (!result.is_ok()) result = metadata::convert_error_for_client(leadership, request.header(), result.get_status());
  // A failed store reads as empty, which must never reach a caller as an answer.
  if (Status status = leadership.replica.check_store(); !status.is_ok()) result = std::move(status);
  co_return result;
}

template <typename Method>
metadata::Response<Method> run_team_call(Leadership& leadership, typename Method::Request& request,
                                         CredentialId credential_id, const StripeTokens& tokens) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto* credential, find_active_credential(leadership.cluster.get_map(), credential_id));
  metadata::TeamAccess access(leadership, *credential, tokens);
  co_return co_await access.run_call<Method>(request, run_call<Method>);
}

template <typename Method, bool kServesTeams>
metadata::Response<Method> run_authorized_call(Leadership& leadership, typename Method::Request& request,
                                               CredentialId credential_id, const StripeTokens& tokens) {
  if constexpr (kServesTeams) {
    if (credential_id != 0) return run_team_call<Method>(leadership, request, credential_id, tokens);
  }
  return run_call<Method>(leadership, request);
}

}  // namespace

// Routes each request to the leadership of its shard.
class MetadataService::Dispatcher {
 public:
  explicit Dispatcher(ClusterClient& cluster) : cluster_(cluster), service_(cluster.get_endpoint()) {
    using namespace proto;
    add_team_methods<OpenSession, RenewSession, CloseSession, WaitForRecalls, ReleaseLeases, Lookup, GetAttributes,
                     GetExtents, ReadDirectory, CreateInode, Link, Remove, Rename, SetAttributes, AcquireWriteLease,
                     AnnounceSize, AllocateStripeIds, Commit, GetExtendedAttributes, SetExtendedAttribute, SetLock>();
    add_methods<GetShardStatistics>(Role::kClient);
    add_team_methods<ListVolumes, GetShardUsage, SummarizeTrees, ListTrash, PurgeTrashEntry>();
    add_methods<CreateVolume, UpdateVolume, DeleteVolume, RestartTrashRetention>(Role::kAdministrator);
    add_methods<SetQuotaShares, PurgeDirectory>(Role::kServer);
    add_methods<ListStripes, ListDanglingExtents, RecountShard, RepairNamespace, EndNamespaceRepair, PurgeUnlinkedInode,
                ProtectBackup, ReleaseBackupPins, GetFirstOpenStripeId>(Role::kAdministrator);
    add_methods<InspectClient, EvictClient>(Role::kAdministrator);
    add_methods<RenewSessions, WaitForRecalledSessions>(Role::kServer);
    add_methods<ResolveStripes, CountStripes, InspectInode, PrepareTransaction, FinishTransaction, GetTransactionState>(
        Role::kServer);
  }

  std::unique_ptr<StateMachine> create_state_machine(Replica& replica) {
    return std::make_unique<ShardStateMachine>(replica, cluster_, leaderships_);
  }

 private:
  template <typename Method, bool kServesTeams>
  void add_method(Role minimum_role) {
    DCFS_CHECK(kServesTeams == (minimum_role == Role::kTeam));
    service_.add_method<Method>(
        minimum_role,
        [this](Method::Request request, CallContext& context) {
          return dispatch<Method, kServesTeams>(std::move(request), context.caller_role, context.credential_id);
        },
        kIsCancellable<Method> ? OnCancellation::kStop : OnCancellation::kContinue);
  }

  template <typename... Methods>
  void add_methods(Role minimum_role) {
    (add_method<Methods, false>(minimum_role), ...);
  }

  template <typename... Methods>
  void add_team_methods() {
    (add_method<Methods, true>(Role::kTeam), ...);
  }

  template <typename Method, bool kServesTeams>
  metadata::Response<Method> dispatch(Method::Request request, Role caller_role, CredentialId credential_id) {
    // Only the map tells whether client.pem is revoked, and the minimum client level. The urgent methods access no
    // file, and keep the sessions from expiring meanwhile.
    const bool uses_session = std::same_as<Method, proto::OpenSession> || request.header().session_id() != 0;
    const bool is_client_call = caller_role == Role::kClient || (kServesTeams && uses_session);
    if (!kIsUrgent<Method> && is_client_call && cluster_.get_map().get_epoch() == 0) {
      co_return Status(ErrorCode::kUnavailable, "the server has no cluster map yet");
    }
    Semaphore::Permit start_permit;
    if constexpr (!kIsUrgent<Method>) start_permit = co_await starting_calls_.acquire();
    const ShardId shard_id = request.header().shard_id();
    const auto entry = leaderships_.find(shard_id);
    if (entry == leaderships_.end()) co_return make_not_leader_error(shard_id);
    Leadership& leadership = *entry->second;
    if (!kIsUrgent<Method> &&
        leadership.scope.get_task_count() + starting_calls_.get_waiter_count() >= kMaxTasksPerShard) {
      co_return make_error(ErrorCode::kUnavailable, "shard {} has {} requests in flight", shard_id, kMaxTasksPerShard);
    }
    std::optional<CancellationRecorder> recorder;
    if (kIsChange<Method> ? request.header().has_deadline() : kIsCancellable<Method>) {
      recorder.emplace(leadership, request.header());
    }
    auto handler = [=, this, &leadership, request = std::move(request),
                    start_permit = std::move(start_permit)]() mutable {
      start_permit = {};
      auto call = run_authorized_call<Method, kServesTeams>(leadership, request, credential_id, tokens_);
      if constexpr (std::same_as<Method, proto::CreateInode>) {
        if (!request.extents().empty())
          return metadata::free_stripes_if_refused(leadership, request, credential_id, std::move(call));
      }
      return call;
    };
    auto response = co_await run_in_leader_scope<typename Method::Response>(leadership.scope, std::move(handler));
    if (recorder) recorder->finish();
    co_return response;
  }

  ClusterClient& cluster_;
  const StripeTokens tokens_{cluster_.get_endpoint()};
  LeadershipMap leaderships_;
  Semaphore starting_calls_{kMaxStartingCallCount};
  RpcService service_;
};

MetadataService::MetadataService(ClusterClient& cluster) : dispatcher_(std::make_unique<Dispatcher>(cluster)) {}

MetadataService::~MetadataService() = default;

std::unique_ptr<StateMachine> MetadataService::create_state_machine(Replica& replica) {
  return dispatcher_->create_state_machine(replica);
}

}  // namespace dcfs
