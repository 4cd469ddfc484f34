#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <vector>

#include "fuse/thread_inspection.h"

namespace dcfs::fuse {

// Finds the descriptors that other processes have of an inode. One scan of a process serves all of its files. It is
// thread-safe, and blocks.
class DescriptorIndex {
 public:
  using Clock = std::chrono::steady_clock;

  // Returns those with this inode number, on any device. If none is known, it scans the process, unless a scan has
  // begun since `start_time`.
  std::vector<ProcessDescriptor> find_descriptors(uint32_t process_id, InodeId inode, Clock::time_point start_time);

 private:
  struct Scan {
    Clock::time_point start_time = Clock::time_point::min();
    std::multimap<InodeId, int> descriptors;
  };

  std::vector<ProcessDescriptor> find_known_descriptors(uint32_t process_id, InodeId inode);

  std::mutex mutex_;
  std::map<uint32_t, Scan> scans_;  // By process id.
};

}  // namespace dcfs::fuse
