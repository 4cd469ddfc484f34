#pragma once

#include <filesystem>

#include "fuse/transport/mount_options.h"
#include "fuse/upgrade/inherited_mount.h"

namespace dcfs {

// Continues a mount after an upgrade or a crash, with the credential of its predecessor. A dry run only checks that it
// could.
Status resume_mount(const std::filesystem::path& config_path, const fuse::KernelOptions& fuse_options,
                    fuse::InheritedMount inherited);

}  // namespace dcfs
