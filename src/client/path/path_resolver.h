#pragma once

#include <string_view>

#include "client/file_system.h"
#include "client/types/identity.h"

namespace dcfs::library {

// The last component of a path.
struct ResolvedPath {
  proto::Attributes directory;
  std::string name;                        // Empty for the root. May be "." or "..".
  std::optional<proto::Attributes> inode;  // Unset if the directory has no such entry.
  bool has_trailing_slash = false;

  bool is_ordinary_name() const { return !name.empty() && name != "." && name != ".."; }
  // kNotFound without an inode, and kNotDirectory for another type before a trailing slash.
  Status check_inode() const;
};

// What to do if the last component is a symbolic link.
enum class LastSymlink : uint8_t { kFollow, kFollowBeforeSlash, kKeep };

// Walks `path` from the root as the kernel would. It needs search permission on each directory. Unless it is null,
// `directory_path` receives the path of the result's directory without symbolic links, "." and "..", or "" for the
// root.
Task<Result<ResolvedPath>> resolve_path(FileSystem& file_system, const Identity& identity, std::string_view path,
                                        LastSymlink last_symlink, std::string* directory_path = nullptr);

}  // namespace dcfs::library
