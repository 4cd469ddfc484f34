#pragma once

#include <map>

#include "cluster/cluster_client.h"
#include "cluster/health/slow_drive_table.h"

namespace dcfs {

namespace proto {
class ProbeDrives_Response;
}  // namespace proto

// Finds out why a piece request is late: its server is silent, its drive has stalled, or it waits in a queue that
// advances. A probe bypasses the drives' queues, and returns how much each drive has completed.
class DriveProber {
 public:
  // Probes use the connections of `traffic_class`, which the caller should have open already.
  explicit DriveProber(ClusterClient& cluster, TrafficClass traffic_class = TrafficClass::kClientRead);
  ~DriveProber();

  // Records how a call to `drive` ended.
  void record_outcome(const proto::ServerRecord& server, DriveId drive, ErrorCode code);
  // Call it regularly while a request that was sent at `send_time` is outstanding. Probes the server of `drive` when
  // that is due, and has the map verified if the server is silent. `is_urgent` is false while no answer would change
  // what the caller does. The request then gets only the probes that show its progress.
  void check_request(DriveId drive, TimePoint send_time, bool is_urgent = true);

  // True from `min_duration` after a probe is overdue or a connection fails, until the server answers.
  bool is_server_silent(DriveId drive, Duration min_duration = 0s) const;
  // Whether the server has been silent for longer than congestion has recently silenced live ones.
  bool is_silence_conclusive(DriveId drive) const;
  // Whether the server's silence, or a stall of the drive, has lasted so long that the drive counts as dead.
  bool is_unresponsive(DriveId drive) const;
  // Returns the last time at which this client's requests to `drive` are known to have advanced.
  TimePoint get_progress_time(DriveId drive) const;
  // Returns the bytes per second that `drive` completed for all clients between recent probes. 0 if unknown.
  double get_throughput(DriveId drive) const;

 private:
  struct ServerState {
    TimePoint report_time = TimePoint::min();
    bool has_overdue_probe = false;
    std::optional<Address> probed_address;  // Set while it is being probed.
    std::map<DriveId, Duration> stalls;     // From the last report.
  };
  struct DriveState {
    void record_completed_bytes(uint64_t bytes, TimePoint now);

    TimePoint reply_time = TimePoint::min();
    TimePoint working_time = TimePoint::min();  // When it was last known to be idle or to complete an operation.
    double throughput = 0;
    std::optional<TimePoint> sample_start_time;
    uint64_t sample_start_bytes = 0;
  };

  void start_probing(const proto::ServerRecord& server);
  // Ends once the server answers and has no stalled drive, or is down.
  Task<> probe_server(const proto::ServerRecord& server, Address address);
  void record_report(ServerState& server, const proto::ProbeDrives_Response& report);

  ClusterClient& cluster_;
  const TrafficClass traffic_class_;
  const std::shared_ptr<PeerHealth> health_;
  std::map<ServerId, ServerState> servers_;
  std::map<DriveId, DriveState> drives_;
  SlowDriveTable stalled_drives_;
  TaskScope probes_;
};

}  // namespace dcfs
