#pragma once

#include <memory>

#include "runtime/async/synchronization.h"
#include "runtime/async/task.h"

namespace dcfs::client {

struct OpenFile;

// Keeps the write lease of a whole file, and delays its recalls, so that no other client can read or change the file.
// Unlike a RangeLock, it lets this client's operations continue under that lease.
class LeasePin {
 public:
  explicit LeasePin(std::shared_ptr<OpenFile> file) : file_(std::move(file)) {}

  // The caller has the file's mutex.
  Task<Status> acquire();
  // Run it during a request that may wait for a recall of this file, as it does on a server before release 0.5.0.
  Task<> release_if_deadlocked();
  // False if another client can have changed the file since acquire().
  bool is_valid() const;

 private:
  const std::shared_ptr<OpenFile> file_;
  std::optional<Semaphore::Permit> recall_lock_;
  uint64_t expiry_count_ = 0;      // Of the session.
  uint64_t revocation_count_ = 0;  // Of the file's leases.
};

}  // namespace dcfs::client
