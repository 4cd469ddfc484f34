#pragma once

#include <future>

#include "common/files.h"
#include "common/units.h"

namespace dcfs::fuse {

// Detects an unmount that waits for a notification.
//
// Each notification holds the connection's `killsb` lock for reading. Only the destruction of the superblock takes it
// for writing, which then blocks all later notifications. A thread keeps sending one for a node that does not exist, so
// that it can sleep for nothing else.
class UnmountProbe {
 public:
  static constexpr Duration kInterval = 1s;

  // The destructor waits until the pipe `end_pipe` has hung up and the last notification has returned.
  UnmountProbe(int device, int end_pipe);

  // If true, no process has a descriptor or a mapping of the file system. Always false on a kernel without symbols.
  bool is_unmount_blocked() const;

 private:
  UniqueDescriptor wait_channel_;  // The thread's `wchan` file.
  std::future<void> thread_;
};

}  // namespace dcfs::fuse
