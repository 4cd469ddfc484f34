#include "fuse/descriptor_index.h"

#include <cerrno>
#include <csignal>

namespace dcfs::fuse {

std::vector<ProcessDescriptor> DescriptorIndex::find_descriptors(uint32_t process_id, InodeId inode,
                                                                 Clock::time_point start_time) {
  const std::scoped_lock lock(mutex_);
  std::vector<ProcessDescriptor> descriptors = find_known_descriptors(process_id, inode);
  if (!descriptors.empty() || scans_[process_id].start_time >= start_time) return descriptors;
  std::erase_if(scans_,
                [](const auto& entry) { return ::kill(static_cast<pid_t>(entry.first), 0) != 0 && errno == ESRCH; });
  scans_[process_id] = {Clock::now(), list_descriptors(process_id)};
  return find_known_descriptors(process_id, inode);
}

std::vector<ProcessDescriptor> DescriptorIndex::find_known_descriptors(uint32_t process_id, InodeId inode) {
  std::vector<ProcessDescriptor> descriptors;
  for (auto [entry, end] = scans_[process_id].descriptors.equal_range(inode); entry != end; ++entry) {
    const ProcessDescriptor descriptor{process_id, entry->second};
    if (get_inode_number(descriptor) == inode) descriptors.push_back(descriptor);
  }
  return descriptors;
}

}  // namespace dcfs::fuse
