#include "client/handle_list.h"

#include <algorithm>

namespace dcfs::client {
namespace {

bool is_open_with(const HandleState& handle, bool OpenFlags::* flag) { return !handle.is_closed && handle.flags.*flag; }

}  // namespace

bool HandleList::has_open_handle() const { return !std::ranges::all_of(handles_, &HandleState::is_closed); }

bool HandleList::has_open_handle_with(bool OpenFlags::* flag) const {
  return std::ranges::any_of(handles_, [flag](const HandleState* handle) { return is_open_with(*handle, flag); });
}

uint64_t HandleList::record_shared_write(bool OpenFlags::* flag) {
  ++last_write_sequence_;
  for (HandleState* handle : handles_) {
    if (is_open_with(*handle, flag)) handle->last_write_sequence = last_write_sequence_;
  }
  return last_write_sequence_;
}

void HandleList::fail_writers_since(uint64_t first_lost_sequence, const Status& cause) {
  for (HandleState* handle : handles_) {
    if (handle->last_write_sequence >= first_lost_sequence) handle->write_error = cause;
  }
}

void HandleList::fail_all_writers(const Status& cause) {
  fail_writers_since(record_shared_write(&OpenFlags::is_writable), cause);
}

void HandleList::fail_reads_and_writes(const Status& cause) {
  for (HandleState* handle : handles_) handle->write_error = handle->read_error = cause;
}

}  // namespace dcfs::client
