#include "fuse/kernel_size_keeper.h"

namespace dcfs::fuse {

void KernelSizeKeeper::begin_use(InodeId inode, Use use) { ++files_[inode].get_use_count(use); }

void KernelSizeKeeper::end_use(InodeId inode, Use use) {
  File& file = files_.at(inode);
  --file.get_use_count(use);
  if (file.handle_count == 0 && file.truncation_count == 0) files_.erase(inode);
}

Task<> KernelSizeKeeper::raise_cached_size(const proto::Attributes& attributes) {
  const auto position = files_.find(attributes.inode_id());
  if (position == files_.end()) co_return;
  File& file = position->second;
  const uint64_t previous_size = std::exchange(file.size, attributes.size());
  const Permissions permissions{attributes.mode(), attributes.user_id(), attributes.group_id()};
  const bool has_new_permissions = std::exchange(file.permissions, permissions).value_or(permissions) != permissions;
  // After a raise the kernel does not cache the reply, and would check permissions against the previous ones. During
  // a truncation it caches no reply in any case.
  if (attributes.size() == 0 || (has_new_permissions && file.truncation_count == 0)) co_return;
  const Semaphore::Permit lock = co_await worker_mutex_.acquire();
  co_await channel_.raise_cached_size(attributes.inode_id(), previous_size, attributes.size());
}

}  // namespace dcfs::fuse
