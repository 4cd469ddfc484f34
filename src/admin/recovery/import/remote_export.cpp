#include "admin/recovery/import/remote_export.h"

#include "admin/bootstrap.h"
#include "cluster/recovery/generation.h"
#include "common/timeouts.h"

namespace dcfs::recovery {
namespace {

constexpr int kMaxAttemptCount = 8;

Task<Result<Route>> find_leader(ClusterClient& cluster, RaftGroupId raft_group) {
  proto::GetRaftStatus::Request request;
  request.set_raft_group_id(raft_group);
  DCFS_CO_RETURN_IF_ERROR(
      co_await cluster.call_leader<proto::GetRaftStatus>(raft_group, request, timeouts::kLongCallTimeout));
  co_return cluster.get_leader_route(raft_group);
}

Task<Result<std::vector<Route>>> find_leaders(ClusterClient& cluster) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await get_cluster_status(cluster, timeouts::kLongCallTimeout));
  if (!co_await cluster.wait_for_epoch(status.map_epoch(), get_time() + timeouts::kLongCallTimeout)) {
    co_return make_error(ErrorCode::kUnavailable, "no server has map epoch {}", status.map_epoch());
  }
  std::vector<Task<Result<Route>>> searches;
  for (RaftGroupId raft_group = 0; raft_group <= cluster.get_map().get_shard_count(); ++raft_group) {
    searches.push_back(find_leader(cluster, raft_group));
  }
  std::vector<Route> leaders;
  for (Result<Route>& leader : co_await when_all(std::move(searches))) {
    DCFS_CO_ASSIGN_OR_RETURN(leaders.emplace_back(), std::move(leader));
  }
  co_return leaders;
}

Task<Status> confirm_export(const RemoteExport& source) {
  proto::ConfirmStateExport::Request request;
  request.set_raft_group_id(source.raft_group);
  request.set_export_id(source.id);
  const auto response = co_await call_on_route<proto::ConfirmStateExport>(*source.endpoint, source.route, request,
                                                                          timeouts::kPeerCallTimeout);
  co_return response.get_status().add_context(describe_raft_group(source.raft_group));
}

// No leader applies an entry from its export until all exports are open, so each has its state as of that moment.
Task<Status> try_consistent_exports(RpcEndpoint& endpoint, const std::vector<Route>& leaders,
                                    std::vector<RemoteExport>& exports) {
  std::vector<Task<Result<RemoteExport>>> openings;
  openings.reserve(leaders.size());
  for (RaftGroupId raft_group = 0; raft_group < leaders.size(); ++raft_group) {
    openings.push_back(open_export(endpoint, leaders[raft_group], raft_group, proto::OpenStateExport::LEADER));
  }
  Status failure;
  for (Result<RemoteExport>& opened : co_await when_all(std::move(openings))) {
    if (opened.is_ok()) {
      exports.push_back(*std::move(opened));
    } else {
      failure = opened.get_status();
    }
  }
  DCFS_CO_RETURN_IF_ERROR(failure);
  std::vector<Task<Status>> confirmations;
  confirmations.reserve(exports.size());
  for (const RemoteExport& source : exports) confirmations.push_back(confirm_export(source));
  for (const Status& status : co_await when_all(std::move(confirmations))) DCFS_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

}  // namespace

Task<Status> RemoteExport::visit_pages(PageVisitor visitor, std::string begin_key, std::string end_key) const {
  proto::ReadStateExport::Request request;
  request.set_raft_group_id(raft_group);
  request.set_export_id(id);
  request.set_begin_key(std::move(begin_key));
  request.set_end_key(std::move(end_key));
  for (bool is_last = false; !is_last;) {
    auto response =
        co_await call_on_route<proto::ReadStateExport>(*endpoint, route, request, timeouts::kRecoveryStepTimeout);
    if (!response.is_ok()) {
      co_return response.get_status().add_context(
          fmt::format("cannot read {} from {}", describe_raft_group(raft_group), route.destination));
    }
    if (response->page().pairs().empty()) break;
    is_last = response->is_last();
    request.set_begin_key(response->page().pairs().rbegin()->key() + '\0');
    DCFS_CO_RETURN_IF_ERROR(co_await visitor(std::move(*response->mutable_page())));
  }
  co_return Status();
}

Task<> RemoteExport::close() const {
  proto::CloseStateExport::Request request;
  request.set_raft_group_id(raft_group);
  request.set_export_id(id);
  std::ignore = co_await call_on_route<proto::CloseStateExport>(*endpoint, route, request, timeouts::kPeerCallTimeout);
}

Task<Result<RemoteExport>> open_export(RpcEndpoint& endpoint, Route route, RaftGroupId raft_group,
                                       proto::OpenStateExport::Kind kind) {
  proto::OpenStateExport::Request request;
  request.set_raft_group_id(raft_group);
  request.set_kind(kind);
  const Duration timeout =
      kind == proto::OpenStateExport::LEADER ? timeouts::kPeerCallTimeout : timeouts::kRecoveryStepTimeout;
  const auto response = co_await call_on_route<proto::OpenStateExport>(endpoint, route, request, timeout);
  DCFS_CO_RETURN_IF_ERROR(response.get_status().add_context(describe_raft_group(raft_group)));
  co_return RemoteExport{&endpoint, std::move(route), raft_group, response->export_id(), response->position()};
}

Task<Status> read_survivor(RpcEndpoint& endpoint, Address address, RaftGroupId raft_group, PageVisitor visitor) {
  DCFS_CO_ASSIGN_OR_RETURN(const RemoteExport survivor,
                           co_await open_export(endpoint, {address}, raft_group, proto::OpenStateExport::SURVIVOR));
  const Status status = co_await survivor.visit_pages(std::move(visitor));
  co_await survivor.close();
  co_return status;
}

Task<Result<std::vector<RemoteExport>>> open_consistent_exports(
    ClusterClient& cluster, std::function<Task<Status>(const std::vector<RemoteExport>&)> accept) {
  for (int attempt_count = 1;; ++attempt_count) {
    DCFS_CO_ASSIGN_OR_RETURN(const std::vector<Route> leaders, co_await find_leaders(cluster));
    std::vector<RemoteExport> exports;
    Status status = co_await try_consistent_exports(cluster.get_endpoint(), leaders, exports);
    if (status.is_ok() && accept) status = co_await accept(exports);
    if (status.is_ok()) co_return exports;
    co_await close_exports(exports);
    if (status.get_code() == ErrorCode::kPermissionDenied || attempt_count == kMaxAttemptCount) co_return status;
    co_await sleep_for(timeouts::kRetryDelay);
  }
}

Task<> keep_exports_open(const std::vector<RemoteExport>& exports) {
  while (true) {
    co_await sleep_for(timeouts::kExportRenewalInterval);
    for (const RemoteExport& source : exports) std::ignore = co_await source.visit_pages(nullptr, "", "");
  }
}

Task<> close_exports(const std::vector<RemoteExport>& exports) {
  TaskScope calls;
  for (const RemoteExport& source : exports) calls.spawn(source.close());
  co_await calls.join();
}

}  // namespace dcfs::recovery
