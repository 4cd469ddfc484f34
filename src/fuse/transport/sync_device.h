#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "common/files.h"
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
  static Result<std::unique_ptr<SyncDevice>> create();
  SyncDevice(const SyncDevice&) = delete;
  SyncDevice& operator=(const SyncDevice&) = delete;
  // Later write-backs fail, unless finish() was called.
  ~SyncDevice();

  int get_descriptor() const { return device_->get(); }
  // Makes the first page dirty. Call it after mounting, which discards the pages, and before serving any request.
  Status start();
  // Calls `commit` for each write-back, also for the kernel's periodic ones. Its failure makes syncfs(2) return EIO.
  Task<> serve(std::function<Task<Status>()> commit);
  // After an unmount, writes the last dirty page back, so that the kernel logs no I/O error.
  void finish();

 private:
  SyncDevice() = default;

  std::shared_ptr<UniqueDescriptor> device_;  // A worker may outlive this object.
  UniqueDescriptor socket_;                   // It receives the offset of each write, and sends its errno.
  const std::shared_ptr<std::atomic<bool>> is_finished_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace dcfs::fuse
