#include "simulation/storage/fake_control_plane.h"

namespace dcfs::storage {
namespace {

template <typename Method>
void add_immediate_method(RpcService& service, auto function) {
  service.add_method<Method>(
      Role::kClient,
      [function](typename Method::Request request, CallContext&) -> Task<Result<typename Method::Response>> {
        co_return function(request);
      });
}

}  // namespace

FakeControlPlane::FakeControlPlane(Transport& transport, uint32_t server_count) {
  const Address leader_address = fmt::format("{}:7000", kHost);
  RpcService& leader = add_port(transport, leader_address);
  add_immediate_method<proto::GetRaftStatus>(leader, [](const auto&) {
    proto::GetRaftStatus::Response response;
    response.set_is_leader(true);
    response.set_term(1);
    return response;
  });
  add_immediate_method<proto::Heartbeat>(leader, [this](const auto& request) { return receive_heartbeat(request); });
  add_immediate_method<proto::ReportSlots>(leader, [this](const auto& request) { return receive_report(request); });
  add_immediate_method<proto::ResolveStripes>(leader, [this](const auto& request) { return resolve_stripes(request); });
  add_immediate_method<proto::ReportGroupTasks>(leader, [this](const auto& request) {
    for (const proto::GroupTaskResult& result : request.results()) results[result.group_id()] = result;
    return proto::ReportGroupTasks::Response();
  });
  for (ServerId server = 0; server <= server_count; ++server) {
    add_port(transport, get_map_address(server))
        .add_method<proto::WatchMap>(Role::kClient, [this, server](proto::WatchMap::Request request, CallContext&) {
          return watch_map(server, std::move(request));
        });
  }

  proto::MapDelta delta;
  for (const RaftGroupId id : {kManagerRaftGroup, get_raft_group_of_shard(0)}) {
    proto::RaftGroupRecord& record = *delta.add_raft_groups();
    record.set_id(id);
    record.set_leader_address(leader_address);
    record.add_members()->set_address(leader_address);
  }
  publish(std::move(delta));
}

void FakeControlPlane::publish(proto::MapDelta delta) {
  const uint64_t epoch = map_.get_epoch() + 1;
  delta.set_since_epoch(epoch - 1);
  delta.set_epoch(epoch);
  delta.set_latest_epoch(epoch);
  const auto set_epochs = [&](auto* records) {
    for (auto& record : *records) record.set_epoch(epoch);
  };
  set_epochs(delta.mutable_servers());
  set_epochs(delta.mutable_drives());
  set_epochs(delta.mutable_groups());
  set_epochs(delta.mutable_raft_groups());
  set_epochs(delta.mutable_settings());
  map_.apply(delta);
  map_changed_.notify_all();
}

RpcService& FakeControlPlane::add_port(Transport& transport, const Address& address) {
  Port& port = *ports_.emplace_back(std::make_unique<Port>(transport));
  DCFS_CHECK(port.endpoint.listen(address).is_ok());
  return port.service;
}

Task<Result<proto::WatchMap::Response>> FakeControlPlane::watch_map(ServerId server, proto::WatchMap::Request request) {
  const TimePoint deadline = get_time() + std::chrono::milliseconds(request.wait_ms());
  const auto has_changes = [&] { return !frozen_maps.contains(server) && map_.get_epoch() > request.since_epoch(); };
  while (!has_changes() && co_await map_changed_.wait_until(deadline)) {
  }
  proto::WatchMap::Response response;
  if (has_changes()) {
    *response.mutable_delta() = map_.make_delta(request.since_epoch());
  } else {
    response.mutable_delta()->set_epoch(request.since_epoch());
  }
  co_return response;
}

Result<proto::Heartbeat::Response> FakeControlPlane::receive_heartbeat(const proto::Heartbeat::Request& request) {
  if (!answers_heartbeats) return Status(ErrorCode::kUnavailable, "heartbeats are disabled");
  const ServerId server = request.server().id();
  last_heartbeats[server] = request;
  proto::MapDelta delta;
  if (map_.get_servers().find(server) == nullptr) *delta.add_servers() = request.server();
  for (const proto::DriveReport& report : request.drives()) {
    if (report.format_id() != 0 && known_format_ids_.insert(report.format_id()).second) {
      proto::DriveRecord& record = *delta.add_drives();
      record.set_id(known_format_ids_.size());
      record.set_server_id(server);
      record.set_index(report.index());
      record.set_format_id(report.format_id());
    }
  }
  if (!delta.servers().empty() || !delta.drives().empty()) publish(std::move(delta));

  proto::Heartbeat::Response response;
  response.set_map_epoch(map_.get_epoch());
  response.set_report_id(report_id);
  for (const ServerId id : assistants[server]) response.add_assistant_server_ids(id);
  for (const uint64_t id : reformat_format_ids) response.add_reformat_format_ids(id);
  for (const uint32_t index : reformat_unreadable_indexes) response.add_reformat_unreadable_indexes(index);
  return response;
}

Result<proto::ReportSlots::Response> FakeControlPlane::receive_report(const proto::ReportSlots::Request& request) {
  if (!answers_heartbeats || request.report_id() != report_id) return Status(ErrorCode::kStaleVersion, "refused");
  last_reports[request.server_id()] = request;
  for (const auto& drive : request.drives()) {
    for (const auto& usage : drive.slots()) slot_usage[{request.server_id(), {usage.group_id(), usage.slot()}}] = usage;
  }
  proto::ReportSlots::Response response;
  if (!request.is_expedited()) response.set_delay_us(routine_report_delay / 1us);
  return response;
}

Result<proto::ResolveStripes::Response> FakeControlPlane::resolve_stripes(
    const proto::ResolveStripes::Request& request) {
  if (!answers_resolutions) return Status(ErrorCode::kUnavailable, "resolutions are disabled");
  proto::ResolveStripes::Response response;
  for (const StripeId stripe : request.stripe_ids()) {
    ++resolution_counts[stripe];
    if (request.close_ranges()) stripe_states.try_emplace(stripe, proto::ResolveStripes::GARBAGE);
    const auto position = stripe_states.find(stripe);
    response.add_stripe_states(position == stripe_states.end() ? proto::ResolveStripes::UNDECIDED : position->second);
  }
  return response;
}

}  // namespace dcfs::storage
