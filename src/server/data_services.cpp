#include "server/data_services.h"

#include "server/stripe_check.h"

namespace dcfs {
namespace {

Task<Result<proto::CheckStripes::Response>> serve_check(ClusterClient& cluster, proto::CheckStripes::Request request,
                                                        CallContext& /*context*/) {
  StripeVerifier verifier(cluster);
  co_return co_await check_stripes(cluster, verifier, std::move(request));
}

}  // namespace

// The map comes from this server's own control address.
DataServices::DataServices(RpcEndpoint& endpoint, Address control_address)
    : cluster_(endpoint, {std::move(control_address)}, ClusterClient::MapSource::kOwnServer) {
  check_service_.add_method<proto::CheckStripes>(Role::kAdministrator, std::bind_front(serve_check, std::ref(cluster_)),
                                                 OnCancellation::kStop);
}

Task<Result<std::unique_ptr<DataServices>>> DataServices::start(EndpointGroup& endpoints, StorageOptions options) {
  std::unique_ptr<DataServices> services(new DataServices(endpoints.get_endpoint(0), options.server.address()));
  DCFS_CO_ASSIGN_OR_RETURN(services->storage_,
                           co_await StorageService::start(services->cluster_, endpoints, std::move(options)));
  co_return services;
}

}  // namespace dcfs
