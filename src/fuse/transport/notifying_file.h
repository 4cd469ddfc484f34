#pragma once

#include <functional>

#include "common/files.h"
#include "fuse/restart/restart_memory.h"

namespace dcfs::fuse {

// A file of `size` zeros. Each write to it calls `handle_write` with its offset, and fails with the resulting errno
// unless that is 0.
//
// The file is the root of a FUSE connection without a mount point. A thread serves it until the file is released, and
// calls `handle_write`. That thread has its own descriptor table, with copies of the connection and the two below.
struct NotifyingFile {
  uint64_t size = 0;
  std::function<int(uint64_t offset)> handle_write;
  int handler_descriptor = -1;
  // A message on it suspends the thread between two requests, until the next message. The thread acknowledges the first
  // one.
  int control_socket = -1;
  RestartMemory restart_memory;
};

// Mounts the file on `connection`, a new descriptor of /dev/fuse, and returns a descriptor of the file.
Result<UniqueDescriptor> create_notifying_file(int connection, NotifyingFile file);
// Starts the thread for the connection of a previous program. It repeats the request that was in progress.
void serve_notifying_file(int connection, NotifyingFile file);

}  // namespace dcfs::fuse
