#include "fuse/restart/request_replay.h"

#include "fuse/restart/request_slots.h"
#include "fuse/upgrade/request_gate.h"

namespace dcfs::fuse {
namespace {

constexpr auto kMutationOpcodes = std::to_array<uint32_t>(
    {FUSE_SETATTR, FUSE_SYMLINK, FUSE_MKNOD, FUSE_MKDIR, FUSE_UNLINK, FUSE_RMDIR, FUSE_RENAME, FUSE_RENAME2, FUSE_LINK,
     FUSE_WRITE, FUSE_SETXATTR, FUSE_REMOVEXATTR, FUSE_CREATE, FUSE_FALLOCATE, FUSE_COPY_FILE_RANGE});

Task<> fail_mutations(Channel& channel, FileSystem& file_system, std::vector<uint64_t> request_ids) {
  co_await file_system.wait_for_previous_mutations();
  for (const uint64_t id : request_ids) channel.reply_by_id(id, EIO);
}

}  // namespace

Task<> replay_requests(Channel& channel, FileSystem& file_system) {
  std::vector<uint64_t> mutation_ids;
  for (const std::string& request : channel.get_request_slots().list_requests()) {
    const auto header = read_request_field<fuse_in_header>(request);
    if (header.opcode == FUSE_WRITE) {
      // Its payload can have stores to a mapping, or complete a block whose first bytes were acknowledged.
      file_system.record_crash_loss(header.nodeid, is_write_back(request));
    }
    if (header.opcode == FUSE_WRITE && is_write_back(request)) {
      channel.reply_by_id(header.unique, EIO);  // Invalidations wait for it, and a shard may wait for those.
    } else if (header.len > request.size() || std::ranges::count(kMutationOpcodes, header.opcode) > 0) {
      mutation_ids.push_back(header.unique);
    } else if (header.opcode == FUSE_RELEASE &&
               !file_system.get_inode(read_request_field<fuse_release_in>(request, sizeof(header)).fh).is_ok()) {
      channel.reply_by_id(header.unique, 0);  // It has been executed.
    } else {
      channel.filter_and_dispatch(request);
    }
  }
  return fail_mutations(channel, file_system, std::move(mutation_ids));
}

}  // namespace dcfs::fuse
