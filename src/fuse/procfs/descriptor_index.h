#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <mutex>
#include <vector>

#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {

// Finds the descriptors that other processes have of an inode. One scan of a process serves all of its files. It is
// thread-safe, and blocks.
class DescriptorIndex {
 public:
  using Clock = std::chrono::steady_clock;

  // Returns one with this inode number that `is_accepted`, which must check the device. If none is known, it scans the
  // process, unless a scan has begun since `start_time`.
  std::optional<ProcessDescriptor> find_descriptor(uint32_t process_id, InodeId inode, Clock::time_point start_time,
                                                   const std::function<bool(ProcessDescriptor)>& is_accepted);

 private:
  struct Scan {
    Clock::time_point start_time = Clock::time_point::min();
    std::multimap<InodeId, int> descriptors;
  };

  // `min_scan_time` is the earliest start of a scan that may be used.
  std::vector<ProcessDescriptor> list_candidates(uint32_t process_id, InodeId inode, Clock::time_point min_scan_time);

  std::mutex mutex_;
  std::map<uint32_t, Scan> scans_;  // By process id.
  size_t live_scan_count_ = 0;      // After the last removal of the scans of exited processes.
};

}  // namespace dcfs::fuse
