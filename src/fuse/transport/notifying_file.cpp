#include "fuse/transport/notifying_file.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/socket.h>

#include <array>
#include <future>
#include <thread>

#include "fuse/procfs/descriptor_table.h"
#include "fuse/procfs/private_descriptor_scope.h"
#include "fuse/restart/request_slots.h"
#include "fuse/transport/mount_calls.h"
#include "fuse/transport/request.h"

namespace dcfs::fuse {
namespace {

// The kernel requires a buffer for the largest request.
constexpr size_t kRequestBufferSize = 2 * kMiB;

// Returns false if the peer of `socket` is closed.
bool suspend_until_resumed(int socket) {
  char byte = 0;
  const auto receive_byte = [&] { return TEMP_FAILURE_RETRY(::recv(socket, &byte, 1, 0)) > 0; };
  return receive_byte() && ::send(socket, &byte, 1, MSG_NOSIGNAL) > 0 && receive_byte();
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

void process_requests(fuse_session* session, const NotifyingFile& file) {
  const int connection = fuse_session_fd(session);
  ::fcntl(connection, F_SETFL, O_NONBLOCK);
  const std::shared_ptr<RequestSlots> slots = file.restart_memory.open_backing_request_slots(connection);
  const auto buffer = std::make_unique_for_overwrite<std::array<char, kRequestBufferSize>>();
  const auto process_request = [&] {
    const auto header = *reinterpret_cast<const fuse_in_header*>(buffer->data());
    const fuse_buf request{.size = header.len, .mem = buffer->data()};
    fuse_session_process_buf(session, &request);
    slots->erase_request(header.unique);
  };
  // A slot lacks only the data of a write, which is ignored.
  for (const std::string& request : slots->list_requests()) {
    request.copy(buffer->data(), request.size());
    process_request();
  }
  std::array<pollfd, 2> entries{{{.fd = file.control_socket, .events = POLLIN}, {.fd = connection, .events = POLLIN}}};
  while (true) {
    if (::poll(entries.data(), entries.size(), -1) < 0) continue;
    if (entries[0].revents != 0 && !suspend_until_resumed(file.control_socket)) entries[0].fd = -1;
    if (slots->read_request(connection, *buffer) > 0) {
      process_request();
    } else if (errno != EAGAIN && errno != EINTR) {
      return;
    }
  }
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
  DCFS_CHECK(session != nullptr);  // It fails only without memory.
  if (fuse_session_mount(session, fmt::format("/dev/fd/{}", connection).c_str()) == 0) {
    if (is_initialized) simulate_init_request(session);
    process_requests(session, file);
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

void start_thread(int connection, NotifyingFile file, bool is_initialized) {
  std::promise<void> has_own_table;
  const std::future<void> table_creation = has_own_table.get_future();
  std::thread([device = connection, is_initialized, has_own_table = std::move(has_own_table),
               file = std::move(file)]() mutable {
    keep_only_descriptors({STDERR_FILENO, device, file.handler_descriptor, file.control_socket});
    const PrivateDescriptorScope descriptor_scope;
    has_own_table.set_value();
    serve_file(device, std::move(file), is_initialized);
  }).detach();
  table_creation.wait();
}

}  // namespace

void serve_notifying_file(int connection, NotifyingFile file) {
  start_thread(connection, std::move(file), /*is_initialized=*/true);
}

Result<UniqueDescriptor> create_notifying_file(int connection, NotifyingFile file) {
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor root, mount_detached_file(connection));
  start_thread(connection, std::move(file), /*is_initialized=*/false);
  // Older kernels give a loop device the cached size of its file, which is 0 until this call.
  if (struct stat status{}; ::fstat(root.get(), &status) != 0) {
    return make_system_error(errno, "cannot stat the backing file of a loop device");
  }
  return open_descriptor(fmt::format("/proc/thread-self/fd/{}", root.get()), O_RDWR);
}

}  // namespace dcfs::fuse
