#include "server/data_services.h"

namespace dcfs {

DataServices::DataServices(RpcEndpoint& endpoint, std::vector<Address> seeds)
    : cluster_(endpoint, std::move(seeds), ClusterClient::MapSource::kAnyServer) {}

Task<Result<std::unique_ptr<DataServices>>> DataServices::start(RpcEndpoint& endpoint, StorageOptions options,
                                                                std::vector<Address> seeds) {
  // The map comes from this server's own control address.
  seeds.insert(seeds.begin(), options.server.address());
  std::unique_ptr<DataServices> services(new DataServices(endpoint, std::move(seeds)));
  DCFS_CO_ASSIGN_OR_RETURN(services->storage_, co_await StorageService::start(services->cluster_, std::move(options)));
  co_return services;
}

}  // namespace dcfs
