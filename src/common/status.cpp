#include "common/status.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

namespace dcfs {
namespace {

struct ErrorDescription {
  ErrorCode code;
  std::string_view name;
  int error_number;
};

// Indexed by ErrorCode. make_system_error takes the first entry that matches, so kIoError is the first with EIO.
constexpr auto kDescriptions = std::to_array<ErrorDescription>({
    {ErrorCode::kOk, "ok", 0},
    {ErrorCode::kInvalidArgument, "invalid argument", EINVAL},
    {ErrorCode::kNotFound, "not found", ENOENT},
    {ErrorCode::kAlreadyExists, "already exists", EEXIST},
    {ErrorCode::kPermissionDenied, "permission denied", EACCES},
    {ErrorCode::kNoSpace, "no space", ENOSPC},
    {ErrorCode::kIoError, "I/O error", EIO},
    {ErrorCode::kCorruption, "corruption", EIO},
    {ErrorCode::kTimeout, "timeout", EIO},
    {ErrorCode::kUnreachable, "unreachable", EIO},
    {ErrorCode::kUnavailable, "unavailable", EIO},
    {ErrorCode::kNotLeader, "not leader", EIO},
    {ErrorCode::kStaleVersion, "stale version", EIO},
    {ErrorCode::kUnsupported, "unsupported", EOPNOTSUPP},
    {ErrorCode::kSessionClosed, "session closed", EIO},
    {ErrorCode::kRangeClosed, "range closed", EIO},
    {ErrorCode::kStaleInode, "stale inode", ESTALE},
    {ErrorCode::kNotDirectory, "not a directory", ENOTDIR},
    {ErrorCode::kIsDirectory, "is a directory", EISDIR},
    {ErrorCode::kDirectoryNotEmpty, "directory not empty", ENOTEMPTY},
    {ErrorCode::kNameTooLong, "name too long", ENAMETOOLONG},
    {ErrorCode::kFileTooLarge, "file too large", EFBIG},
    {ErrorCode::kNotPermitted, "not permitted", EPERM},
    {ErrorCode::kBadHandle, "bad handle", EBADF},
    {ErrorCode::kNoAttribute, "no attribute", ENODATA},
    {ErrorCode::kValueTooLarge, "value too large", E2BIG},
    {ErrorCode::kTooManyLinks, "too many links", EMLINK},
    {ErrorCode::kSymlinkLoop, "symbolic link loop", ELOOP},
    {ErrorCode::kWouldBlock, "would block", EAGAIN},
    {ErrorCode::kInterrupted, "interrupted", EINTR},
    {ErrorCode::kInternal, "internal error", EIO},
    {ErrorCode::kBusy, "busy", EBUSY},
    {ErrorCode::kOutOfRange, "out of range", ERANGE},
    {ErrorCode::kForked, "forked", ECHILD},
    {ErrorCode::kShutDown, "shut down", ESHUTDOWN},
    {ErrorCode::kOverloaded, "overloaded", EIO},
    {ErrorCode::kPreconditionFailed, "precondition failed", ESTALE},
    {ErrorCode::kDeadlock, "deadlock", EDEADLK},
    {ErrorCode::kExecutableBusy, "text file busy", ETXTBSY},
    {ErrorCode::kQuotaExceeded, "quota exceeded", EDQUOT},
    {ErrorCode::kCrossVolume, "cross-volume link", EXDEV},
    {ErrorCode::kReadOnly, "read-only", EROFS},
});

// A code from a newer peer is described as kInternal.
const ErrorDescription& get_description(ErrorCode code) {
  const auto index = static_cast<size_t>(code);
  return kDescriptions[index < kDescriptions.size() ? index : static_cast<size_t>(ErrorCode::kInternal)];
}

ErrorCode get_closest_code(int error_number) {
  switch (error_number) {
    case 0:
    case EROFS:
    case EXDEV:
      return ErrorCode::kIoError;
    case EDQUOT:
      return ErrorCode::kNoSpace;
    case ETIMEDOUT:
      return ErrorCode::kTimeout;
    case EADDRINUSE:
    case EBUSY:
      return ErrorCode::kUnavailable;
    case ECONNREFUSED:
    case ECONNRESET:
    case EHOSTUNREACH:
    case ENETUNREACH:
    case EPIPE:
      return ErrorCode::kUnreachable;
    default:
      const auto* match = std::ranges::find(kDescriptions, error_number, &ErrorDescription::error_number);
      return match == kDescriptions.end() ? ErrorCode::kIoError : match->code;
  }
}

}  // namespace

Status Status::add_context(std::string_view context) const {
  return is_ok() ? Status() : make_error(code_, "{}: {}", context, message_);
}

int Status::to_errno() const { return get_description(code_).error_number; }

std::string Status::to_string() const {
  const std::string_view name = get_description(code_).name;
  return message_.empty() ? std::string(name) : fmt::format("{}: {}", name, message_);
}

Status make_system_error(int error_number, std::string_view context) {
  return make_error(get_closest_code(error_number), "{}: {}", context, std::generic_category().message(error_number));
}

}  // namespace dcfs
