#include "simulation/random_faults/fault_budget.h"

#include "admin/bootstrap.h"
#include "admin/file_system_check.h"
#include "common/log.h"

namespace dcfs::faults {
namespace {

constexpr size_t kMaxImpairedDomainCount = 2;
constexpr Duration kStatusInterval = 400ms;
constexpr Duration kStatusTimeout = 5s;
constexpr Duration kCheckInterval = 2s;
// A status that is requested sooner after the end of a fault may predate the heartbeat that reports it.
constexpr Duration kReportDelay = 1500ms;

}  // namespace

FaultBudget::FaultBudget(SimulatedCluster& cluster)
    : cluster_(cluster), monitor_(cluster.add_unconnected_client(Role::kAdministrator)) {
  monitor_.process->run_function([&] {
    monitor_.scope->spawn(poll_status());
    monitor_.scope->spawn(poll_file_system_check());
  });
}

FaultBudget::~FaultBudget() { cluster_.crash_client(monitor_); }

bool FaultBudget::may_begin_fault(DomainId domain) const {
  if (power_return_time_) return false;
  const auto position = impairments_.find(domain);
  if (position == impairments_.end()) return impairments_.size() < kMaxImpairedDomainCount;
  return position->second.end_time != TimePoint::max();
}

void FaultBudget::begin_fault(DomainId domain) { impairments_[domain].end_time = TimePoint::max(); }

void FaultBudget::end_fault(DomainId domain, Ending ending) {
  Impairment& impairment = impairments_.at(domain);
  impairment.end_time = cluster_.get_simulator().get_time();
  impairment.is_permanent = ending == Ending::kServersAreLost;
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
    if (get_failure_domain(record) != domain || record.mode() == proto::REMOVED) return true;
    if (impairment.is_permanent) return record.state() == proto::OUT;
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
