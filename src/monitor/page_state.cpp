#include "monitor/page_state.h"

#include <algorithm>

#include "admin/clients/client_report.h"
#include "admin/status/fault_list.h"

namespace dcfs::monitor {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kMaxEventCount = 20;
constexpr size_t kMaxRowCount = 10;

template <typename T>
Json convert_optional(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

Json convert_latency(std::optional<Duration> latency) { return latency ? Json(to_seconds(*latency)) : Json(); }

Json convert_sample(const Sample& sample) {
  return {{"time_ms", sample.wall_time / 1ms},
          {"one_piece_lost", sample.one_piece_lost_count},
          {"two_pieces_lost", sample.two_pieces_lost_count},
          {"unavailable", sample.unavailable_count},
          {"median_latency", convert_latency(sample.median_read_latency)},
          {"p99_latency", convert_latency(sample.p99_read_latency)},
          {"read_rate", sample.read_rate},
          {"write_rate", sample.write_rate},
          {"rebuild_rate", sample.rebuild_rate}};
}

Json convert_server(const proto::GetClusterStatus::Server& server, double fill_limit) {
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;
  int drive_count = 0;
  int up_drive_count = 0;
  for (const auto& drive : server.drives()) {
    if (drive.mode() == proto::REMOVED) continue;
    used_bytes += drive.used_bytes();
    capacity_bytes += drive.capacity_bytes();
    ++drive_count;
    if (drive.state() == proto::UP) ++up_drive_count;
  }
  const proto::ServerRecord& record = server.record();
  return {{"id", record.id()},
          {"address", record.address()},
          {"state", format_state(record.state())},
          {"mode", format_mode(record.mode())},
          {"drive_count", drive_count},
          {"up_drive_count", up_drive_count},
          {"used_bytes", used_bytes},
          {"usable_bytes", fill_limit * capacity_bytes}};
}

Json list_largest_volumes(const proto::ListVolumes::Response& list) {
  Json volumes = Json::array();
  for (const auto& volume : list.volumes()) {
    volumes.push_back({{"name", volume.record().id() == 0 ? "/" : volume.record().name()},
                       {"bytes", volume.usage().file_bytes()},
                       {"byte_limit", volume.record().settings().byte_limit()},
                       {"inodes", volume.usage().inode_count()},
                       {"inode_limit", volume.record().settings().inode_limit()}});
  }
  auto& rows = volumes.get_ref<Json::array_t&>();
  std::ranges::sort(rows, std::greater(), [](const Json& volume) { return volume.at("bytes").get<uint64_t>(); });
  rows.resize(std::min(rows.size(), kMaxRowCount));
  return volumes;
}

Json convert_observation(const Observation& observation) {
  const ClusterStatus& status = observation.status;
  Json servers = Json::array();
  for (const auto& server : status.servers()) {
    if (server.record().mode() != proto::REMOVED) servers.push_back(convert_server(server, status.fill_limit()));
  }
  Json faults = Json::array();
  for (const Fault& fault : list_faults(status)) {
    faults.push_back({{"description", fault.description}, {"is_notice", fault.severity == Severity::kNotice}});
  }
  Json events = Json::array();
  const auto& all_events = observation.events.events();
  std::for_each_n(all_events.rbegin(), std::min(all_events.size(), kMaxEventCount), [&events](const auto& event) {
    events.push_back({{"time_ms", Duration(event.wall_time_ns()) / 1ms}, {"description", event.description()}});
  });
  return {
      {"health", format_health(status)},
      {"explanation", explain_health(status)},
      {"faults", faults},
      {"stripe_count", status.stripe_count()},
      {"at_risk_count", status.one_piece_lost_count() + status.two_pieces_lost_count() + status.unavailable_count()},
      {"rebuild", describe_rebuild(status)},
      {"rebuild_progress", convert_optional(get_rebuild_progress(status))},
      {"is_metadata_fully_replicated", status.is_metadata_fully_replicated()},
      {"capacity", describe_capacity(status)},
      {"usable_bytes", status.usable_bytes()},
      {"available_bytes", status.available_bytes()},
      {"is_full", status.is_full()},
      {"backup", describe_backup(status)},
      {"busiest",
       convert_ranking_to_json(observation.busiest_clients, observation.volumes, LoadOrder::kShare, kMaxRowCount)},
      {"volumes", observation.has_volumes ? list_largest_volumes(observation.volumes) : Json()},
      {"servers", servers},
      {"events", events}};
}

}  // namespace

std::string format_page_state(const Poller& poller, Duration after_wall_time) {
  Json state = {{"samples", Json::array()}};
  for (const Sample& sample : poller.list_samples(after_wall_time)) state["samples"].push_back(convert_sample(sample));
  if (const auto observation = poller.get_observation(); observation.is_ok()) {
    state["cluster"] = convert_observation(**observation);
  } else {
    state["error"] = observation.get_status().get_message();
    state["is_quorum_lost"] = observation.get_code() == ErrorCode::kNotLeader;
  }
  return dump_json(state);
}

}  // namespace dcfs::monitor
