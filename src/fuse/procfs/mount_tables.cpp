#include "fuse/procfs/mount_tables.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <limits>
#include <map>

namespace dcfs::fuse {
namespace {

struct Mount {
  int parent_id = 0;
  std::string device;
  std::string root;  // Inside its file system.
  std::string mount_point;
};

// The kernel writes a space, a tab, a newline or a backslash as a backslash and three octal digits.
std::filesystem::path decode_path(std::string text) {
  for (size_t index = 0; (index = text.find('\\', index)) != std::string::npos; ++index)
    text.replace(index, 4, 1, static_cast<char>(std::strtol(text.substr(index + 1, 3).c_str(), nullptr, 8)));
  return text;
}

MountPointPaths read_mount_points(const std::filesystem::path& process_directory, dev_t device) {
  std::map<int, Mount> mounts;
  std::ifstream table(process_directory / "mountinfo");
  int id = 0;
  for (Mount mount; table >> id >> mount.parent_id >> mount.device >> mount.root >> mount.mount_point;) {
    mounts[id] = mount;
    table.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  const std::string device_number = fmt::format("{}:{}", major(device), minor(device));
  MountPointPaths paths;
  for (const auto& [mount_id, mount] : mounts) {
    const auto parent = mounts.find(mount.parent_id);
    if (parent == mounts.end() || parent->first == mount_id || parent->second.device != device_number) continue;
    const auto suffix = decode_path(mount.mount_point).lexically_relative(decode_path(parent->second.mount_point));
    paths.insert((decode_path(parent->second.root) / suffix).relative_path());
  }
  return paths;
}

// Returns an empty string for a process that has exited. The link needs the right to trace the process. Its mount table
// needs none, and no two namespaces share a mount id.
std::string identify_namespace(const std::filesystem::path& process_directory) {
  std::error_code error;
  std::string name = std::filesystem::read_symlink(process_directory / "ns/mnt", error);
  if (error == std::errc::permission_denied) std::ifstream(process_directory / "mountinfo") >> name;
  return name;
}

}  // namespace

MountPointPaths list_own_mount_points(dev_t device) { return read_mount_points("/proc/self", device); }

MountPointPaths list_all_mount_points(dev_t device) {
  MountPointPaths paths;
  std::set<std::string> namespaces;
  const auto add_namespace = [&](const std::filesystem::path& process_directory) {
    const std::string name = identify_namespace(process_directory);
    if (!name.empty() && namespaces.insert(name).second) paths.merge(read_mount_points(process_directory, device));
  };
  add_namespace("/proc/self");
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error))
    add_namespace(entry->path());
  return paths;
}

MountTableWatcher::MountTableWatcher() : table_(::open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC)) {}

bool MountTableWatcher::take_change() {
  pollfd entry{.fd = table_.get(), .events = POLLPRI};
  return std::exchange(is_first_call_, false) || ::poll(&entry, 1, /*timeout=*/0) > 0;
}

}  // namespace dcfs::fuse
