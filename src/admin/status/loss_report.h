#pragma once

#include <string>
#include <vector>

#include "admin/status/status_report.h"

// Says which simultaneous losses a cluster survives at full redundancy.
namespace dcfs {

// Returns a phrase that completes "it survives the loss of", such as "any 3 servers, or any rack and 1 more server".
std::string describe_survivable_losses(const ClusterStatus& status);
nlohmann::ordered_json convert_survivable_losses_to_json(const ClusterStatus& status);
// Returns the reasons why the racks protect less than their configuration suggests, each with its remedy.
std::vector<std::string> list_rack_warnings(const ClusterStatus& status);

}  // namespace dcfs
