#include "fuse/kernel_size_keeper.h"

#include <algorithm>
#include <limits>

namespace dcfs::fuse {
namespace {

auto get_permissions(const proto::Attributes& attributes) {
  return std::tuple(attributes.mode(), attributes.user_id(), attributes.group_id());
}

}  // namespace

void KernelSizeKeeper::begin_use(InodeId inode, Use use) { ++used_files_[inode].get_count(use); }

void KernelSizeKeeper::end_use(InodeId inode, Use use) {
  UseCounts& counts = used_files_.at(inode);
  --counts.get_count(use);
  if (counts.handle_count == 0 && counts.truncation_count == 0) used_files_.erase(inode);
}

void KernelSizeKeeper::record_reply(const proto::Attributes& attributes) {
  if (S_ISREG(attributes.mode())) update_cached_file(attributes, attributes.size());
}

void KernelSizeKeeper::record_empty_file(InodeId inode) {
  const auto file = cached_files_.find(inode);
  if (file == cached_files_.end()) return;
  file->second.min_size = 0;
  // A write through another handle may be in progress.
  if (!used_files_.contains(inode)) file->second.max_size = 0;
}

void KernelSizeKeeper::record_write(InodeId inode, uint64_t end) {
  const auto file = cached_files_.find(inode);
  if (file != cached_files_.end()) file->second.max_size = std::max(file->second.max_size, end);
}

void KernelSizeKeeper::record_truncation(InodeId inode, uint64_t size) {
  if (const auto file = cached_files_.find(inode); file != cached_files_.end()) file->second.max_size = size;
}

uint64_t KernelSizeKeeper::get_max_size(InodeId inode) const {
  const auto file = cached_files_.find(inode);
  return file == cached_files_.end() ? std::numeric_limits<uint64_t>::max() : file->second.max_size;
}

KernelSizeKeeper::CachedFile& KernelSizeKeeper::update_cached_file(const proto::Attributes& attributes,
                                                                   uint64_t initial_size) {
  CachedFile& file =
      cached_files_.try_emplace(attributes.inode_id(), CachedFile{initial_size, get_permissions(attributes)})
          .first->second;
  file.min_size = std::min(file.min_size, attributes.size());
  file.max_size = std::max(file.max_size, attributes.size());
  return file;
}

Task<> KernelSizeKeeper::raise_cached_size(const proto::Attributes& attributes) {
  if (!S_ISREG(attributes.mode())) co_return;
  const InodeId inode = attributes.inode_id();
  CachedFile& file = update_cached_file(attributes, /*initial_size=*/0);
  const uint64_t previous_size = file.min_size;
  const Permissions permissions = get_permissions(attributes);
  const bool has_new_permissions = std::exchange(file.permissions, permissions) != permissions;
  const auto uses = used_files_.find(inode);
  const bool is_used = uses != used_files_.end();
  if (attributes.size() == 0 || (!is_used && attributes.size() == previous_size)) co_return;
  // After a raise the kernel does not cache the reply, and would check permissions against the previous ones. During
  // a truncation it caches no reply in any case.
  if (has_new_permissions && (!is_used || uses->second.truncation_count == 0)) co_return;
  const Semaphore::Permit lock = co_await worker_mutex_.acquire();
  co_await channel_.raise_cached_size(inode, previous_size, attributes.size());
  // Only now may a concurrent request skip the raise. A lower `min_size` is from a truncation, which may be later.
  const auto raised = cached_files_.find(inode);
  if (raised != cached_files_.end() && raised->second.min_size == previous_size) {
    raised->second.min_size = attributes.size();
  }
}

}  // namespace dcfs::fuse
