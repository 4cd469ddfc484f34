#pragma once

#include <map>
#include <set>

#include "simulation/system/support/simulated_cluster.h"

namespace dcfs::faults {

// A failure domain, or a placement rack.
using DomainId = uint64_t;

bool is_in_domain(const proto::ServerRecord& server, DomainId domain);

// Keeps faults within the promise of at most one impaired failure domain per parity piece. A placement rack counts as
// layout.max_pieces_per_rack domains. A domain counts from the start of a fault until the fault has ended and the
// cluster's own status says that redundancy is back.
class FaultBudget {
 public:
  enum class Ending {
    kServersReturn,
    kServersAreLost,
    kDamageIsSilent,  // The status cannot know of it, so a file system check must be clean as well.
  };

  FaultBudget(SimulatedCluster& cluster, const ClusterSettings& settings);
  ~FaultBudget();

  // A domain has one fault at a time.
  bool may_begin_fault(DomainId domain) const;
  void begin_fault(DomainId domain);
  void end_fault(DomainId domain, Ending ending);
  // Call it after begin_fault(). No fault of a rack may begin until the status has judged the server's new rack.
  void begin_rack_change(DomainId domain) { impairments_.at(domain).changes_rack = true; }
  // No fault may begin from now until the cluster is healthy again.
  void begin_power_loss() { power_return_time_ = TimePoint::max(); }
  void end_power_loss() { power_return_time_ = cluster_.get_simulator().get_time(); }

  bool is_impaired(DomainId domain) const { return impairments_.contains(domain); }
  bool has_impaired_rack() const;
  // Whether the last healthy status promised as much for a rack as the settings do.
  bool survives_rack_loss() const { return survives_rack_loss_; }
  bool is_power_off() const { return power_return_time_ == TimePoint::max(); }
  bool is_recovering_from_power_loss() const { return power_return_time_.has_value(); }
  bool is_fully_recovered() const { return impairments_.empty() && !power_return_time_; }
  const proto::GetClusterStatus::Response& get_last_status() const { return last_status_; }

 private:
  struct Impairment {
    TimePoint end_time = TimePoint::max();
    bool needs_check = false;
    bool changes_rack = false;
  };

  bool is_placement_rack(DomainId domain) const;
  bool share_server(DomainId left, DomainId right) const;
  Task<> poll_status();
  Task<> poll_file_system_check();
  bool has_recovered(DomainId domain, const Impairment& impairment, TimePoint request_time) const;

  SimulatedCluster& cluster_;
  const ClusterSettings settings_;
  SimulatedClient& monitor_;
  std::map<DomainId, Impairment> impairments_;
  std::set<DomainId> lost_domains_;
  bool survives_rack_loss_ = false;
  std::optional<TimePoint> power_return_time_;
  proto::GetClusterStatus::Response last_status_;
};

}  // namespace dcfs::faults
