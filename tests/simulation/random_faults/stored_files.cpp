#include "simulation/random_faults/stored_files.h"

#include <sys/stat.h>

namespace dcfs::faults {
namespace {

constexpr uint64_t kFileSize = 2 * kMiB;
constexpr uint64_t kWorkloadSize = 24 * kMiB;  // Its files and its credit count towards the fill.
constexpr char kWorkloadRootName[] = "workload";

}  // namespace

InodeId StoredFiles::create_workload_root() {
  const auto create = [&] {
    return client_.file_system->create_inode(kRootInode, kWorkloadRootName, {.mode = S_IFDIR | 0755});
  };
  return cluster_.run(client_, create)->inode_id();
}

void StoredFiles::fill_cluster(uint32_t fill_percent) {
  const auto capacity = cluster_.run(client_, [&] { return client_.file_system->get_capacity(); });
  for (; (file_count_ + 1) * kFileSize + kWorkloadSize <= capacity->total_bytes() * fill_percent / 100; ++file_count_) {
    const auto write = [&] {
      return write_file(*client_.file_system, kRootInode, std::to_string(file_count_),
                        make_test_data(kFileSize, file_count_));
    };
    DCFS_CHECK(cluster_.run(client_, write).is_ok());
  }
}

Status StoredFiles::verify_contents() {
  for (uint64_t index = 0; index < file_count_; ++index) {
    const auto read = [&] { return read_file(*client_.file_system, kRootInode, std::to_string(index)); };
    DCFS_ASSIGN_OR_RETURN(const Buffer data, cluster_.run(client_, read));
    if (data.get_string_view() != make_test_data(kFileSize, index).get_string_view())
      return make_error(ErrorCode::kCorruption, "P1: stored file {} has wrong contents", index);
  }
  return {};
}

Status StoredFiles::delete_files() {
  FileSystem& files = *client_.file_system;
  for (uint64_t index = 0; index < file_count_; ++index)
    DCFS_RETURN_IF_ERROR(cluster_.run(client_, [&] { return files.remove(kRootInode, std::to_string(index), false); }));
  return cluster_.run(client_, [&] { return files.remove(kRootInode, kWorkloadRootName, true); });
}

}  // namespace dcfs::faults
