// A header-only C++20 wrapper of dcfs.h, which documents the calls. Objects are movable and free themselves.
// Failures throw dcfs::Error.
#pragma once

#include <fcntl.h>

#include <chrono>
#include <climits>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <vector>

#include "dcfs/dcfs.h"

namespace dcfs {

// code() has the errno value.
class Error : public std::system_error {
 public:
  Error(int error_number, const char* message) : std::system_error(error_number, std::generic_category(), message) {}
};

namespace detail {

template <typename Count>
Count check_result(Count result) {
  if (result < 0) throw Error(static_cast<int>(-result), dcfs_get_error_message());
  return result;
}

template <auto kFree>
struct Deleter {
  void operator()(auto* object) const { kFree(object); }
};

template <typename Object, auto kFree>
using UniqueHandle = std::unique_ptr<Object, Deleter<kFree>>;

}  // namespace detail

class File {
 public:
  explicit File(dcfs_file* file) : file_(file) {}

  size_t pread(std::span<std::byte> buffer, int64_t offset) const {
    return detail::check_result(dcfs_pread(get(), buffer.data(), buffer.size(), offset));
  }
  size_t pwrite(std::span<const std::byte> data, int64_t offset) const {
    return detail::check_result(dcfs_pwrite(get(), data.data(), data.size(), offset));
  }
  size_t read(std::span<std::byte> buffer) const {
    return detail::check_result(dcfs_read(get(), buffer.data(), buffer.size()));
  }
  size_t write(std::span<const std::byte> data) const {
    return detail::check_result(dcfs_write(get(), data.data(), data.size()));
  }
  int64_t seek(int64_t offset, int whence) const { return detail::check_result(dcfs_lseek(get(), offset, whence)); }
  void sync() const { detail::check_result(dcfs_fsync(get())); }
  void truncate(int64_t size) const { detail::check_result(dcfs_ftruncate(get(), size)); }
  void flock(int operation) const { detail::check_result(dcfs_flock(get(), operation)); }
  struct stat stat() const {
    struct stat status{};
    detail::check_result(dcfs_fstat(get(), &status));
    return status;
  }
  // The destructor also closes the file, but cannot report lost writes.
  void close() { detail::check_result(dcfs_close(file_.release())); }
  dcfs_file* get() const { return file_.get(); }

 private:
  detail::UniqueHandle<dcfs_file, dcfs_close> file_;
};

class ReadQueue {
 public:
  explicit ReadQueue(dcfs_read_queue* queue) : queue_(queue) {}

  void submit(std::span<const dcfs_read_request> requests) const {
    detail::check_result(dcfs_submit_reads(queue_.get(), requests.data(), requests.size()));
  }
  // Returns the part of `completions` that it filled. A failed read is a negative result, not an exception.
  std::span<dcfs_read_completion> wait(std::span<dcfs_read_completion> completions, size_t min_count = 1,
                                       std::optional<std::chrono::milliseconds> timeout = {}) const {
    const int timeout_ms = timeout && timeout->count() <= INT_MAX ? std::max<int>(timeout->count(), 0) : -1;
    return completions.first(detail::check_result(
        dcfs_wait_for_reads(queue_.get(), completions.data(), min_count, completions.size(), timeout_ms)));
  }

 private:
  detail::UniqueHandle<dcfs_read_queue, dcfs_destroy_read_queue> queue_;
};

struct Usage {
  uint64_t byte_count = 0;
  uint64_t inode_count = 0;
};

struct DirectoryEntry {
  std::string name;
  uint64_t inode_id = 0;
  mode_t file_type = 0;
};

class Client {
 public:
  // An empty `config_path` stands for $DCFS_CONFIG.
  explicit Client(const std::string& config_path = {}) {
    dcfs_client* client = nullptr;
    detail::check_result(dcfs_connect(config_path.empty() ? nullptr : config_path.c_str(), &client));
    client_.reset(client);
  }

  File open(const std::string& path, int flags = O_RDONLY, mode_t mode = 0666) const {
    dcfs_file* file = nullptr;
    detail::check_result(dcfs_open(get(), convert_name(path), flags, mode, &file));
    return File(file);
  }
  void write_file(const std::string& path, std::span<const std::byte> data, int flags = 0, mode_t mode = 0666) const {
    detail::check_result(dcfs_write_file(get(), convert_name(path), data.data(), data.size(), flags, mode));
  }
  ReadQueue create_read_queue(size_t depth) const {
    dcfs_read_queue* queue = nullptr;
    detail::check_result(dcfs_create_read_queue(get(), depth, &queue));
    return ReadQueue(queue);
  }
  std::vector<DirectoryEntry> list_directory(const std::string& path) const {
    dcfs_directory* directory = nullptr;
    detail::check_result(dcfs_opendir(get(), convert_name(path), &directory));
    const detail::UniqueHandle<dcfs_directory, dcfs_closedir> owner(directory);
    std::vector<DirectoryEntry> entries;
    for (dcfs_directory_entry entry{}; detail::check_result(dcfs_readdir(directory, &entry)) == 1;) {
      entries.push_back({entry.name, entry.inode_id, entry.file_type});
    }
    return entries;
  }

  struct stat stat(const std::string& path, bool follow_symlinks = true) const {
    struct stat status{};
    detail::check_result((follow_symlinks ? dcfs_stat : dcfs_lstat)(get(), convert_name(path), &status));
    return status;
  }
  struct statvfs statvfs() const {
    struct statvfs statistics{};
    detail::check_result(dcfs_statvfs(get(), &statistics));
    return statistics;
  }
  Usage get_usage(const std::string& path) const {
    Usage usage;
    detail::check_result(dcfs_get_usage(get(), convert_name(path), &usage.byte_count, &usage.inode_count));
    return usage;
  }
  void mkdir(const std::string& path, mode_t mode = 0777) const {
    detail::check_result(dcfs_mkdir(get(), convert_name(path), mode));
  }
  void rmdir(const std::string& path) const { detail::check_result(dcfs_rmdir(get(), convert_name(path))); }
  void unlink(const std::string& path) const { detail::check_result(dcfs_unlink(get(), convert_name(path))); }
  void rename(const std::string& source_path, const std::string& target_path, unsigned flags = 0) const {
    detail::check_result(dcfs_rename(get(), convert_name(source_path), convert_name(target_path), flags));
  }
  void link(const std::string& existing_path, const std::string& new_path) const {
    detail::check_result(dcfs_link(get(), convert_name(existing_path), convert_name(new_path)));
  }
  void symlink(const std::string& target, const std::string& path) const {
    detail::check_result(dcfs_symlink(get(), convert_name(target), convert_name(path)));
  }
  std::string readlink(const std::string& path) const {
    std::string target(PATH_MAX, '\0');
    target.resize(detail::check_result(dcfs_readlink(get(), convert_name(path), target.data(), target.size())));
    return target;
  }

  void chmod(const std::string& path, mode_t mode) const {
    detail::check_result(dcfs_chmod(get(), convert_name(path), mode));
  }
  void chown(const std::string& path, uid_t user_id, gid_t group_id) const {
    detail::check_result(dcfs_chown(get(), convert_name(path), user_id, group_id));
  }
  void utimens(const std::string& path, timespec access_time, timespec modification_time) const {
    const timespec times[] = {access_time, modification_time};
    detail::check_result(dcfs_utimens(get(), convert_name(path), times));
  }
  void truncate(const std::string& path, int64_t size) const {
    detail::check_result(dcfs_truncate(get(), convert_name(path), size));
  }
  std::string getxattr(const std::string& path, const std::string& name) const {
    std::string value(XATTR_SIZE_MAX, '\0');
    value.resize(
        detail::check_result(dcfs_getxattr(get(), convert_name(path), convert_name(name), value.data(), value.size())));
    return value;
  }
  std::vector<std::string> listxattr(const std::string& path) const {
    std::string list(XATTR_LIST_MAX, '\0');
    const size_t size = detail::check_result(dcfs_listxattr(get(), convert_name(path), list.data(), list.size()));
    std::vector<std::string> names;
    for (size_t offset = 0; offset < size; offset += names.back().size() + 1) names.emplace_back(&list[offset]);
    return names;
  }
  void setxattr(const std::string& path, const std::string& name, std::string_view value, int flags = 0) const {
    detail::check_result(
        dcfs_setxattr(get(), convert_name(path), convert_name(name), value.data(), value.size(), flags));
  }
  void removexattr(const std::string& path, const std::string& name) const {
    detail::check_result(dcfs_removexattr(get(), convert_name(path), convert_name(name)));
  }

  dcfs_client* get() const { return client_.get(); }

 private:
  // A null byte would silently select another name.
  static const char* convert_name(const std::string& name) {
    if (name.find('\0') != std::string::npos) throw Error(EINVAL, "a path or name contains a null byte");
    return name.c_str();
  }

  detail::UniqueHandle<dcfs_client, dcfs_disconnect> client_;
};

}  // namespace dcfs
