#include "fuse/upgrade/mount_dependencies.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <deque>
#include <vector>

namespace dcfs::fuse {
namespace {

constexpr int kMaxSymlinkCount = 40;  // The kernel's limit for one path.
constexpr auto kPathVariablePrefixes =
    std::to_array<std::string_view>({"LD_", "OPENSSL_", "TZ", "LOCPATH=", "GCONV_PATH=", "HOSTALIASES="});

}  // namespace

Status check_outside_mount(const std::filesystem::path& path, dev_t mount_device) {
  std::deque<std::filesystem::path> names(path.begin(), path.end());
  std::filesystem::path directory;
  for (int symlink_count = 0; !names.empty() && symlink_count <= kMaxSymlinkCount;) {
    const std::filesystem::path entry = directory / names.front();
    names.pop_front();
    struct statx status{};
    if (::statx(AT_FDCWD, entry.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, STATX_TYPE, &status) != 0) break;
    if (makedev(status.stx_dev_major, status.stx_dev_minor) == mount_device) {
      return make_error(ErrorCode::kInvalidArgument, "the path {} leads through the mount itself", path.string());
    }
    if (!S_ISLNK(status.stx_mode)) {
      directory = entry;
      continue;
    }
    std::error_code error;
    const std::filesystem::path target = std::filesystem::read_symlink(entry, error);
    if (error) break;
    names.insert(names.begin(), target.begin(), target.end());
    ++symlink_count;
  }
  return {};
}

std::string remove_paths_through_mount(const std::string& variable, dev_t mount_device) {
  if (std::ranges::none_of(kPathVariablePrefixes, [&](auto prefix) { return variable.starts_with(prefix); })) {
    return variable;
  }
  const size_t value_offset = variable.find('=') + 1;
  std::vector<std::string> paths;
  boost::split(paths, variable.substr(value_offset),
               boost::is_any_of(variable.starts_with("LD_PRELOAD=") ? ": " : ":;"));
  if (std::erase_if(paths, [&](const auto& path) { return !check_outside_mount(path, mount_device).is_ok(); }) == 0) {
    return variable;
  }
  const std::string value = boost::join(paths, ":");
  return value.empty() ? "" : variable.substr(0, value_offset) + value;
}

}  // namespace dcfs::fuse
