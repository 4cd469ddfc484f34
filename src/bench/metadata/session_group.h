#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/client_config.h"
#include "runtime/credentials.h"
#include "runtime/event_loop.h"

namespace dcfs::bench {

// Many independent clients on a few threads. Each has its own connections, cluster map, caches and sessions.
class SessionGroup {
 public:
  // Runs on the thread of `file_system`.
  using Worker = std::function<Task<Status>(FileSystem& file_system, size_t worker_index)>;

  SessionGroup(const ClientConfig& config, const Credential& credential, size_t client_count, size_t thread_count);
  ~SessionGroup();

  // Runs `worker_count` workers at once, worker i on client i modulo the client count. Returns the first failure.
  Status run_workers(size_t worker_count, const Worker& worker);
  // Makes every client fetch the map and read the root directory.
  Status connect();
  Status disconnect();

 private:
  struct Client {
    Client(const ClientConfig& config, const Credential& credential);

    std::unique_ptr<Transport> transport;
    RpcEndpoint endpoint;
    ClusterClient cluster;
    std::optional<FileSystem> file_system;
  };

  Status run_tasks(size_t task_count, const std::function<Task<Status>(Client&, size_t)>& make_task);

  FileSystemOptions options_;
  std::vector<std::unique_ptr<EventLoop>> loops_;
  std::vector<std::unique_ptr<Client>> clients_;  // Client i belongs to loop i modulo the loop count.
};

}  // namespace dcfs::bench
