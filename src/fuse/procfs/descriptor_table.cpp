#include "fuse/procfs/descriptor_table.h"

#include <fcntl.h>

#include <array>
#include <climits>

#include "fuse/transport/block_mount.h"

namespace dcfs::fuse {

void keep_only_descriptors(const std::set<int>& kept) {
  DCFS_CHECK(::close_range(*kept.rbegin() + 1, UINT_MAX, CLOSE_RANGE_UNSHARE) == 0);
  int first = 0;
  for (const int descriptor : kept) {
    if (first < descriptor) ::close_range(first, descriptor - 1, 0);
    first = descriptor + 1;
  }
  pin_mount_namespace().release();  // It ends with the table.
}

Status create_pipe(UniqueDescriptor& reader, UniqueDescriptor& writer) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return make_system_error(errno, "cannot create a pipe");
  reader = UniqueDescriptor(ends[0]);
  writer = UniqueDescriptor(ends[1]);
  return {};
}

}  // namespace dcfs::fuse
