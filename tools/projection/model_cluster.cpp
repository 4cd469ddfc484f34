#include "projection/model_cluster.h"

#include <ctime>

namespace dcfs::manager {
namespace {

constexpr Duration kStepDuration = 100ms;

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

ModelCluster::ModelCluster(const Options& options) : options_(options) {
  fail_over(true);
  while (servers_.size() < options.server_count) add_server();
  set_setting("rebuild.grace_period", "10s");
  for (const auto& [key, value] : options.settings) set_setting(key, value);
  run_for(1s);
  process_.run_function([&] { commit([](StateUpdate& update) { update.edit_cluster().set_is_initialized(true); }); });
  run_for(1s);
}

ModelCluster::~ModelCluster() = default;

void ModelCluster::run_for(Duration duration) {
  for (Duration elapsed = 0s; elapsed < duration; elapsed += kStepDuration) {
    simulator_.run_for(kStepDuration);
    const uint64_t steps_per_heartbeat =
        std::max<uint64_t>(1, get_heartbeat_interval(state_->get_settings()) / kStepDuration);
    if (++step_count_ % steps_per_heartbeat == 0) {
      for (Server& server : servers_) send_server_heartbeat(server);
    }
    process_.run_function([&] {
      for (const auto& [group, sent] : tasks_) {
        if (!finishes_tasks_) break;
        const Server& worker = servers_[sent.worker];
        if (worker.finishes_tasks && !worker.is_silent) controller_->observe_result(make_result(sent.task));
      }
      // Every modelled stripe is as wide as its group, so reports cover it.
      for (const GroupAudit& audit : controller_->get_monitor().list_audits(SIZE_MAX))
        controller_->observe_audit(audit);
      for (const auto& [group, count] : controller_->get_monitor().get_missing_stripe_counts())
        controller_->observe_missing_stripes(group, 0);
      run_controller();
    });
    // Servers answer a loss as soon as their maps show it.
    if (controller_->get_reports().are_losses_reported()) continue;
    for (const Server& server : servers_) send_slot_report(server);
    process_.run_function([&] { run_controller(); });
  }
}

void ModelCluster::fail_over(bool reloads_state) {
  process_.run_function([&] {
    controller_.reset();
    tasks_.clear();
    if (reloads_state) state_ = std::make_unique<ManagerState>(store_);
    measure_call([&] { controller_ = std::make_unique<Controller>(*state_, static_cast<TaskSink&>(*this)); });
  });
}

void ModelCluster::set_setting(const std::string& key, const std::string& value) {
  process_.run_function([&] { commit([&](StateUpdate& update) { update.put_setting(key, value); }); });
}

ServerId ModelCluster::add_server(uint64_t drive_capacity) {
  const ServerId id = servers_.size();
  proto::Heartbeat::Request& heartbeat = servers_.emplace_back().heartbeat;
  heartbeat.set_incarnation(1);
  heartbeat.set_max_feature_level(kMaxFeatureLevel.number);
  heartbeat.mutable_server()->set_id(id);
  heartbeat.mutable_server()->set_address(fmt::format("server-{}:1", id));
  heartbeat.mutable_server()->set_data_address(fmt::format("server-{}:2", id));
  if (options_.rack_count > 0) heartbeat.mutable_server()->set_rack(id % options_.rack_count);
  if (options_.placement_rack_count > 0)
    heartbeat.mutable_server()->set_placement_rack(id % options_.placement_rack_count);
  for (uint32_t index = 0; index < options_.drives_per_server; ++index) {
    proto::DriveReport& drive = *heartbeat.add_drives();
    drive.set_index(index);
    drive.set_format_id(uint64_t{id + 1} << 32 | index);
    drive.set_capacity_bytes(drive_capacity != 0 ? drive_capacity : options_.drive_capacity);
  }
  return id;
}

void ModelCluster::restart_server(ServerId id) {
  Server& server = get_server(id);
  server.heartbeat.set_incarnation(server.heartbeat.incarnation() + 1);
  server.is_silent = false;
}

void ModelCluster::store_stripes(const std::function<uint64_t(GroupId)>& get_stripe_count) {
  stripe_counts_.resize(state_->get_group_count() + 1);
  for (GroupId group = 1; group <= state_->get_group_count(); ++group) stripe_counts_[group] = get_stripe_count(group);
  for (const auto& [id, server] : state_->get_servers()) mark_all_slots_changed(id);
  run_for(1s);
}

void ModelCluster::mark_slot_changed(DriveId drive, GroupId group, uint32_t slot) {
  changed_slots_[state_->get_drive(drive).record->server_id()].push_back({drive, group, slot});
}

void ModelCluster::mark_all_slots_changed(ServerId id) {
  for (const DriveId drive : state_->find_server(id)->drives) {
    for (const GroupId group : state_->get_drive(drive).groups) {
      const auto& members = state_->get_group(group).record->drive_ids();
      const auto member = std::ranges::find(members, drive);
      if (member != members.end()) mark_slot_changed(drive, group, member - members.begin());
    }
  }
}

proto::SlotUsage ModelCluster::describe_slot(GroupId group, uint32_t slot) const {
  proto::SlotUsage usage;
  usage.set_group_id(group);
  usage.set_slot(slot);
  const uint64_t stripe_count = get_stripe_count(group);
  if (stripe_count == 0) return usage;
  proto::StripeClassUsage& entry = *usage.add_classes();
  entry.set_slot_mask(get_all_slots(state_->get_group(group).record->drive_ids_size()));
  entry.set_piece_count(stripe_count);
  entry.set_piece_bytes(stripe_count * kModelPieceSize);
  return usage;
}

void ModelCluster::report_usage(DriveId drive, const proto::SlotUsage& usage) {
  const proto::DriveRecord& record = *state_->get_drive(drive).record;
  proto::ReportSlots::Request report;
  proto::ReportSlots::Drive& entry = *report.add_drives();
  entry.set_format_id(record.format_id());
  *entry.add_slots() = usage;
  send_slot_report(get_server(record.server_id()), std::move(report));
}

void ModelCluster::send_slot_report(const Server& server, proto::ReportSlots::Request report) {
  if (server.is_silent || !server.sends_slot_reports) return;
  report.set_server_id(server.heartbeat.server().id());
  report.set_report_id(server.heartbeat.report_id());
  report.set_is_complete(true);
  report.set_exact_epoch(state_->get_map().get_epoch());
  DriveId last_drive = 0;
  for (const auto& [drive, group, slot] : std::exchange(changed_slots_[report.server_id()], {})) {
    const ManagerState::Drive& entry = state_->get_drive(drive);
    if (!entry.state.failure().empty()) continue;
    if (std::exchange(last_drive, drive) != drive) report.add_drives()->set_format_id(entry.record->format_id());
    *report.mutable_drives()->rbegin()->add_slots() = describe_slot(group, slot);
  }
  // A new leader refuses it, and then asks for all slots.
  process_.run_function([&] { measure_call([&] { std::ignore = controller_->observe_slots(report); }); });
}

Result<proto::Heartbeat::Response> ModelCluster::send_heartbeat(const proto::Heartbeat::Request& heartbeat) {
  std::optional<Result<proto::Heartbeat::Response>> response;
  process_.run_function([&] {
    const Result<bool> needs_commit = controller_->admit_heartbeat(heartbeat);
    if (needs_commit.is_ok() && *needs_commit)
      commit([&](StateUpdate& update) { controller_->plan_membership(update); });
    measure_call([&] {
      response = needs_commit.is_ok() ? controller_->answer_heartbeat(heartbeat) : needs_commit.get_status();
    });
  });
  return *response;
}

void ModelCluster::send_server_heartbeat(Server& server) {
  if (server.is_silent) return;
  const ServerId id = server.heartbeat.server().id();
  const proto::Heartbeat::Request heartbeat = server.heartbeat;
  const Result<proto::Heartbeat::Response> response = send_heartbeat(heartbeat);
  server.status = response.get_status();
  const bool is_answered = response.is_ok() && server.gets_replies;
  server.heartbeat.set_unanswered_count(is_answered ? 0 : heartbeat.unanswered_count() + 1);
  if (is_answered) {
    server.response = *response;
    server.heartbeat.set_report_id(response->report_id());
    if (response->report_id() != heartbeat.report_id()) mark_all_slots_changed(id);
  }
  send_slot_report(server);
}

proto::GroupTaskResult ModelCluster::make_result(const proto::GroupTask& task) const {
  proto::GroupTaskResult result;
  result.set_group_id(task.group_id());
  result.set_group_version(task.group_version());
  result.set_task_id(task.task_id());
  for (const proto::GroupTask::Source& source : task.sources()) result.add_inventoried_drive_ids(source.drive_id());
  for (const proto::SlotAssignment& destination : task.destinations()) {
    const proto::SlotUsage& usage = *result.add_usage() = describe_slot(task.group_id(), destination.slot());
    const ServerId server = state_->get_drive(destination.drive_id()).record->server_id();
    result.add_destination_incarnations(servers_[server].heartbeat.incarnation());
    const bool is_copy = std::ranges::count(task.sources(), destination.slot(), &proto::GroupTask::Source::slot) > 0;
    if (!is_copy && !usage.classes().empty()) {
      result.set_reconstructed_bytes(result.reconstructed_bytes() + usage.classes(0).piece_bytes());
    }
  }
  return result;
}

void ModelCluster::report_result(const proto::GroupTaskResult& result) {
  process_.run_function([&] {
    controller_->observe_result(result);
    run_controller();
  });
}

void ModelCluster::finish_task(GroupId group) {
  process_.run_function([&] { controller_->observe_result(make_result(tasks_.at(group).task)); });
}

size_t ModelCluster::count_memberships(ServerId id) const {
  size_t count = 0;
  for (const DriveId drive : state_->find_server(id)->drives) count += state_->get_drive(drive).groups.size();
  return count;
}

proto::GetClusterStatus::Response ModelCluster::get_status() {
  proto::GetClusterStatus::Response status;
  process_.run_function([&] {
    while (!controller_->assess_groups()) {
    }
    status = controller_->describe_cluster();
  });
  return status;
}

Result<proto::AcquireSpaceCredit::Response> ModelCluster::acquire_credit(uint64_t client, uint64_t held_bytes,
                                                                         uint64_t requested_bytes,
                                                                         uint64_t needed_bytes) {
  proto::AcquireSpaceCredit::Request request;
  request.set_client_id(client);
  request.set_held_bytes(held_bytes);
  request.set_requested_bytes(requested_bytes);
  request.set_needed_bytes(needed_bytes);
  std::optional<Result<proto::AcquireSpaceCredit::Response>> response;
  process_.run_function([&] { response = controller_->get_space().acquire_credit(request); });
  return *response;
}

void ModelCluster::put_task(ServerId worker, proto::GroupTask task, uint64_t priority) {
  // A task must be committed before it is sent.
  const ManagerState::Group& group = state_->get_group(task.group_id());
  DCFS_CHECK(group.has_task() && group.record->version() == task.group_version());
  const GroupId id = task.group_id();
  tasks_[id] = {worker, std::move(task), priority};
}

void ModelCluster::measure_call(const std::function<void()>& call) {
  const Duration start_time = get_thread_cpu_time();
  call();
  const Duration duration = get_thread_cpu_time() - start_time;
  cpu_usage_.total += duration;
  cpu_usage_.longest_call = std::max(cpu_usage_.longest_call, duration);
}

void ModelCluster::commit(const std::function<void(StateUpdate&)>& plan) {
  StateUpdate update(*state_);
  measure_call([&] {
    plan(update);
    if (!update.is_empty()) state_->apply(update.get_change(), store_);
  });
  for (const proto::GroupRecord& group : update.get_change().map().groups()) {
    if (get_stripe_count(group.id()) == 0) continue;
    for (int slot = 0; slot < group.drive_ids_size(); ++slot)
      mark_slot_changed(group.drive_ids(slot), group.id(), slot);
  }
}

void ModelCluster::run_controller() {
  do {
    commit([&](StateUpdate& update) { controller_->plan_membership(update); });
    commit([&](StateUpdate& update) { controller_->plan_groups(update); });
  } while (controller_->get_next_deadline() <= get_time());
}

}  // namespace dcfs::manager
