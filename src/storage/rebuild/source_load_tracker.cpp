#include "storage/rebuild/source_load_tracker.h"

namespace dcfs::storage {

void SourceLoadTable::add_traffic(const proto::RebuildTraffic& traffic) {
  const std::lock_guard lock(traffic_mutex_);
  traffic_.set_produced_bytes(traffic_.produced_bytes() + traffic.produced_bytes());
  traffic_.set_minimum_bytes(traffic_.minimum_bytes() + traffic.minimum_bytes());
  traffic_.set_omission_bytes(traffic_.omission_bytes() + traffic.omission_bytes());
  traffic_.set_failure_bytes(traffic_.failure_bytes() + traffic.failure_bytes());
  traffic_.set_abandoned_bytes(traffic_.abandoned_bytes() + traffic.abandoned_bytes());
  traffic_.set_checksum_bytes(traffic_.checksum_bytes() + traffic.checksum_bytes());
  traffic_.set_declined_read_count(traffic_.declined_read_count() + traffic.declined_read_count());
}

proto::RebuildTraffic SourceLoadTable::get_traffic(const RpcEndpoint& endpoint) {
  const std::lock_guard lock(traffic_mutex_);
  proto::RebuildTraffic traffic = traffic_;
  for (const TrafficClass traffic_class : {TrafficClass::kUrgentRebuild, TrafficClass::kGentleRebuild}) {
    traffic.set_received_bytes(traffic.received_bytes() + endpoint.get_received_payload_bytes(traffic_class));
    traffic.set_late_bytes(traffic.late_bytes() + endpoint.get_late_payload_bytes(traffic_class));
  }
  return traffic;
}

}  // namespace dcfs::storage
