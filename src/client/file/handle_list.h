#pragma once

#include <list>

#include "client/types/file_types.h"
#include "common/status.h"

namespace dcfs::client {

// The part of a handle that its file maintains.
struct HandleState {
  FileHandle id = 0;  // 0 until it is open.
  OpenFlags flags;
  Status write_error;  // Fails write and sync for good.
  Status read_error;
  Status earlier_loss;  // From before the handle was opened. It fails one sync.
  bool is_closed = false;
};

// The handles of one file.
class HandleList {
 public:
  void add(HandleState& handle) { handles_.push_back(&handle); }
  void remove(HandleState& handle) { handles_.remove(&handle); }
  // Includes those that are being closed.
  size_t get_count() const { return handles_.size(); }
  bool has_open_handle() const;
  bool has_open_handle_with(bool OpenFlags::* flag) const;

  // Returns the highest id of a handle that has failed, or 0. All handles with a lower id have failed too.
  FileHandle get_last_failed_id() const;
  void fail_reads_and_writes(const Status& cause);
  void clear_earlier_losses();

 private:
  std::list<HandleState*> handles_;
};

}  // namespace dcfs::client
