#include "fuse/coherence/names/link_removals.h"

#include <sys/stat.h>

#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {
namespace {

// Exited threads and unused inodes leave their entries behind.
constexpr size_t kMaxEntryCount = 65536;

}  // namespace

void LinkRemovals::record_lookup(pid_t thread, const Result<proto::Attributes>& attributes) {
  linked_inodes_.erase(thread);
  if (!attributes.is_ok() || S_ISDIR(attributes->mode()) || attributes->link_count() < 2) return;
  if (linked_inodes_.size() == kMaxEntryCount) linked_inodes_.clear();
  linked_inodes_[thread] = attributes->inode_id();
}

Task<Result<std::shared_ptr<void>>> LinkRemovals::begin_removal(pid_t thread) {
  const auto entry = linked_inodes_.extract(thread);
  if (!entry) co_return std::shared_ptr<void>();
  // A link may have been added since the lookup.
  const auto attributes = co_await file_system_.get_attributes(entry.mapped(), RemoteWrites::kIgnored);
  if (attributes.get_code() == ErrorCode::kStaleInode) co_return std::shared_ptr<void>();
  DCFS_CO_RETURN_IF_ERROR(attributes);
  if (removals_.size() == kMaxEntryCount) removals_.clear();
  const auto removal = std::make_shared<Removal>(thread, attributes->link_count());
  removals_[entry.mapped()] = removal;
  co_return std::shared_ptr<void>(nullptr,
                                  [removal](void*) { removal->reply_cpu_time = get_thread_cpu_time(removal->thread); });
}

std::optional<uint32_t> LinkRemovals::find_required_count(const proto::Attributes& attributes, pid_t thread) {
  const auto entry = removals_.find(attributes.inode_id());
  if (entry == removals_.end()) return std::nullopt;
  const Removal& removal = *entry->second;
  if (removal.reply_cpu_time && (removal.thread == thread || is_subtracted(removal))) {
    removals_.erase(entry);
    return std::nullopt;
  }
  return attributes.link_count() < removal.link_count ? std::optional(removal.link_count) : std::nullopt;
}

// The reply has woken the thread, which does not sleep again before the subtraction.
bool LinkRemovals::is_subtracted(const Removal& removal) {
  return has_run_since_reply(get_thread_status(removal.thread), removal.reply_cpu_time.value_or(0s));
}

}  // namespace dcfs::fuse
