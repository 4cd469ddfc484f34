#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/client_config.h"
#include "runtime/async/event_loop.h"
#include "runtime/rpc/credentials.h"

namespace dcfs::bench {

// Many independent clients on a few threads. Each has its own connections, cluster map, caches and sessions.
class SessionGroup {
 public:
  // Runs on the thread of `file_system`.
  using Worker = std::function<Task<Status>(FileSystem& file_system, size_t worker_index)>;

  SessionGroup(ClientConfig config, Credential credential, size_t client_count, size_t thread_count);
  ~SessionGroup();

  // Runs `worker_count` workers at once, worker i on client i modulo the client count. Returns the first failure.
  Status run_workers(size_t worker_count, const Worker& worker);
  // Starts the clients, `concurrency` at a time on each thread. Each fetches the map and reads the root directory.
  // Client i starts no earlier than after i times `interval`, and then runs `worker`. A later call only runs `worker`.
  Status connect(size_t concurrency, Duration interval = 0s, const Worker& worker = nullptr);
  Status disconnect();

 private:
  struct Client {
    Client(const ClientConfig& config, const Credential& credential);

    std::unique_ptr<Transport> transport;
    RpcEndpoint endpoint;
    ClusterClient cluster;
    FileSystem file_system;
  };

  Status run_tasks(size_t task_count, const std::function<Task<Status>(size_t)>& make_task);

  const ClientConfig config_;
  const Credential credential_;
  std::vector<std::unique_ptr<EventLoop>> loops_;
  std::vector<std::unique_ptr<Client>> clients_;  // Client i belongs to loop i modulo the loop count.
};

}  // namespace dcfs::bench
