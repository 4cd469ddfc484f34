#include "manager/manager_service.h"

#include "cluster/command_fields.h"
#include "manager/leader.h"
#include "raft/host/leader_call.h"

namespace dcfs {
namespace {

// Every server connects to a new leader twice and reports all its slots, which makes that leader slow in turn.
constexpr Duration kHandoverCostPerServer = 30ms;

Status make_not_leader_error() { return {ErrorCode::kNotLeader, "this server is not the manager's leader"}; }

}  // namespace

class ManagerService::ManagerStateMachine : public StateMachine {
 public:
  ManagerStateMachine(ManagerService& service, Replica& replica)
      : service_(service), replica_(replica), state_(replica.get_state()) {}

  std::string apply(uint64_t log_index, std::string_view command, KeyValueTransaction& transaction) override {
    proto::StateChange change;
    DCFS_CHECK(change.ParseFromArray(command.data(), command.size()));
    // Skipping any part of the change would make this replica diverge.
    if (const Status status = prepare_logged_command(change, {change.cluster().format_version()}); !status.is_ok()) {
      fail_check(fmt::format("log entry {} of the manager: {}", log_index, status.get_message()));
    }
    state_.apply(change, transaction);
    return {};
  }

  void start_leadership() override {
    service_.leader_ = std::make_unique<manager::Leader>(service_.cluster_, replica_, state_);
  }
  void stop_leadership() override { service_.leader_.reset(); }
  void record_listener_outage() override { service_.leader_->record_listener_outage(); }
  Duration get_handover_cost() const override { return kHandoverCostPerServer * state_.get_servers().size(); }

 private:
  ManagerService& service_;
  Replica& replica_;
  manager::ManagerState state_;
};

template <typename Method>
void ManagerService::add_leader_method(Role minimum_role) {
  using Response = Method::Response;
  service_.add_method<Method>(minimum_role, [this](Method::Request request, CallContext&) -> Task<Result<Response>> {
    if (!leader_) co_return make_not_leader_error();
    co_return co_await run_in_leader_scope<Response>(
        leader_->get_scope(),
        [&leader = *leader_, request = std::move(request)]() mutable { return leader.handle(std::move(request)); });
  });
}

ManagerService::ManagerService(ClusterClient& cluster) : cluster_(cluster), service_(cluster.get_endpoint()) {
  add_leader_method<proto::Heartbeat>(Role::kServer);
  add_leader_method<proto::ReportSlots>(Role::kServer);
  add_leader_method<proto::ReportGroupTasks>(Role::kServer);
  add_leader_method<proto::RecordEvents>(Role::kServer);
  add_leader_method<proto::ConfirmDeletions>(Role::kAdministrator);
  add_leader_method<proto::ListBlockedGroups>(Role::kServer);
  add_leader_method<proto::WatchManagerMap>(Role::kClient);
  add_leader_method<proto::AcquireSpaceCredit>(Role::kTeam);
  add_leader_method<proto::GetCapacity>(Role::kTeam);
  add_leader_method<proto::GetClusterStatus>(Role::kTeam);
  add_leader_method<proto::ListEvents>(Role::kClient);
  add_leader_method<proto::ReportClientStatistics>(Role::kTeam);
  add_leader_method<proto::GetClientStatistics>(Role::kClient);
  add_leader_method<proto::ListClients>(Role::kClient);
  add_leader_method<proto::GetBusiestClients>(Role::kClient);
  add_leader_method<proto::ReportLostWriters>(Role::kServer);
  add_leader_method<proto::RecordEviction>(Role::kAdministrator);
  add_leader_method<proto::RecordBackup>(Role::kAdministrator);
  add_leader_method<proto::InitializeCluster>(Role::kAdministrator);
  add_leader_method<proto::SetSetting>(Role::kAdministrator);
  add_leader_method<proto::FinalizeUpgrade>(Role::kAdministrator);
  add_leader_method<proto::CreateCredential>(Role::kAdministrator);
  add_leader_method<proto::UpdateCredential>(Role::kAdministrator);
  add_leader_method<proto::ListCredentials>(Role::kAdministrator);
  add_leader_method<proto::SetServiceMode>(Role::kAdministrator);
  add_leader_method<proto::RecordRecovery>(Role::kAdministrator);
  add_leader_method<proto::RecordCheck>(Role::kAdministrator);
  add_leader_method<proto::LiftFence>(Role::kAdministrator);
}

ManagerService::~ManagerService() = default;

std::unique_ptr<StateMachine> ManagerService::create_state_machine(Replica& replica) {
  return std::make_unique<ManagerStateMachine>(*this, replica);
}

}  // namespace dcfs
