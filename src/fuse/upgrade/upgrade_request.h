#pragma once

#include <linux/fuse.h>

#include <filesystem>

#include "common/files.h"

// The request that makes a mount execute the program of its caller. It is an ioctl(2) on a directory of the mount.
namespace dcfs::fuse {

// Returns once this program serves the mount.
Status request_upgrade(const std::filesystem::path& mount_point);

// The mount's side.
bool is_upgrade_request(std::string_view request);
// Returns a descriptor of the caller's executable. Fails unless the caller has all privileges of the mount.
Result<UniqueDescriptor> open_caller_executable(const fuse_in_header& request, dev_t mount_device);
// Returns the payload of the reply.
std::string make_upgrade_reply(const Status& status);

}  // namespace dcfs::fuse
