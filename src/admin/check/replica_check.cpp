#include "admin/check/replica_check.h"

#include <map>

#include "common/timeouts.h"
#include "proto/raft.pb.h"

namespace dcfs {
namespace {

// The wait ends earlier if the server goes down.
constexpr Duration kVerificationTimeout = 1h;

Task<> check_server(ClusterClient& cluster, ServerId id, proto::VerifyReplicas::Request request,
                    std::vector<std::string>& errors) {
  const auto is_up = [&] {
    const proto::ServerRecord* server = cluster.get_map().get_servers().find(id);
    return server != nullptr && server->state() == proto::UP;
  };
  if (!is_up()) co_return;
  const Address address = cluster.get_map().get_servers().find(id)->address();
  const Future<Result<proto::VerifyReplicas::Response>> outcome;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    outcome.set(co_await cluster.get_endpoint().call<proto::VerifyReplicas>(address, request, {kVerificationTimeout}));
  });
  while (is_up()) {
    const auto response = co_await run_with_deadline(outcome.wait(), get_time() + timeouts::kProgressCheckInterval);
    if (!response) continue;
    if (!response->is_ok()) {
      errors.push_back(
          fmt::format("cannot verify the metadata of server {}: {}", id, response->get_status().get_message()));
      co_return;
    }
    for (const std::string& damage : (*response)->damages()) {
      errors.push_back(fmt::format("a metadata replica of server {} failed its verification: {}", id, damage));
    }
    co_return;
  }
}

}  // namespace

Task<std::vector<std::string>> check_replica_stores(ClusterClient& cluster) {
  std::map<ServerId, proto::VerifyReplicas::Request> requests;
  for (const auto& [raft_group, record] : cluster.get_map().get_raft_groups().get_records()) {
    for (const proto::RaftMember& member : record.members())
      requests[member.server_id()].add_replica_ids(member.replica_id());
  }
  std::vector<std::string> errors;
  TaskScope scope;
  for (const auto& [id, request] : requests) scope.spawn(check_server(cluster, id, request, errors));
  co_await scope.join();
  co_return errors;
}

}  // namespace dcfs
