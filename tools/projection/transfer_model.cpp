#include "projection/transfer_model.h"

#include <algorithm>
#include <numeric>

namespace dcfs::projection {
namespace {

constexpr size_t kRunningTasksPerWorker = 64;
// The repair of one piece of an 8+2 Clay stripe reads half of each of the others.
constexpr int kClaySourceCount = 9;
constexpr float kClayReadFraction = 0.5;
constexpr double kNanosecondsPerSecond = 1e9;
// Of a longer step, the manager runs only through the end.
constexpr Duration kMaxManagerRunTime = 1s;

bool is_urgent(const proto::GroupTask& task) {
  return task.traffic_class() == static_cast<uint32_t>(TrafficClass::kUrgentRebuild);
}

}  // namespace

TransferModel::TransferModel(manager::ModelCluster& cluster, TransferCosts costs)
    : cluster_(cluster), costs_(costs), drive_bytes_(cluster.get_state().get_drive_count() + 1) {}

void TransferModel::advance(Duration duration, const Bandwidths& spare) {
  std::vector<double> capacities(drive_bytes_.size(), spare.drive);
  capacities[kManagerResource] = spare.manager_cores * kNanosecondsPerSecond;
  for (size_t count = cluster_.get_state().get_servers().size(); count > 0; --count) {
    capacities.insert(capacities.end(), {spare.network_out, spare.network_in, spare.cores * kNanosecondsPerSecond});
  }
  const std::vector<GroupId> groups = select_running_tasks();
  std::vector<const Route*> routes;
  routes.reserve(groups.size());
  for (const GroupId group : groups) routes.push_back(&ensure_flow(group).route);
  const std::vector<double> rates = compute_fair_rates(routes, std::move(capacities));

  for (size_t index = 0; index < groups.size(); ++index) {
    Flow& flow = flows_.at(groups[index]);
    const double bytes = std::min(flow.remaining_bytes, rates[index] * to_seconds(duration));
    for (const auto [resource, amount] : flow.route) {
      if (resource != kManagerResource && resource < drive_bytes_.size()) drive_bytes_[resource] += bytes * amount;
    }
    flow.remaining_bytes -= bytes;
    if (flow.remaining_bytes <= 0) cluster_.finish_task(groups[index]);
  }
  report_progress(groups);
  if (duration > kMaxManagerRunTime) cluster_.stall_for(duration - kMaxManagerRunTime);
  cluster_.run_for(std::min(duration, kMaxManagerRunTime));
}

void TransferModel::report_progress(const std::vector<GroupId>& groups) {
  for (const auto& [id, server] : cluster_.get_state().get_servers())
    cluster_.get_server(id).heartbeat.clear_started_tasks();
  for (const GroupId group : groups) {
    const Flow& flow = flows_.at(group);
    proto::TaskProgress& progress =
        *cluster_.get_server(cluster_.get_tasks().at(group).worker).heartbeat.add_started_tasks();
    progress.set_group_id(group);
    progress.set_task_id(flow.task_id);
    progress.set_stripe_count(cluster_.get_stripe_count(group));
    progress.set_completed_stripe_count(progress.stripe_count() -
                                        static_cast<uint64_t>(flow.remaining_bytes / manager::kModelPieceSize));
  }
}

std::vector<GroupId> TransferModel::select_running_tasks() const {
  const auto& tasks = cluster_.get_tasks();
  const bool has_urgent = std::ranges::any_of(tasks, [](const auto& entry) { return is_urgent(entry.second.task); });
  std::map<ServerId, std::vector<std::pair<uint64_t, GroupId>>> queues;
  for (const auto& [group, sent] : tasks) {
    if (is_urgent(sent.task) == has_urgent) queues[sent.worker].emplace_back(sent.priority, group);
  }
  std::vector<GroupId> groups;
  for (auto& [worker, queue] : queues) {
    std::ranges::sort(queue, std::greater{});
    queue.resize(std::min(queue.size(), kRunningTasksPerWorker));
    for (const auto& [priority, group] : queue) groups.push_back(group);
  }
  return groups;
}

TransferModel::Flow& TransferModel::ensure_flow(GroupId group) {
  const manager::ModelCluster::SentTask& sent = cluster_.get_tasks().at(group);
  Flow& flow = flows_[group];
  if (flow.task_id == sent.task.task_id()) return flow;
  const auto slot_bytes = static_cast<double>(cluster_.get_stripe_count(group) * manager::kModelPieceSize);
  flow = {sent.task.task_id(), make_route(sent, slot_bytes), slot_bytes};
  return flow;
}

Route TransferModel::make_route(const manager::ModelCluster::SentTask& sent, double slot_bytes) const {
  Route route;
  if (slot_bytes > 0)
    route.push_back({kManagerResource, static_cast<float>(costs_.task * kNanosecondsPerSecond / slot_bytes)});
  const auto add_transfer = [&](DriveId drive, bool is_read, float amount) {
    route.push_back({drive, amount});
    const ServerId server = cluster_.get_state().get_drive(drive).record->server_id();
    const auto add_cpu_time = [&](ServerId id, double seconds_per_byte) {
      route.push_back({get_cores(id), static_cast<float>(amount * seconds_per_byte * kNanosecondsPerSecond)});
    };
    add_cpu_time(server, is_read ? costs_.read : costs_.store);
    if (is_read) add_cpu_time(sent.worker, costs_.decode);
    if (server == sent.worker) return;
    route.push_back({get_network_out(is_read ? server : sent.worker), amount});
    route.push_back({get_network_in(is_read ? sent.worker : server), amount});
  };
  const auto& sources = sent.task.sources();
  const bool is_copy = std::ranges::all_of(sent.task.destinations(), [&](const proto::SlotAssignment& destination) {
    return std::ranges::count(sources, destination.slot(), &proto::GroupTask::Source::slot) > 0;
  });
  const bool is_clay_repair = cluster_.get_state().get_settings().uses_clay_codec && !is_copy &&
                              sources.size() >= kClaySourceCount && sent.task.destinations_size() == 1;
  for (const proto::GroupTask::Source& source : sources) {
    const bool is_copied =
        std::ranges::count(sent.task.destinations(), source.slot(), &proto::SlotAssignment::slot) > 0;
    if (is_clay_repair) {
      add_transfer(source.drive_id(), true, kClayReadFraction * kClaySourceCount / static_cast<float>(sources.size()));
    } else if (is_copy ? is_copied : !source.is_spare()) {
      add_transfer(source.drive_id(), true, 1);
    }
  }
  for (const proto::SlotAssignment& destination : sent.task.destinations())
    add_transfer(destination.drive_id(), false, 1);
  return route;
}

double TransferModel::get_drive_imbalance() const {
  const auto active_count = std::ranges::count_if(drive_bytes_, [](double bytes) { return bytes > 0; });
  if (active_count == 0) return 1;
  return std::ranges::max(drive_bytes_) * active_count / std::accumulate(drive_bytes_.begin(), drive_bytes_.end(), 0.0);
}

}  // namespace dcfs::projection
