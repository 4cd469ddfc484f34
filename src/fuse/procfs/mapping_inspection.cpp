#include "fuse/procfs/mapping_inspection.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <set>

#include "common/inode_number.h"
#include "fuse/procfs/caller_inspector.h"
#include "fuse/procfs/foreign_descriptors.h"

namespace dcfs::fuse {
namespace {

// A process can fork and exit during a listing.
constexpr int kListingCount = 3;

// The mode of a link in "fd" or "map_files" is the access mode of its open file. Also true on failure.
bool may_be_read_write(uint32_t process_id, std::string_view link) {
  constexpr mode_t kReadWrite = S_IRUSR | S_IWUSR;
  struct stat status{};
  return ::lstat(fmt::format("/proc/{}/{}", process_id, link).c_str(), &status) != 0 ||
         (status.st_mode & kReadWrite) == kReadWrite;
}

}  // namespace

std::map<uint32_t, bool> list_processes_on_device(dev_t device, InodeId inode) {
  std::map<uint32_t, bool> processes;
  std::set<uint32_t> listed_ids;
  for (int listing = 0; listing < kListingCount; ++listing) {
    for (const uint32_t process_id : list_other_processes()) {
      if (!listed_ids.insert(process_id).second) continue;
      for (const ProcessDescriptor descriptor : list_descriptors_on_device(process_id, device)) {
        processes[process_id] |=
            get_inode_id(descriptor) == inode && may_be_read_write(process_id, fmt::format("fd/{}", descriptor.number));
      }
    }
  }
  return processes;
}

std::optional<bool> has_writable_mapping(uint32_t process_id, dev_t device, InodeId inode) {
  const auto maps = CallerInspector::get_current().open_file(process_id, "maps");
  // A process whose main thread has exited shows none.
  if (maps->peek() == std::istream::traits_type::eof()) return std::nullopt;
  // A line starts like "7f00-7f80 rw-s 1000 00:2f 42", with the offset, the device and the inode number.
  const std::string file = fmt::format(" {:02x}:{:02x} {} ", major(device), minor(device), to_inode_number(inode));
  for (std::string line; std::getline(*maps, line);) {
    if (line.find(file) == std::string::npos) continue;
    char* position = line.data();
    const uint64_t begin = std::strtoull(position, &position, 16);
    const uint64_t end = std::strtoull(position + 1, &position, 16);
    if (position[4] == 's' && may_be_read_write(process_id, fmt::format("map_files/{:x}-{:x}", begin, end)))
      return true;
  }
  return false;
}

}  // namespace dcfs::fuse
