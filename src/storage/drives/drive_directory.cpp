#include "storage/drives/drive_directory.h"

#include <algorithm>

#include "runtime/async/executor.h"

namespace dcfs::storage {

DriveDirectory::DriveDirectory(ServerId server, size_t drive_count, size_t thread_count)
    : server_(server),
      thread_count_(thread_count),
      incarnation_(std::max<uint64_t>(get_random()(), 1)),
      format_ids_(drive_count) {}

// The record's own index is outdated after the configured drives were reordered.
size_t DriveDirectory::find_thread_index(const ClusterMap& map, DriveId drive) const {
  if (thread_count_ == 1) return 0;
  const proto::DriveRecord* record = map.get_drives().find(drive);
  if (record == nullptr || record->server_id() != server_) return 0;
  return get_thread_index(find_drive_index(record->format_id()).value_or(0), thread_count_);
}

std::optional<uint32_t> DriveDirectory::claim_format_id(uint32_t drive_index, uint64_t format_id) {
  const std::scoped_lock lock(claim_mutex_);
  const std::optional<uint32_t> other_index = find_drive_index(format_id);
  if (!other_index) format_ids_[drive_index] = format_id;
  return other_index;
}

std::optional<uint32_t> DriveDirectory::find_drive_index(uint64_t format_id) const {
  for (uint32_t index = 0; format_id != 0 && index < format_ids_.size(); ++index) {
    if (format_ids_[index] == format_id) return index;
  }
  return std::nullopt;
}

}  // namespace dcfs::storage
