// The PathOperations on attributes and extended attributes.
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "client/path/path_operations.h"
#include "client/types/posix_types.h"
#include "common/file_mode.h"

namespace dcfs::library {
namespace {

constexpr auto kUnchangedId = static_cast<uint32_t>(-1);

bool is_valid_time(const timespec& time) {
  return time.tv_nsec == UTIME_NOW || time.tv_nsec == UTIME_OMIT ||
         (time.tv_nsec >= 0 && time.tv_nsec < std::nano::den);
}

int64_t get_time_value(const timespec& time) {
  return time.tv_nsec == UTIME_NOW ? Executor::get_current().get_wall_time() : convert_to_nanoseconds(time);
}

}  // namespace

Task<Status> PathOperations::apply_changes(const proto::Attributes& inode, proto::SetAttributes::Request changes,
                                           bool is_touch) {
  changes.set_inode_id(inode.inode_id());
  DCFS_CO_RETURN_IF_ERROR(identity_.authorize_changes(inode, changes, is_touch));
  co_return (co_await file_system_.set_attributes(std::move(changes))).get_status();
}

Task<Status> PathOperations::set_mode(std::string_view path, uint32_t mode) {
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes inode, co_await get_attributes(path));
  proto::SetAttributes::Request changes;
  changes.set_permissions(mode & ALLPERMS);
  co_return co_await apply_changes(inode, std::move(changes));
}

Task<Status> PathOperations::set_owner(std::string_view path, uid_t user_id, gid_t group_id) {
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes inode, co_await get_attributes(path));
  proto::SetAttributes::Request changes;
  if (user_id != kUnchangedId) changes.set_user_id(user_id);
  if (group_id != kUnchangedId) changes.set_group_id(group_id);
  changes.set_clear_set_id_bits(!S_ISDIR(inode.mode()) && get_set_id_bits(inode.mode()) != 0);
  if (changes.clear_set_id_bits()) DCFS_CO_RETURN_IF_ERROR(identity_.check_owner(inode));
  changes.set_clear_capabilities(!S_ISDIR(inode.mode()));
  co_return co_await apply_changes(inode, std::move(changes));
}

Task<Status> PathOperations::set_times(std::string_view path, std::array<timespec, 2> times) {
  const auto& [access_time, modification_time] = times;
  if (access_time.tv_nsec == UTIME_OMIT && modification_time.tv_nsec == UTIME_OMIT) co_return {};
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes inode, co_await get_attributes(path));
  if (!std::ranges::all_of(times, is_valid_time)) co_return {ErrorCode::kInvalidArgument, "tv_nsec is out of range"};
  const bool is_touch = access_time.tv_nsec == UTIME_NOW && modification_time.tv_nsec == UTIME_NOW;
  proto::SetAttributes::Request changes;
  if (access_time.tv_nsec != UTIME_OMIT) changes.set_access_time_ns(get_time_value(access_time));
  if (modification_time.tv_nsec != UTIME_OMIT) changes.set_modification_time_ns(get_time_value(modification_time));
  co_return co_await apply_changes(inode, std::move(changes), is_touch);
}

Task<Status> PathOperations::set_size(std::string_view path, uint64_t size) {
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes inode, co_await get_attributes(path));
  if (S_ISDIR(inode.mode())) co_return {ErrorCode::kIsDirectory, "a directory cannot be truncated"};
  if (!S_ISREG(inode.mode())) co_return {ErrorCode::kInvalidArgument, "only a regular file can be truncated"};
  DCFS_CO_RETURN_IF_ERROR(identity_.check_access(inode, W_OK));
  proto::Preconditions preconditions;
  identity_.require_ownership(inode, preconditions);
  co_return co_await set_size(inode.inode_id(), size, std::move(preconditions));
}

Task<Status> PathOperations::set_size(InodeId inode, uint64_t size, proto::Preconditions preconditions, Caller caller) {
  proto::SetAttributes::Request changes;
  changes.set_inode_id(inode);
  *changes.mutable_preconditions() = std::move(preconditions);
  changes.set_size(size);
  changes.set_clear_set_id_bits(!identity_.is_root());
  co_return (co_await file_system_.set_attributes(std::move(changes), std::move(caller))).get_status();
}

Task<Result<proto::Attributes>> PathOperations::resolve_attribute_owner(std::string_view path, std::string_view name,
                                                                        int access) {
  if (name.empty() || name.size() > XATTR_NAME_MAX) {
    co_return make_error(ErrorCode::kOutOfRange, "name has {} bytes, expected 1 to {}", name.size(), XATTR_NAME_MAX);
  }
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes inode, co_await get_attributes(path));
  if (!name.starts_with(kUserNamespace)) {
    co_return make_error(ErrorCode::kUnsupported, "name '{}' does not start with '{}'", name, kUserNamespace);
  }
  if (name == kUserNamespace) co_return make_error(ErrorCode::kInvalidArgument, "name '{}' has only a namespace", name);
  DCFS_CO_RETURN_IF_ERROR(identity_.check_user_attribute_access(inode, access));
  co_return inode;
}

Task<Result<std::string>> PathOperations::get_extended_attribute(std::string_view path, std::string_view name) {
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes inode, co_await resolve_attribute_owner(path, name, R_OK));
  co_return co_await file_system_.get_extended_attribute(inode.inode_id(), std::string(name));
}

Task<Result<std::string>> PathOperations::list_extended_attributes(std::string_view path) {
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes inode, co_await get_attributes(path));
  DCFS_CO_ASSIGN_OR_RETURN(const auto names, co_await file_system_.list_extended_attributes(inode.inode_id()));
  std::string list;
  for (const std::string& name : names) {
    if (name.starts_with(kUserNamespace)) list.append(name).push_back('\0');
  }
  co_return list;
}

Task<Status> PathOperations::set_extended_attribute(std::string_view path, std::string_view name,
                                                    std::optional<std::string_view> value, int flags) {
  if (flags & ~(XATTR_CREATE | XATTR_REPLACE)) {
    co_return make_error(ErrorCode::kInvalidArgument, "setxattr flags {:#x} are not supported", flags);
  }
  if (value && value->size() > XATTR_SIZE_MAX) {
    co_return make_error(ErrorCode::kValueTooLarge, "value has {} bytes, expected at most {}", value->size(),
                         XATTR_SIZE_MAX);
  }
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes inode, co_await resolve_attribute_owner(path, name, W_OK));
  proto::SetExtendedAttribute::Request request;
  request.set_inode_id(inode.inode_id());
  identity_.require_ownership(inode, *request.mutable_preconditions());
  request.set_name(std::string(name));
  if (value) request.set_value(std::string(*value));
  request.set_must_create(flags & XATTR_CREATE);
  request.set_must_replace(flags & XATTR_REPLACE);
  co_return co_await file_system_.set_extended_attribute(std::move(request));
}

}  // namespace dcfs::library
