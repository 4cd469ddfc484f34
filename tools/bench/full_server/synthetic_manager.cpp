#include "bench/full_server/synthetic_manager.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "proto/metadata.pb.h"

namespace dcfs::bench::full_server {
namespace {

auto& add_record(auto* records, uint32_t id, uint64_t epoch) {
  auto& record = *records->Add();
  record.set_id(id);
  record.set_epoch(epoch);
  return record;
}

proto::GroupTask make_task(const proto::GroupRecord& group, uint64_t map_epoch) {
  proto::GroupTask task;
  task.set_group_id(group.id());
  task.set_group_version(group.version());
  task.set_task_id(group.id());
  task.set_map_epoch(map_epoch);
  *task.mutable_destinations() = group.task_destinations();
  for (uint32_t slot = 0; slot < kGroupWidth; ++slot) {
    if (slot == group.task_destinations(0).slot()) continue;
    proto::GroupTask::Source& source = *task.add_sources();
    source.set_slot(slot);
    source.set_drive_id(group.drive_ids(static_cast<int>(slot)));
    source.set_is_reconciled(true);
  }
  task.set_required_inventory_count(kLayout.data_count);
  task.set_traffic_class(static_cast<uint32_t>(TrafficClass::kGentleRebuild));
  return task;
}

}  // namespace

template <typename Method>
void SyntheticManager::add_method(auto fill_response) {
  service_.add_method<Method>(
      Role::kServer, [=](typename Method::Request request, CallContext&) -> Task<Result<typename Method::Response>> {
        typename Method::Response response;
        fill_response(request, response);
        co_return response;
      });
}

template <typename Method>
Task<Result<typename Method::Response>> SyntheticManager::watch_map(typename Method::Request request,
                                                                    CallContext& /*context*/) {
  if (map_.get_epoch() <= request.since_epoch()) co_await map_changed_.wait_until(get_time() + request.wait_ms() * 1ms);
  typename Method::Response response;
  *response.mutable_delta() = map_.make_delta(request.since_epoch());
  co_return response;
}

SyntheticManager::SyntheticManager(const Scenario& scenario)
    : scenario_(scenario),
      random_(scenario.options.seed),
      transport_(create_tcp_transport(scenario.credential, !scenario.options.is_network_trusted)),
      endpoint_(*transport_),
      service_(endpoint_) {
  proto::MapDelta delta;
  delta.set_epoch(1);
  for (const RaftGroupId id : {kManagerRaftGroup, get_raft_group_of_shard(0)}) {
    add_record(delta.mutable_raft_groups(), id, delta.epoch()).set_leader_address(scenario_.get_manager_address());
  }
  map_.apply(delta);
  service_.add_method<proto::WatchMap>(Role::kServer,
                                       std::bind_front(&SyntheticManager::watch_map<proto::WatchMap>, this));
  service_.add_method<proto::WatchManagerMap>(
      Role::kServer, std::bind_front(&SyntheticManager::watch_map<proto::WatchManagerMap>, this));
  add_method<proto::GetRaftStatus>([this](const auto&, auto& response) {
    response.set_term(kLeaderTerm);
    response.set_is_leader(true);
    response.set_leader_address(scenario_.get_manager_address());
  });
  add_method<proto::Heartbeat>([this](const auto& request, auto& response) {
    record_heartbeat(request);
    response.set_map_epoch(map_.get_epoch());
    response.set_report_id(1);
  });
  add_method<proto::ReportSlots>([this](const auto&, auto& response) {
    response.set_delay_us(get_heartbeat_interval(map_.get_settings()) / 1us);
  });
  add_method<proto::ReportGroupTasks>([this](const auto& request, auto&) {
    for (const proto::GroupTaskResult& result : request.results()) {
      if (const auto task = tasks_.find(result.group_id()); task != tasks_.end()) task->second.result.set(result);
    }
  });
  add_method<proto::ResolveStripes>([](const auto& request, auto& response) {
    response.set_term(kLeaderTerm);
    response.mutable_stripe_states()->Resize(request.stripe_ids_size(), proto::ResolveStripes::REFERENCED);
  });
}

void SyntheticManager::start_rebuild() {
  for (uint32_t index = 0; index < kTasksPerDrive * scenario_.options.drive_count; ++index) {
    scope_.spawn(
        [this, drive = scenario_.get_drive_id(kRealServer, index % scenario_.options.drive_count)]() -> Task<> {
          while (!scenario_.run.is_aborted()) scenario_.run.record(co_await run_task(drive));
        });
  }
}

Task<Result<uint64_t>> SyntheticManager::wait_for_heartbeat() {
  if (!co_await heartbeat_received_.wait_until(get_deadline(kCallTimeout))) {
    co_return make_error(ErrorCode::kTimeout, "the server sent no heartbeat for {}", format_duration(kCallTimeout));
  }
  co_return rebuilt_stripe_count_* uint64_t{kLayout.piece_size};
}

void SyntheticManager::record_heartbeat(const proto::Heartbeat::Request& heartbeat) {
  if (map_.get_servers().find(kRealServer) == nullptr) publish_cluster(heartbeat);
  for (const auto& task : heartbeat.started_tasks()) record_progress(task.group_id(), task.completed_stripe_count());
  heartbeat_received_.notify_all();
}

void SyntheticManager::record_progress(GroupId group, uint64_t completed_stripe_count) {
  const auto task = tasks_.find(group);
  if (task == tasks_.end() || completed_stripe_count <= task->second.completed_stripe_count) return;
  rebuilt_stripe_count_ += completed_stripe_count - task->second.completed_stripe_count;
  task->second.completed_stripe_count = completed_stripe_count;
}

void SyntheticManager::publish_cluster(const proto::Heartbeat::Request& heartbeat) {
  proto::MapDelta delta;
  delta.set_epoch(map_.get_epoch() + 1);
  for (ServerId id = 0; id < scenario_.options.server_count; ++id) {
    proto::ServerRecord& server = add_record(delta.mutable_servers(), id, delta.epoch());
    server.set_address(scenario_.get_control_address(id));
    server.set_data_address(scenario_.get_data_address(id));
    server.set_state(id == scenario_.get_lost_server() ? proto::OUT : proto::UP);
    for (const proto::DriveReport& report : heartbeat.drives()) {
      proto::DriveRecord& drive =
          add_record(delta.mutable_drives(), scenario_.get_drive_id(id, report.index()), delta.epoch());
      drive.set_server_id(id);
      drive.set_index(report.index());
      drive.set_format_id(report.format_id());
      drive.set_capacity_bytes(report.capacity_bytes());
      drive.set_state(server.state());
      drive.set_accepts_writes(true);
    }
  }
  map_.apply(delta);
  for (const DataKind kind : {DataKind::kDataset, DataKind::kCheckpoint}) {
    for (const Location& location : scenario_.list_locations(kind)) publish_group(make_group(location));
  }
}

void SyntheticManager::publish_group(proto::GroupRecord group) {
  proto::MapDelta delta;
  delta.set_epoch(map_.get_epoch() + 1);
  group.set_epoch(delta.epoch());
  *delta.add_groups() = std::move(group);
  map_.apply(delta);
  map_changed_.notify_all();
}

proto::GroupRecord SyntheticManager::make_group(const Location& location) {
  std::vector<ServerId> servers(scenario_.get_lost_server() - 1);
  std::iota(servers.begin(), servers.end(), kRealServer + 1);
  std::ranges::shuffle(servers, random_);
  proto::GroupRecord group;
  group.set_id(location.group);
  group.set_version(1);
  group.set_parity_count(kLayout.parity_count);
  for (uint32_t slot = 0; slot < kGroupWidth; ++slot) {
    const DriveId other_drive = scenario_.get_drive_id(servers[slot], random_() % scenario_.options.drive_count);
    group.add_drive_ids(slot == location.slot ? location.drive : other_drive);
  }
  return group;
}

Task<> SyntheticManager::wait_for_start_time() {
  const FullServerOptions& options = scenario_.options;
  if (options.rebuild_rate == 0) co_return;
  const std::chrono::duration<double> interval(1.0 * options.stripes_per_task * kLayout.piece_size /
                                               options.rebuild_rate);
  const TimePoint start_time = std::max(next_start_time_, get_time());
  next_start_time_ = start_time + std::chrono::ceil<Duration>(interval);
  co_await sleep_until(start_time);
}

Task<Status> SyntheticManager::run_task(DriveId destination) {
  co_await wait_for_start_time();
  const uint32_t stripe_count = scenario_.options.stripes_per_task;
  const auto id = static_cast<GroupId>(map_.get_groups().get_group_count() + 1);
  const auto slot = static_cast<uint32_t>(random_() % kGroupWidth);
  proto::GroupRecord group = make_group({scenario_.get_drive_id(scenario_.get_lost_server(), 0), id, slot});
  proto::SlotAssignment& assignment = *group.add_task_destinations();
  assignment.set_slot(slot);
  assignment.set_drive_id(destination);
  publish_group(group);

  const Future<proto::GroupTaskResult> pending_result = tasks_[id].result;
  proto::StartGroupTasks::Request request;
  *request.add_tasks() = make_task(group, map_.get_epoch());
  DCFS_CO_RETURN_IF_ERROR(co_await endpoint_.call<proto::StartGroupTasks>(scenario_.get_data_address(kRealServer),
                                                                          std::move(request), {kCallTimeout}));
  const proto::GroupTaskResult result = co_await pending_result.wait();
  const uint64_t expected_bytes = uint64_t{stripe_count} * kLayout.piece_size;
  if (!result.failure().empty() || result.reconstructed_bytes() != expected_bytes) {
    co_return make_error(ErrorCode::kIoError, "the task for group {} rebuilt {} of {} bytes: {}", id,
                         result.reconstructed_bytes(), expected_bytes, result.failure());
  }
  record_progress(id, stripe_count);
  tasks_.erase(id);

  group.set_version(group.version() + 1);
  group.set_drive_ids(static_cast<int>(slot), destination);
  group.clear_task_destinations();
  publish_group(std::move(group));
  DCFS_CO_RETURN_IF_ERROR(co_await scenario_.read_and_verify(endpoint_, {destination, id, slot},
                                                             1 + random_() % stripe_count, {0, kLayout.piece_size},
                                                             TrafficClass::kGentleRebuild));
  ++verified_task_count_;
  co_return co_await scenario_.delete_stripes(endpoint_, id, stripe_count);
}

}  // namespace dcfs::bench::full_server
