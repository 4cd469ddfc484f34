#include "fuse/procfs/foreign_descriptors.h"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

namespace dcfs::fuse {

std::vector<uint32_t> list_other_processes() {
  std::vector<uint32_t> process_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    const int64_t process_id = std::strtol(entry->path().filename().c_str(), nullptr, 10);
    if (process_id > 0 && process_id != ::getpid()) process_ids.push_back(process_id);
  }
  return process_ids;
}

std::vector<ProcessDescriptor> list_descriptors_on_device(uint32_t process_id, dev_t device) {
  std::vector<ProcessDescriptor> descriptors;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process_id), error), end; entry != end;
       entry.increment(error)) {
    if (struct statx status{}; ::statx(AT_FDCWD, entry->path().c_str(), AT_STATX_DONT_SYNC, 0, &status) == 0 &&
                               makedev(status.stx_dev_major, status.stx_dev_minor) == device) {
      descriptors.push_back({process_id, std::stoi(entry->path().filename())});
    }
  }
  return descriptors;
}

UniqueDescriptor duplicate_descriptor(ProcessDescriptor descriptor) {
  const UniqueDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, descriptor.process_id, 0)));
  return UniqueDescriptor(static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), descriptor.number, 0)));
}

std::optional<size_t> close_descriptor_copies(uint32_t process_id, uint32_t thread_id, dev_t device, InodeId inode) {
  size_t count = 0;
  for (const ProcessDescriptor descriptor : list_descriptors_on_device(thread_id, device)) {
    if (get_inode_id(descriptor) != inode) continue;
    // The copy is from the table of the main thread, which this thread may not share.
    const UniqueDescriptor copy = duplicate_descriptor({process_id, descriptor.number});
    if (::syscall(SYS_kcmp, ::gettid(), thread_id, KCMP_FILE, copy.get(), descriptor.number) != 0) return std::nullopt;
    ++count;
  }
  return count;
}

UniqueDescriptor open_node(int mount_descriptor, uint64_t node, int flags) {
  constexpr int kNodeHandleType = 0x81;  // FILEID_INO64_GEN
  // A file_handle with the node id and the generation.
  std::array<uint32_t, 5> handle{3 * sizeof(uint32_t), kNodeHandleType, static_cast<uint32_t>(node >> 32),
                                 static_cast<uint32_t>(node), 0};
  return UniqueDescriptor(
      ::open_by_handle_at(mount_descriptor, reinterpret_cast<file_handle*>(handle.data()), flags | O_CLOEXEC));
}

}  // namespace dcfs::fuse
