#include "bench/faults/fault_injector.h"

#include <fmt/format.h>

#include <future>

#include "admin/bootstrap.h"

namespace dcfs::bench {
namespace {

constexpr double kKillEverythingProbability = 0.06;
constexpr double kMaxLossProbability = 0.8;  // Otherwise a round impairs one domain less.
constexpr double kRackProbability = 0.5;
constexpr uint32_t kMinSurvivedDomainCount = 2;
constexpr double kAbsenceProbability = 0.1;
constexpr double kClientFaultProbability = 0.35;
// The status can be healthy before the cluster has noticed a fault, so it must stay so for this long.
constexpr double kSettleSeconds = 2;
constexpr double kPollSeconds = 0.2;
// With fewer domains, one that is absent could leave too few for writes and Raft groups during two further faults.
constexpr uint32_t kMinDomainCountForAbsence = 8;

bool contains(const auto& values, const auto& value) { return std::ranges::find(values, value) != values.end(); }

}  // namespace

FaultInjector::FaultInjector(RunState& run, ServerControl& servers, MountControl& mounts, ClientRuntime& administrator,
                             uint64_t seed, Duration recovery_timeout)
    : run_(run),
      servers_(servers),
      mounts_(mounts),
      administrator_(administrator),
      random_(seed),
      recovery_timeout_(recovery_timeout) {}

Status FaultInjector::run_round() {
  return random_.draw_boolean(kKillEverythingProbability) ? kill_everything() : impair_domains();
}

Status FaultInjector::finish() {
  DCFS_RETURN_IF_ERROR(servers_.start_servers(std::exchange(absent_servers_, {})));
  return wait_until_verified();
}

Status FaultInjector::kill_everything() {
  const size_t client_count = random_.draw_boolean(0.5) ? mounts_.get_mounts().size() : 0;
  count_fault("kill_everything", client_count > 0 ? "servers and clients" : "servers");
  std::vector<ServerId> ids = servers_.list_servers();
  std::erase_if(ids, [&](ServerId id) { return contains(absent_servers_, id); });
  servers_.get_fault_log().begin_outage({});
  DCFS_RETURN_IF_ERROR(servers_.kill_servers(ids));
  for (size_t index = 0; index < client_count; ++index) DCFS_RETURN_IF_ERROR(mounts_.kill_client(index));
  servers_.sleep_for(random_.draw_log_uniform(0.1, 4));
  DCFS_RETURN_IF_ERROR(servers_.start_servers(ids));
  servers_.get_fault_log().end_outage(std::nullopt);
  for (size_t index = 0; index < client_count; ++index) DCFS_RETURN_IF_ERROR(mounts_.restore_client(index));
  return wait_until_redundant();
}

Status FaultInjector::impair_domains() {
  std::vector<ServerId> excluded;
  std::vector<Action> actions;
  if (!absent_servers_.empty()) {
    excluded = servers_.list_domain(absent_servers_[0]);
    excluded.insert(excluded.end(), absent_servers_.begin(), absent_servers_.end());
    actions.emplace_back([this, ids = std::exchange(absent_servers_, {})] { return servers_.start_servers(ids); });
  }
  bool is_silent = false;
  const proto::GetClusterStatus::LossTolerance& tolerance = status_.loss_tolerance();
  uint32_t domain_count = std::max(kMinSurvivedDomainCount, tolerance.domain_count());
  if (tolerance.has_server_count_with_rack() && random_.draw_boolean(kRackProbability)) {
    const std::vector<ServerId> victims = draw_rack(excluded);
    excluded.insert(excluded.end(), victims.begin(), victims.end());
    actions.push_back(plan_server_fault(victims, is_silent));
    domain_count = tolerance.server_count_with_rack();
  }
  if (domain_count > 0 && !random_.draw_boolean(kMaxLossProbability)) --domain_count;
  for (; domain_count > 0; --domain_count) {
    const std::vector<ServerId> victims = draw_victims(excluded);
    for (const ServerId id : servers_.list_domain(victims[0])) excluded.push_back(id);
    actions.push_back(plan_server_fault(victims, is_silent));
  }
  if (random_.draw_boolean(kClientFaultProbability)) actions.push_back(plan_client_fault());

  std::vector<std::future<void>> results;
  for (const Action& action : actions) {
    const double delay = random_.draw_boolean(0.5) ? 0 : random_.draw_log_uniform(0.1, 6);
    results.push_back(std::async(std::launch::async, [&, delay] {
      servers_.sleep_for(delay);
      run_.record(action());
    }));
  }
  results.clear();
  return is_silent ? wait_until_verified() : wait_until_redundant();
}

std::vector<ServerId> FaultInjector::draw_victims(const std::vector<ServerId>& excluded) {
  const std::array<std::vector<ServerId>, 3> preferences{
      std::vector<ServerId>(status_.leader_servers().begin(), status_.leader_servers().end()),
      std::vector<ServerId>(status_.replica_servers().begin(), status_.replica_servers().end()),
      servers_.list_servers()};
  while (true) {
    const std::vector<ServerId>& candidates = random_.draw_element(preferences);
    if (candidates.empty()) continue;
    const ServerId id = random_.draw_element(candidates);
    if (!contains(excluded, id)) return random_.draw_boolean(0.7) ? servers_.list_domain(id) : std::vector{id};
  }
}

std::vector<ServerId> FaultInjector::draw_rack(const std::vector<ServerId>& excluded) {
  std::vector<ServerId> victims = servers_.list_rack(draw_victims(excluded)[0]);
  std::erase_if(victims, [&](ServerId id) { return contains(excluded, id); });
  return victims;
}

FaultInjector::Action FaultInjector::plan_server_fault(std::vector<ServerId> victims, bool& is_silent) {
  const std::string target = fmt::format("server {}", fmt::join(victims, ", "));
  const LocalClusterShape& shape = servers_.get_cluster().get_shape();
  const uint32_t domain_count =
      shape.rack_count > 0 && !shape.has_placement_racks ? shape.rack_count : shape.server_count;
  if (domain_count >= kMinDomainCountForAbsence && absent_servers_.empty() &&
      random_.draw_boolean(kAbsenceProbability)) {
    count_fault("kill_until_rebuilt", target);
    absent_servers_ = victims;
    return [this, victims] { return servers_.kill_servers(victims); };
  }
  const ServerFault fault = random_.draw_element(list_server_faults());
  count_fault(fault.name, target);
  is_silent |= fault.is_silent;
  return [this, fault, victims, seed = random_.draw_seed()] {
    RandomSource random(seed);
    return fault.inject(servers_, victims, random);
  };
}

FaultInjector::Action FaultInjector::plan_client_fault() {
  const size_t index = random_.draw_index(mounts_.get_mounts().size());
  const bool is_kill = random_.draw_boolean(0.4);
  count_fault(is_kill ? "kill_client" : "pause_client", fmt::format("client {}", index));
  return [this, index, is_kill, seconds = random_.draw_log_uniform(0.5, 10)]() -> Status {
    DCFS_RETURN_IF_ERROR(is_kill ? mounts_.kill_client(index) : mounts_.pause_client(index));
    servers_.sleep_for(seconds);
    return mounts_.restore_client(index);
  };
}

void FaultInjector::count_fault(std::string_view name, std::string_view target) {
  ++fault_counts_[std::string(name)];
  run_.report_progress(fmt::format("{}: {}", name, target));
}

Status FaultInjector::wait_until_redundant() {
  std::vector<ServerId> present_servers = servers_.list_servers();
  std::erase_if(present_servers, [&](ServerId id) { return contains(absent_servers_, id); });
  const auto is_as_expected = [&](const proto::GetClusterStatus::Server& server) {
    if (contains(absent_servers_, server.record().id())) return server.record().state() == proto::OUT;
    return server.record().state() == proto::UP;
  };
  const double start = run_.get_seconds();
  for (double healthy_since = start; run_.get_seconds() < healthy_since + kSettleSeconds;) {
    DCFS_RETURN_IF_ERROR(run_.get_status());
    DCFS_RETURN_IF_ERROR(servers_.check_running(present_servers));
    if (run_.get_seconds() > start + to_seconds(recovery_timeout_)) {
      return make_error(ErrorCode::kTimeout, "redundancy did not return within {}:\n{}",
                        format_duration(recovery_timeout_), format_status(status_));
    }
    servers_.sleep_for(kPollSeconds);
    const Result<ClusterStatus> status =
        administrator_.get_loop().run_task([&] { return get_cluster_status(administrator_.get_cluster(), 5s); });
    if (status.is_ok()) status_ = *status;
    if (!status.is_ok() || status_.health() != proto::GetClusterStatus::HEALTHY ||
        !std::ranges::all_of(status_.servers(), is_as_expected)) {
      healthy_since = run_.get_seconds();
    }
  }
  run_.report_progress(fmt::format("  healthy after {:.1f} s", run_.get_seconds() - start - kSettleSeconds));
  return {};
}

Status FaultInjector::wait_until_verified() {
  const double deadline = run_.get_seconds() + to_seconds(recovery_timeout_);
  while (true) {
    DCFS_RETURN_IF_ERROR(wait_until_redundant());
    const CheckReport report = administrator_.get_loop().run_task(
        [&] { return check_file_system(administrator_.get_cluster(), administrator_.get_file_system()); });
    const std::string summary = fmt::format(
        "fsck: of {} pieces, {} are missing, {} corrupt and {} unreachable; {} stripes are unavailable{}{}",
        report.piece_count, report.missing_piece_count, report.corrupt_piece_count, report.unreachable_piece_count,
        report.unavailable_stripe_count, report.errors.empty() ? "" : "; ", fmt::join(report.errors, "; "));
    run_.report_progress("  " + summary);
    if (report.is_clean()) return {};
    if (report.unavailable_stripe_count > 0 || run_.get_seconds() > deadline) return {ErrorCode::kIoError, summary};
  }
}

}  // namespace dcfs::bench
