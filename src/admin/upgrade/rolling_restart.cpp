#include "admin/upgrade/rolling_restart.h"

#include <algorithm>
#include <map>
#include <set>

#include "admin/bootstrap.h"
#include "admin/service_modes.h"
#include "admin/upgrade/rolling_restart_lock.h"
#include "common/timeouts.h"
#include "manager/membership/mode_rules.h"

namespace dcfs {
namespace {

using Domain = std::vector<proto::ServerRecord>;

class RollingRestart {
 public:
  RollingRestart(ClientRuntime& client, const RollingRestartOptions& options)
      : loop_(client.get_loop()), cluster_(client.get_cluster()), options_(options) {}

  Status run() {
    // The lock of an interrupted run has to expire first.
    Status status =
        loop_.run_task([&] { return lock_.emplace(cluster_).acquire(2 * timeouts::kRecoveryLockLifetime); });
    if (status.is_ok()) status = restart_domains();
    loop_.run_task([&]() -> Task<> {
      lock_.reset();
      co_return;
    });
    return status;
  }

 private:
  Status restart_domains() {
    DCFS_RETURN_IF_ERROR(loop_.run_task([&] { return end_split_maintenance(); }));
    DCFS_ASSIGN_OR_RETURN(const auto status, loop_.run_task([&] { return fetch_status(); }));
    const std::vector<Domain> domains = list_domains(status);
    for (size_t index = 0; index < domains.size(); ++index) {
      progress_prefix_ = fmt::format("[{}/{}] ", index + 1, domains.size());
      DCFS_RETURN_IF_ERROR(restart_domain(domains[index]));
    }
    return {};
  }

  // A restart that changes `rack` to `placement_rack` splits the domain that is in maintenance. Each part would then
  // keep the others from entering it again.
  Task<Status> end_split_maintenance() {
    DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await fetch_status());
    std::set<uint64_t> domains;
    std::vector<ServerId> up_ids;
    for (const proto::GetClusterStatus::Server& server : status.servers()) {
      if (!manager::is_in_maintenance(server.record())) continue;
      domains.insert(get_failure_domain(server.record()));
      if (server.record().state() == proto::UP) up_ids.push_back(server.record().id());
    }
    if (domains.size() < 2) co_return Status();
    for (const ServerId id : up_ids) {
      report_progress(fmt::format("ending the maintenance of server {}, whose failure domain has changed", id));
      DCFS_CO_RETURN_IF_ERROR(co_await set_service_mode(cluster_, {id}, proto::IN_SERVICE));
    }
    co_return Status();
  }

  bool needs_restart(const proto::ServerRecord& server) const {
    return options_.target_version.empty() || !(server.version() + ' ').starts_with(options_.target_version + ' ');
  }

  void report_progress(const std::string& line) const { options_.report_progress(progress_prefix_ + line); }

  // A server in manual maintenance cannot be skipped, because no other domain may enter maintenance meanwhile.
  Task<Result<proto::GetClusterStatus::Response>> fetch_status() {
    DCFS_CO_ASSIGN_OR_RETURN(auto status, co_await get_cluster_status(cluster_, timeouts::kLongCallTimeout));
    if (options_.ends_manual_maintenance) co_return status;
    for (const proto::GetClusterStatus::Server& server : status.servers()) {
      if (!server.is_in_manual_maintenance() || (options_.skips_out_servers && server.record().state() == proto::OUT))
        continue;
      co_return make_error(ErrorCode::kInvalidArgument,
                           "server {0} is in a maintenance that no rolling restart began; when that work is done, run "
                           "`dcfs maintenance leave --server {0}`, and then repeat this command",
                           server.record().id());
    }
    co_return status;
  }

  Task<Result<proto::GetClusterStatus::Server>> fetch_server(ServerId id) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await fetch_status());
    for (const proto::GetClusterStatus::Server& server : status.servers()) {
      if (server.record().id() == id) co_return server;
    }
    co_return make_error(ErrorCode::kNotFound, "there is no server {}", id);
  }

  std::vector<Domain> list_domains(const proto::GetClusterStatus::Response& status) const {
    std::map<uint64_t, Domain> domains_by_id;
    std::optional<uint64_t> maintenance_domain;
    for (const proto::GetClusterStatus::Server& server : status.servers()) {
      const proto::ServerRecord& record = server.record();
      if (record.mode() != proto::MAINTENANCE && (record.mode() == proto::REMOVED || !needs_restart(record))) continue;
      uint64_t domain = get_failure_domain(record);
      // If their domain was split, they are all down, and none can leave its maintenance before the others are up.
      if (manager::is_in_maintenance(record)) domain = *(maintenance_domain = maintenance_domain.value_or(domain));
      domains_by_id[domain].push_back(record);
    }
    std::vector<Domain> domains;
    domains.reserve(domains_by_id.size());
    for (auto& [id, domain] : domains_by_id) domains.push_back(std::move(domain));
    // No other domain may enter maintenance before that of an interrupted run has left it, or while a server is down.
    std::ranges::sort(domains, {}, [](const Domain& domain) {
      return std::tuple(std::ranges::count(domain, proto::MAINTENANCE, &proto::ServerRecord::mode) == 0,
                        std::ranges::count(domain, proto::DOWN, &proto::ServerRecord::state) == 0, domain[0].id());
    });
    return domains;
  }

  Status restart_domain(const Domain& domain) {
    std::vector<ServerId> prepared_ids;
    Domain restarted_servers;
    old_incarnations_.clear();
    for (const proto::ServerRecord& server : domain) {
      DCFS_ASSIGN_OR_RETURN(const bool is_prepared, loop_.run_task([&] { return prepare_server(server.id()); }));
      if (!is_prepared) continue;
      prepared_ids.push_back(server.id());
      DCFS_ASSIGN_OR_RETURN(const auto current, loop_.run_task([&] { return fetch_server(server.id()); }));
      // The recorded version is that of the last heartbeat, and says nothing about a server that has failed to start.
      if (needs_restart(server) || current.record().state() != proto::UP) {
        old_incarnations_[server.id()] = current.incarnation();
        restarted_servers.push_back(server);
      } else {
        report_progress(fmt::format("ending the maintenance of server {}, which needs no restart", server.id()));
      }
    }
    for (const proto::ServerRecord& server : restarted_servers) {
      report_progress(fmt::format("restarting server {}", server.id()));
    }
    // A second run may hold the lock of a restarted server until it gives up.
    DCFS_RETURN_IF_ERROR(loop_.run_task([&] { return lock_->acquire(timeouts::kRecoveryStepTimeout); }));
    DCFS_RETURN_IF_ERROR(options_.restart_servers(restarted_servers));
    for (const ServerId id : prepared_ids) DCFS_RETURN_IF_ERROR(loop_.run_task([&] { return return_to_service(id); }));
    return {};
  }

  // Returns true once the server may be stopped, or false if it is skipped.
  Task<Result<bool>> prepare_server(ServerId id) {
    std::string last_refusal;
    for (const TimePoint deadline = get_time() + options_.step_timeout;; co_await sleep_for(timeouts::kRetryDelay)) {
      DCFS_CO_ASSIGN_OR_RETURN(const auto description, co_await fetch_server(id));
      const proto::ServerRecord& server = description.record();
      const bool is_leaving = server.mode() > proto::MAINTENANCE;
      if (is_leaving || (options_.skips_out_servers && server.state() == proto::OUT)) {
        report_progress(
            fmt::format("skipping server {}: it is {}", id, is_leaving ? describe_mode(server.mode()) : "out"));
        co_return false;
      }
      // The restart of a server that is down costs no redundancy, and may restore it.
      if (server.state() != proto::UP) co_return true;
      const Status status = co_await enter_restart_maintenance(cluster_, id, options_.step_timeout);
      if (status.is_ok()) co_return true;
      if (status.get_code() != ErrorCode::kInvalidArgument || get_time() >= deadline) co_return status;
      if (std::exchange(last_refusal, status.get_message()) != status.get_message()) {
        report_progress("waiting: " + last_refusal);
      }
    }
  }

  Task<Status> return_to_service(ServerId id) {
    DCFS_CO_RETURN_IF_ERROR(co_await leave_maintenance(cluster_, id, options_.step_timeout));
    DCFS_CO_ASSIGN_OR_RETURN(const auto description, co_await fetch_server(id));
    const proto::ServerRecord& server = description.record();
    if (options_.target_version.empty() && description.incarnation() != 0 &&
        description.incarnation() == old_incarnations_[id]) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "server {} has the same process as before its restart command, expected a new one", id);
    }
    if (options_.target_version.empty() || !needs_restart(server)) co_return Status();
    co_return make_error(ErrorCode::kInvalidArgument, "server {} has version {} after its restart, expected {}", id,
                         server.version(), options_.target_version);
  }

  EventLoop& loop_;
  ClusterClient& cluster_;
  const RollingRestartOptions& options_;
  std::string progress_prefix_;
  std::optional<RollingRestartLock> lock_;         // It belongs to `loop_`.
  std::map<ServerId, uint64_t> old_incarnations_;  // Of the servers that are being restarted.
};

}  // namespace

Status run_rolling_restart(ClientRuntime& client, const RollingRestartOptions& options) {
  return RollingRestart(client, options).run();
}

}  // namespace dcfs
