#pragma once

#include <map>

#include "simulation/system/support/simulated_cluster.h"

namespace dcfs::faults {

using DomainId = uint64_t;

// Keeps faults within the promise of at most two impaired failure domains. A domain counts from the start of a fault
// until the fault has ended and the cluster's own status says that redundancy is back.
class FaultBudget {
 public:
  enum class Ending {
    kServersReturn,
    kServersAreLost,
    kDamageIsSilent,  // The status cannot know of it, so a file system check must be clean as well.
  };

  explicit FaultBudget(SimulatedCluster& cluster);
  ~FaultBudget();

  // A domain has one fault at a time.
  bool may_begin_fault(DomainId domain) const;
  void begin_fault(DomainId domain);
  void end_fault(DomainId domain, Ending ending);
  // No fault may begin from now until the cluster is healthy again.
  void begin_power_loss() { power_return_time_ = TimePoint::max(); }
  void end_power_loss() { power_return_time_ = cluster_.get_simulator().get_time(); }

  bool is_impaired(DomainId domain) const { return impairments_.contains(domain); }
  bool is_power_off() const { return power_return_time_ == TimePoint::max(); }
  bool is_recovering_from_power_loss() const { return power_return_time_.has_value(); }
  bool is_fully_recovered() const { return impairments_.empty() && !power_return_time_; }
  const proto::GetClusterStatus::Response& get_last_status() const { return last_status_; }

 private:
  struct Impairment {
    TimePoint end_time = TimePoint::max();
    bool is_permanent = false;
    bool needs_check = false;
  };

  Task<> poll_status();
  Task<> poll_file_system_check();
  bool has_recovered(DomainId domain, const Impairment& impairment, TimePoint request_time) const;

  SimulatedCluster& cluster_;
  SimulatedClient& monitor_;
  std::map<DomainId, Impairment> impairments_;
  std::optional<TimePoint> power_return_time_;
  proto::GetClusterStatus::Response last_status_;
};

}  // namespace dcfs::faults
