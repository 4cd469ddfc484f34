#pragma once

#include <functional>

#include "common/files.h"

namespace dcfs::fuse {

// A file of `size` zeros. Each write to it calls `handle_write` with its offset, and fails with the resulting errno
// unless that is 0.
//
// The file is the root of a FUSE connection without a mount point. A thread serves it until the file is released, and
// calls `handle_write`. That thread has the only descriptor of the connection, so the death of the process ends any
// wait of another thread for the file. Of the other descriptors, it keeps copies of the two below.
struct NotifyingFile {
  uint64_t size = 0;
  std::function<int(uint64_t offset)> handle_write;
  int handler_descriptor = -1;
  // A message on it suspends the thread between two requests, until the next message. The thread answers the first one
  // with its descriptor of the connection.
  int control_socket = -1;
};

// Returns a descriptor of a new file.
Result<UniqueDescriptor> create_notifying_file(NotifyingFile file);
// Starts the thread for an existing connection.
void serve_notifying_file(UniqueDescriptor connection, NotifyingFile file);
// For the peer of `control_socket`. Returns kWouldBlock if the thread has not answered yet.
Result<UniqueDescriptor> receive_connection(int socket);

}  // namespace dcfs::fuse
