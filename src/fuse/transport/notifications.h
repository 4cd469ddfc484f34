#pragma once

#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>
#include <span>
#include <tuple>

#include "cluster/files/file_range.h"
#include "common/ids.h"

// Notifications to the kernel through a descriptor of /dev/fuse. They can block until the mount has answered a request.
namespace dcfs::fuse {

template <typename Arguments>
void send_notification(int device, int32_t code, Arguments arguments, iovec payload = {}) {
  fuse_out_header header{
      .len = static_cast<uint32_t>(sizeof(header) + sizeof(arguments) + payload.iov_len), .error = code, .unique = 0};
  const std::array<iovec, 3> segments{{{&header, sizeof(header)}, {&arguments, sizeof(arguments)}, payload}};
  std::ignore = ::writev(device, segments.data(), segments.size());
}

// Makes the kernel discard the replies to the LOOKUP and GETATTR requests in progress.
inline void invalidate_attributes(int device, InodeId inode) {
  send_notification(device, FUSE_NOTIFY_INVAL_INODE, fuse_notify_inval_inode_out{.ino = inode, .off = -1});
}

// Only a STORE of at least one byte raises the size, and it does so before it copies. That byte must not replace one in
// a mapped page, so its source address is null and the copy fails.
inline void raise_cached_size(int device, InodeId inode, uint64_t size) {
  send_notification(device, FUSE_NOTIFY_STORE, fuse_notify_store_out{.nodeid = inode, .offset = size - 1, .size = 1},
                    {nullptr, 1});
}

// FUSE_NOTIFY_PRUNE, which the headers before Linux 6.18 lack.
inline void prune_nodes(int device, std::span<uint64_t> nodes) {
  constexpr int32_t kPruneCode = 9;
  const std::array<uint32_t, 4> arguments{static_cast<uint32_t>(nodes.size())};
  send_notification(device, kPruneCode, arguments, {nodes.data(), nodes.size_bytes()});
}

// Unmaps the pages that overlap `range`, writes back the dirty ones, and drops them. Waits for each page's lock.
inline void invalidate_page_range(int device, InodeId inode, Range range) {
  send_notification(
      device, FUSE_NOTIFY_INVAL_INODE,
      fuse_notify_inval_inode_out{.ino = inode,
                                  .off = static_cast<int64_t>(std::min(range.begin, kMaxFileSize)),
                                  .len = range.end > kMaxFileSize ? 0 : static_cast<int64_t>(range.get_length())});
}

}  // namespace dcfs::fuse
