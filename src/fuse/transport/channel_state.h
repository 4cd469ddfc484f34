#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

namespace dcfs::fuse {

// What the next program of a mount needs to continue a Channel.
struct ChannelState {
  // Returns the valid descriptors, in an order in which their last closes do not wait for each other.
  std::vector<int> list_descriptors() const {
    std::vector descriptors{restart_memory_descriptor, connection_descriptor, backing_connection_descriptor,
                            loop_descriptor};
    std::erase(descriptors, -1);
    return descriptors;
  }

  int connection_descriptor = -1;
  std::string init_request;  // libfuse serves nothing before it has processed one.
  uint32_t max_page_count = 0;
  std::string mount_path;
  dev_t mount_device = 0;
  bool is_block_mount = false;
  // Of the SyncDevice and its backing file, or -1 without one.
  int loop_descriptor = -1;
  int backing_connection_descriptor = -1;
  int restart_memory_descriptor = -1;
};

}  // namespace dcfs::fuse
