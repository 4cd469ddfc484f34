#include "fuse/procfs/mount_namespaces.h"

#include <fcntl.h>
#include <linux/nsfs.h>
#include <linux/openat2.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <array>
#include <cstring>
#include <span>
#include <sstream>
#include <thread>

#include "fuse/procfs/private_descriptor_scope.h"

namespace dcfs::fuse {
namespace {

// The interface of Linux 6.12, which older headers lack: mnt_ns_info, mnt_id_req and statmount.
struct NamespaceInfo {
  uint32_t size = sizeof(NamespaceInfo);
  uint32_t mount_count = 0;
  uint64_t namespace_id = 0;
};
struct MountRequest {
  uint32_t size = sizeof(MountRequest);
  uint32_t unused = 0;
  uint64_t mount_id = 0;
  uint64_t parameter = 0;
  uint64_t namespace_id = 0;
};
struct MountStatus {
  std::array<uint32_t, 4> unused_header;
  uint32_t device_major;
  uint32_t device_minor;
  std::array<uint64_t, 3> unused_identity;
  uint64_t parent_id;
  std::array<uint64_t, 6> unused_attributes;
  uint32_t root_offset;  // Among the strings that follow this structure.
  uint32_t mount_point_offset;
  std::array<uint64_t, 50> unused_extensions;
};
static_assert(sizeof(MountStatus) == 512);

constexpr int kStatmountCall = SYS_openat2 + 20;
constexpr int kListmountCall = SYS_openat2 + 21;
constexpr auto kGetNextNamespace = _IOR(NSIO, 11, NamespaceInfo);
constexpr auto kGetPreviousNamespace = _IOR(NSIO, 12, NamespaceInfo);
constexpr uint64_t kRootMountId = UINT64_MAX;
constexpr uint64_t kStatusFields = 0x1B;  // STATMOUNT_SB_BASIC, _MNT_BASIC, _MNT_ROOT and _MNT_POINT.

// Any mount or unmount on the host fails a concurrent RESOLVE_CACHED lookup.
constexpr int kMaxCachedLookupCount = 100;

// The kernel writes a space, a tab, a newline or a backslash as a backslash and three octal digits.
std::string decode_path(std::string text) {
  for (size_t index = 0; (index = text.find('\\', index)) != std::string::npos; ++index)
    text.replace(index, 4, 1, static_cast<char>(std::strtol(text.substr(index + 1, 3).c_str(), nullptr, 8)));
  return text;
}

MountTable read_mountinfo(const UniqueDescriptor& thread_directory) {
  const UniqueDescriptor file(::openat(thread_directory.get(), "mountinfo", O_RDONLY | O_CLOEXEC));
  std::stringstream lines;
  std::array<char, 4096> buffer{};
  for (ssize_t size = 0; (size = ::read(file.get(), buffer.data(), buffer.size())) > 0;)
    lines.write(buffer.data(), size);
  MountTable table;
  uint64_t id = 0;
  uint64_t parent_id = 0;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  char colon = 0;
  for (std::string root, mount_point, options; std::getline(
           lines >> id >> parent_id >> device_major >> colon >> device_minor >> root >> mount_point, options);) {
    table[id] = {parent_id, makedev(device_major, device_minor), decode_path(root), decode_path(mount_point)};
  }
  return table;
}

// Sets errno on a failure.
std::optional<MountEntry> query_mount(uint64_t namespace_id, uint64_t mount_id) {
  const MountRequest request{.mount_id = mount_id, .parameter = kStatusFields, .namespace_id = namespace_id};
  std::vector<char> buffer(4096);
  while (::syscall(kStatmountCall, &request, buffer.data(), buffer.size(), 0) != 0) {
    if (errno != EOVERFLOW) return std::nullopt;
    buffer.resize(2 * buffer.size());
  }
  MountStatus status{};
  std::memcpy(&status, buffer.data(), sizeof(status));
  const char* strings = buffer.data() + sizeof(status);
  return MountEntry{status.parent_id, makedev(status.device_major, status.device_minor), strings + status.root_offset,
                    strings + status.mount_point_offset};
}

std::optional<MountTable> query_mount_table(uint64_t namespace_id) {
  MountTable table;
  MountRequest request{.mount_id = kRootMountId, .namespace_id = namespace_id};
  for (std::array<uint64_t, 256> ids{};; request.parameter = ids.back()) {
    const ssize_t count = ::syscall(kListmountCall, &request, ids.data(), ids.size(), 0);
    if (count < 0) return std::nullopt;
    for (const uint64_t id : std::span(ids).first(count)) {
      if (std::optional<MountEntry> entry = query_mount(namespace_id, id)) {
        table[id] = *std::move(entry);
      } else if (errno != ENOENT) {
        return std::nullopt;
      }
    }
    if (count < std::ssize(ids)) return table;
  }
}

// Sends no request to any file system: one to this mount could wait for the caller, and another user's could hang.
UniqueDescriptor open_cached_path(const std::string& path) {
  const open_how options{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED};
  for (int attempt = 1;; ++attempt) {
    const auto descriptor = static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, path.c_str(), &options, sizeof(options)));
    if (descriptor >= 0 || errno != EAGAIN || attempt == kMaxCachedLookupCount) return UniqueDescriptor(descriptor);
  }
}

}  // namespace

MountTable read_mount_table(const std::filesystem::path& thread_directory) {
  return read_mountinfo(UniqueDescriptor(::open(thread_directory.c_str(), O_PATH | O_CLOEXEC)));
}

bool visit_other_mount_tables(const std::function<void(const MountTable&)>& visit_table) {
  bool is_complete = true;
  for (const auto direction : {kGetPreviousNamespace, kGetNextNamespace}) {
    UniqueDescriptor current(::open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC));
    NamespaceInfo info;
    for (int next = 0; (next = ::ioctl(current.get(), direction, &info)) >= 0;) {
      current = UniqueDescriptor(next);
      const std::optional<MountTable> table = query_mount_table(info.namespace_id);
      if (table) visit_table(*table);
      is_complete &= table.has_value();
    }
    is_complete &= errno == ENOENT;
  }
  return is_complete;
}

std::optional<NamespaceContents> inspect_namespace(const UniqueDescriptor& descriptor) {
  std::optional<NamespaceContents> contents;
  std::thread([&] {
    const PrivateDescriptorScope scope;  // It shares the descriptor table of the caller.
    const UniqueDescriptor thread_directory(::open("/proc/thread-self", O_PATH | O_CLOEXEC));
    if (::unshare(CLONE_FS) != 0 || ::setns(descriptor.get(), CLONE_NEWNS) != 0) return;
    contents = {read_mountinfo(thread_directory), {}};
    for (const auto& [id, mount] : contents->table) {
      if (mount.root.starts_with("mnt:[")) contents->pinned_namespaces.push_back(open_cached_path(mount.mount_point));
    }
  }).join();
  return contents;
}

}  // namespace dcfs::fuse
