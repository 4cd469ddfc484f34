#include "cli/client_tasks.h"

#include <fmt/chrono.h>
#include <pwd.h>

#include "common/inode_number.h"

namespace dcfs {

Status run_cluster_task(const std::filesystem::path& config_path, Role role,
                        const std::function<Task<Status>(ClusterClient&)>& function) {
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, role));
  DCFS_RETURN_IF_ERROR(client->connect_cluster());
  return client->get_loop().run_task([&] { return function(client->get_cluster()); });
}

Status run_user_task(const std::filesystem::path& config_path,
                     const std::function<Task<Status>(UserContext)>& function) {
  DCFS_ASSIGN_OR_RETURN(Identity identity, Identity::read_from_process());
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kClient));
  DCFS_RETURN_IF_ERROR(client->connect_file_system());
  client->get_loop().run_function([&] {
    if (client->get_file_system().squashes_root()) identity.squash_root();
  });
  return client->get_loop().run_task(
      [&] { return function({client->get_cluster(), client->get_file_system(), identity}); });
}

void add_path_argument(CLI::App& command, std::string& path) {
  command.add_option("PATH", path, "An absolute path inside the file system")
      ->required()
      ->check([](const std::string& text) {
        return text.starts_with('/') ? std::string() : fmt::format("'{}' must start with /", text);
      });
}

Status add_path_context(const Status& status, const std::string& path) {
  if (status.get_code() != ErrorCode::kNotFound) return convert_inode_ids(status).add_context(path);
  return make_error(ErrorCode::kNotFound, "{}: {}. PATH starts at the root of the file system, without a mount point",
                    path, status.get_message());
}

std::string get_user_name(uint32_t user_id) {
  const passwd* user = getpwuid(user_id);
  return user == nullptr ? std::to_string(user_id) : user->pw_name;
}

std::string format_wall_time(int64_t time_ns) { return fmt::format("{:%FT%TZ}", fmt::gmtime(Duration(time_ns) / 1s)); }

}  // namespace dcfs
