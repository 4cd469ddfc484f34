#include "fuse/transport/superblock_error.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <climits>

#include "common/files.h"
#include "common/scope_exit.h"
#include "fuse/procfs/foreign_descriptors.h"

namespace dcfs::fuse {
namespace {

constexpr uint64_t kHiddenNode = UINT64_MAX;
// No directory entry has such a name, and the internal names of InodeOpener are one byte shorter.
constexpr size_t kHiddenNameLength = NAME_MAX + 2;

fuse_attr make_attributes(uint64_t node, mode_t file_type) {
  return {.ino = node, .size = 1, .mode = file_type | S_IRWXU, .nlink = 1};
}

std::string make_reply(const fuse_in_header& request, int error_number, const auto&... arguments) {
  const fuse_out_header header{
      .len = (sizeof(header) + ... + sizeof(arguments)), .error = -error_number, .unique = request.unique};
  std::string reply(reinterpret_cast<const char*>(&header), sizeof(header));
  (reply.append(reinterpret_cast<const char*>(&arguments), sizeof(arguments)), ...);
  return reply;
}

Status fail_hidden_write_back(const UniqueDescriptor& root) {
  const UniqueDescriptor file(::openat(root.get(), std::string(kHiddenNameLength, '_').c_str(), O_RDWR | O_CLOEXEC));
  if (file.get() < 0) return make_system_error(errno, "cannot open the mount's hidden file");
  // The page is read first, so that its fault waits for no reply while it locks the address space.
  char byte = 0;
  void* page =
      ::read(file.get(), &byte, 1) == 1 ? ::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, file.get(), 0) : MAP_FAILED;
  if (page == MAP_FAILED) return make_system_error(errno, "cannot map the mount's hidden file");
  const client::ScopeExit unmap([page] { ::munmap(page, 1); });
  // A store by the kernel cannot raise SIGBUS.
  if (::syscall(SYS_getrandom, page, 1, 0) != 1)
    return make_system_error(errno, "cannot write the mount's hidden file");
  ::fsync(file.get());
  return {};
}

}  // namespace

Status record_superblock_error(const MountPoint& mount_point) {
  if (mount_point.leads_to_mount()) {
    DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor root, open_descriptor(mount_point.get_path(), O_PATH));
    return fail_hidden_write_back(root);
  }
  // Each caller of syncfs(2) has a descriptor of the mount.
  for (const uint32_t process_id : list_other_processes()) {
    for (const ProcessDescriptor descriptor : list_descriptors_on_device(process_id, mount_point.get_device())) {
      const UniqueDescriptor file = duplicate_descriptor(descriptor);
      // The process can have reused the number.
      if (mount_point.contains(file.get()) &&
          fail_hidden_write_back(open_node(file.get(), FUSE_ROOT_ID, O_PATH)).is_ok())
        return {};
    }
  }
  return make_error(ErrorCode::kNotFound, "the mount is no longer at {}, and no process has a usable descriptor of it",
                    mount_point.get_path().string());
}

std::optional<std::string> make_hidden_file_reply(const fuse_in_header& request) {
  if (request.opcode == FUSE_LOOKUP && request.len == sizeof(request) + kHiddenNameLength + 1 &&
      is_own_thread(request.pid)) {
    return make_reply(request, 0, fuse_entry_out{.nodeid = kHiddenNode, .attr = make_attributes(kHiddenNode, S_IFREG)});
  }
  if (request.nodeid != kHiddenNode || request.opcode == FUSE_FORGET) return std::nullopt;
  switch (request.opcode) {
    case FUSE_GETATTR:
      return make_reply(request, 0, fuse_attr_out{.attr = make_attributes(kHiddenNode, S_IFREG)});
    case FUSE_OPEN:
      return make_reply(request, 0, fuse_open_out{});
    case FUSE_READ:
      return make_reply(request, 0, '\0');
    case FUSE_GETXATTR:
      return make_reply(request, ENODATA);
    default:
      return make_reply(request, EIO);
  }
}

std::optional<std::string> make_standalone_reply(const fuse_in_header& request) {
  if (request.opcode == FUSE_GETATTR && request.nodeid == FUSE_ROOT_ID && is_own_thread(request.pid))
    return make_reply(request, 0, fuse_attr_out{.attr = make_attributes(FUSE_ROOT_ID, S_IFDIR)});
  return make_hidden_file_reply(request);
}

}  // namespace dcfs::fuse
