#include "fuse/transport/notifying_file.h"

#include <fcntl.h>
#include <sys/mount.h>

#include <future>
#include <thread>

#include "common/scope_exit.h"
#include "fuse/procfs/descriptor_table.h"
#include "fuse/transport/request.h"

#if __has_feature(thread_sanitizer)
extern "C" void __tsan_ignore_thread_begin();
extern "C" void __tsan_ignore_thread_end();
#endif

namespace dcfs::fuse {
namespace {

struct NotifyingFile {
  uint64_t size = 0;
  std::function<int(uint64_t)> handle_write;
};

const NotifyingFile& get_file(fuse_req_t request) { return *static_cast<NotifyingFile*>(fuse_req_userdata(request)); }

fuse_lowlevel_ops make_callbacks() {
  fuse_lowlevel_ops callbacks{};
  callbacks.init = [](void*, fuse_conn_info* connection) { connection->want = 0; };
  callbacks.getattr = [](fuse_req_t request, fuse_ino_t, fuse_file_info*) {
    struct stat status{};
    status.st_mode = S_IFREG | S_IRUSR | S_IWUSR;
    status.st_nlink = 1;
    status.st_size = static_cast<off_t>(get_file(request).size);
    fuse_reply_attr(request, &status, /*attr_timeout=*/UINT32_MAX);
  };
  callbacks.open = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    file->direct_io = true;
    fuse_reply_open(request, file);
  };
  callbacks.read = [](fuse_req_t request, fuse_ino_t, size_t size, off_t, fuse_file_info*) {
    fuse_reply_buf(request, std::string(size, '\0').data(), size);
  };
  callbacks.write = [](fuse_req_t request, fuse_ino_t, const char*, size_t size, off_t offset, fuse_file_info*) {
    if (const int error_number = get_file(request).handle_write(offset); error_number != 0) {
      fuse_reply_err(request, error_number);
    } else {
      fuse_reply_write(request, size);
    }
  };
  return callbacks;
}

void serve_file(int connection, NotifyingFile file) {
  const fuse_lowlevel_ops callbacks = make_callbacks();
  fuse_args arguments{};
  fuse_opt_add_arg(&arguments, "dcfs");
  fuse_session* session = fuse_session_new(&arguments, &callbacks, sizeof(callbacks), &file);
  fuse_opt_free_args(&arguments);
  // After a failure the thread ends, which closes the connection and fails the open of the file.
  if (session == nullptr) return;
  if (fuse_session_mount(session, fmt::format("/dev/fd/{}", connection).c_str()) == 0) fuse_session_loop(session);
  fuse_session_destroy(session);
}

// Returns a descriptor with O_PATH.
Result<UniqueDescriptor> mount_detached_file(int connection) {
  const UniqueDescriptor context(::fsopen("fuse", FSOPEN_CLOEXEC));
  const auto set_option = [&](const char* name, const std::string& value) {
    return ::fsconfig(context.get(), FSCONFIG_SET_STRING, name, value.c_str(), 0) == 0;
  };
  if (context.get() >= 0 && set_option("fd", std::to_string(connection)) &&
      set_option("rootmode", fmt::format("{:o}", S_IFREG)) && set_option("user_id", "0") &&
      set_option("group_id", "0") && ::fsconfig(context.get(), FSCONFIG_SET_FLAG, "allow_other", nullptr, 0) == 0 &&
      ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0) {
    if (UniqueDescriptor root(::fsmount(context.get(), FSMOUNT_CLOEXEC, 0)); root.get() >= 0) return root;
  }
  return make_system_error(errno, "cannot mount the backing file of a loop device");
}

}  // namespace

Result<UniqueDescriptor> create_notifying_file(uint64_t size, int handler_descriptor,
                                               std::function<int(uint64_t)> handle_write) {
  DCFS_ASSIGN_OR_RETURN(UniqueDescriptor connection, open_descriptor("/dev/fuse", O_RDWR));
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor root, mount_detached_file(connection.get()));
  std::promise<void> has_own_table;
  const std::future<void> table_creation = has_own_table.get_future();
  std::thread([device = connection.get(), handler_descriptor, has_own_table = std::move(has_own_table),
               file = NotifyingFile{size, std::move(handle_write)}]() mutable {
    keep_only_descriptors({STDERR_FILENO, device, handler_descriptor});
#if __has_feature(thread_sanitizer)
    // ThreadSanitizer assumes one descriptor table for each process. It would report this thread's use of a descriptor
    // as a race with another thread that closes or reuses the same number.
    __tsan_ignore_thread_begin();
    const client::ScopeExit end_ignoring([] { __tsan_ignore_thread_end(); });
#endif
    has_own_table.set_value();
    serve_file(device, std::move(file));
  }).detach();
  table_creation.wait();
  connection = UniqueDescriptor();
  // Older kernels give a loop device the cached size of its file, which is 0 until this call.
  if (struct stat status{}; ::fstat(root.get(), &status) != 0) {
    return make_system_error(errno, "cannot stat the backing file of a loop device");
  }
  return open_descriptor(fmt::format("/proc/thread-self/fd/{}", root.get()), O_RDWR);
}

}  // namespace dcfs::fuse
