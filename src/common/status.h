#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include "common/check.h"

namespace dcfs {

// The values are part of the wire format: append only.
enum class ErrorCode : uint8_t {
  kOk = 0,
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kPermissionDenied,
  kNoSpace,
  kIoError,
  kCorruption,    // A checksum or a structure is invalid.
  kTimeout,       // The request may or may not have been executed.
  kUnreachable,   // The connection failed. The request may or may not have been executed.
  kUnavailable,   // A temporary condition: retry later.
  kNotLeader,     // Retry at the leader. A proposal may still commit.
  kStaleVersion,  // A group version, epoch or other precondition is outdated: refresh and retry.
  kUnsupported,
  kSessionClosed,  // The client session was fenced.
  kRangeClosed,    // The stripe id range was closed: rewrite the stripe under a new id.
  kStaleInode,     // The inode no longer exists.
  kNotDirectory,
  kIsDirectory,
  kDirectoryNotEmpty,
  kNameTooLong,
  kFileTooLarge,
  kNotPermitted,
  kBadHandle,
  kNoAttribute,
  kValueTooLarge,
  kTooManyLinks,
  kSymlinkLoop,
  kWouldBlock,
  kInterrupted,
  kInternal,
  kBusy,
  kOutOfRange,
  kForked,  // The object belongs to the parent process.
  kShutDown,
  kOverloaded,          // A queue is full, and the request was not executed. Retry it when there has been progress.
  kPreconditionFailed,  // What authorized the request has changed, and it was not executed. Authorize it again.
  kDeadlock,
  kExecutableBusy,  // Another client runs the file as a program.
  kQuotaExceeded,
  kCrossVolume,
  kReadOnly,
};

// Success, or an error code with a message that names the cause.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(ErrorCode code, std::string message) : code_(code), message_(std::move(message)) {}

  bool is_ok() const { return code_ == ErrorCode::kOk; }
  ErrorCode get_code() const { return code_; }
  const std::string& get_message() const { return message_; }
  // Lets the propagation macros treat Status and Result alike.
  const Status& get_status() const { return *this; }

  // Returns this error with "`context`: " before its message, or success unchanged.
  Status add_context(std::string_view context) const;
  // Returns the errno for a system call. Codes without a POSIX equivalent become EIO.
  int to_errno() const;
  std::string to_string() const;

 private:
  ErrorCode code_ = ErrorCode::kOk;
  std::string message_;
};

template <typename... Args>
Status make_error(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

// Returns "`context`: strerror(`error_number`)" with the closest error code.
Status make_system_error(int error_number, std::string_view context);

// A value or an error.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::in_place_index<1>, std::move(value)) {}
  Result(Status error) : state_(std::in_place_index<0>, std::move(error)) { DCFS_CHECK(!std::get<0>(state_).is_ok()); }

  bool is_ok() const { return state_.index() == 1; }
  Status get_status() const { return is_ok() ? Status() : std::get<0>(state_); }
  ErrorCode get_code() const { return is_ok() ? ErrorCode::kOk : std::get<0>(state_).get_code(); }

  T& operator*() & { return *operator->(); }
  const T& operator*() const& { return *operator->(); }
  T&& operator*() && { return std::move(*operator->()); }
  T* operator->() { return const_cast<T*>(std::as_const(*this).operator->()); }
  const T* operator->() const {
    if (!is_ok()) fail_check(get_status().to_string());
    return std::get_if<1>(&state_);
  }

 private:
  std::variant<Status, T> state_;
};

}  // namespace dcfs

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define DCFS_CONCATENATE_INNER(a, b) a##b
#define DCFS_CONCATENATE(a, b) DCFS_CONCATENATE_INNER(a, b)
#define DCFS_PROPAGATE(keyword, ...) \
  if (const auto& dcfs_outcome = (__VA_ARGS__); !dcfs_outcome.is_ok()) keyword dcfs_outcome.get_status()
#define DCFS_ASSIGN(keyword, result, target, ...)   \
  auto result = (__VA_ARGS__);                      \
  if (!result.is_ok()) keyword result.get_status(); \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

// Returns the error of a Status or Result expression from the enclosing function or coroutine.
#define DCFS_RETURN_IF_ERROR(...) DCFS_PROPAGATE(return, __VA_ARGS__)
#define DCFS_CO_RETURN_IF_ERROR(...) DCFS_PROPAGATE(co_return, __VA_ARGS__)

// Assigns the value of a Result expression to `target`, which may be a declaration, or returns its error.
#define DCFS_ASSIGN_OR_RETURN(target, ...) \
  DCFS_ASSIGN(return, DCFS_CONCATENATE(dcfs_result_, __COUNTER__), target, __VA_ARGS__)
#define DCFS_CO_ASSIGN_OR_RETURN(target, ...) \
  DCFS_ASSIGN(co_return, DCFS_CONCATENATE(dcfs_result_, __COUNTER__), target, __VA_ARGS__)
