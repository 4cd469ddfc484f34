#include "admin/manager_query.h"

#include <map>

#include "admin/status/fault_list.h"
#include "common/transient_error.h"

namespace dcfs {
namespace {

constexpr Duration kProbeTimeout = 300ms;
constexpr size_t kMaxProbeCount = 32;

// Returns the manager's voters if this process has seen a map, and otherwise the first of `configured_servers`.
std::map<Address, std::string> name_possible_voters(const ClusterMap& map,
                                                    const std::vector<Address>& configured_servers) {
  std::map<Address, std::string> names;
  if (const auto* manager = map.get_raft_groups().find(kManagerRaftGroup)) {
    for (const proto::RaftMember& member : manager->members()) {
      if (member.is_learner()) continue;
      names[member.address()] = fmt::format("server {} ({})", member.server_id(), member.address());
    }
    return names;
  }
  for (const Address& address : configured_servers) {
    if (names.size() < kMaxProbeCount) names[address] = "the server at " + address;
  }
  return names;
}

}  // namespace

Task<Status> explain_manager_failure(ClientRuntime& client, Status failure) {
  // The probes name a server of another release.
  if (!is_transient_error(failure.get_code()) && failure.get_code() != ErrorCode::kUnsupported) co_return failure;
  ClusterClient& cluster = client.get_cluster();
  const auto names = name_possible_voters(cluster.get_map(), client.get_config().servers);
  std::vector<Task<Result<proto::DescribeServer::Response>>> probes;
  probes.reserve(names.size());
  for (const auto& [address, name] : names) {
    probes.push_back(cluster.get_endpoint().call<proto::DescribeServer>(address, {}, {kProbeTimeout}));
  }
  const auto answers = co_await when_all(std::move(probes));
  std::vector<std::string> silent_servers;
  bool is_initialized = cluster.get_map().get_epoch() > 0;
  for (auto answer = answers.begin(); const auto& [address, name] : names) {
    if (answer->get_code() == ErrorCode::kUnsupported)
      co_return answer->get_status().add_context(fmt::format("{} runs another release", name));
    if (!answer->is_ok()) silent_servers.push_back(name);
    is_initialized |= answer->is_ok() && (*answer)->is_initialized();
    ++answer;
  }
  if (is_initialized) {
    co_return make_error(ErrorCode::kNotLeader, "the manager does not answer, and has probably lost its quorum. {}\n{}",
                         advise_on_lost_quorum(silent_servers), failure.get_message());
  }
  if (silent_servers.size() == names.size()) co_return failure;
  co_return make_error(ErrorCode::kNotLeader,
                       "the {} servers that answer have no metadata. Run `dcfs init` if the cluster is new. {}\n{}",
                       names.size() - silent_servers.size(), advise_on_lost_quorum(silent_servers),
                       failure.get_message());
}

}  // namespace dcfs
