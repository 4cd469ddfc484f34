#include "fuse/transport/sync_device.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <array>

#include "common/log.h"
#include "fuse/transport/loop_device.h"
#include "runtime/async/event_loop.h"

namespace dcfs::fuse {
namespace {

// syncfs(2) locks a folio while it waits for its write-back, so the next dirty page must be in another folio.
constexpr uint64_t kPageDistance = kGiB;
constexpr uint64_t kDeviceSize = 4 * kPageDistance;

Status make_page_dirty(int device, uint64_t offset) {
  const std::string page(::getpagesize(), '\0');
  if (::pwrite(device, page.data(), page.size(), static_cast<off_t>(offset)) == std::ssize(page)) return {};
  return make_system_error(errno, fmt::format("cannot write to offset {} of the mount's loop device", offset));
}

Status create_socket_pair(UniqueDescriptor& first, UniqueDescriptor& second) {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_system_error(errno, "cannot create a socket pair");
  }
  first = UniqueDescriptor(sockets[0]);
  second = UniqueDescriptor(sockets[1]);
  return {};
}

}  // namespace

Result<NotifyingFile> SyncDevice::prepare_backing_file(std::array<UniqueDescriptor, 2>& thread_sockets,
                                                       const RestartMemory& memory) {
  DCFS_RETURN_IF_ERROR(create_socket_pair(socket_, thread_sockets[0]));
  DCFS_RETURN_IF_ERROR(create_socket_pair(control_socket_, thread_sockets[1]));
  const auto handle_write = [socket = thread_sockets[0].get(), is_finished = is_finished_](uint64_t offset) {
    int error_number = 0;
    if (::send(socket, &offset, sizeof(offset), MSG_NOSIGNAL) > 0 &&
        TEMP_FAILURE_RETRY(::recv(socket, &error_number, sizeof(error_number), 0)) > 0) {
      return error_number;
    }
    return *is_finished ? 0 : EIO;
  };
  return NotifyingFile{kDeviceSize, handle_write, thread_sockets[0].get(), thread_sockets[1].get(), memory};
}

Result<std::unique_ptr<SyncDevice>> SyncDevice::adopt(UniqueDescriptor loop_device, UniqueDescriptor backing_connection,
                                                      const RestartMemory& memory) {
  std::unique_ptr<SyncDevice> device(new SyncDevice());
  std::array<UniqueDescriptor, 2> thread_sockets;
  DCFS_ASSIGN_OR_RETURN(NotifyingFile backing_file, device->prepare_backing_file(thread_sockets, memory));
  device->backing_connection_ = std::move(backing_connection);
  serve_notifying_file(device->get_backing_connection(), std::move(backing_file));
  device->device_ = std::make_shared<UniqueDescriptor>(std::move(loop_device));
  return device;
}

Result<std::unique_ptr<SyncDevice>> SyncDevice::create(const RestartMemory& memory) {
  std::unique_ptr<SyncDevice> device(new SyncDevice());
  std::array<UniqueDescriptor, 2> thread_sockets;
  DCFS_ASSIGN_OR_RETURN(NotifyingFile backing_file, device->prepare_backing_file(thread_sockets, memory));
  DCFS_ASSIGN_OR_RETURN(device->backing_connection_, open_descriptor("/dev/fuse", O_RDWR));
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor file,
                        create_notifying_file(device->get_backing_connection(), std::move(backing_file)));
  DCFS_ASSIGN_OR_RETURN(UniqueDescriptor loop_device, attach_loop_device(file.get()));
  device->device_ = std::make_shared<UniqueDescriptor>(std::move(loop_device));
  return device;
}

// The last close of the device waits for a write-back.
SyncDevice::~SyncDevice() { ::shutdown(socket_.get(), SHUT_RDWR); }

Status SyncDevice::start() { return make_page_dirty(get_descriptor(), 0); }

Task<> SyncDevice::serve(std::function<Task<Status>()> commit) {
  DescriptorWatcher watcher(socket_.get());
  while (true) {
    co_await watcher.wait_readable();
    uint64_t offset = 0;
    const ssize_t size = ::recv(socket_.get(), &offset, sizeof(offset), MSG_DONTWAIT);
    if (size == 0) co_return;
    if (size < 0) continue;
    const auto status = std::make_shared<Status>();
    co_await run_blocking([status, device = device_, offset] {
      *status = make_page_dirty(device->get(), (align_down(offset, kPageDistance) + kPageDistance) % kDeviceSize);
    });
    if (status->is_ok()) *status = co_await commit();
    if (!status->is_ok()) DCFS_LOG_WARNING("a sync of the mount failed: {}", status->to_string());
    const int error_number = status->is_ok() ? 0 : EIO;
    std::ignore = ::send(socket_.get(), &error_number, sizeof(error_number), MSG_NOSIGNAL);
  }
}

Task<Status> SyncDevice::suspend() {
  if (::send(control_socket_.get(), &++suspension_count_, 1, MSG_NOSIGNAL) < 0) {
    co_return make_system_error(errno, "cannot suspend the loop device");
  }
  DescriptorWatcher watcher(control_socket_.get());
  while (true) {
    co_await watcher.wait_readable();
    uint8_t acknowledged_count = 0;
    const ssize_t size = ::recv(control_socket_.get(), &acknowledged_count, 1, MSG_DONTWAIT);
    if (size == 0) co_return Status(ErrorCode::kIoError, "the connection of the loop device has ended");
    if (size > 0 && acknowledged_count == suspension_count_) co_return Status();
  }
}

void SyncDevice::resume() { std::ignore = ::send(control_socket_.get(), "", 1, MSG_NOSIGNAL); }

void SyncDevice::finish() {
  *is_finished_ = true;
  ::shutdown(socket_.get(), SHUT_RDWR);
  ::fdatasync(get_descriptor());
}

}  // namespace dcfs::fuse
