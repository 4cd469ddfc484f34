#include "fuse/procfs/caller_inspector.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <array>
#include <csignal>
#include <fstream>
#include <map>
#include <mutex>

#include "common/files.h"
#include "common/mount_privileges.h"

namespace dcfs::fuse {
namespace {

// The argument of the ioctl PROCMAP_QUERY of Linux 6.11.
struct MappingQuery {
  static constexpr uint64_t kReadableFlag = 1;
  static constexpr uint64_t kWritableFlag = 2;

  uint64_t size = sizeof(MappingQuery);
  uint64_t query_flags = 0;
  uint64_t address = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t flags = 0;
  uint64_t page_size = 0;
  uint64_t file_offset = 0;
  uint64_t inode_number = 0;
  std::array<uint64_t, 4> unused_fields{};
};
constexpr uint32_t kQueryMappingCommand = _IOWR('f', 17, MappingQuery);

// Returns the id of a thread in its own PID namespace, which is the last one of the field NSpid, or 0 on failure.
uint64_t read_innermost_id(const std::filesystem::path& thread_directory) {
  std::ifstream status(thread_directory / "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("NSpid:")) return std::strtoull(line.c_str() + line.rfind('\t') + 1, nullptr, 10);
  }
  return 0;
}

class ProcInspector : public CallerInspector {
 public:
  std::string read_file(uint64_t thread_id, std::string_view path) override {
    const UniqueDescriptor file(::open(make_path(thread_id, path).c_str(), O_RDONLY | O_CLOEXEC));
    if (file.get() < 0) return {};
    Result<std::string> text = read_to_end(file.get());
    return text.is_ok() ? *std::move(text) : std::string();
  }

  std::unique_ptr<std::istream> open_file(uint64_t thread_id, std::string_view path) override {
    return std::make_unique<std::ifstream>(make_path(thread_id, path));
  }

  Result<std::vector<std::string>> list_directory(uint64_t thread_id, std::string_view path) override {
    const std::string directory = make_path(thread_id, path);
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error))
      names.push_back(entry->path().filename());
    if (error) return make_system_error(error.value(), directory);
    return names;
  }

  Result<struct statx> get_target_attributes(uint64_t thread_id, std::string_view path) override {
    const std::string link = make_path(thread_id, path);
    struct statx attributes{};
    if (::statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO | STATX_SIZE, &attributes) != 0)
      return make_system_error(errno, link);
    return attributes;
  }

  Result<size_t> read_memory(uint64_t thread_id, std::span<const iovec> segments, void* target) override {
    iovec local{target, 0};
    for (const iovec& segment : segments) local.iov_len += segment.iov_len;
    const ssize_t length =
        ::process_vm_readv(static_cast<pid_t>(thread_id), &local, 1, segments.data(), segments.size(), 0);
    if (length < 0 && errno != EFAULT) return make_system_error(errno, "process_vm_readv");
    return static_cast<size_t>(std::max<ssize_t>(length, 0));
  }

  std::optional<Mapping> find_mapping(uint64_t thread_id, uint64_t address) override {
    const UniqueDescriptor maps(::open(make_path(thread_id, "maps").c_str(), O_RDONLY | O_CLOEXEC));
    MappingQuery query{.address = address};
    if (::ioctl(maps.get(), kQueryMappingCommand, &query) != 0)
      return CallerInspector::find_mapping(thread_id, address);
    return Mapping{.begin = query.begin,
                   .end = query.end,
                   .file_offset = query.file_offset,
                   .is_readable = (query.flags & MappingQuery::kReadableFlag) != 0,
                   .is_writable = (query.flags & MappingQuery::kWritableFlag) != 0,
                   .may_have_file = query.inode_number != 0};
  }

  bool is_main_thread(uint64_t thread_id) override {
    return has_own_proc_ && ::tgkill(static_cast<pid_t>(thread_id), static_cast<pid_t>(thread_id), 0) == 0;
  }

  bool has_thread(uint64_t thread_id) override {
    return ::kill(static_cast<pid_t>(thread_id), 0) == 0 || errno != ESRCH;
  }

 private:
  // In the /proc of another PID namespace, `thread_id` would name an unrelated thread. No thread has the id 0.
  std::string make_path(uint64_t thread_id, std::string_view path) {
    // The mount must still see that one of its own threads waits for a request, which in turn waits for that thread.
    const bool is_scheduler_file = path == "status" || path == "wchan" || path == "schedstat";
    if (!has_own_proc_ && is_scheduler_file && ::tgkill(::getpid(), static_cast<pid_t>(thread_id), 0) == 0)
      return find_own_thread(thread_id) / path;
    return fmt::format("/proc/{}/{}", has_own_proc_ ? thread_id : 0, path);
  }

  // Returns the directory of a thread of this process in the /proc of an ancestor namespace.
  std::filesystem::path find_own_thread(uint64_t thread_id) {
    const std::scoped_lock lock(mutex_);
    const auto known = own_threads_.find(thread_id);
    if (known != own_threads_.end() && read_innermost_id(known->second) == thread_id) return known->second;
    own_threads_.clear();
    std::error_code error;
    for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end; entry.increment(error))
      own_threads_[read_innermost_id(entry->path())] = entry->path();
    return own_threads_.contains(thread_id) ? own_threads_.at(thread_id) : "/proc/0";
  }

  const bool has_own_proc_ = has_proc_of_own_pid_namespace();
  std::mutex mutex_;
  std::map<uint64_t, std::filesystem::path> own_threads_;
};

CallerInspector* installed_inspector = nullptr;

}  // namespace

CallerInspector& CallerInspector::get_current() {
  // Detached threads can use the inspector during the exit, so it is never destroyed.
  static auto& proc_inspector = *new ProcInspector();
  return installed_inspector != nullptr ? *installed_inspector : proc_inspector;
}

std::optional<CallerInspector::Mapping> CallerInspector::find_mapping(uint64_t thread_id, uint64_t address) {
  const auto maps = open_file(thread_id, "maps");
  if (!*maps) return std::nullopt;
  // The lines ascend, and start like "7f00-7f80 rw-p 1000", where the last number is the offset in the file.
  for (std::string line; std::getline(*maps, line);) {
    char* position = line.data();
    const uint64_t begin = std::strtoull(position, &position, 16);
    const uint64_t end = std::strtoull(position + 1, &position, 16);
    if (address >= end) continue;
    if (address < begin) break;
    return Mapping{.begin = begin,
                   .end = end,
                   .file_offset = std::strtoull(position + std::size("rw-p"), nullptr, 16),
                   .is_readable = position[1] == 'r',
                   .is_writable = position[2] == 'w'};
  }
  return Mapping();
}

void CallerInspector::set_current(CallerInspector* inspector) { installed_inspector = inspector; }

}  // namespace dcfs::fuse
