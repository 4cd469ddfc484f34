#pragma once

#include <string>
#include <vector>

#include "admin/status/status_report.h"

namespace dcfs {

// In descending order of urgency.
enum class Severity {
  kOutage,   // Calls fail until the operator acts.
  kFailure,  // A server or a drive has failed.
  kWarning,
  kNotice,  // Routine, such as a drain that the operator started.
};

struct Fault {
  Severity severity;
  std::string description;  // Ends with the operator's next step, if there is one.
};

// Returns everything in `status` that deviates from normal operation, the most severe first.
std::vector<Fault> list_faults(const ClusterStatus& status);

// Returns the next step for a Raft group without a quorum. `silent_servers` names those that may hold its voters.
std::string advise_on_lost_quorum(const std::vector<std::string>& silent_servers);

}  // namespace dcfs
