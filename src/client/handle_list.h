#pragma once

#include <list>

#include "client/file_types.h"
#include "common/status.h"

namespace dcfs::client {

// The part of a handle that its file maintains.
struct HandleState {
  OpenFlags flags;
  uint64_t last_write_sequence = 0;
  Status write_error;  // Fails write and sync for good.
  Status read_error;
  bool is_closed = false;
};

// The handles of one file. It numbers their writes, so that a loss fails exactly the handles that it affects.
class HandleList {
 public:
  void add(HandleState& handle) { handles_.push_back(&handle); }
  void remove(HandleState& handle) { handles_.remove(&handle); }
  // Includes those that are being closed.
  size_t get_count() const { return handles_.size(); }
  bool has_open_handle() const;
  bool has_open_handle_with(bool OpenFlags::* flag) const;

  // Both return the sequence number of a new write: of one handle, or of all open handles with `flag`.
  uint64_t record_write(HandleState& handle) { return handle.last_write_sequence = ++last_write_sequence_; }
  uint64_t record_shared_write(bool OpenFlags::* flag);

  void fail_writers_since(uint64_t first_lost_sequence, const Status& cause);
  // For a lost change that belongs to no handle in particular.
  void fail_all_writers(const Status& cause);
  void fail_reads_and_writes(const Status& cause);

 private:
  std::list<HandleState*> handles_;
  uint64_t last_write_sequence_ = 0;
};

}  // namespace dcfs::client
