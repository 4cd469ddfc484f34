#include "admin/recovery/recovery_advice.h"

#include <algorithm>

#include "cluster/generation.h"

namespace dcfs::recovery {
namespace {

constexpr Duration kProbeTimeout = 300ms;
constexpr size_t kMaxProbeCount = 32;
constexpr std::string_view kQuorumAdvice =
    "Start its servers. If they are lost, run `dcfs metadata recover-quorum`, or `dcfs metadata restore` if no replica "
    "is left";

}  // namespace

std::vector<std::string> list_recovery_faults(const proto::GetClusterStatus::Response& status) {
  std::vector<std::string> faults;
  for (const RaftGroupId raft_group : status.raft_groups_without_quorum()) {
    faults.push_back(fmt::format("{} has lost its quorum. {}", describe_raft_group(raft_group), kQuorumAdvice));
  }
  if (status.is_garbage_collection_off())
    faults.emplace_back("garbage collection is off after a recovery: run `dcfs fsck`");
  return faults;
}

Task<Status> explain_manager_failure(RpcEndpoint& endpoint, std::vector<Address> servers, Status failure) {
  servers.resize(std::min(servers.size(), kMaxProbeCount));
  std::vector<Task<Result<proto::DescribeServer::Response>>> probes;
  probes.reserve(servers.size());
  for (const Address& address : servers)
    probes.push_back(endpoint.call<proto::DescribeServer>(address, {}, {kProbeTimeout}));
  const auto answers = co_await when_all(std::move(probes));
  const auto answer_count = std::ranges::count_if(answers, [](const auto& answer) { return answer.is_ok(); });
  if (answer_count == 0) co_return failure;
  co_return make_error(
      failure.get_code(),
      "{}\n{} of {} servers answer, so the manager has lost its quorum, unless `dcfs init` has yet to run. {}",
      failure.get_message(), answer_count, servers.size(), kQuorumAdvice);
}

}  // namespace dcfs::recovery
