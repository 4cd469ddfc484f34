#include "support/modelled_server.h"

#include "proto/monitoring.pb.h"

namespace dcfs {
namespace {

constexpr uint64_t kIncarnation = 1;
constexpr uint64_t kDriveCapacity = 4096 * kGiB;
// One piece stands for many, and does not fit on the drive of a real server.
constexpr StripeLayout kLayout{.data_count = 8, .parity_count = 2, .group_width = 10, .piece_size = 128 * kMiB};
constexpr Duration kChangeInterval = 100ms;

}  // namespace

ModelledServer::ModelledServer(std::unique_ptr<Transport> transport, const Options& options)
    : options_(options),
      transport_(std::move(transport)),
      cluster_(endpoint_, options.seeds, ClusterClient::MapSource::kManager),
      tables_(options.drive_count),
      reporter_(cluster_, options.id, [this] { return drives_; }) {
  for (uint32_t index = 0; index < options.drive_count; ++index)
    drives_.push_back({0, get_format_id(index), &tables_[index]});
  using StartGroupTasks = proto::StartGroupTasks;
  service_.add_method<StartGroupTasks>(
      Role::kServer, [this](StartGroupTasks::Request request, CallContext&) -> Task<Result<StartGroupTasks::Response>> {
        for (const proto::GroupTask& task : request.tasks()) tasks_[task.group_id()] = task;
        task_added_.notify_all();
        co_return StartGroupTasks::Response();
      });
  if (const Status status = endpoint_.listen(options.address); !status.is_ok()) fail_check(status.to_string());
  scope_.spawn(send_heartbeats());
  scope_.spawn(change_slots());
  scope_.spawn(run_tasks());
}

void ModelledServer::fill_slots() {
  std::vector<std::optional<uint32_t>> indexes(get_map().get_drives().get_records().size() + 1);
  for (const auto& [id, drive] : get_map().get_drives().get_records()) {
    if (drive.server_id() != options_.id) continue;
    indexes[id] = drive.index();
    drives_[drive.index()].id = id;
  }
  get_map().get_groups().visit_changes(0, [&](const proto::GroupRecord& group) {
    for (uint32_t slot = 0; group.drive_ids_size() == kLayout.group_width && slot < kLayout.group_width; ++slot) {
      if (const auto index = indexes[group.drive_ids(slot)]) slots_.push_back({*index, {group.id(), slot}});
    }
    return true;
  });
  for (const auto& [index, slot] : slots_) add_piece(index, slot);
}

uint64_t ModelledServer::count_pieces(DriveId drive, SlotKey slot) const {
  const proto::SlotUsage usage = tables_[get_map().get_drives().find(drive)->index()].get_usage(slot);
  return usage.classes().empty() ? 0 : usage.classes(0).piece_count();
}

void ModelledServer::add_piece(uint32_t drive_index, SlotKey slot) {
  tables_[drive_index].add_piece({slot, get_random()()}, kLayout);
}

Task<> ModelledServer::send_heartbeats() {
  proto::Heartbeat::Request request;
  request.mutable_server()->set_id(options_.id);
  request.mutable_server()->set_address(options_.address);
  request.mutable_server()->set_data_address(options_.address);
  request.set_max_feature_level(kMaxFeatureLevel.number);
  request.set_incarnation(kIncarnation);
  request.set_metadata_disk_fault("a modelled server has no metadata disk");
  for (uint32_t index = 0; index < options_.drive_count; ++index) {
    proto::DriveReport& drive = *request.add_drives();
    drive.set_index(index);
    drive.set_path(fmt::format("/dev/nvme{}n1", index));
    drive.set_format_id(get_format_id(index));
    drive.set_capacity_bytes(kDriveCapacity);
    drive.set_used_bytes(kDriveCapacity / 2);
    drive.mutable_read_bytes()->Resize(kTrafficClassCount, kDriveCapacity);
    drive.mutable_written_bytes()->Resize(kTrafficClassCount, kDriveCapacity);
  }
  while (true) {
    const Duration interval = get_heartbeat_interval(get_map().get_settings());
    const TimePoint next_time = get_time() + interval;
    request.set_sequence(request.sequence() + 1);
    const auto response = co_await cluster_.call_leader<proto::Heartbeat>(kManagerRaftGroup, request, 2 * interval);
    request.set_unanswered_count(response.is_ok() ? 0 : request.unanswered_count() + 1);
    if (response.is_ok()) {
      request.set_report_id(response->report_id());
      reporter_.observe_heartbeat(*response);
    }
    co_await sleep_until(next_time);
  }
}

Task<> ModelledServer::change_slots() {
  for (TimePoint time = get_time();; co_await sleep_until(time += kChangeInterval)) {
    for (uint64_t count = changes_per_second_ / (1s / kChangeInterval); count > 0; --count) {
      const auto& [index, slot] = slots_[get_random()() % slots_.size()];
      add_piece(index, slot);
    }
  }
}

Task<> ModelledServer::run_tasks() {
  while (true) {
    while (tasks_.empty()) co_await task_added_.wait();
    const proto::GroupTask task = std::move(tasks_.extract(tasks_.begin()).mapped());
    proto::GroupRecord group;
    if (get_map().get_groups().load(task.group_id(), group) && group.version() > task.group_version()) continue;
    // From 50% to 150%, so that the results of the servers do not arrive together.
    if (!slots_.empty()) co_await sleep_for(options_.task_duration * (50 + get_random()() % 101) / 100);
    proto::ReportGroupTasks::Request request;
    proto::GroupTaskResult& result = *request.add_results();
    result.set_group_id(task.group_id());
    result.set_group_version(task.group_version());
    result.set_task_id(task.task_id());
    for (const proto::SlotAssignment& destination : task.destinations()) {
      const auto drive = std::ranges::find(drives_, destination.drive_id(), &storage::SlotReporter::Drive::id);
      const SlotKey slot{task.group_id(), destination.slot()};
      if (drive != drives_.end() && !slots_.empty()) add_piece(drive - drives_.begin(), slot);
      *result.add_usage() = drive == drives_.end() ? proto::SlotUsage() : drive->usage->get_usage(slot);
      result.add_destination_incarnations(kIncarnation);
    }
    std::ignore = co_await cluster_.call_leader<proto::ReportGroupTasks>(kManagerRaftGroup, request, 1min);
  }
}

Task<> drain_real_drives(ClusterClient& administrator, uint32_t real_server_count) {
  proto::SetServiceMode::Request request;
  request.set_drive_index(0);
  request.set_mode(proto::DRAINING);
  for (ServerId id = 0; id < real_server_count; ++id) {
    request.set_server_id(id);
    while (!(co_await administrator.call_leader<proto::SetServiceMode>(kManagerRaftGroup, request, 1min)).is_ok())
      co_await sleep_for(100ms);
  }
}

Task<> run_modelled_client(std::unique_ptr<Transport> transport, Address leader) {
  RpcEndpoint endpoint(*transport);
  proto::AcquireSpaceCredit::Request credit;
  credit.set_client_id(get_random()());
  credit.set_held_bytes(kGiB);
  credit.set_requested_bytes(256 * kMiB);
  credit.set_stored_bytes(256 * kMiB);
  proto::ReportClientStatistics::Request report;
  report.mutable_statistics()->mutable_reads()->mutable_latency_counts()->Resize(16, 100);
  report.mutable_statistics()->mutable_writes()->mutable_latency_counts()->Resize(16, 100);
  TimePoint report_time = TimePoint::min();
  for (TimePoint time = get_time() + get_random()() % 10'000 * 1ms;; time += 1s) {
    co_await sleep_until(time);
    std::ignore = co_await endpoint.call<proto::AcquireSpaceCredit>(leader, credit);
    if (get_time() < report_time) continue;
    const auto response = co_await endpoint.call<proto::ReportClientStatistics>(leader, report);
    if (response.is_ok()) report_time = get_time() + Duration(response->delay_us() * 1us);
  }
}

}  // namespace dcfs
