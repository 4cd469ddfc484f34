#include <fmt/format.h>

#include "cluster/map/racks.h"
#include "simulation/random_faults/fault_injector.h"

namespace dcfs::faults {

void FaultInjector::use_rack_faults() {
  const std::initializer_list<FaultType> types{
      {"crash", 1, &FaultInjector::crash_servers},        {"isolation", 1, &FaultInjector::isolate_servers},
      {"flapping", 2, &FaultInjector::flap_servers},      {"permanent loss", 1, &FaultInjector::lose_first_domain},
      {"long rack outage", 3, &FaultInjector::stop_rack}, {"new rack", 1, &FaultInjector::add_rack}};
  has_rack_faults_ = true;
  fault_types_.clear();
  for (const FaultType& type : types) fault_types_.insert(fault_types_.end(), type.weight, type);
}

// The rack is usually rebuilt before it returns, with or without its data.
void FaultInjector::stop_rack() {
  const ServerId member = random_.draw_integer(0, cluster_.get_server_count() - 1);
  const DomainId rack = get_rack(cluster_.get_server(member).record);
  const std::vector<ServerId> servers = list_servers(rack);
  if (servers.empty() || !budget_.may_begin_fault(rack)) return;
  const bool is_wiped = random_.draw_percent(50);
  record_fault(fmt::format("servers {} stop{}", fmt::join(servers, ", "), is_wiped ? " and are wiped" : ""));
  budget_.begin_fault(rack);
  for (const ServerId id : servers) {
    stop_server(cluster_.get_server(id));
    if (is_wiped) cluster_.wipe_server(id);
  }
  schedule_action(random_.draw_duration(10s, 40s), [=, this] {
    record_fault(fmt::format("servers {} return", fmt::join(servers, ", ")));
    for (const ServerId id : servers) start_server(cluster_.get_server(id));
    budget_.end_fault(rack, FaultBudget::Ending::kServersReturn);
  });
}

// A nearly full cluster lacks the space for full redundancy after a second permanent loss.
void FaultInjector::lose_first_domain() {
  if (lost_servers_.empty()) lose_domain();
}

// The reserve covers one rack, and no further server. A rack that has returned renews it only once it is refilled.
void FaultInjector::track_reserve() {
  const size_t old_count = affected_racks_.size();
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
    const DomainId rack = get_rack(cluster_.get_server(id).record);
    const bool is_beside_rack_fault = budget_.has_impaired_rack() && budget_.is_impaired(id);
    if (budget_.is_impaired(rack) || lost_servers_.contains(id) || is_beside_rack_fault) affected_racks_.insert(rack);
  }
  if (old_count >= 2 || affected_racks_.size() < 2) return;
  const TimePoint now = simulator_.get_time();
  history_.outages.push_back({.start_time = now, .end_time = now + 2min, .may_refuse_writes = true});
}

void FaultInjector::add_rack() {
  if (cluster_.get_server_count() > options_.server_count) return;
  const uint64_t server_count = random_.draw_integer(1, 7);
  record_fault(fmt::format("a rack of {} servers is added", server_count));
  for (uint64_t count = 0; count < server_count; ++count)
    cluster_.add_server_to_placement_rack(options_.placement_rack_count);
}

}  // namespace dcfs::faults
