#pragma once

#include <optional>

#include "manager/cluster_view.h"

// When the operator may drain or remove a server or a drive, or put a server in maintenance.
namespace dcfs::manager {

struct ModeChange {
  ServerId server = 0;
  std::optional<DriveId> drive;  // Unset if the change is to the server.
  proto::ServiceMode mode = proto::IN_SERVICE;
};

// Returns the change that `request` describes, or the reason to refuse it. The monitor must be current.
Result<ModeChange> check_mode_request(const ClusterView& view, const proto::SetServiceMode::Request& request,
                                      bool is_metadata_redundant);

}  // namespace dcfs::manager
