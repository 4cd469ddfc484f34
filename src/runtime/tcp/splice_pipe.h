#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <span>

#include "common/files.h"

namespace dcfs::tcp {

// Attaches pages of this process to sockets without copying them. The pipe is empty between calls, so the sockets of a
// thread share one.
class SplicePipe {
 public:
  // Returns null if the process has no descriptors to spare.
  static SplicePipe* get_for_current_thread();

  // Like writev() on a non-blocking socket, but the peer gets what the memory holds when the kernel transmits it.
  ssize_t send(int socket, std::span<const iovec> vectors);

 private:
  bool open();

  UniqueDescriptor read_end_;
  UniqueDescriptor write_end_;
  UniqueDescriptor null_device_;
};

}  // namespace dcfs::tcp
