#include "simulation/random_faults/fault_budget.h"

#include "admin/bootstrap.h"
#include "admin/check/file_system_check.h"
#include "cluster/map/racks.h"
#include "common/log.h"

namespace dcfs::faults {
namespace {

constexpr Duration kStatusInterval = 400ms;
constexpr Duration kStatusTimeout = 5s;
constexpr Duration kCheckInterval = 2s;
// A status that is requested sooner after the end of a fault may predate the heartbeat that reports it.
constexpr Duration kReportDelay = 1500ms;

}  // namespace

bool is_in_domain(const proto::ServerRecord& server, DomainId domain) {
  return get_failure_domain(server) == domain || get_rack(server) == domain;
}

FaultBudget::FaultBudget(SimulatedCluster& cluster, const ClusterSettings& settings)
    : cluster_(cluster), settings_(settings), monitor_(cluster.add_unconnected_client(Role::kAdministrator)) {
  monitor_.process->run_function([&] {
    monitor_.scope->spawn(poll_status());
    monitor_.scope->spawn(poll_file_system_check());
  });
}

FaultBudget::~FaultBudget() { cluster_.crash_client(monitor_); }

bool FaultBudget::may_begin_fault(DomainId domain) const {
  if (power_return_time_) return false;
  if (is_placement_rack(domain) && !survives_rack_loss_) return false;
  const auto get_weight = [&](DomainId id) { return is_placement_rack(id) ? settings_.max_pieces_per_rack : 1; };
  uint64_t total_weight = get_weight(domain);
  for (const auto& [other, impairment] : impairments_) {
    if (impairment.end_time == TimePoint::max() && share_server(domain, other)) return false;
    if (impairment.changes_rack && is_placement_rack(domain)) return false;
    if (other != domain) total_weight += get_weight(other);
  }
  return total_weight <= settings_.parity_piece_count;
}

bool FaultBudget::is_placement_rack(DomainId domain) const {
  return settings_.max_pieces_per_rack > 0 && domain > std::numeric_limits<ServerId>::max();
}

bool FaultBudget::has_impaired_rack() const {
  return std::ranges::any_of(impairments_, [&](const auto& entry) { return is_placement_rack(entry.first); });
}

bool FaultBudget::share_server(DomainId left, DomainId right) const {
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
    const proto::ServerRecord& record = cluster_.get_server(id).record;
    if (is_in_domain(record, left) && is_in_domain(record, right)) return true;
  }
  return false;
}

void FaultBudget::begin_fault(DomainId domain) { impairments_[domain].end_time = TimePoint::max(); }

void FaultBudget::end_fault(DomainId domain, Ending ending) {
  Impairment& impairment = impairments_.at(domain);
  impairment.end_time = cluster_.get_simulator().get_time();
  if (ending == Ending::kServersAreLost) lost_domains_.insert(domain);
  impairment.needs_check |= ending == Ending::kDamageIsSilent;
}

Task<> FaultBudget::poll_status() {
  while (true) {
    co_await sleep_for(kStatusInterval);
    const TimePoint request_time = cluster_.get_simulator().get_time();
    const auto status = co_await get_cluster_status(*monitor_.cluster, kStatusTimeout);
    if (!status.is_ok()) continue;
    last_status_ = *status;
    if (status->health() != proto::GetClusterStatus::HEALTHY || status->is_rebuild_active()) continue;
    const proto::GetClusterStatus::LossTolerance& tolerance = status->loss_tolerance();
    survives_rack_loss_ =
        tolerance.has_server_count_with_rack() &&
        tolerance.server_count_with_rack() + settings_.max_pieces_per_rack >= settings_.parity_piece_count;
    if (power_return_time_ && *power_return_time_ <= request_time - kReportDelay) power_return_time_.reset();
    std::erase_if(impairments_, [&](const auto& entry) {
      if (!has_recovered(entry.first, entry.second, request_time)) return false;
      DCFS_LOG_INFO("fault: domain {} no longer counts", entry.first);
      return true;
    });
  }
}

bool FaultBudget::has_recovered(DomainId domain, const Impairment& impairment, TimePoint request_time) const {
  if (impairment.needs_check || impairment.end_time > request_time - kReportDelay) return false;
  return std::ranges::all_of(last_status_.servers(), [&](const auto& server) {
    const proto::ServerRecord& record = server.record();
    if (!is_in_domain(record, domain) || record.mode() == proto::REMOVED) return true;
    if (std::ranges::any_of(lost_domains_, std::bind_front(is_in_domain, std::cref(record))))
      return record.state() == proto::OUT;
    // A server that takes seconds to open its drives sends no heartbeat meanwhile, and may not be down yet.
    if (request_time - server.heartbeat_age_ms() * 1ms < impairment.end_time) return false;
    // After a stall, the manager may still take the process at the old address to be up.
    return record.state() == proto::UP && record.address() == cluster_.get_server(record.id()).record.address();
  });
}

Task<> FaultBudget::poll_file_system_check() {
  while (true) {
    co_await sleep_for(kCheckInterval);
    const TimePoint start_time = cluster_.get_simulator().get_time();
    const auto is_due = [&](const auto& entry) {
      return entry.second.needs_check && entry.second.end_time < start_time;
    };
    if (std::ranges::none_of(impairments_, is_due)) continue;
    if (!(co_await check_file_system(*monitor_.cluster, *monitor_.file_system)).is_clean()) continue;
    for (auto& entry : impairments_) entry.second.needs_check &= !is_due(entry);
  }
}

}  // namespace dcfs::faults
