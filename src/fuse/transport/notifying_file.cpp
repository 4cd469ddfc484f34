#include "fuse/transport/notifying_file.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <future>
#include <thread>

#include "common/scope_exit.h"
#include "fuse/procfs/descriptor_table.h"
#include "fuse/transport/request.h"

#if __has_feature(thread_sanitizer)
extern "C" void __tsan_ignore_thread_begin();
extern "C" void __tsan_ignore_thread_end();
#endif

#include "fuse/transport/mount_calls.h"

namespace dcfs::fuse {
namespace {

// One byte, with space for one descriptor.
struct DescriptorMessage {
  char byte = 0;
  iovec segment{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &segment, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

// Returns false if the peer of `socket` is closed.
bool suspend_until_resumed(int socket, int connection) {
  DescriptorMessage message;
  cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  control->cmsg_len = CMSG_LEN(sizeof(connection));
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), &connection, sizeof(connection));
  const auto receive_byte = [&] { return TEMP_FAILURE_RETRY(::recv(socket, &message.byte, 1, 0)) > 0; };
  return receive_byte() && ::sendmsg(socket, &message.header, MSG_NOSIGNAL) > 0 && receive_byte();
}

// libfuse serves nothing before an INIT request. The kernel ignores the reply, because no request has this id.
void simulate_init_request(fuse_session* session) {
  struct {
    fuse_in_header header;
    fuse_init_in arguments;
  } init{{.len = sizeof(init), .opcode = FUSE_INIT, .unique = UINT64_MAX - 1},
         {.major = FUSE_KERNEL_VERSION, .minor = FUSE_KERNEL_MINOR_VERSION, .flags = FUSE_MAX_PAGES}};
  const fuse_buf request{.size = sizeof(init), .mem = &init};
  fuse_session_process_buf(session, &request);
}

void process_requests(fuse_session* session, int control_socket) {
  const int connection = fuse_session_fd(session);
  ::fcntl(connection, F_SETFL, O_NONBLOCK);
  std::array<pollfd, 2> entries{{{.fd = control_socket, .events = POLLIN}, {.fd = connection, .events = POLLIN}}};
  fuse_buf request{};
  while (fuse_session_exited(session) == 0) {
    if (::poll(entries.data(), entries.size(), -1) < 0) continue;
    if (entries[0].revents != 0 && !suspend_until_resumed(control_socket, connection)) entries[0].fd = -1;
    const int size = fuse_session_receive_buf(session, &request);
    if (size > 0) fuse_session_process_buf(session, &request);
    if (size < 0 && size != -EAGAIN && size != -EINTR) break;
  }
  std::free(request.mem);
}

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

void serve_file(int connection, NotifyingFile file, bool is_initialized) {
  const fuse_lowlevel_ops callbacks = make_callbacks();
  fuse_args arguments{};
  fuse_opt_add_arg(&arguments, "dcfs");
  fuse_session* session = fuse_session_new(&arguments, &callbacks, sizeof(callbacks), &file);
  fuse_opt_free_args(&arguments);
  // After a failure the thread ends, which closes the connection and fails the open of the file.
  if (session == nullptr) return;
  if (fuse_session_mount(session, fmt::format("/dev/fd/{}", connection).c_str()) == 0) {
    if (is_initialized) simulate_init_request(session);
    process_requests(session, file.control_socket);
  }
  fuse_session_destroy(session);
}

// Returns a descriptor with O_PATH.
Result<UniqueDescriptor> mount_detached_file(int connection) {
  const UniqueDescriptor context(mount_calls::fsopen("fuse", FSOPEN_CLOEXEC));
  const auto set_option = [&](const char* name, const std::string& value) {
    return mount_calls::fsconfig(context.get(), FSCONFIG_SET_STRING, name, value.c_str(), 0) == 0;
  };
  if (context.get() >= 0 && set_option("fd", std::to_string(connection)) &&
      set_option("rootmode", fmt::format("{:o}", S_IFREG)) && set_option("user_id", "0") &&
      set_option("group_id", "0") &&
      mount_calls::fsconfig(context.get(), FSCONFIG_SET_FLAG, "allow_other", nullptr, 0) == 0 &&
      mount_calls::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0) {
    if (UniqueDescriptor root(mount_calls::fsmount(context.get(), FSMOUNT_CLOEXEC, 0)); root.get() >= 0) return root;
  }
  return make_system_error(errno, "cannot mount the backing file of a loop device");
}

void start_thread(UniqueDescriptor connection, NotifyingFile file, bool is_initialized) {
  std::promise<void> has_own_table;
  const std::future<void> table_creation = has_own_table.get_future();
  std::thread([device = connection.get(), is_initialized, has_own_table = std::move(has_own_table),
               file = std::move(file)]() mutable {
    keep_only_descriptors({STDERR_FILENO, device, file.handler_descriptor, file.control_socket});
#if __has_feature(thread_sanitizer)
    // ThreadSanitizer assumes one descriptor table for each process. It would report this thread's use of a descriptor
    // as a race with another thread that closes or reuses the same number.
    __tsan_ignore_thread_begin();
    const client::ScopeExit end_ignoring([] { __tsan_ignore_thread_end(); });
#endif
    has_own_table.set_value();
    serve_file(device, std::move(file), is_initialized);
  }).detach();
  table_creation.wait();
}

}  // namespace

void serve_notifying_file(UniqueDescriptor connection, NotifyingFile file) {
  start_thread(std::move(connection), std::move(file), /*is_initialized=*/true);
}

Result<UniqueDescriptor> receive_connection(int socket) {
  DescriptorMessage message;
  if (::recvmsg(socket, &message.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) < 0) {
    if (errno == EAGAIN) return Status(ErrorCode::kWouldBlock, "the thread of the backing file is not suspended");
    return make_system_error(errno, "cannot receive the connection of the backing file");
  }
  const cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  if (control == nullptr)
    return Status(ErrorCode::kIoError, "no descriptor of the backing file's connection has arrived");
  int descriptor = -1;
  std::memcpy(&descriptor, CMSG_DATA(control), sizeof(descriptor));
  return UniqueDescriptor(descriptor);
}

Result<UniqueDescriptor> create_notifying_file(NotifyingFile file) {
  DCFS_ASSIGN_OR_RETURN(UniqueDescriptor connection, open_descriptor("/dev/fuse", O_RDWR));
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor root, mount_detached_file(connection.get()));
  start_thread(std::move(connection), std::move(file), /*is_initialized=*/false);
  // Older kernels give a loop device the cached size of its file, which is 0 until this call.
  if (struct stat status{}; ::fstat(root.get(), &status) != 0) {
    return make_system_error(errno, "cannot stat the backing file of a loop device");
  }
  return open_descriptor(fmt::format("/proc/thread-self/fd/{}", root.get()), O_RDWR);
}

}  // namespace dcfs::fuse
