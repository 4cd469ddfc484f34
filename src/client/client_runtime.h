#pragma once

#include <memory>

#include "client/client_config.h"
#include "runtime/async/event_loop.h"
#include "runtime/rpc/endpoint_pool.h"

namespace dcfs {

namespace client {
class ClientReporter;
}

// A client in a real process: an event loop with its connections to a cluster. Call these functions from other
// threads, and use the objects that they return on the loop.
class ClientRuntime {
 public:
  // Uses the administrator credential if `role` needs it. Makes no call yet.
  static Result<std::unique_ptr<ClientRuntime>> create(const ClientConfig& config, Role role);
  static Result<std::unique_ptr<ClientRuntime>> create(const std::filesystem::path& config_path, Role role);
  // Ignores the credential files of `config`. ClusterClient describes `initial_map`.
  ClientRuntime(const ClientConfig& config, const Credential& credential, Role role,
                const std::optional<proto::MapDelta>& initial_map = std::nullopt);
  ~ClientRuntime();

  // Moves read-ahead and large writes to the configured number of threads. Call it before connect_file_system().
  void start_transfer_threads();
  // Returns the loop and the transfer threads.
  std::vector<Executor*> list_executors();
  // Waits for the cluster map.
  Status connect_cluster();
  // Also creates the file system client. It is disconnected on destruction.
  Status connect_file_system();
  // Creates that client without any session. Call it on the loop, after connect_cluster().
  void create_file_system();
  // Starts connecting to all servers for writes, which otherwise begins after the first write. Call it on the loop.
  void open_write_connections();
  // Likewise, and keeps all connections open however many clients the cluster has.
  void open_mount_connections() {
    is_mount_ = true;
    open_write_connections();
  }
  // Commits the buffered writes and closes the sessions. Only the first call has an effect.
  Status disconnect_file_system();
  // FileSystem::set_pausing(), if there is a file system client.
  void set_pausing(bool is_pausing);
  // connect_file_system() and disconnect_file_system() for a caller on the loop, which may cancel them.
  Task<Status> start_file_system();
  Task<Status> stop_file_system();

  const ClientConfig& get_config() const { return config_; }
  const Credential& get_credential() const { return credential_; }
  EventLoop& get_loop() { return loop_; }
  ClusterClient& get_cluster() { return *cluster_; }
  FileSystem& get_file_system() { return *file_system_; }
  uint64_t get_client_id() const { return client_id_; }

 private:
  const ClientConfig config_;
  const Credential credential_;
  EventLoop loop_{"dcfs-client"};
  std::unique_ptr<EndpointPool> transfer_threads_;
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<RpcEndpoint> endpoint_;
  std::unique_ptr<ClusterClient> cluster_;
  std::unique_ptr<FileSystem> file_system_;
  std::unique_ptr<client::ClientReporter> reporter_;
  uint64_t client_id_ = 0;  // Of `file_system_`.
  bool is_disconnected_ = false;
  bool is_mount_ = false;
  bool has_write_connections_ = false;
  std::unique_ptr<TaskScope> scope_;
};

}  // namespace dcfs
