#include "bench/ride_through_report.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "bench/time_breakdown.h"
#include "bench/time_breakdown_table.h"

namespace dcfs::bench {
namespace {

using Json = nlohmann::ordered_json;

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
  const Interval exposure{record.grace.begin, record.rebuild.end};
  std::vector<double> exposure_latencies;
  std::vector<double> all_latencies;
  for (const ReadSample& read : record.reads) {
    const auto phase =
        std::ranges::find_if(phases, [&](const auto& entry) { return entry.second.contains(read.scheduled_time); });
    if (phase != phases.end()) latencies[phase - phases.begin()].push_back(read.latency);
    if (exposure.contains(read.scheduled_time)) exposure_latencies.push_back(read.latency);
    all_latencies.push_back(read.latency);
  }
  Json summary;
  for (size_t index = 0; index < phases.size(); ++index) {
    summary[phases[index].first] = summarize_latencies(std::move(latencies[index]));
    summary[phases[index].first]["begin_seconds"] = phases[index].second.begin - record.grace.begin;
    summary[phases[index].first]["end_seconds"] = phases[index].second.end - record.grace.begin;
  }
  summary["exposure"] = summarize_latencies(std::move(exposure_latencies));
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
    entry["server_cpu_seconds"] = status->server_cpu_seconds;
    entry["drive_bytes_by_class"] = status->drive_bytes;
  }
  return timeline;
}

Json convert_optional(std::optional<double> value) { return value ? Json(*value) : Json(); }

Json get_limit_seconds(const std::optional<BandwidthLimit>& limit) { return limit ? Json(limit->seconds) : Json(); }

Json divide(const Json& numerator, const Json& denominator) {
  return numerator.is_null() || denominator.is_null() ? Json()
                                                      : Json(numerator.get<double>() / denominator.get<double>());
}

// Divides the workers' received bytes by purpose, for each byte of the pieces that they produced.
Json summarize_repair_traffic(const RideThroughRecord& record) {
  const Json old_servers = convert_status_to_json(*record.status_before)["servers"];
  const Json new_servers = convert_status_to_json(*record.status_after)["servers"];
  const auto sum_increases = [&](const std::string& key) {
    double sum = 0;
    for (size_t index = 0; index < std::min(old_servers.size(), new_servers.size()); ++index) {
      sum += std::max(0.0, new_servers[index]["rebuild_traffic"][key].get<double>() -
                               old_servers[index]["rebuild_traffic"][key].get<double>());
    }
    return sum;
  };
  const double produced_bytes = sum_increases("produced_bytes");
  if (produced_bytes == 0) return {};
  Json summary;
  for (const std::string name : {"received", "minimum", "omission", "failure", "abandoned", "late"})
    summary[name] = sum_increases(name + "_bytes") / produced_bytes;
  return summary;
}

// The servers' counters are interpolated across such a gap.
double find_longest_status_gap(const RideThroughRecord& record) {
  double seconds = 0;
  for (size_t index = 1; index < record.statuses.size(); ++index) {
    const Interval gap{record.statuses[index - 1].time, record.statuses[index].time};
    if (compute_overlap_fraction(gap, record.rebuild) > 0) seconds = std::max(seconds, gap.get_duration());
  }
  return seconds;
}

Json summarize_rebuild(const RideThroughOptions& options, const RideThroughRecord& record) {
  const RebuildAnalysis analysis = analyze_rebuild(options, record);
  const Json limit = get_limit_seconds(analysis.limit);
  Json summary{{"lost_bytes", analysis.lost_bytes},
               {"lost_pieces", analysis.lost_piece_count},
               {"read_bytes_per_lost_byte", analysis.read_amplification},
               {"link_bytes_per_lost_byte", analysis.link_amplification},
               {"bytes_per_produced_byte", summarize_repair_traffic(record)},
               {"limit_seconds", limit},
               {"limit_ratio", divide(record.rebuild.get_duration(), limit)},
               {"survivor_imbalance", {{"server", analysis.server_imbalance}, {"drive", analysis.drive_imbalance}}},
               {"pieces_per_second", analysis.lost_piece_count / analysis.data_seconds},
               {"cpu_seconds_per_gb", divide(convert_optional(analysis.cpu_seconds), analysis.lost_bytes / 1e9)}};
  if (const auto& loss = analysis.second_loss) {
    summary["second_loss"] = {
        {"stripes", loss->stripe_count}, {"seconds", loss->seconds}, {"limit_seconds", get_limit_seconds(loss->limit)}};
  }
  summary["time_breakdown"] = analyze_time_breakdown(options, record, analysis);
  return summary;
}

// Equal figures show that the baseline was taken in a steady state.
Json measure_healthy_halves(const RideThroughRecord& record) {
  std::array<std::vector<double>, 2> latencies;
  const double middle_time = std::midpoint(record.healthy.begin, record.healthy.end);
  for (const ReadSample& read : record.reads) {
    if (record.healthy.contains(read.scheduled_time))
      latencies[read.scheduled_time < middle_time ? 0 : 1].push_back(read.latency);
  }
  return Json::array({summarize_latencies(latencies[0])["p99_ms"], summarize_latencies(latencies[1])["p99_ms"]});
}

Json check_conditions(const Json& report) {
  Json conditions = Json::array();
  const auto add_condition = [&](const char* name, const Json& value, const char* relation, double bound) {
    const bool is_met = !value.is_null() && (relation[0] == '<' ? value <= bound : value >= bound);
    conditions.push_back({{"name", name}, {"value", value}, {"relation", relation}, {"bound", bound}, {"met", is_met}});
  };
  add_condition("reader share of the bandwidth", report["read_load"], ">=", 0.2);
  // A healthy p99 under 2 ms may rise by 1 ms.
  const Json& healthy_p99_ms = report["phases"]["healthy"]["p99_ms"];
  const double increase_percent = healthy_p99_ms.is_null() ? 0 : std::floor(100 / healthy_p99_ms.get<double>());
  add_condition("reader p99, rebuild over healthy", report["reader_p99_ratio"],
                "<=", std::max(1.5, (100 + increase_percent) / 100));
  add_condition("longest read, seconds", divide(report["phases"]["all"]["max_ms"], 1000), "<=", 5);
  add_condition("checkpoint, rebuild over healthy", report["checkpoint_ratio"], "<=", 2);
  add_condition("busiest survivor over the mean", report["survivor_imbalance"]["server"], "<=", 2);
  add_condition("live servers declared down", report["false_down_count"], "<=", 0);
  add_condition("servers destroyed before read-back", report["destroyed_servers"].size(), ">=", 2);
  return conditions;
}

}  // namespace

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
              {"grace_period_seconds", options.get_grace_seconds()},
              {"rebuild_seconds", record.rebuild.get_duration()},
              {"lost_bytes", nullptr},
              {"limit_seconds", nullptr},
              {"limit_ratio", nullptr},
              {"survivor_imbalance", {{"server", nullptr}, {"drive", nullptr}}}};
  if (record.status_before && record.status_after) report.update(summarize_rebuild(options, record));
  const Json phases = summarize_phases(record);
  report["reader_p99_ratio"] = divide(phases["rebuild"]["p99_ms"], phases["healthy"]["p99_ms"]);
  report["reader_p999_ratio"] = divide(phases["rebuild"]["p999_ms"], phases["healthy"]["p999_ms"]);
  report["healthy_halves_p99_ms"] = measure_healthy_halves(record);
  report["checkpoint_seconds"] = {{"warm_up", record.warm_up_checkpoint.get_duration()},
                                  {"healthy", record.healthy_checkpoint.get_duration()},
                                  {"failure", record.failure_checkpoint.get_duration()},
                                  {"rebuild", record.rebuild_checkpoint.get_duration()}};
  report["checkpoint_ratio"] = record.rebuild_checkpoint.get_duration() / record.healthy_checkpoint.get_duration();
  report["restore_seconds"] = {{"healthy", record.healthy_restore.get_duration()},
                               {"rebuild", record.rebuild_restore.get_duration()}};
  report["lost_servers"] = record.lost_servers;
  report["false_down_count"] = record.false_down_count;
  report["failed_status_calls"] = record.failed_status_count;
  report["longest_status_gap_seconds"] = find_longest_status_gap(record);
  report["extra_lost_bytes"] = {{"requested", options.extra_lost_bytes}, {"stored", record.extra_lost_bytes}};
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
    text += fmt::format("Rebuild        {} s, {} pieces/s, {} CPU-s per rebuilt GB in the servers\n",
                        format_number(report["rebuild_seconds"], 1), format_number(report["pieces_per_second"], 0),
                        format_number(report["cpu_seconds_per_gb"], 1));
    text += fmt::format("Per lost byte  {} bytes on the links, {} read from the drives\n",
                        format_number(report["link_bytes_per_lost_byte"], 2),
                        format_number(report["read_bytes_per_lost_byte"], 2));
  }
  if (const auto loss = report.find("second_loss"); loss != report.end()) {
    text += fmt::format("Second loss    {} stripes had no spare piece for {} s (their bandwidth limit is {} s)\n",
                        loss->at("stripes").dump(), format_number(loss->at("seconds"), 1),
                        format_number(loss->at("limit_seconds"), 1));
  }
  if (report["false_down_count"] > 0) {
    text += fmt::format("False alarms   {} live servers were declared down\n", report["false_down_count"].dump());
  }
  if (const Json traffic = report.value("bytes_per_produced_byte", Json()); !traffic.is_null()) {
    text += "Per decoded byte";
    for (const auto& part : traffic.items()) text += fmt::format("  {} {}", part.key(), format_number(part.value(), 2));
    text += '\n';
  }
  if (report["failed_status_calls"] > 0) {
    text += fmt::format("Manager        {} status calls failed; the rebuild had no sample for up to {} s\n",
                        report["failed_status_calls"].dump(), format_number(report["longest_status_gap_seconds"], 1));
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

  if (const Json breakdown = report.value("time_breakdown", Json()); !breakdown.is_null())
    text += format_time_breakdown(breakdown);

  constexpr std::string_view kRowFormat = "{:<20}{:>8}{:>9}{:>9}{:>9}{:>9}\n";
  text += '\n' + fmt::format(kRowFormat, "Reader latency, ms", "reads", "p50", "p99", "p99.9", "max");
  for (const auto& entry : report["phases"].items()) {
    const Json& phase = entry.value();
    text += fmt::format(kRowFormat, entry.key(), phase["reads"].dump(), format_number(phase["p50_ms"], 1),
                        format_number(phase["p99_ms"], 1), format_number(phase["p999_ms"], 1),
                        format_number(phase["max_ms"], 1));
  }
  text += fmt::format("The healthy p99 was {} ms in its first half, and {} ms in its second.\n\n",
                      format_number(report["healthy_halves_p99_ms"][0], 1),
                      format_number(report["healthy_halves_p99_ms"][1], 1));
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
