#include "bench/faults/file_damage.h"

#include <fcntl.h>

#include <array>
#include <vector>

#include "bench/file_set.h"
#include "common/files.h"
#include "common/units.h"

namespace dcfs::bench {
namespace {

namespace fs = std::filesystem;

struct DataRegion {
  off_t begin = 0;
  off_t end = 0;
};

std::vector<DataRegion> list_data_regions(int descriptor) {
  std::vector<DataRegion> regions;
  for (off_t offset = 0; (offset = ::lseek(descriptor, offset, SEEK_DATA)) >= 0;) {
    const off_t end = ::lseek(descriptor, offset, SEEK_HOLE);
    if (end <= offset) break;
    regions.push_back({std::exchange(offset, end), end});
  }
  return regions;
}

// Regions are equally likely whatever their size, so that small ones, such as a superblock, are hit too.
off_t draw_block_offset(const std::vector<DataRegion>& regions, RandomSource& random) {
  const DataRegion& region = random.draw_element(regions);
  return static_cast<off_t>(align_down(random.draw_integer(region.begin, region.end - 1), kBlockSize));
}

Status copy_sparse_file(const fs::path& source, const fs::path& destination) {
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor input, open_descriptor(source, O_RDONLY));
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor output, open_descriptor(destination, O_WRONLY | O_CREAT));
  if (::ftruncate(output.get(), ::lseek(input.get(), 0, SEEK_END)) != 0) {
    return make_system_error(errno, fmt::format("cannot resize {}", destination.string()));
  }
  for (DataRegion region : list_data_regions(input.get())) {
    for (off_t output_offset = region.begin; region.begin < region.end;) {
      if (::copy_file_range(input.get(), &region.begin, output.get(), &output_offset, region.end - region.begin, 0) <=
          0) {
        return make_system_error(errno, fmt::format("cannot copy {}", source.string()));
      }
    }
  }
  return {};
}

}  // namespace

Status corrupt_file(const fs::path& path, size_t block_count, RandomSource& random) {
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor file, open_descriptor(path, O_RDWR));
  const std::vector<DataRegion> regions = list_data_regions(file.get());
  for (size_t index = 0; index < block_count && !regions.empty(); ++index) {
    std::array<uint8_t, kBlockSize> block{};
    off_t offset = draw_block_offset(regions, random);
    ssize_t size = ::pread(file.get(), block.data(), block.size(), offset);
    if (size <= 0) continue;
    if (const uint64_t kind = random.draw_index(3); kind == 0) {
      const uint64_t byte_index = random.draw_index(size);
      block[0] = block[byte_index] ^ 1U << random.draw_index(8);
      offset += static_cast<off_t>(byte_index);
      size = 1;
    } else if (kind == 1) {
      block.fill(0);
    } else {
      size = std::min(size, ::pread(file.get(), block.data(), block.size(), draw_block_offset(regions, random)));
    }
    if (size < 0 || ::pwrite(file.get(), block.data(), size, offset) != size) {
      return make_system_error(errno, fmt::format("cannot damage {} at offset {}", path.string(), offset));
    }
  }
  return {};
}

Status copy_sparse_tree(const fs::path& source, const fs::path& destination) {
  DCFS_RETURN_IF_ERROR(delete_tree(destination));
  DCFS_RETURN_IF_ERROR(ensure_directory(destination));
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(source, error)) {
    const auto copy = entry.is_directory(error) ? copy_sparse_tree : copy_sparse_file;
    DCFS_RETURN_IF_ERROR(copy(entry.path(), destination / entry.path().filename()));
  }
  return error ? make_system_error(error.value(), fmt::format("cannot list {}", source.string())) : Status();
}

}  // namespace dcfs::bench
