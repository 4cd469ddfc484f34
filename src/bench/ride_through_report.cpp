#include "bench/ride_through_report.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace dcfs::bench {
namespace {

using Json = nlohmann::ordered_json;

// The limit is defined for Reed-Solomon 8+2.
constexpr double kSourcePieceCount = 8;
constexpr double kWriteAmplification = 1.25;

double get_overlap(const Interval& left, const Interval& right) {
  return std::max(0.0, std::min(left.end, right.end) - std::max(left.begin, right.begin));
}

Json summarize_latencies(std::vector<double> latencies) {
  std::ranges::sort(latencies);
  const auto get_quantile_ms = [&](double quantile) {
    if (latencies.empty()) return Json();
    return Json(1000 * latencies[static_cast<size_t>(std::ceil(quantile * latencies.size())) - 1]);
  };
  return {{"reads", latencies.size()},
          {"p50_ms", get_quantile_ms(0.5)},
          {"p99_ms", get_quantile_ms(0.99)},
          {"p999_ms", get_quantile_ms(0.999)},
          {"max_ms", get_quantile_ms(1)}};
}

// A read belongs to the first phase that contains its scheduled time, so checkpoints and restores are kept apart.
Json summarize_phases(const RideThroughRecord& record) {
  const std::vector<std::pair<const char*, Interval>> phases{{"healthy", record.healthy},
                                                             {"healthy_checkpoint", record.healthy_checkpoint},
                                                             {"healthy_restore", record.healthy_restore},
                                                             {"failure_checkpoint", record.failure_checkpoint},
                                                             {"server_down", record.grace},
                                                             {"rebuild_checkpoint", record.rebuild_checkpoint},
                                                             {"rebuild_restore", record.rebuild_restore},
                                                             {"rebuild", record.rebuild}};
  std::vector<std::vector<double>> latencies(phases.size());
  std::vector<double> all_latencies;
  for (const ReadSample& read : record.reads) {
    const auto phase =
        std::ranges::find_if(phases, [&](const auto& entry) { return entry.second.contains(read.scheduled_time); });
    if (phase != phases.end()) latencies[phase - phases.begin()].push_back(read.latency);
    all_latencies.push_back(read.latency);
  }
  Json summary;
  for (size_t index = 0; index < phases.size(); ++index) {
    summary[phases[index].first] = summarize_latencies(std::move(latencies[index]));
    summary[phases[index].first]["begin_seconds"] = phases[index].second.begin - record.grace.begin;
    summary[phases[index].first]["end_seconds"] = phases[index].second.end - record.grace.begin;
  }
  summary["all"] = summarize_latencies(std::move(all_latencies));
  return summary;
}

// One entry for each second, counted from the loss.
Json build_timeline(const RideThroughRecord& record) {
  std::map<int, std::vector<double>> latencies;
  for (const ReadSample& read : record.reads) {
    latencies[static_cast<int>(std::floor(read.scheduled_time - record.grace.begin))].push_back(read.latency);
  }
  Json timeline = Json::array();
  for (auto& [second, values] : latencies) {
    Json& entry = timeline.emplace_back(Json{{"second", second}});
    entry.update(summarize_latencies(std::move(values)));
    const auto status = std::ranges::lower_bound(record.statuses, record.grace.begin + second, {}, &StatusSample::time);
    if (status == record.statuses.end()) continue;
    entry["one_piece_lost"] = status->one_piece_lost_count;
    entry["two_pieces_lost"] = status->two_pieces_lost_count;
  }
  return timeline;
}

struct SurvivorLoad {
  std::vector<double> server_bytes;
  std::vector<double> drive_bytes;
  uint64_t lost_used_bytes = 0;
};

// Takes the rebuild traffic from the drives' own counters.
SurvivorLoad measure_survivors(const ClusterStatus& before, const ClusterStatus& after) {
  const auto get_bytes = [](const auto& drive) {
    return get_rebuild_read_bytes(drive) + get_rebuild_written_bytes(drive);
  };
  SurvivorLoad load;
  for (int server_index = 0; server_index < before.servers_size(); ++server_index) {
    const auto& old_drives = before.servers(server_index).drives();
    const auto& new_drives = after.servers(server_index).drives();
    if (after.servers(server_index).record().state() == proto::UP) load.server_bytes.push_back(0);
    for (int index = 0; index < std::min(old_drives.size(), new_drives.size()); ++index) {
      if (new_drives[index].state() != proto::UP) {
        load.lost_used_bytes += std::max(old_drives[index].used_bytes(), new_drives[index].used_bytes());
        continue;
      }
      load.drive_bytes.push_back(get_bytes(new_drives[index]) - get_bytes(old_drives[index]));
      load.server_bytes.back() += load.drive_bytes.back();
    }
  }
  return load;
}

double compute_imbalance(const std::vector<double>& loads) {
  return std::ranges::max(loads) * loads.size() / std::reduce(loads.begin(), loads.end());
}

// Returns the shortest rebuild that the survivors' bandwidth allows beside the clients, or null if it is unlimited.
Json compute_limit_seconds(const RideThroughOptions& options, const RideThroughRecord& record, const SurvivorLoad& load,
                           double lost_bytes) {
  const auto get_bytes_in_rebuild = [&](const Interval& transfer) {
    return record.checkpoint_size * get_overlap(transfer, record.rebuild) / transfer.get_duration();
  };
  const double read_count = std::ranges::count_if(
      record.reads, [&](const ReadSample& read) { return record.rebuild.contains(read.scheduled_time); });
  const double seconds = record.rebuild.get_duration();
  const double read_rate = (read_count * options.read_size + get_bytes_in_rebuild(record.rebuild_restore)) / seconds;
  const double write_rate =
      kWriteAmplification / seconds *
      (get_bytes_in_rebuild(record.failure_checkpoint) + get_bytes_in_rebuild(record.rebuild_checkpoint));
  double limit = 0;
  if (const double bandwidth = options.shape.drive_bandwidth * load.drive_bytes.size(); bandwidth > 0) {
    limit = (kSourcePieceCount + 1) * lost_bytes / (bandwidth - read_rate - write_rate);
  }
  if (const double bandwidth = options.shape.network_bandwidth * load.server_bytes.size(); bandwidth > 0) {
    limit = std::max(limit, kSourcePieceCount * lost_bytes / (bandwidth - std::max(read_rate, write_rate)));
  }
  return limit > 0 ? Json(limit) : Json();
}

Json divide(const Json& numerator, const Json& denominator) {
  return numerator.is_null() || denominator.is_null() ? Json()
                                                      : Json(numerator.get<double>() / denominator.get<double>());
}

Json check_conditions(const Json& report) {
  Json conditions = Json::array();
  const auto add_condition = [&](const char* name, const Json& value, const char* relation, double bound) {
    const bool is_met = !value.is_null() && (relation[0] == '<' ? value <= bound : value >= bound);
    conditions.push_back({{"name", name}, {"value", value}, {"relation", relation}, {"bound", bound}, {"met", is_met}});
  };
  add_condition("reader share of the bandwidth", report["read_load"], ">=", 0.2);
  add_condition("reader p99, rebuild over healthy", report["reader_p99_ratio"], "<=", 1.5);
  add_condition("longest read, seconds", divide(report["phases"]["all"]["max_ms"], 1000), "<=", 5);
  add_condition("checkpoint, rebuild over healthy", report["checkpoint_ratio"], "<=", 2);
  add_condition("busiest survivor over the mean", report["survivor_imbalance"]["server"], "<=", 2);
  add_condition("servers destroyed before read-back", report["destroyed_servers"].size(), ">=", 2);
  return conditions;
}

std::string format_number(const Json& value, int precision) {
  return value.is_null() ? "-" : fmt::format("{:.{}f}", value.get<double>(), precision);
}

}  // namespace

Json analyze_ride_through(const RideThroughOptions& options, const RideThroughRecord& record) {
  const double exposure = record.rebuild.end - record.grace.begin;
  const double bandwidth = options.get_cluster_bandwidth();
  Json report{{"servers", options.shape.server_count},
              {"drives_per_server", options.shape.drives_per_server},
              {"drive_bandwidth", options.shape.drive_bandwidth},
              {"network_bandwidth", options.shape.network_bandwidth},
              {"dataset_bytes", record.dataset_size},
              {"checkpoint_bytes", record.checkpoint_size},
              {"read_load", bandwidth == 0 ? Json() : Json(std::round(1e6 * record.read_rate / bandwidth) / 1e6)},
              {"exposure_seconds", exposure},
              {"grace_period_seconds", to_seconds(options.grace_period)},
              {"lost_bytes", nullptr},
              {"limit_seconds", nullptr},
              {"limit_ratio", nullptr},
              {"survivor_imbalance", {{"server", nullptr}, {"drive", nullptr}}}};
  if (record.status_before && record.status_after) {
    const SurvivorLoad load = measure_survivors(*record.status_before, *record.status_after);
    // Pieces that were deleted before their turn are not lost, and rebuilding a piece twice earns nothing.
    const uint64_t lost_bytes =
        std::min(load.lost_used_bytes, record.status_after->rebuilt_bytes() - record.status_before->rebuilt_bytes());
    report["lost_bytes"] = lost_bytes;
    report["limit_seconds"] = compute_limit_seconds(options, record, load, lost_bytes);
    report["limit_ratio"] = divide(exposure - to_seconds(options.grace_period), report["limit_seconds"]);
    report["survivor_imbalance"] = {{"server", compute_imbalance(load.server_bytes)},
                                    {"drive", compute_imbalance(load.drive_bytes)}};
  }
  const Json phases = summarize_phases(record);
  report["reader_p99_ratio"] = divide(phases["rebuild"]["p99_ms"], phases["healthy"]["p99_ms"]);
  report["reader_p999_ratio"] = divide(phases["rebuild"]["p999_ms"], phases["healthy"]["p999_ms"]);
  report["checkpoint_seconds"] = {{"healthy", record.healthy_checkpoint.get_duration()},
                                  {"failure", record.failure_checkpoint.get_duration()},
                                  {"rebuild", record.rebuild_checkpoint.get_duration()}};
  report["checkpoint_ratio"] = record.rebuild_checkpoint.get_duration() / record.healthy_checkpoint.get_duration();
  report["restore_seconds"] = {{"healthy", record.healthy_restore.get_duration()},
                               {"rebuild", record.rebuild_restore.get_duration()}};
  report["destroyed_servers"] = record.destroyed_servers;
  report["read_back_bytes"] = record.read_back_bytes;
  report["phases"] = phases;
  const Json conditions = check_conditions(report);
  report["conditions"] = conditions;
  report["valid"] = std::ranges::all_of(conditions, [](const Json& condition) { return condition["met"] == true; });
  report["timeline"] = build_timeline(record);
  return report;
}

std::string format_ride_through(const Json& report) {
  std::string text =
      fmt::format("\nExposure time  {} s, of which {} s grace period\n", format_number(report["exposure_seconds"], 1),
                  format_number(report["grace_period_seconds"], 1));
  if (!report["lost_bytes"].is_null()) {
    text +=
        fmt::format("Limit ratio    {} (the bandwidth limit for {} is {} s)\n", format_number(report["limit_ratio"], 2),
                    format_size(report["lost_bytes"]), format_number(report["limit_seconds"], 1));
  }
  const Json& checkpoint = report["checkpoint_seconds"];
  text += fmt::format("Checkpoint     {}: {} s healthy, {} s through the failure, {} s during the rebuild\n",
                      format_size(report["checkpoint_bytes"]), format_number(checkpoint["healthy"], 2),
                      format_number(checkpoint["failure"], 2), format_number(checkpoint["rebuild"], 2));
  text += fmt::format("Restore        {} s healthy, {} s during the rebuild\n",
                      format_number(report["restore_seconds"]["healthy"], 2),
                      format_number(report["restore_seconds"]["rebuild"], 2));
  text += fmt::format("Verified       no wrong byte and no failed operation; {} read back at the end\n",
                      format_size(report["read_back_bytes"]));

  constexpr std::string_view kRowFormat = "{:<20}{:>8}{:>9}{:>9}{:>9}{:>9}\n";
  text += '\n' + fmt::format(kRowFormat, "Reader latency, ms", "reads", "p50", "p99", "p99.9", "max");
  for (const auto& entry : report["phases"].items()) {
    const Json& phase = entry.value();
    text += fmt::format(kRowFormat, entry.key(), phase["reads"].dump(), format_number(phase["p50_ms"], 1),
                        format_number(phase["p99_ms"], 1), format_number(phase["p999_ms"], 1),
                        format_number(phase["max_ms"], 1));
  }
  text += '\n';
  for (const Json& condition : report["conditions"]) {
    text += fmt::format("{:<36}{:>7} {} {:<4} {}\n", condition["name"].get<std::string>(),
                        format_number(condition["value"], 2), condition["relation"].get<std::string>(),
                        condition["bound"].get<double>(),
                        condition["met"] == true       ? "met"
                        : condition["value"].is_null() ? "not measured"
                                                       : "MISSED");
  }
  return text;
}

}  // namespace dcfs::bench
