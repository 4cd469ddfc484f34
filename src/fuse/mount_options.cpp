#include "fuse/mount_options.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>

#include "common/spelling.h"

namespace dcfs::fuse {
namespace {

constexpr auto kKernelOptions = std::to_array<std::string_view>(
    {"ro", "rw", "exec", "noexec", "suid", "nosuid", "dev", "nodev", "sync", "async", "dirsync", "allow_other"});
// Reads never update the access time, so those options make no difference.
constexpr auto kIgnoredOptions = std::to_array<std::string_view>(
    {"defaults",   "auto",     "noauto",     "nofail",      "_netdev",  "user",      "users",
     "nouser",     "owner",    "group",      "comment",     "atime",    "noatime",   "diratime",
     "nodiratime", "relatime", "norelatime", "strictatime", "lazytime", "nolazytime"});

bool is_ignored(std::string_view option) {
  return option.empty() || option.starts_with("x-") || option.starts_with("X-") ||
         std::ranges::count(kIgnoredOptions, option.substr(0, option.find('='))) > 0;
}

Status make_unknown_option_error(std::string_view option) {
  std::vector<std::string_view> names(kKernelOptions.begin(), kKernelOptions.end());
  names.insert(names.end(), kIgnoredOptions.begin(), kIgnoredOptions.end());
  return make_error(ErrorCode::kInvalidArgument, "unknown mount option '{}'; {}", option, suggest_name(option, names));
}

}  // namespace

Result<std::string> convert_mount_options(const std::string& source, const std::vector<std::string>& options) {
  const std::string escaped_source = boost::replace_all_copy(boost::replace_all_copy(source, "\\", "\\\\"), ",", "\\,");
  std::string text = fmt::format("fsname={},subtype=dcfs,default_permissions,noatime{}", escaped_source,
                                 geteuid() == 0 ? ",allow_other" : "");
  for (const std::string& option : options) {
    if (is_ignored(option)) continue;
    if (std::ranges::count(kKernelOptions, option) == 0) return make_unknown_option_error(option);
    text += "," + option;
  }
  return text;
}

}  // namespace dcfs::fuse
