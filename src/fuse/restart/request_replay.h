#pragma once

#include "client/file_system.h"
#include "fuse/transport/channel.h"

namespace dcfs::fuse {

// Handles the requests that a crashed process has read and not answered. Those that can be repeated start at once. The
// returned task fails the others with EIO, once they can no longer take effect.
Task<> replay_requests(Channel& channel, FileSystem& file_system);

}  // namespace dcfs::fuse
