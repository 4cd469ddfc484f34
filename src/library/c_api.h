#pragma once

#include "dcfs/dcfs.h"
#include "library/directory.h"
#include "library/file.h"
#include "library/heap_exhaustion.h"
#include "library/read_queue.h"

// The definitions of the C API's opaque types, and what its functions share.

struct dcfs_client {
  dcfs::library::Connection& get_connection() const { return *connection; }
  std::shared_ptr<dcfs::library::Connection> connection;
};
struct dcfs_file : dcfs::library::File {
  using File::File;
};
struct dcfs_directory : dcfs::library::Directory {
  using Directory::Directory;
};
struct dcfs_read_queue : dcfs::library::ReadQueue {
  using ReadQueue::ReadQueue;
};

namespace dcfs::library {

// Returns 0 or the negative errno value, and records the thread's error message.
int convert_result(const Status& status);

// Like convert_result(), for the exception that is being handled, such as std::bad_alloc or a failure to start a
// thread.
int convert_exception();

template <std::integral Count>
int64_t convert_result(const Result<Count>& result) {
  return result.is_ok() ? static_cast<int64_t>(*result) : convert_result(result.get_status());
}

Status check_pointer(const auto* pointer, std::string_view name) {
  return pointer != nullptr ? Status() : make_error(ErrorCode::kInvalidArgument, "{} is NULL", name);
}

inline Status check_buffer(const void* buffer, size_t size) {
  if (buffer != nullptr || size == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "the buffer of {} bytes is NULL", size);
}

inline Status check_size(int64_t size) {
  return size >= 0 ? Status() : make_error(ErrorCode::kInvalidArgument, "size {} is negative", size);
}

// Calls `function`, which returns a Status or a Result of a count, if `object` can be used in this process.
template <typename Object, typename Function>
auto call_on_object(const Object* object, Function function) -> decltype(convert_result(function())) try {
  if (object == nullptr) return convert_result(Status(ErrorCode::kBadHandle, "the handle is NULL"));
  if (const Status status = object->get_connection().check_usable(); !status.is_ok()) return convert_result(status);
  const BlockingCall call;
  return convert_result(function());
} catch (const std::exception&) {
  return convert_exception();
}

template <typename Object>
int delete_object(Object* object) {
  return call_on_object(object, [object] {
    delete object;
    return Status();
  });
}

}  // namespace dcfs::library
