#include "server/data_services.h"

namespace dcfs {

// The map comes from this server's own control address.
DataServices::DataServices(RpcEndpoint& endpoint, Address control_address)
    : cluster_(endpoint, {std::move(control_address)}, ClusterClient::MapSource::kOwnServer) {}

Task<Result<std::unique_ptr<DataServices>>> DataServices::start(EndpointGroup& endpoints, StorageOptions options) {
  std::unique_ptr<DataServices> services(new DataServices(endpoints.get_endpoint(0), options.server.address()));
  DCFS_CO_ASSIGN_OR_RETURN(services->storage_,
                           co_await StorageService::start(services->cluster_, endpoints, std::move(options)));
  co_return services;
}

}  // namespace dcfs
