#pragma once

#include <unistd.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "common/status.h"

namespace dcfs {

// Owns a file descriptor.
class UniqueDescriptor {
 public:
  explicit UniqueDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  UniqueDescriptor(UniqueDescriptor&& other) noexcept : descriptor_(other.release()) {}
  UniqueDescriptor& operator=(UniqueDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~UniqueDescriptor() {
    if (descriptor_ >= 0) ::close(descriptor_);
  }

  int get() const { return descriptor_; }
  int release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_;
};

// open(2) with O_CLOEXEC. New files get mode 0644.
Result<UniqueDescriptor> open_descriptor(const std::filesystem::path& path, int flags);
// Writes all of `bytes` at the descriptor's position.
Status write_fully(int descriptor, std::string_view bytes);
// Reads to the end of the file. More than 16 MiB is an error.
Result<std::string> read_to_end(int descriptor);
Result<std::string> read_text_file(const std::filesystem::path& path);
// Replaces the file atomically and durably.
Status replace_text_file(const std::filesystem::path& path, std::string_view text);
// Creates `path` and its parents if they are missing.
Status ensure_directory(const std::filesystem::path& path);
// Makes the entries of the directory durable.
Status sync_directory(const std::filesystem::path& path);

}  // namespace dcfs
