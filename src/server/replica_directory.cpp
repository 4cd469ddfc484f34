#include "server/replica_directory.h"

#include <algorithm>

#include "cluster/routing/seed_search.h"
#include "common/timeouts.h"
#include "proto/manager.pb.h"

namespace dcfs {
namespace {

constexpr Duration kExchangeInterval = timeouts::kMaxElectionTimeout;
constexpr Duration kCallTimeout = timeouts::kMaxSilenceTimeout;
constexpr Duration kRegistrationLifetime = timeouts::kIoErrorDeadline;

// A server without a lineage may be waiting for the restore of a copy, and must not follow an original that merely
// lists it, or one of its seeds. So it uses only the locations that its own `seeds` confirm.
bool is_unconfirmed(const proto::ReplicaLocation& location, const std::vector<Address>& seeds) {
  return location.has_lineage_id() && std::ranges::count(seeds, location.address()) == 0;
}

void remove_unconfirmed_locations(proto::ExchangeReplicaLocations::Response& response,
                                  const std::vector<Address>& seeds) {
  auto& locations = *response.mutable_locations();
  const auto is_removed = [&](const proto::ReplicaLocation& location) { return is_unconfirmed(location, seeds); };
  locations.erase(std::remove_if(locations.begin(), locations.end(), is_removed), locations.end());
}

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
    Exchange::Response own_response = register_replicas(request);
    if (!generations_.find_own_lineage_id() && request.locations().empty())
      remove_unconfirmed_locations(own_response, seeds_);
    use_locations(own_response);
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
  auto response = co_await cluster_.get_endpoint().call<Exchange>(seed, request, {kCallTimeout});
  if (!response.is_ok()) co_return;
  const auto needs_confirmation = [&](const auto& location) { return is_unconfirmed(location, seeds_); };
  if (!generations_.find_own_lineage_id() && request.locations().empty() &&
      std::ranges::any_of(response->locations(), needs_confirmation)) {
    const auto description = co_await cluster_.get_endpoint().call<proto::DescribeServer>(seed, {}, {kCallTimeout});
    if (!description.is_ok() || !description->is_initialized()) remove_unconfirmed_locations(*response, seeds_);
  }
  use_locations(*response);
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
