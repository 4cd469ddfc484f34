#include "client/file/handle_list.h"

#include <algorithm>

namespace dcfs::client {
namespace {

bool is_open_with(const HandleState& handle, bool OpenFlags::* flag) { return !handle.is_closed && handle.flags.*flag; }

}  // namespace

bool HandleList::has_open_handle() const { return !std::ranges::all_of(handles_, &HandleState::is_closed); }

bool HandleList::has_open_handle_with(bool OpenFlags::* flag) const {
  return std::ranges::any_of(handles_, [flag](const HandleState* handle) { return is_open_with(*handle, flag); });
}

FileHandle HandleList::get_last_failed_id() const {
  FileHandle id = 0;
  for (const HandleState* handle : handles_) {
    if (!handle->write_error.is_ok()) id = std::max(id, handle->id);
  }
  return id;
}

void HandleList::fail_reads_and_writes(const Status& cause) {
  for (HandleState* handle : handles_) {
    handle->write_error = cause;
    handle->read_error = {ErrorCode::kIoError, cause.get_message()};
  }
}

void HandleList::clear_earlier_losses() {
  for (HandleState* handle : handles_) handle->earlier_loss = {};
}

}  // namespace dcfs::client
