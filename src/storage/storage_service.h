#pragma once

#include <memory>

#include "cluster/cluster_client.h"
#include "runtime/rpc/endpoint_group.h"
#include "storage/drives/storage_options.h"

namespace dcfs {

// A server's drives and everything that works on them. Serves proto/storage.proto and sends the heartbeats.
class StorageService {
 public:
  // Opens the drives and formats blank ones. A damaged drive is reported as failed. Fails, having written nothing, if
  // a drive belongs to another cluster or server, or has a newer format, if the cluster has never used it and it holds
  // foreign data or cannot be opened, or if a drive is in use and no other is this server's.
  //
  // The drives are divided between the threads of `endpoints`, of which there must not be more. `cluster` uses its main
  // endpoint.
  static Task<Result<std::unique_ptr<StorageService>>> start(ClusterClient& cluster, EndpointGroup& endpoints,
                                                             StorageOptions options);

  ~StorageService();

  void set_drive_bandwidth(uint64_t bandwidth);

 private:
  struct Components;

  explicit StorageService(std::unique_ptr<Components> components);

  std::unique_ptr<Components> components_;
};

}  // namespace dcfs
