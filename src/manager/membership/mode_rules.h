#pragma once

#include <optional>

#include "manager/state/cluster_view.h"

namespace dcfs::features {

// The manager records whether the operator or a rolling restart has put a server in maintenance.
inline constexpr Feature kManualMaintenance{4};

}  // namespace dcfs::features

// When the operator may drain or remove a server or a drive, or put a server in maintenance.
namespace dcfs::manager {

struct ModeChange {
  ServerId server = 0;
  std::optional<DriveId> drive;  // Unset if the change is to the server.
  proto::ServiceMode mode = proto::IN_SERVICE;
  bool is_manual_maintenance = false;
};

// False for a server that has stayed away beyond the grace period: it is lost like any other.
bool is_in_maintenance(const proto::ServerRecord& server);
// Returns a server that is in maintenance in another failure domain than `server`.
std::optional<ServerId> find_conflicting_maintenance(const ManagerState& state, const proto::ServerRecord& server);
// Returns the failure domain of `server` if a server in it is in maintenance. Its faults do not keep others from
// joining.
std::optional<uint64_t> find_maintenance_domain(const ManagerState& state, ServerId server);

// Returns the change that `request` describes, or the reason to refuse it. The monitor must be current.
// `is_metadata_redundant` disregards the replicas in the domain that find_maintenance_domain() returns.
Result<ModeChange> check_mode_request(const ClusterView& view, const proto::SetServiceMode::Request& request,
                                      bool is_metadata_redundant);

}  // namespace dcfs::manager
