// The C functions that take a client.
#include <fcntl.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdlib>
#include <system_error>

#include "client/types/posix_types.h"
#include "client/volume/usage.h"
#include "common/inode_number.h"
#include "library/c_api.h"
#include "library/internal_api.h"

using namespace dcfs;
using namespace dcfs::library;

namespace {

// A larger file is written in parts, which bounds the memory for its copy.
constexpr size_t kMaxCompleteFileSize = 4 * kMiB;

// It has no destructor, because exit handlers make calls after those of the thread have run.
thread_local std::array<char, size_t{2} * PATH_MAX> error_message;

int record_error(int error_number, std::string_view message) {
  error_message[message.copy(error_message.data(), error_message.size() - 1)] = '\0';
  return -error_number;
}

// Runs the Task that `function` returns for the client's PathOperations. An error names `path`.
template <typename Function>
auto run_on_path(dcfs_client* client, const char* path, Function function, library::WritePayload* payload = nullptr)
    -> decltype(client->connection->run_path_task(function)) {
  DCFS_RETURN_IF_ERROR(check_pointer(path, "path"));
  auto result = client->connection->run_path_task(function, payload);
  if (!result.is_ok()) return result.get_status().add_context(path);
  return result;
}

// The whole C function, for a Task that returns a Status. `arguments` is the result of checking the other arguments.
template <typename Function>
int call_on_path(dcfs_client* client, const char* path, const Status& arguments, Function function) {
  return call_on_object(client, [&] { return arguments.is_ok() ? run_on_path(client, path, function) : arguments; });
}

int get_path_status(dcfs_client* client, const char* path, struct stat* status, LastSymlink last_symlink) {
  return call_on_object(client, [&]() -> Status {
    DCFS_RETURN_IF_ERROR(check_pointer(status, "status"));
    DCFS_ASSIGN_OR_RETURN(const proto::Attributes attributes, run_on_path(client, path, [&](PathOperations& paths) {
                            return paths.get_attributes(path, last_symlink);
                          }));
    *status = make_stat(attributes);
    return {};
  });
}

Result<size_t> copy_attribute_value(const Result<std::string>& value, void* buffer, size_t capacity) {
  DCFS_RETURN_IF_ERROR(check_buffer(buffer, capacity));
  DCFS_RETURN_IF_ERROR(value);
  if (capacity == 0) return value->size();
  if (value->size() <= capacity) return value->copy(static_cast<char*>(buffer), capacity);
  return make_error(ErrorCode::kOutOfRange, "capacity {} is below the size of {} bytes", capacity, value->size());
}

Status connect_client(const char* config_path, dcfs_client** client) {
  DCFS_RETURN_IF_ERROR(check_pointer(client, "client"));
  if (config_path == nullptr) config_path = std::getenv("DCFS_CONFIG");
  if (config_path == nullptr) return {ErrorCode::kInvalidArgument, "neither config_path nor DCFS_CONFIG is set"};
  DCFS_ASSIGN_OR_RETURN(auto connection, library::Connection::create(config_path));
  *client = new dcfs_client{std::move(connection)};
  return {};
}

}  // namespace

int dcfs::library::convert_result(const Status& status) {
  if (status.get_code() == ErrorCode::kShutDown) Connection::wait_for_disconnection();
  return status.is_ok() ? 0 : record_error(status.to_errno(), status.get_message());
}

int dcfs::library::convert_exception() {
  try {
    throw;
  } catch (const std::bad_alloc&) {
    return record_error(ENOMEM, "out of memory");
  } catch (const std::system_error& error) {
    return record_error(error.code().value(), error.what());
  } catch (const std::exception& error) {
    return record_error(EIO, error.what());
  }
}

const char* dcfs_get_error_message(void) { return error_message.data(); }

int dcfs_connect(const char* config_path, dcfs_client** client) try {
  return convert_result(connect_client(config_path, client));
} catch (const std::exception&) {
  return convert_exception();
}

void dcfs_internal_disconnect_all(void) { library::Connection::disconnect_all(); }

uint64_t dcfs_internal_get_inode_id(uint64_t inode_number) { return to_inode_id(inode_number); }

int dcfs_disconnect(dcfs_client* client) { return delete_object(client); }

int dcfs_statvfs(dcfs_client* client, struct statvfs* statistics) {
  return call_on_object(client, [&]() -> Status {
    DCFS_RETURN_IF_ERROR(check_pointer(statistics, "statistics"));
    DCFS_ASSIGN_OR_RETURN(const auto capacity, client->connection->run_task(std::mem_fn(&FileSystem::get_capacity)));
    *statistics = make_statvfs(capacity);
    return {};
  });
}

int dcfs_stat(dcfs_client* client, const char* path, struct stat* status) {
  return get_path_status(client, path, status, LastSymlink::kFollow);
}

int dcfs_lstat(dcfs_client* client, const char* path, struct stat* status) {
  return get_path_status(client, path, status, LastSymlink::kFollowBeforeSlash);
}

int dcfs_get_usage(dcfs_client* client, const char* path, uint64_t* byte_count, uint64_t* inode_count) {
  return call_on_object(client, [&]() -> Status {
    DCFS_RETURN_IF_ERROR(check_pointer(byte_count, "byte_count"));
    DCFS_RETURN_IF_ERROR(check_pointer(inode_count, "inode_count"));
    const auto measure = [&](PathOperations& paths) -> Task<Result<UsageByUser>> {
      DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes root, co_await paths.get_attributes(path));
      co_return co_await measure_usage(client->connection->get_cluster(), root.inode_id());
    };
    DCFS_ASSIGN_OR_RETURN(const UsageByUser usages, run_on_path(client, path, measure));
    const proto::Usage total = sum_usage(usages);
    *byte_count = total.file_bytes();
    *inode_count = total.inode_count();
    return {};
  });
}

int dcfs_mkdir(dcfs_client* client, const char* path, mode_t mode) {
  return call_on_path(client, path, {}, [&](PathOperations& paths) {
    return paths.create_inode(path, S_IFDIR | (mode & (ACCESSPERMS | S_ISVTX)));
  });
}

int dcfs_write_file(dcfs_client* client, const char* path, const void* data, size_t length, int flags, mode_t mode) {
  return call_on_object(client, [&]() -> Status {
    DCFS_RETURN_IF_ERROR(check_buffer(data, length));
    if (flags & ~O_EXCL) return make_error(ErrorCode::kInvalidArgument, "flags are {:#o}, expected 0 or O_EXCL", flags);
    const std::span bytes(static_cast<const uint8_t*>(data), length);
    // A write can clear the set-id bits.
    if (length <= kMaxCompleteFileSize && (mode & (S_ISUID | S_ISGID)) == 0) {
      library::WritePayload payload(client->connection->get_copy_budget(), bytes);
      const auto create_file = [&](PathOperations& paths) {
        return paths.try_create_complete_file(path, mode, payload.get_data(), payload.make_loader());
      };
      DCFS_ASSIGN_OR_RETURN(const bool is_created, run_on_path(client, path, create_file, &payload));
      if (is_created) return {};
    }
    flags |= O_WRONLY | O_CREAT | O_TRUNC;
    DCFS_ASSIGN_OR_RETURN(const OpenedFile opened, run_on_path(client, path, [&](PathOperations& paths) {
                            return paths.open_file(path, flags, mode);
                          }));
    library::File file(client->connection, opened, flags);
    const Status write_status = file.write(bytes);
    const Status close_status = file.close();
    return write_status.is_ok() ? close_status : write_status;
  });
}

int dcfs_rmdir(dcfs_client* client, const char* path) {
  return call_on_path(client, path, {},
                      [&](PathOperations& paths) { return paths.remove(path, /*is_directory=*/true); });
}

int dcfs_unlink(dcfs_client* client, const char* path) {
  return call_on_path(client, path, {},
                      [&](PathOperations& paths) { return paths.remove(path, /*is_directory=*/false); });
}

int dcfs_rename(dcfs_client* client, const char* source_path, const char* target_path, unsigned flags) {
  return call_on_path(client, source_path, check_pointer(target_path, "target_path"),
                      [&](PathOperations& paths) { return paths.rename(source_path, target_path, flags); });
}

int dcfs_link(dcfs_client* client, const char* existing_path, const char* new_path) {
  return call_on_path(client, new_path, check_pointer(existing_path, "existing_path"),
                      [&](PathOperations& paths) { return paths.create_link(existing_path, new_path); });
}

int dcfs_symlink(dcfs_client* client, const char* target, const char* path) {
  return call_on_path(client, path, check_pointer(target, "target"),
                      [&](PathOperations& paths) { return paths.create_inode(path, S_IFLNK | ACCESSPERMS, target); });
}

ssize_t dcfs_readlink(dcfs_client* client, const char* path, char* buffer, size_t capacity) {
  return call_on_object(client, [&]() -> Result<size_t> {
    DCFS_RETURN_IF_ERROR(check_buffer(buffer, capacity));
    DCFS_ASSIGN_OR_RETURN(const proto::Attributes attributes, run_on_path(client, path, [&](PathOperations& paths) {
                            return paths.get_attributes(path, LastSymlink::kFollowBeforeSlash);
                          }));
    if (S_ISLNK(attributes.mode())) return attributes.symlink_target().copy(buffer, capacity);
    return make_error(ErrorCode::kInvalidArgument, "{} is not a symbolic link", path);
  });
}

int dcfs_chmod(dcfs_client* client, const char* path, mode_t mode) {
  return call_on_path(client, path, {}, [&](PathOperations& paths) { return paths.set_mode(path, mode); });
}

int dcfs_chown(dcfs_client* client, const char* path, uid_t user_id, gid_t group_id) {
  return call_on_path(client, path, {},
                      [&](PathOperations& paths) { return paths.set_owner(path, user_id, group_id); });
}

int dcfs_utimens(dcfs_client* client, const char* path, const struct timespec times[2]) {
  constexpr timespec kNow{.tv_sec = 0, .tv_nsec = UTIME_NOW};
  const std::array values = times != nullptr ? std::array{times[0], times[1]} : std::array{kNow, kNow};
  return call_on_path(client, path, {}, [&](PathOperations& paths) { return paths.set_times(path, values); });
}

int dcfs_truncate(dcfs_client* client, const char* path, int64_t size) {
  return call_on_path(client, path, check_size(size),
                      [&](PathOperations& paths) { return paths.set_size(path, size); });
}

ssize_t dcfs_getxattr(dcfs_client* client, const char* path, const char* name, void* buffer, size_t capacity) {
  return call_on_object(client, [&]() -> Result<size_t> {
    DCFS_RETURN_IF_ERROR(check_pointer(name, "name"));
    const auto get_value = [&](PathOperations& paths) { return paths.get_extended_attribute(path, name); };
    return copy_attribute_value(run_on_path(client, path, get_value), buffer, capacity);
  });
}

ssize_t dcfs_listxattr(dcfs_client* client, const char* path, char* buffer, size_t capacity) {
  const auto list_names = [&](PathOperations& paths) { return paths.list_extended_attributes(path); };
  return call_on_object(client,
                        [&] { return copy_attribute_value(run_on_path(client, path, list_names), buffer, capacity); });
}

int dcfs_setxattr(dcfs_client* client, const char* path, const char* name, const void* value, size_t size, int flags) {
  const Status arguments = name == nullptr ? check_pointer(name, "name") : check_buffer(value, size);
  return call_on_path(client, path, arguments, [&](PathOperations& paths) {
    return paths.set_extended_attribute(path, name, std::string_view(static_cast<const char*>(value), size), flags);
  });
}

int dcfs_removexattr(dcfs_client* client, const char* path, const char* name) {
  return call_on_path(client, path, check_pointer(name, "name"),
                      [&](PathOperations& paths) { return paths.set_extended_attribute(path, name, std::nullopt, 0); });
}

int dcfs_opendir(dcfs_client* client, const char* path, dcfs_directory** directory) {
  return call_on_object(client, [&]() -> Status {
    DCFS_RETURN_IF_ERROR(check_pointer(directory, "directory"));
    const auto open_directory = [&](PathOperations& paths) { return paths.open_directory(path); };
    DCFS_ASSIGN_OR_RETURN(const InodeId inode, run_on_path(client, path, open_directory));
    *directory = new dcfs_directory(client->connection, inode);
    return {};
  });
}

int dcfs_open(dcfs_client* client, const char* path, int flags, mode_t mode, dcfs_file** file) {
  return call_on_object(client, [&]() -> Status {
    DCFS_RETURN_IF_ERROR(check_pointer(file, "file"));
    const auto open_file = [&](PathOperations& paths) { return paths.open_file(path, flags, mode); };
    DCFS_ASSIGN_OR_RETURN(const OpenedFile opened, run_on_path(client, path, open_file));
    *file = new dcfs_file(client->connection, opened, flags);
    return {};
  });
}

int dcfs_internal_reopen(dcfs_client* client, const dcfs_file* inherited_file, dcfs_file** file) {
  return call_on_object(client, [&]() -> Status {
    DCFS_ASSIGN_OR_RETURN(const OpenedFile opened, inherited_file->reopen(*client->connection));
    *file = new dcfs_file(client->connection, opened, *inherited_file);
    return {};
  });
}

int dcfs_create_read_queue(dcfs_client* client, size_t depth, dcfs_read_queue** queue) {
  return call_on_object(client, [&]() -> Status {
    DCFS_RETURN_IF_ERROR(check_pointer(queue, "queue"));
    if (depth == 0 || depth > DCFS_MAX_READ_QUEUE_DEPTH) {
      return make_error(ErrorCode::kInvalidArgument, "depth is {}, expected 1 to {}", depth, DCFS_MAX_READ_QUEUE_DEPTH);
    }
    *queue = new dcfs_read_queue(client->connection, depth);
    return {};
  });
}
