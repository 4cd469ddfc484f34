#pragma once

#include "common/status.h"

namespace dcfs {

// The mount option that skips check_mount_privileges().
inline constexpr char kUnprivilegedMountOption[] = "unprivileged";

// Succeeds if this process can see and trace the callers of a mount, and open its files by handle. Otherwise the error
// names each missing prerequisite.
Status check_mount_privileges();

// True with CAP_SYS_ADMIN in the initial user namespace.
bool can_administer_all_namespaces();

// False if /proc is not mounted, or if its process ids are those of another PID namespace.
bool has_proc_of_own_pid_namespace();

}  // namespace dcfs
