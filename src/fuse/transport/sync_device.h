#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>

#include "common/files.h"
#include "fuse/transport/notifying_file.h"
#include "runtime/async/task.h"

namespace dcfs::fuse {

// The block device of a mount that gets no FUSE_SYNCFS. It passes on sync(2) and syncfs(2), which both write the
// device's dirty pages and wait for all pages under write-back.
//
// It is a loop device on a notifying file. At all times one of its pages is dirty, or is under a write-back whose
// commit has not begun. So each of these calls waits for a commit that begins after it
// (journal/bugs/syncfs-commits-nothing.md).
class SyncDevice {
 public:
  static Result<std::unique_ptr<SyncDevice>> create(const RestartMemory& memory);
  // Continues the device of the previous program.
  static Result<std::unique_ptr<SyncDevice>> adopt(UniqueDescriptor loop_device, UniqueDescriptor backing_connection,
                                                   const RestartMemory& memory);
  SyncDevice(const SyncDevice&) = delete;
  SyncDevice& operator=(const SyncDevice&) = delete;
  // Later write-backs fail, unless finish() was called.
  ~SyncDevice();

  int get_descriptor() const { return device_->get(); }
  int get_backing_connection() const { return backing_connection_.get(); }
  // Makes the first page dirty. Call it after mounting, which discards the pages, and before serving any request.
  Status start();
  // Calls `commit` for each write-back, also for the kernel's periodic ones. Its failure makes syncfs(2) return EIO.
  Task<> serve(std::function<Task<Status>()> commit);
  // Waits for the commit in progress, and delays further write-backs.
  Task<Status> suspend();
  // Call it once after each start of suspend(), whatever the result.
  void resume();
  // After an unmount, writes the last dirty page back, so that the kernel logs no I/O error.
  void finish();

 private:
  SyncDevice() = default;
  // Creates the sockets. The result refers to their peers in `thread_sockets`.
  Result<NotifyingFile> prepare_backing_file(std::array<UniqueDescriptor, 2>& thread_sockets,
                                             const RestartMemory& memory);

  std::shared_ptr<UniqueDescriptor> device_;  // A worker may outlive this object.
  UniqueDescriptor socket_;                   // It receives the offset of each write, and sends its errno.
  UniqueDescriptor control_socket_;           // The peer of NotifyingFile::control_socket.
  UniqueDescriptor backing_connection_;
  uint8_t suspension_count_ = 0;  // Identifies the acknowledgement of the latest suspend().
  const std::shared_ptr<std::atomic<bool>> is_finished_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace dcfs::fuse
