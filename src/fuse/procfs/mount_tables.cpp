#include "fuse/procfs/mount_tables.h"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "common/mount_privileges.h"
#include "fuse/procfs/foreign_descriptors.h"
#include "fuse/procfs/mount_namespaces.h"

namespace dcfs::fuse {
namespace {

constexpr unsigned kUniqueMountIdMask = 0x4000;  // STATX_MNT_ID_UNIQUE of Linux 6.8.

MountPointPaths find_mount_points(const MountTable& table, dev_t device) {
  MountPointPaths paths;
  for (const auto& [mount_id, mount] : table) {
    const auto parent = table.find(mount.parent_id);
    if (parent == table.end() || parent->first == mount_id || parent->second.device != device) continue;
    const auto suffix = std::filesystem::path(mount.mount_point).lexically_relative(parent->second.mount_point);
    paths.insert((parent->second.root / suffix).relative_path());
  }
  return paths;
}

// The result is equal for threads with the same namespace and root directory, and empty for one that has exited. The
// links need the right to trace the thread. Its mount table needs none, and no two namespaces share a mount id.
std::string identify_mount_table(const std::filesystem::path& thread_directory) {
  std::error_code error;
  std::string name = std::filesystem::read_symlink(thread_directory / "ns/mnt", error);
  if (!error) return name + std::filesystem::read_symlink(thread_directory / "root", error).string();
  std::ifstream(thread_directory / "mountinfo") >> name;
  return name;
}

using TableVisitor = std::function<void(const MountTable&)>;

// Finds namespaces through what keeps them alive: threads, descriptors and bind mounts.
class NamespaceSearch {
 public:
  NamespaceSearch(TableVisitor visit_table, bool can_enter_namespaces) : visit_table_(std::move(visit_table)) {
    if (struct stat status{}; can_enter_namespaces && ::stat("/proc/self/ns/mnt", &status) == 0)
      namespace_device_ = status.st_dev;
  }

  void visit_tables() && {
    add_thread("/proc/self");
    for (const uint32_t process_id : list_other_processes()) {
      std::error_code error;
      for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process_id), error), end;
           entry != end; entry.increment(error)) {
        add_thread(entry->path());
        add_descriptors(process_id, std::stoul(entry->path().filename()));
      }
    }
  }

 private:
  void add_thread(const std::filesystem::path& directory) {
    const std::string name = identify_mount_table(directory);
    if (name.empty() || visited_tables_.contains(name)) return;
    add_namespace(UniqueDescriptor(::open((directory / "ns/mnt").c_str(), O_PATH | O_CLOEXEC)));
    visit_table_(read_mount_table(directory));
    // The thread can have exited or changed its namespace meanwhile.
    if (identify_mount_table(directory) == name) visited_tables_.insert(name);
  }

  void add_descriptors(uint32_t process_id, uint32_t thread_id) {
    if (!namespace_device_) return;
    if (thread_id != process_id && ::syscall(SYS_kcmp, process_id, thread_id, KCMP_FILES, 0, 0) <= 0) return;
    for (const ProcessDescriptor descriptor : list_descriptors_on_device(thread_id, *namespace_device_)) {
      const std::string path = fmt::format("/proc/{}/fd/{}", thread_id, descriptor.number);
      add_namespace(UniqueDescriptor(::open(path.c_str(), O_PATH | O_CLOEXEC)));
    }
  }

  // `path_descriptor` has O_PATH. It can be of any file, because another process controls its path.
  void add_namespace(const UniqueDescriptor& path_descriptor) {
    struct statx status{};
    if (::statx(path_descriptor.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0 ||
        makedev(status.stx_dev_major, status.stx_dev_minor) != namespace_device_ ||
        !visited_namespaces_.insert(status.stx_ino).second) {
      return;
    }
    const std::string path = fmt::format("/proc/thread-self/fd/{}", path_descriptor.get());
    const auto contents = inspect_namespace(UniqueDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC)));
    if (!contents) return;
    visit_table_(contents->table);
    for (const UniqueDescriptor& pinned : contents->pinned_namespaces) add_namespace(pinned);
  }

  const TableVisitor visit_table_;
  std::optional<dev_t> namespace_device_;  // That of nsfs, if this process can enter namespaces.
  std::set<std::string> visited_tables_;
  std::set<uint64_t> visited_namespaces_;
};

void visit_all_mount_tables(const TableVisitor& visit_table) {
  visit_table(read_mount_table("/proc/self"));
  // It includes the mounts outside the root directory of this process.
  const auto own_namespace = inspect_namespace(UniqueDescriptor(::open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC)));
  if (own_namespace) visit_table(own_namespace->table);
  if (!visit_other_mount_tables(visit_table) || !can_administer_all_namespaces())
    NamespaceSearch(visit_table, own_namespace.has_value()).visit_tables();
}

// Returns the ids of the mount of `path` in mountinfo and for listmount(2), if it is its root and on `device`.
std::optional<std::pair<uint64_t, uint64_t>> read_mount_ids(const std::string& path, dev_t device) {
  const auto read_id = [&](unsigned mask) -> std::optional<uint64_t> {
    struct statx status{};
    if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, mask, &status) != 0 ||
        makedev(status.stx_dev_major, status.stx_dev_minor) != device ||
        !(status.stx_attributes & STATX_ATTR_MOUNT_ROOT)) {
      return std::nullopt;
    }
    return status.stx_mnt_id;
  };
  const std::optional<uint64_t> id = read_id(STATX_MNT_ID);
  const std::optional<uint64_t> unique_id = id ? read_id(kUniqueMountIdMask) : std::nullopt;
  return id && unique_id ? std::optional(std::pair(*id, *unique_id)) : std::nullopt;
}

}  // namespace

MountPointPaths list_own_mount_points(dev_t device) {
  return find_mount_points(read_mount_table("/proc/self"), device);
}

MountPointPaths list_all_mount_points(dev_t device) {
  MountPointPaths paths;
  visit_all_mount_tables([&](const MountTable& table) { paths.merge(find_mount_points(table, device)); });
  return paths;
}

bool has_hidden_mount(dev_t device, const std::set<uint32_t>& process_ids) {
  std::set<std::pair<uint64_t, uint64_t>> mount_ids;
  for (const uint32_t process_id : process_ids) {
    // Another user could otherwise make the lookups of all processes fail.
    if (get_file_system_user_id(process_id) != 0) continue;
    for (const ProcessDescriptor descriptor : list_descriptors_on_device(process_id, device)) {
      if (get_inode_id(descriptor)) continue;  // It lacks O_PATH.
      if (const auto ids = read_mount_ids(fmt::format("/proc/{}/fd/{}", process_id, descriptor.number), device))
        mount_ids.insert(*ids);
    }
  }
  const auto erase_visible_mounts = [&](const MountTable& table) {
    std::erase_if(mount_ids, [&](const auto& ids) { return table.contains(ids.first) || table.contains(ids.second); });
  };
  erase_visible_mounts(read_mount_table("/proc/self"));
  if (!mount_ids.empty()) visit_all_mount_tables(erase_visible_mounts);
  return !mount_ids.empty();
}

MountTableWatcher::MountTableWatcher() : table_(::open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC)) {}

bool MountTableWatcher::take_change() {
  pollfd entry{.fd = table_.get(), .events = POLLPRI};
  return std::exchange(is_first_call_, false) || ::poll(&entry, 1, /*timeout=*/0) > 0;
}

}  // namespace dcfs::fuse
