#include "fuse/procfs/descriptor_index.h"

#include <cerrno>
#include <csignal>

namespace dcfs::fuse {

std::optional<ProcessDescriptor> DescriptorIndex::find_descriptor(
    uint32_t process_id, InodeId inode, Clock::time_point start_time,
    const std::function<bool(ProcessDescriptor)>& is_accepted) {
  for (const Clock::time_point min_scan_time : {Clock::time_point::min(), start_time}) {
    for (const ProcessDescriptor descriptor : list_candidates(process_id, inode, min_scan_time)) {
      if (get_inode_id(descriptor) == inode && is_accepted(descriptor)) return descriptor;
    }
  }
  return std::nullopt;
}

std::vector<ProcessDescriptor> DescriptorIndex::list_candidates(uint32_t process_id, InodeId inode,
                                                                Clock::time_point min_scan_time) {
  const std::scoped_lock lock(mutex_);
  if (scans_[process_id].start_time < min_scan_time) {
    if (scans_.size() > 2 * live_scan_count_) {
      std::erase_if(
          scans_, [](const auto& entry) { return ::kill(static_cast<pid_t>(entry.first), 0) != 0 && errno == ESRCH; });
      live_scan_count_ = scans_.size();
    }
    scans_[process_id] = {Clock::now(), list_descriptors(process_id)};
  }
  std::vector<ProcessDescriptor> descriptors;
  for (auto [entry, end] = scans_[process_id].descriptors.equal_range(inode); entry != end; ++entry)
    descriptors.push_back({process_id, entry->second});
  return descriptors;
}

}  // namespace dcfs::fuse
