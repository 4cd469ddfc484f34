#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

namespace dcfs::fuse {

// What the next program of this process needs to continue a Channel.
struct ChannelState {
  int connection_descriptor = -1;
  std::string init_request;  // libfuse serves nothing before it has processed one.
  uint32_t max_page_count = 0;
  std::string mount_path;
  dev_t mount_device = 0;
  bool is_block_mount = false;
  // Of the SyncDevice and its backing file, or -1 without one.
  int loop_descriptor = -1;
  int backing_connection_descriptor = -1;
};

}  // namespace dcfs::fuse
