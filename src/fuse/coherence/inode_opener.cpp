#include "fuse/coherence/inode_opener.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <charconv>
#include <climits>
#include <set>

#include "common/inode_number.h"
#include "fuse/procfs/foreign_descriptors.h"

namespace dcfs::fuse {
namespace {

// FUSE passes names of up to 1,024 bytes, and no entry has more than NAME_MAX.
constexpr size_t kInternalNameLength = NAME_MAX + 1;

}  // namespace

UniqueDescriptor InodeOpener::open(int flags) const {
  if (UniqueDescriptor file = open_by_handle(flags); file.get() >= 0) return file;
  UniqueDescriptor link = search_processes();
  if (link.get() < 0 || flags == O_PATH) return link;
  return UniqueDescriptor(::open(fmt::format("/proc/thread-self/fd/{}", link.get()).c_str(), flags | O_CLOEXEC));
}

UniqueDescriptor InodeOpener::duplicate_leased_descriptor() const {
  // A write lease excludes other opens.
  if (opener_process_ids_.size() != 1) return UniqueDescriptor();
  const auto is_own = [this](ProcessDescriptor descriptor) { return try_open_link(descriptor).get() >= 0; };
  auto descriptor = find_descriptor(opener_process_ids_, is_own);
  if (!descriptor) descriptor = find_descriptor(list_other_processes(), is_own);
  if (!descriptor || !has_lease(*descriptor)) return UniqueDescriptor();
  UniqueDescriptor file = duplicate_descriptor(*descriptor);
  return is_inode(file) ? std::move(file) : UniqueDescriptor();
}

UniqueDescriptor InodeOpener::open_by_lookup() const {
  if (opener_process_ids_.empty() || !mount_point_.leads_to_mount()) return UniqueDescriptor();
  const std::filesystem::path path = mount_point_.get_path() / fmt::format("{:0{}}", inode_, kInternalNameLength);
  return UniqueDescriptor(::open(path.c_str(), O_PATH | O_CLOEXEC));
}

std::optional<InodeId> InodeOpener::parse_internal_name(std::string_view name) {
  InodeId inode = 0;
  if (name.size() != kInternalNameLength || std::from_chars(name.begin(), name.end(), inode).ptr != name.end())
    return std::nullopt;
  return inode;
}

UniqueDescriptor InodeOpener::open_by_handle(int flags) const {
  if (!mount_point_.leads_to_mount()) return UniqueDescriptor();
  const UniqueDescriptor root(::open(mount_point_.get_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return open_node(root.get(), inode_, flags);
}

UniqueDescriptor InodeOpener::search_processes() const {
  UniqueDescriptor link;
  const auto try_open = [&](ProcessDescriptor descriptor) {
    link = try_open_link(descriptor);
    return link.get() >= 0;
  };
  // A process can have inherited or received its descriptor.
  if (!find_descriptor(opener_process_ids_, try_open) && !opener_process_ids_.empty()) {
    find_descriptor(list_other_processes(), try_open);
  }
  return link;
}

std::optional<ProcessDescriptor> InodeOpener::find_descriptor(
    const std::vector<uint32_t>& process_ids, const std::function<bool(ProcessDescriptor)>& is_accepted) const {
  for (const uint32_t process_id : std::set(process_ids.begin(), process_ids.end())) {
    if (auto descriptor = index_->find_descriptor(process_id, inode_, start_time_, is_accepted)) return descriptor;
  }
  return std::nullopt;
}

// The process can reuse the number at any time, so the result is checked.
UniqueDescriptor InodeOpener::try_open_link(ProcessDescriptor descriptor) const {
  const std::string path = fmt::format("/proc/{}/fd/{}", descriptor.process_id, descriptor.number);
  UniqueDescriptor link(::open(path.c_str(), O_PATH | O_CLOEXEC));
  return is_inode(link) ? std::move(link) : UniqueDescriptor();
}

bool InodeOpener::is_inode(const UniqueDescriptor& file) const {
  struct statx status{};
  return ::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
         makedev(status.stx_dev_major, status.stx_dev_minor) == mount_point_.get_device() &&
         status.stx_ino == to_inode_number(inode_);
}

}  // namespace dcfs::fuse
