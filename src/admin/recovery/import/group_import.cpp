#include "admin/recovery/import/group_import.h"

#include "cluster/recovery/generation.h"

namespace dcfs::recovery {
namespace {

// A server verifies all tables of a store when it opens it.
constexpr Duration kCallTimeout = 10min;

}  // namespace

template <typename Method>
Task<Status> GroupImport::call_members(typename Method::Request request) const {
  std::vector<Task<Result<typename Method::Response>>> calls;
  for (const proto::RaftMember& member : members_) {
    request.set_replica_id(member.replica_id());
    calls.push_back(endpoint_.call<Method>(member.address(), request, {kCallTimeout}));
  }
  const auto responses = co_await when_all(std::move(calls));
  for (size_t index = 0; index < responses.size(); ++index) {
    DCFS_CO_RETURN_IF_ERROR(responses[index].get_status().add_context(
        fmt::format("cannot create the replica of {} on server {}", describe_raft_group(raft_group_),
                    members_[index].server_id())));
  }
  co_return Status();
}

Task<Status> GroupImport::add_page(proto::StatePage page) {
  proto::ImportState::Request request;
  request.set_raft_group_id(raft_group_);
  request.set_page_index(page_count_++);
  *request.mutable_page() = std::move(page);
  return call_members<proto::ImportState>(std::move(request));
}

Task<Status> GroupImport::activate(proto::RaftGeneration generation, uint64_t last_index,
                                   proto::LogPosition max_replaced_position, uint64_t recovery_id) const {
  proto::ActivateImport::Request request;
  request.set_recovery_id(recovery_id);
  request.set_page_count(page_count_);
  *request.mutable_max_replaced_position() = std::move(max_replaced_position);
  // Prepared transactions and orphans are named by log indexes, so those are not reused either.
  request.set_log_index(std::max(generation.first_term(), last_index + 1));
  *request.mutable_generation() = std::move(generation);
  request.mutable_members()->Assign(members_.begin(), members_.end());
  return call_members<proto::ActivateImport>(std::move(request));
}

}  // namespace dcfs::recovery
