#pragma once

#include <memory>
#include <vector>

#include "cluster/cluster_client.h"
#include "compaction/copy_service.h"
#include "storage/storage_service.h"

namespace dcfs {

// The services behind a server's data address. They run on their own threads, so that piece traffic and metadata
// traffic do not delay each other.
class DataServices {
 public:
  // The main endpoint of `endpoints` listens on `options.server.data_address()`.
  static Task<Result<std::unique_ptr<DataServices>>> start(EndpointGroup& endpoints, StorageOptions options);

  StorageService& get_storage() { return *storage_; }

 private:
  DataServices(RpcEndpoint& endpoint, Address control_address);

  ClusterClient cluster_;
  CopyService copy_service_{cluster_};
  std::unique_ptr<StorageService> storage_;
  RpcService check_service_{cluster_.get_endpoint()};
};

}  // namespace dcfs
