#include "common/files.h"

#include <fcntl.h>

#include <array>

#include "common/units.h"

namespace dcfs {

Result<UniqueDescriptor> open_descriptor(const std::filesystem::path& path, int flags) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, 0644);
  if (descriptor < 0) return make_system_error(errno, fmt::format("cannot open {}", path.string()));
  return UniqueDescriptor(descriptor);
}

Status write_fully(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(descriptor, bytes.data(), bytes.size());
    if (count < 0) return make_system_error(errno, "write failed");
    bytes.remove_prefix(count);
  }
  return {};
}

Result<std::string> read_to_end(int descriptor) {
  constexpr size_t kMaxSize = 16 * kMiB;
  std::string text;
  std::array<char, 16 * kKiB> chunk;
  while (text.size() <= kMaxSize) {
    const ssize_t count = ::read(descriptor, chunk.data(), chunk.size());
    if (count < 0) return make_system_error(errno, "read failed");
    if (count == 0) return text;
    text.append(chunk.data(), count);
  }
  return make_error(ErrorCode::kFileTooLarge, "the file is larger than {}", format_size(kMaxSize));
}

Result<std::string> read_text_file(const std::filesystem::path& path) {
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor file, open_descriptor(path, O_RDONLY));
  auto text = read_to_end(file.get());
  if (!text.is_ok()) return text.get_status().add_context(path.string());
  return text;
}

Status replace_text_file(const std::filesystem::path& path, std::string_view text) {
  const std::string temporary_path = path.string() + ".new";
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor file, open_descriptor(temporary_path, O_WRONLY | O_CREAT | O_TRUNC));
  DCFS_RETURN_IF_ERROR(write_fully(file.get(), text).add_context(temporary_path));
  if (::fsync(file.get()) != 0 || ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error(errno, fmt::format("cannot replace {}", path.string()));
  }
  return sync_directory(std::filesystem::absolute(path).parent_path());
}

Status ensure_directory(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return {};
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  if (parent != path) DCFS_RETURN_IF_ERROR(ensure_directory(parent));
  std::filesystem::create_directory(path, error);
  if (error) return make_system_error(error.value(), fmt::format("cannot create directory {}", path.string()));
  // A new directory survives a power failure only once its parent is synced.
  return sync_directory(parent);
}

Status sync_directory(const std::filesystem::path& path) {
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor directory, open_descriptor(path, O_RDONLY | O_DIRECTORY));
  if (::fsync(directory.get()) != 0) return make_system_error(errno, fmt::format("cannot sync {}", path.string()));
  return {};
}

}  // namespace dcfs
