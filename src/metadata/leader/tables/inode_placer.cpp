#include "metadata/leader/tables/inode_placer.h"

#include "cluster/files/volumes.h"
#include "common/timeouts.h"

namespace dcfs::metadata {
namespace {

// This many streams of 2.5 GB/s commit 10,000 stripes a second. Fewer cannot overload a leader.
constexpr size_t kBusyWriterCount = 32;
// Small files are closed sooner. For them, a two-phase commit would cost more than it moves to another shard.
constexpr Duration kMinStreamDuration = 250ms;

}  // namespace

ShardId InodePlacer::place_directory(const proto::Attributes& parent) {
  Directory& directory = record_creation(parent.inode_id());
  const bool has_sibling = std::exchange(directory.has_new_subdirectory, true) || parent.link_count() > 2;
  return has_sibling || parent.inode_id() == kRootInode || is_volume_root(parent) ? choose_next_shard(directory)
                                                                                  : shard_id_;
}

ShardId InodePlacer::place_file(InodeId directory_id, SessionId session_id) {
  Directory& directory = record_creation(directory_id);
  erase_finished_writers(directory);
  // The writers of a checkpoint start together, and most files exist before the first has been open for long.
  const bool has_many_clients = directory.writer_times.size() == kBusyWriterCount;
  if (!has_many_clients) directory.writer_times[session_id] = get_time();
  const bool has_many_streams = directory.leased_file_ids.size() == kBusyWriterCount &&
                                get_time() - directory.last_leased_file_time >= kMinStreamDuration;
  return has_many_clients || has_many_streams ? choose_next_shard(directory) : shard_id_;
}

void InodePlacer::record_leased_file(InodeId directory_id, InodeId file_id) {
  Directory& directory = record_creation(directory_id);
  if (directory.leased_file_ids.size() == kBusyWriterCount) return;
  directory.leased_file_ids.push_back(file_id);
  directory.last_leased_file_time = get_time();
}

void InodePlacer::trim() {
  for (auto& [directory_id, directory] : directories_) erase_finished_writers(directory);
  std::erase_if(directories_, [now = get_time()](const auto& entry) {
    return entry.second.leased_file_ids.empty() && now - entry.second.last_creation_time >= timeouts::kSessionTerm;
  });
}

InodePlacer::Directory& InodePlacer::record_creation(InodeId directory_id) {
  Directory& directory = directories_[directory_id];
  directory.last_creation_time = get_time();
  return directory;
}

void InodePlacer::erase_finished_writers(Directory& directory) const {
  std::erase_if(directory.writer_times,
                [now = get_time()](const auto& entry) { return now - entry.second >= timeouts::kSessionTerm; });
  std::erase_if(directory.leased_file_ids,
                [&](InodeId file_id) { return !write_leases_.has_other_holder(file_id, 0); });
}

ShardId InodePlacer::choose_next_shard(Directory& directory) {
  directory.position = directory.position.value_or(last_position_) + 1;
  ++last_position_;
  const uint32_t shard_count = map_.get_shard_count();
  return shard_count <= shard_id_ ? shard_id_ : *directory.position % shard_count;
}

}  // namespace dcfs::metadata
