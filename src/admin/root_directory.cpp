#include "admin/root_directory.h"

#include <unistd.h>

namespace dcfs {

Status assign_root_directory(ClientRuntime& client) {
  constexpr uint64_t kInitialVersion = 1;
  if (geteuid() == 0) return {};
  DCFS_RETURN_IF_ERROR(client.connect_file_system());
  FileSystem& file_system = client.get_file_system();
  return client.get_loop().run_task([&]() -> Task<Status> {
    DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes root, co_await file_system.get_attributes(kRootInode));
    if (root.version() > kInitialVersion) co_return {};
    proto::SetAttributes::Request changes;
    changes.set_inode_id(kRootInode);
    changes.set_user_id(geteuid());
    changes.set_group_id(getegid());
    co_return (co_await file_system.set_attributes(std::move(changes))).get_status();
  });
}

}  // namespace dcfs
