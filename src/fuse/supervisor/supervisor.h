#pragma once

#include <sys/types.h>

#include <vector>

#include "common/status.h"

// The child process of each mount, which acts for it while it is paused and after its death. It invalidates the pages
// whose leases the mount does not renew, and starts a successor after a crash. If there is none, it fails the requests
// that would keep a killed mount from exiting, and the read-aheads that block an unmount.
namespace dcfs::fuse {

// The hidden subcommand of this executable that calls run_supervisor() with its arguments.
inline constexpr char kSupervisorCommand[] = "drain-requests";

// In this order: a clone of the FUSE device, a pipe that hangs up when the mount stops serving requests, a pipe that
// hangs up when its notifier threads have ended too, the SupervisorMemory, and ChannelState::list_descriptors().
using SupervisorDescriptors = std::vector<int>;
inline constexpr int kMinSupervisorDescriptorCount = 6;

// Only SIGKILL ends the child early, and not one to the parent's process group.
Result<pid_t> spawn_supervisor(const SupervisorDescriptors& descriptors);
// Returns once the mount has ended and its pages are invalidated.
Status run_supervisor(const SupervisorDescriptors& descriptors);

}  // namespace dcfs::fuse
