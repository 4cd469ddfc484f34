#include "fuse/transport/mount_options.h"

#include <sys/mount.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>

#include "client/io_timeout.h"
#include "common/mount_privileges.h"
#include "common/spelling.h"

namespace dcfs::fuse {
namespace {

constexpr std::string_view kSubdirectoryName = "subdir";

struct KernelOption {
  std::string_view name;
  uint64_t set_flags = 0;
  uint64_t cleared_flags = 0;
};

constexpr auto kKernelOptions = std::to_array<KernelOption>({
    {"ro", MS_RDONLY},
    {"rw", 0, MS_RDONLY},
    {"exec", 0, MS_NOEXEC},
    {"noexec", MS_NOEXEC},
    {"suid", 0, MS_NOSUID},
    {"nosuid", MS_NOSUID},
    {"dev", 0, MS_NODEV},
    {"nodev", MS_NODEV},
    {"sync", MS_SYNCHRONOUS},
    {"async", 0, MS_SYNCHRONOUS},
    {"dirsync", MS_DIRSYNC},
    {"allow_other"},
});

// An option that the mount implements itself, and that the kernel does not get.
struct DaemonOption {
  std::string_view name;
  bool KernelOptions::* flag;
};

constexpr auto kDaemonOptions = std::to_array<DaemonOption>({
    // It removes all races of stores to mappings, and is off because numpy, SQLite and LMDB need such mappings by
    // default. Turn it on if no program on the mount does (journal/read-only-mappings.md).
    {"readonly_mmap", &KernelOptions::refuses_writable_mappings},
    // It lets a mount start that cannot inspect its callers, and is off because some valid calls then fail. Turn it on
    // to mount without root (journal/caller-inspection.md).
    {kUnprivilegedMountOption, &KernelOptions::is_unprivileged},
    // It receives syncfs(2) as on kernels before 6.18, and is only for testing that path. It is off because only one of
    // several concurrent calls then gets an error (journal/bugs/syncfs-commits-nothing.md).
    {"loop_syncfs", &KernelOptions::forces_sync_device},
    // It makes a crash end the mount, and is off because every open descriptor then fails. Turn it on if another
    // program unmounts and mounts again after a crash (journal/mount-takeover.md).
    {"norestart", &KernelOptions::disables_restart},
    // It speeds up path walks, and is off because a directory can then be outdated for 50 ms after a freeze or a
    // suspend. Turn it on if neither happens to the mount (journal/bugs/frozen-mount-shows-old-mode.md).
    {"cache_directories", &KernelOptions::caches_directory_attributes},
});
// Reads never update the access time, so those options make no difference.
constexpr auto kIgnoredOptions = std::to_array<std::string_view>(
    {"defaults",   "auto",     "noauto",     "nofail",      "_netdev",  "user",      "users",
     "nouser",     "owner",    "group",      "comment",     "atime",    "noatime",   "diratime",
     "nodiratime", "relatime", "norelatime", "strictatime", "lazytime", "nolazytime"});

bool is_ignored(std::string_view option) {
  return option.empty() || option.starts_with("x-") || option.starts_with("X-") ||
         std::ranges::count(kIgnoredOptions, option.substr(0, option.find('='))) > 0;
}

Status make_unknown_option_error(std::string_view option) {
  std::vector<std::string_view> names(kKernelOptions.size());
  std::ranges::transform(kKernelOptions, names.begin(), &KernelOption::name);
  std::ranges::transform(kDaemonOptions, std::back_inserter(names), &DaemonOption::name);
  names.push_back(kIoTimeoutName);
  names.push_back(kSubdirectoryName);
  names.insert(names.end(), kIgnoredOptions.begin(), kIgnoredOptions.end());
  return make_error(ErrorCode::kInvalidArgument, "unknown mount option '{}'; {}", option, suggest_name(option, names));
}

}  // namespace

Result<KernelOptions> convert_mount_options(const std::string& source, const std::vector<std::string>& options) {
  const std::string escaped_source = boost::replace_all_copy(boost::replace_all_copy(source, "\\", "\\\\"), ",", "\\,");
  KernelOptions result{.source = source,
                       .libfuse_options = fmt::format("fsname={},subtype=dcfs,default_permissions,noatime{}",
                                                      escaped_source, geteuid() == 0 ? ",allow_other" : ""),
                       .mount_flags = MS_NOSUID | MS_NODEV | MS_NOATIME};
  for (const std::string& option : options) {
    if (is_ignored(option)) continue;
    const std::string name = option.substr(0, option.find('='));
    const std::string value = option.substr(std::min(name.size() + 1, option.size()));
    if (name == kSubdirectoryName) {
      if (!value.starts_with('/')) {
        return make_error(ErrorCode::kInvalidArgument, "mount option {}: expected a path that starts with /, got '{}'",
                          name, value);
      }
      result.subdirectory = value;
      continue;
    }
    if (name == kIoTimeoutName) {
      const auto extension = parse_io_timeout_extension(value);
      if (!extension.is_ok()) {
        return make_error(extension.get_code(), "mount option {}: {}", kIoTimeoutName,
                          extension.get_status().get_message());
      }
      result.io_timeout_extension = *extension;
      continue;
    }
    if (const auto* own = std::ranges::find(kDaemonOptions, option, &DaemonOption::name); own != kDaemonOptions.end()) {
      result.*own->flag = true;
      continue;
    }
    const auto* known = std::ranges::find(kKernelOptions, option, &KernelOption::name);
    if (known == kKernelOptions.end()) return make_unknown_option_error(option);
    result.mount_flags = (result.mount_flags | known->set_flags) & ~known->cleared_flags;
    result.has_sync_mode |= ((known->set_flags | known->cleared_flags) & MS_SYNCHRONOUS) != 0;
    result.libfuse_options += "," + option;
  }
  result.is_asynchronous = result.has_sync_mode && !(result.mount_flags & MS_SYNCHRONOUS);
  return result;
}

}  // namespace dcfs::fuse
