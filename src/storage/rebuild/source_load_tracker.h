#pragma once

#include <mutex>

#include "cluster/health/drive_prober.h"
#include "cluster/health/load_table.h"

namespace dcfs::storage {

// What the background reads of all threads of a server have shown. Thread-safe.
class SourceLoadTable {
 public:
  LoadTable& get_loads() { return loads_; }
  void add_traffic(const proto::RebuildTraffic& traffic);
  // `endpoint` is any data endpoint of the server.
  proto::RebuildTraffic get_traffic(const RpcEndpoint& endpoint);

 private:
  LoadTable loads_{LoadTable::Direction::kRead};
  std::mutex traffic_mutex_;
  proto::RebuildTraffic traffic_;
};

// One thread's access to its server's SourceLoadTable.
class SourceLoadTracker {
 public:
  SourceLoadTracker(ClusterClient& cluster, SourceLoadTable& table)
      : cluster_(cluster), prober_(cluster, TrafficClass::kControl), table_(table) {}

  DriveProber& get_prober() { return prober_; }
  SourceLoadTable& get_table() const { return table_; }
  // Estimates how long a background read would wait at `drive` and at the link of its server.
  double estimate_wait_seconds(DriveId drive) const {
    return to_seconds(table_.get_loads().estimate_latency(cluster_.get_map(), drive));
  }

 private:
  ClusterClient& cluster_;
  DriveProber prober_;
  SourceLoadTable& table_;
};

}  // namespace dcfs::storage
