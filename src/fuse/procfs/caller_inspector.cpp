#include "fuse/procfs/caller_inspector.h"

#include <fcntl.h>

#include <csignal>
#include <fstream>

#include "common/files.h"
#include "common/mount_privileges.h"

namespace dcfs::fuse {
namespace {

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

  bool has_thread(uint64_t thread_id) override {
    return ::kill(static_cast<pid_t>(thread_id), 0) == 0 || errno != ESRCH;
  }

 private:
  // In the /proc of another PID namespace, `thread_id` would name an unrelated thread. No thread has the id 0.
  std::string make_path(uint64_t thread_id, std::string_view path) const {
    return fmt::format("/proc/{}/{}", has_own_proc_ ? thread_id : 0, path);
  }

  const bool has_own_proc_ = has_proc_of_own_pid_namespace();
};

CallerInspector* installed_inspector = nullptr;

}  // namespace

CallerInspector& CallerInspector::get_current() {
  // Detached threads can use the inspector during the exit, so it is never destroyed.
  static auto& proc_inspector = *new ProcInspector();
  return installed_inspector != nullptr ? *installed_inspector : proc_inspector;
}

void CallerInspector::set_current(CallerInspector* inspector) { installed_inspector = inspector; }

}  // namespace dcfs::fuse
