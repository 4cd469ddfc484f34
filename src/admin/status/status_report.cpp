#include "admin/status/status_report.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <cmath>
#include <map>

#include "admin/status/fault_list.h"
#include "admin/status/loss_report.h"
#include "admin/status/rebuild_bottleneck.h"
#include "admin/status/server_activity.h"
#include "cluster/map/cluster_map.h"
#include "cluster/recovery/backup_time.h"
#include "common/units.h"
#include "runtime/async/traffic_class.h"

namespace dcfs {
namespace {

using Json = nlohmann::ordered_json;

uint64_t sum_rebuild_classes(const google::protobuf::RepeatedField<uint64_t>& counters) {
  if (std::cmp_less(counters.size(), kTrafficClassCount)) return 0;
  return counters[static_cast<int>(TrafficClass::kUrgentRebuild)] +
         counters[static_cast<int>(TrafficClass::kGentleRebuild)];
}

std::string format_code(const proto::GetClusterStatus::Code& code) {
  return fmt::format("{}+{}", code.data_count(), code.parity_count());
}

Json convert_resource_load(const proto::ResourceLoad& load) {
  return {{"bandwidth", load.bandwidth()}, {"queue_delay_seconds", load.queue_delay_us() / 1e6}};
}

Json convert_rebuild_traffic(const proto::RebuildTraffic& traffic) {
  return {{"produced_bytes", traffic.produced_bytes()},
          {"received_bytes", traffic.received_bytes()},
          {"minimum_bytes", traffic.minimum_bytes()},
          {"omission_bytes", traffic.omission_bytes()},
          {"failure_bytes", traffic.failure_bytes()},
          {"abandoned_bytes", traffic.abandoned_bytes()},
          {"late_bytes", traffic.late_bytes()},
          {"checksum_bytes", traffic.checksum_bytes()},
          {"declined_reads", traffic.declined_read_count()}};
}

Json convert_server(const proto::GetClusterStatus::Server& server) {
  Json drives = Json::array();
  uint64_t used_bytes = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  for (const auto& drive : server.drives()) {
    drives.push_back({{"state", format_state(drive.state())},
                      {"index", drive.index()},
                      {"path", drive.path()},
                      {"mode", format_mode(drive.mode())},
                      {"groups", drive.group_count()},
                      {"corrupt_pieces", drive.corrupt_piece_count()},
                      {"scrubbing", drive.needs_scrub()},
                      {"slow", drive.is_slow()},
                      {"probation", drive.is_on_probation()},
                      {"raw_bytes", drive.capacity_bytes()},
                      {"used_raw_bytes", drive.used_bytes()},
                      {"rebuild_read_bytes", get_rebuild_read_bytes(drive)},
                      {"rebuild_write_bytes", get_rebuild_written_bytes(drive)}});
    if (!drive.failure().empty()) drives.back()["failure"] = drive.failure();
    used_bytes += drive.used_bytes();
    read_bytes += get_rebuild_read_bytes(drive);
    written_bytes += get_rebuild_written_bytes(drive);
  }
  return {{"id", server.record().id()},
          {"state", format_state(server.record().state())},
          {"mode", format_mode(server.record().mode())},
          {"address", server.record().address()},
          {"placement_rack", server.record().has_placement_rack() ? Json(server.record().placement_rack()) : Json()},
          {"version", server.record().version()},
          {"probation", server.is_on_probation()},
          {"metadata_disk_fault", server.metadata_disk_fault().empty() ? Json() : Json(server.metadata_disk_fault())},
          {"used_raw_bytes", used_bytes},
          {"rebuild_read_bytes", read_bytes},
          {"rebuild_write_bytes", written_bytes},
          {"activity", server.has_activity() ? convert_activity_to_json(server.activity()) : Json()},
          {"rebuild_traffic", convert_rebuild_traffic(server.rebuild_traffic())},
          {"link",
           {{"inbound", convert_resource_load(server.link().inbound())},
            {"outbound", convert_resource_load(server.link().outbound())}}},
          {"drives", drives}};
}

std::string format_codes(const ClusterStatus& status) {
  std::string text = format_code(status.current_code());
  for (const auto& code : status.stored_codes()) {
    if (format_code(code) == format_code(status.current_code())) continue;
    text += fmt::format("; {} stripes are stored at {}", code.stripe_count(), format_code(code));
  }
  return text;
}

uint64_t count_remaining_stripes(const ClusterStatus& status) {
  const uint64_t degraded_count = status.one_piece_lost_count() + status.two_pieces_lost_count();
  return degraded_count - std::min(degraded_count, status.rebuild_transferred_stripe_count());
}

std::string describe_bottleneck(const ClusterStatus& status) {
  constexpr size_t kMaxListedServerCount = 8;
  const auto [limited_by, servers] = find_rebuild_bottleneck(status);
  std::string text;
  if (limited_by) text = "; limited by " + boost::replace_all_copy(std::string(*limited_by), "_", " ");
  if (servers.empty()) return text;
  const size_t listed_count = std::min(servers.size(), kMaxListedServerCount);
  return fmt::format("{}; held up by server{} {}{}", text, servers.size() == 1 ? "" : "s",
                     fmt::join(servers.begin(), servers.begin() + listed_count, ", "),
                     listed_count < servers.size() ? fmt::format(" and {} more", servers.size() - listed_count) : "");
}

std::string format_progress_bar(const ClusterStatus& status) {
  constexpr int kBarWidth = 50;
  const std::optional<double> progress = get_rebuild_progress(status);
  if (!progress) return {};
  return fmt::format("          [{:-<{}}] {:.0f}%\n", std::string(*progress * kBarWidth, '#'), kBarWidth,
                     std::floor(*progress * 100));
}

std::string format_reserve(const ClusterStatus& status) {
  if (!status.has_rebuildable_loss_count()) return {};
  const uint32_t loss_count = status.rebuildable_loss_count();
  const std::string_view advice = status.health() == proto::GetClusterStatus::HEALTHY
                                      ? "; repair or add servers, or, if space is the limit, delete files"
                                      : "; repair or add servers";
  return fmt::format("Reserve   the data of {} more lost failure domain{} can be rebuilt{}\n", loss_count,
                     loss_count == 1 ? "" : "s", loss_count < status.current_code().parity_count() ? advice : "");
}

std::string_view explain_redundancy(const ClusterStatus& status) {
  if (status.is_counting_stripes() && status.health() != proto::GetClusterStatus::UNAVAILABLE) {
    return "the manager has yet to verify that all data can be read";
  }
  switch (status.health()) {
    case proto::GetClusterStatus::HEALTHY:
      return "all data and metadata are at full redundancy";
    case proto::GetClusterStatus::DEGRADED:
      return "everything is readable, and survives at least one more loss";
    case proto::GetClusterStatus::CRITICAL:
      return "everything is readable, but one more loss can destroy data";
    default:
      return "some data cannot be read; `dcfs fsck` names the files";
  }
}

// Servers and drives that are away take their free space with them, so a cluster can be full only until they return.
std::string_view advise_on_full_cluster(const ClusterStatus& status) {
  if (!status.is_full()) return "";
  return status.health() == proto::GetClusterStatus::HEALTHY
             ? "; the cluster is full: delete files or add servers"
             : "; the cluster is full: first repair the faults below, which can return space";
}

}  // namespace

std::string format_state(proto::Availability state) { return boost::to_lower_copy(proto::Availability_Name(state)); }

std::string format_mode(proto::ServiceMode mode) { return boost::to_lower_copy(proto::ServiceMode_Name(mode)); }

std::string format_health(const ClusterStatus& status) {
  return boost::to_lower_copy(proto::GetClusterStatus::Health_Name(status.health()));
}

std::string explain_health(const ClusterStatus& status) {
  return fmt::format("{}{}", explain_redundancy(status), advise_on_full_cluster(status));
}

std::string describe_capacity(const ClusterStatus& status) {
  std::string usage;
  if (status.usable_bytes() > 0) {
    // The two sizes are rounded separately, so they can differ by a byte in an empty cluster.
    const uint64_t used_bytes = align_down(status.usable_bytes() - status.available_bytes(), kBlockSize);
    usage = fmt::format("{}{:.0f}% used, {} of {} available; ", status.is_full() ? "full: " : "",
                        std::ceil(100.0 * used_bytes / status.usable_bytes()), format_size(status.available_bytes()),
                        format_size(status.usable_bytes()));
  }
  std::string pins;
  if (status.pinned_raw_bytes() > 0) {
    pins = fmt::format(", with {} pinned until the next `dcfs metadata backup` or `release-backup`",
                       format_size(status.pinned_raw_bytes()));
  }
  // The manager knows a shard's size only from that shard's leader.
  const std::string file_size =
      status.raft_groups_without_quorum().empty() ? format_size(status.file_bytes()) : "an unknown size";
  return fmt::format("{}{} of files; {} of {} raw used{}{}", usage, file_size, format_size(status.used_raw_bytes()),
                     format_size(status.raw_bytes()), pins, status.accepts_writes() ? "" : "; not accepting writes");
}

std::string describe_backup(const ClusterStatus& status) {
  if (status.has_backup_age_ms()) return format_duration(divide_round_up(status.backup_age_ms(), 1000) * 1s) + " ago";
  return decode_feature_level(status.feature_level()).has_feature(features::kBackupTime)
             ? "none recorded; run `dcfs metadata backup`"
             : "not recorded until the upgrade is finalized";
}

std::optional<double> get_rebuild_progress(const ClusterStatus& status) {
  if (!status.is_rebuild_active() || status.rebuild_total_bytes() == 0) return std::nullopt;
  // The manager of release 0.5.3 or earlier counts only bytes.
  if (status.rebuild_total_stripe_count() == 0)
    return 1 - static_cast<double>(status.rebuild_remaining_bytes()) / status.rebuild_total_bytes();
  return std::clamp(1 - static_cast<double>(count_remaining_stripes(status)) / status.rebuild_total_stripe_count(), 0.0,
                    1.0);
}

std::string describe_rebuild(const ClusterStatus& status) {
  const std::string remaining_size = format_size(status.rebuild_remaining_bytes());
  if (status.is_rebuild_active()) {
    const std::string eta = status.has_rebuild_eta_seconds()
                                ? fmt::format(", about {:.0f} s", std::ceil(status.rebuild_eta_seconds()))
                                : "";
    return fmt::format("{} remaining{}{}", remaining_size, eta, describe_bottleneck(status));
  }
  if (status.unavailable_count() > 0) return "waiting: unavailable stripes cannot be rebuilt until their pieces return";
  if (status.rebuild_remaining_bytes() == 0) return status.is_rebalancing() ? "idle, rebalancing" : "idle";
  const proto::GetClusterStatus::Server* next_out = nullptr;
  for (const auto& server : status.servers()) {
    if (server.record().state() != proto::DOWN) continue;
    if (next_out == nullptr || server.remaining_grace_ms() < next_out->remaining_grace_ms()) next_out = &server;
  }
  if (next_out == nullptr)
    return remaining_size + " without a source or a destination; the shards rewrite those stripes if space permits";
  return fmt::format("{} waiting; starts in {} s unless server {} returns", remaining_size,
                     divide_round_up(next_out->remaining_grace_ms(), 1000), next_out->record().id());
}

uint64_t get_rebuild_read_bytes(const proto::GetClusterStatus::Drive& drive) {
  return sum_rebuild_classes(drive.read_bytes());
}

uint64_t get_rebuild_written_bytes(const proto::GetClusterStatus::Drive& drive) {
  return sum_rebuild_classes(drive.written_bytes());
}

std::string format_versions(const ClusterStatus& status) {
  std::map<std::string, size_t> server_counts;
  for (const auto& server : status.servers()) {
    if (server.record().mode() != proto::REMOVED) ++server_counts[server.record().version()];
  }
  std::string text;
  for (const auto& [version, count] : server_counts) {
    text += fmt::format("{}{} on {} server{}", text.empty() ? "" : "; ", version.empty() ? "unknown" : version, count,
                        count == 1 ? "" : "s");
  }
  return text;
}

std::string describe_feature_level(const ClusterStatus& status) {
  const FeatureLevel level = decode_feature_level(status.feature_level());
  if (level >= kMaxFeatureLevel) return std::to_string(level.number);
  return fmt::format("{}; the upgrade to level {} is not finalized, so a rollback is possible", level.number,
                     kMaxFeatureLevel.number);
}

std::string dump_json(const Json& value, int indent) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

Json convert_status_to_json(const ClusterStatus& status) {
  Json servers = Json::array();
  for (const auto& server : status.servers()) servers.push_back(convert_server(server));
  Json stored_codes = Json::object();
  for (const auto& code : status.stored_codes()) stored_codes[format_code(code)] = code.stripe_count();
  Json faults = Json::array();
  for (const Fault& fault : list_faults(status)) faults.push_back(fault.description);
  const RebuildBottleneck bottleneck = find_rebuild_bottleneck(status);
  return {
      {"health", format_health(status)},
      {"faults", faults},
      {"feature_level", decode_feature_level(status.feature_level()).number},
      {"upgrade_finalized", status.feature_level() >= kMaxFeatureLevel.number},
      {"client_errors", status.client_error_count()},
      {"lost_writers", status.lost_writer_count()},
      {"accepts_writes", status.accepts_writes()},
      {"capacity",
       {{"raw_bytes", status.raw_bytes()},
        {"used_raw_bytes", status.used_raw_bytes()},
        {"file_bytes", status.file_bytes()},
        {"pinned_raw_bytes", status.pinned_raw_bytes()},
        {"usable_bytes", status.usable_bytes()},
        {"available_bytes", status.available_bytes()},
        {"rebuildable_losses", status.has_rebuildable_loss_count() ? Json(status.rebuildable_loss_count()) : Json()},
        {"full", status.is_full()}}},
      {"stripes",
       {{"total", status.stripe_count()},
        {"one_piece_lost", status.one_piece_lost_count()},
        {"two_pieces_lost", status.two_pieces_lost_count()},
        {"unavailable", status.unavailable_count()},
        {"exact", !status.is_counting_stripes() && !status.is_recounting_unavailable_stripes()}}},
      {"code", {{"current", format_code(status.current_code())}, {"stripes", stored_codes}}},
      {"survives", convert_survivable_losses_to_json(status)},
      {"rebalance", {{"active", status.is_rebalancing()}, {"bytes_copied", status.copied_bytes()}}},
      {"rebuild",
       {{"active", status.is_rebuild_active()},
        {"bytes_remaining", status.rebuild_remaining_bytes()},
        {"bytes_total", status.rebuild_total_bytes()},
        {"bytes_rebuilt", status.rebuilt_bytes()},
        {"stripes_remaining", count_remaining_stripes(status)},
        {"stripes_total", status.rebuild_total_stripe_count()},
        {"limited_by", bottleneck.limited_by ? Json(*bottleneck.limited_by) : Json()},
        {"slow_servers", bottleneck.slow_servers},
        {"eta_seconds", status.has_rebuild_eta_seconds() ? Json(status.rebuild_eta_seconds()) : Json()}}},
      {"metadata",
       {{"fully_replicated", status.is_metadata_fully_replicated()},
        {"raft_groups_without_quorum", status.raft_groups_without_quorum()},
        {"garbage_collection", status.is_garbage_collection_off() ? "off" : "on"},
        {"backup_age_seconds", status.has_backup_age_ms() ? Json(to_seconds(status.backup_age_ms() * 1ms)) : Json()},
        {"leader_servers", status.leader_servers()},
        {"replica_servers", status.replica_servers()}}},
      {"servers", servers}};
}

std::string format_status(const ClusterStatus& status) {
  const auto up_count =
      std::ranges::count(status.servers(), proto::UP, [](const auto& server) { return server.record().state(); });
  const auto removed_count =
      std::ranges::count(status.servers(), proto::REMOVED, [](const auto& server) { return server.record().mode(); });
  std::string faults;
  for (const Fault& fault : list_faults(status)) faults += fmt::format("  {}\n", fault.description);
  return fmt::format("Health    {}: {}\n", format_health(status), explain_health(status)) +
         fmt::format("Servers   {} of {} up\n{}", up_count, status.servers_size() - removed_count, faults) +
         fmt::format("Stripes   {}: {} lack one piece, {} lack more, {} are unavailable\n", status.stripe_count(),
                     status.one_piece_lost_count(), status.two_pieces_lost_count(), status.unavailable_count()) +
         fmt::format("Code      {}\n", format_codes(status)) +
         fmt::format("Survives  {}the loss of {}\n",
                     status.health() == proto::GetClusterStatus::HEALTHY ? "" : "once healthy, ",
                     describe_survivable_losses(status)) +
         fmt::format("Rebuild   {}; {} rebuilt so far\n", describe_rebuild(status),
                     format_size(status.rebuilt_bytes())) +
         format_progress_bar(status) +
         fmt::format("Metadata  {}; leaders on servers {}\n",
                     status.is_metadata_fully_replicated() ? "fully replicated" : "not fully replicated",
                     fmt::join(status.leader_servers(), ", ")) +
         fmt::format("Backup    {}\n", describe_backup(status)) +
         fmt::format("Capacity  {}\n", describe_capacity(status)) + format_reserve(status) +
         fmt::format("Version   {}\nLevel     {}\n", format_versions(status), describe_feature_level(status));
}

}  // namespace dcfs
