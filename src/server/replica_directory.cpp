#include "server/replica_directory.h"

#include <algorithm>

#include "cluster/seed_search.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

constexpr Duration kExchangeInterval = timeouts::kMaxElectionTimeout;
constexpr Duration kCallTimeout = timeouts::kMaxSilenceTimeout;
constexpr Duration kRegistrationLifetime = timeouts::kIoErrorDeadline;

}  // namespace

ReplicaDirectory::ReplicaDirectory(ClusterClient& cluster, RaftHost& raft, const GenerationService& generations,
                                   proto::ServerRecord server, std::vector<Address> seeds)
    : cluster_(cluster),
      raft_(raft),
      generations_(generations),
      server_(std::move(server)),
      seeds_(std::move(seeds)),
      service_(cluster.get_endpoint()) {}

void ReplicaDirectory::start() {
  service_.add_method<Exchange>(Role::kServer,
                                [this](Exchange::Request request, CallContext&) -> Task<Result<Exchange::Response>> {
                                  co_return register_replicas(request);
                                });
  scope_.spawn(run_exchanges());
}

ReplicaDirectory::Exchange::Response ReplicaDirectory::register_replicas(const Exchange::Request& request) {
  std::erase_if(registrations_, [now = get_time()](const auto& entry) { return entry.second.expiry < now; });
  std::set<RaftGroupId> raft_groups{kManagerRaftGroup};
  for (const proto::ReplicaLocation& location : request.locations()) {
    if (generations_.is_from_other_lineage(location)) continue;
    registrations_[{location.raft_group_id(), location.server_id()}] = {location, get_time() + kRegistrationLifetime};
    raft_groups.insert(location.raft_group_id());
  }
  Exchange::Response response;
  for (const auto& [key, registration] : registrations_) {
    if (raft_groups.contains(key.first)) *response.add_locations() = registration.location;
  }
  return response;
}

Task<> ReplicaDirectory::run_exchanges() {
  for (size_t round = 0;; co_await sleep_for(kExchangeInterval)) {
    const Exchange::Request request = make_request();
    if (request.locations().empty() && cluster_.is_map_current()) continue;
    use_locations(register_replicas(request));
    // Servers with different lists of seeds meet at any seed that they share.
    if (!request.locations().empty()) scope_.spawn(exchange_with_seed(seeds_[round++ % seeds_.size()], request));
    if (const auto index = co_await find_live_seed(cluster_.get_endpoint(), seeds_, 0); index.is_ok()) {
      co_await exchange_with_seed(seeds_[*index], request);
    }
  }
}

ReplicaDirectory::Exchange::Request ReplicaDirectory::make_request() const {
  Exchange::Request request;
  for (const proto::SurveyServer::Replica& replica : raft_.survey_replicas()) {
    if (replica.raft_group_id() != kManagerRaftGroup && !replica.status().leader_address().empty()) continue;
    proto::ReplicaLocation& location = *request.add_locations();
    location.set_raft_group_id(replica.raft_group_id());
    location.set_server_id(server_.id());
    location.set_address(server_.address());
    if (const auto lineage_id = generations_.find_own_lineage_id()) location.set_lineage_id(*lineage_id);
  }
  return request;
}

Task<> ReplicaDirectory::exchange_with_seed(Address seed, Exchange::Request request) {
  const auto response =
      co_await cluster_.get_endpoint().call<Exchange>(std::move(seed), std::move(request), {kCallTimeout});
  if (response.is_ok()) use_locations(*response);
}

void ReplicaDirectory::use_locations(const Exchange::Response& response) {
  for (const proto::ReplicaLocation& location : response.locations()) {
    if (generations_.is_from_other_lineage(location)) continue;
    if (location.raft_group_id() == kManagerRaftGroup) cluster_.suggest_manager_replica(location.address());
    if (raft_.has_other_address(location)) scope_.spawn(verify_location(location));
  }
}

// A registration may be outdated, or come from a second process with the same server id.
Task<> ReplicaDirectory::verify_location(proto::ReplicaLocation location) {
  proto::GetRaftStatus::Request request;
  request.set_raft_group_id(location.raft_group_id());
  const auto status =
      co_await cluster_.get_endpoint().call<proto::GetRaftStatus>(location.address(), request, {kCallTimeout});
  if (status.is_ok()) raft_.record_address(location.raft_group_id(), status->replica_id(), location.address());
}

}  // namespace dcfs
