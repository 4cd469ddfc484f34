#pragma once

#include <deque>
#include <memory>

#include "common/files.h"
#include "drive/block_device.h"
#include "runtime/async/event_loop.h"
#include "server/control_services.h"
#include "server/data_services.h"
#include "server/server_config.h"

namespace dcfs {

// Returns the release of this program and the newest formats that it supports, as its servers report them.
std::string get_server_version();

// How a server reaches the network and its drives. A benchmark can replace them with models.
struct ServerDevices {
  std::function<decltype(create_tcp_transport)> create_transport = create_tcp_transport;
  std::function<decltype(open_block_device)> open_drive = open_block_device;
};

// A server in a real process: one thread for the control services and one or more for the data services.
class ServerRuntime {
 public:
  // Takes the ports before it touches the directory or a drive.
  static Result<std::unique_ptr<ServerRuntime>> start(const ServerConfig& config, ServerDevices devices = {});
  ~ServerRuntime();

  // Applies the bandwidths of `config`.
  void set_throttles(const ServerConfig& config);

 private:
  // The event loops that serve one address.
  struct Listener {
    explicit Listener(std::string name) : thread_name(std::move(name)) {}
    ~Listener() { close(); }

    // Releases the address. The threads go on.
    void close();
    // Starts `thread_count` - 1 further loops.
    Status listen(const std::function<std::unique_ptr<Transport>()>& create_transport, const Address& address,
                  uint64_t bandwidth, size_t thread_count);

    const std::string thread_name;
    EventLoop loop{thread_name};
    std::deque<EventLoop> other_loops;
    std::unique_ptr<Transport> transport;
    std::unique_ptr<RpcEndpoint> endpoint;
    std::unique_ptr<EndpointGroup> endpoints;
  };

  explicit ServerRuntime(ServerDevices devices) : devices_(std::move(devices)) {}

  Status start_control_services(const ServerConfig& config);
  Status start_data_services(const ServerConfig& config, const ClusterId& cluster_id);

  const ServerDevices devices_;
  UniqueDescriptor directory_lock_;
  Listener control_{"dcfs-control"};
  Listener data_{"dcfs-data"};
  std::unique_ptr<KeyValueEngine> engine_;
  std::unique_ptr<ControlServices> control_services_;
  std::unique_ptr<DataServices> data_services_;
};

}  // namespace dcfs
