#include "bench/full_server/report.h"

#include <algorithm>

#include "bench/ride_through_report.h"

namespace dcfs::bench {

using Json = nlohmann::ordered_json;

namespace full_server {
namespace {

constexpr double kBytesPerGb = 1e9;
constexpr double kLostGb = 100'000;
// Above these utilizations, the queues of the load generator are a large part of the latency or limit the rebuild.
constexpr double kMaxReaderCoreUtilization = 0.7;
constexpr double kMaxPeerCoreUtilization = 0.85;

Json analyze_phase(const FullServerOptions& options, const Record& record, const Phase& phase) {
  const auto& [start, end] = phase;
  const double seconds = end.seconds - start.seconds;
  const auto is_in_phase = [&](double time) { return time >= start.seconds && time < end.seconds; };
  const auto get_gb_per_second = [&](const std::vector<ReadSample>& samples, uint64_t size) {
    const auto count = std::ranges::count_if(
        samples, [&](const ReadSample& sample) { return is_in_phase(sample.scheduled_time + sample.latency); });
    return count * size / kBytesPerGb / seconds;
  };
  std::vector<double> latencies;
  for (const auto& [time, latency] : record.reads) {
    if (is_in_phase(time) || is_in_phase(time + latency)) latencies.push_back(latency);
  }
  const double device_cores = (end.server.device_cpu_seconds - start.server.device_cpu_seconds) / seconds;
  const double load_cores = (end.load_cpu_seconds - start.load_cpu_seconds) / seconds;
  const double reader_cores = (end.reader_cpu_seconds - start.reader_cpu_seconds) / seconds;
  return {{"seconds", seconds},
          {"read_gb_per_second", get_gb_per_second(record.reads, options.read_size)},
          {"written_gb_per_second", get_gb_per_second(record.writes, kLayout.piece_size)},
          {"rebuilt_gb_per_second", (end.rebuilt_bytes - start.rebuilt_bytes) / kBytesPerGb / seconds},
          {"read_latency", summarize_latencies(std::move(latencies))},
          {"server_cores", (end.server.cpu_seconds - start.server.cpu_seconds) / seconds},
          {"device_cores", device_cores},
          {"load_cores", load_cores},
          {"reader_core_utilization", reader_cores / record.reader_core_count},
          {"peer_core_utilization", (load_cores - reader_cores + device_cores) / record.peer_core_count}};
}

}  // namespace

Json analyze_record(const FullServerOptions& options, const Record& record) {
  const Json healthy = analyze_phase(options, record, record.healthy);
  const Json rebuild = analyze_phase(options, record, record.rebuild);
  Json report{{"mode", options.mode == FullServerMode::kFair ? "fair" : "relay"},
              {"task_stripes", options.stripes_per_task},
              {"paced_gb_per_second", options.rebuild_rate > 0 ? Json(options.rebuild_rate / kBytesPerGb) : Json()},
              {"cores", options.core_count},
              {"drives", options.drive_count},
              {"survivors", options.server_count - 1},
              {"phases", {{"healthy", healthy}, {"rebuild", rebuild}}},
              {"server_max_resident_bytes", record.checkpoint.value_or(record.rebuild).end.server.max_resident_size},
              {"verified_tasks", record.verified_task_count},
              {"is_load_generator_saturated", rebuild["reader_core_utilization"] > kMaxReaderCoreUtilization ||
                                                  rebuild["peer_core_utilization"] > kMaxPeerCoreUtilization},
              {"p99_ratio", nullptr},
              {"p99_increase_ms", nullptr},
              {"cpu_seconds_per_rebuilt_gb", nullptr},
              {"cpu_seconds_per_rebuilt_gb_with_device", nullptr},
              {"projected_seconds_for_100_tb", nullptr}};
  if (record.checkpoint) report["phases"]["checkpoint"] = analyze_phase(options, record, *record.checkpoint);
  const Json& healthy_p99 = healthy["read_latency"]["p99_ms"];
  const Json& rebuild_p99 = rebuild["read_latency"]["p99_ms"];
  if (!healthy_p99.is_null() && !rebuild_p99.is_null()) {
    report["p99_ratio"] = rebuild_p99.get<double>() / healthy_p99.get<double>();
    report["p99_increase_ms"] = rebuild_p99.get<double>() - healthy_p99.get<double>();
  }
  if (const double rate = rebuild["rebuilt_gb_per_second"]; rate > 0) {
    const auto get_cost = [&](const char* key) {
      return (rebuild[key].get<double>() - healthy[key].get<double>()) / rate;
    };
    report["cpu_seconds_per_rebuilt_gb"] = get_cost("server_cores");
    report["cpu_seconds_per_rebuilt_gb_with_device"] = get_cost("server_cores") + get_cost("device_cores");
    report["projected_seconds_for_100_tb"] = kLostGb / (options.server_count - 1) / rate;
  }
  return report;
}

}  // namespace full_server

std::string format_full_server(const Json& report) {
  const auto format_number = [](const Json& value) {
    return value.is_null() ? "-" : fmt::format("{:.2f}", value.get<double>());
  };
  constexpr std::string_view kRow = "{:<11}{:>10}{:>8}{:>8}{:>14}{:>14}{:>14}{:>14}{:>12}\n";
  std::string text = fmt::format("One server with {} drives on {} cores, in {} mode, with tasks of {} stripes\n",
                                 report["drives"].dump(), report["cores"].dump(), report["mode"].get<std::string>(),
                                 report["task_stripes"].dump());
  if (const Json& rate = report["paced_gb_per_second"]; !rate.is_null()) {
    text += fmt::format("The rebuild is paced at {} GB/s\n", format_number(rate));
  }
  text += "\n";
  text += fmt::format(kRow, "Phase", "Read GB/s", "p50 ms", "p99 ms", "Rebuilt GB/s", "Written GB/s", "Server cores",
                      "Device cores", "Load cores");
  for (const auto& [name, phase] : report["phases"].items()) {
    text += fmt::format(kRow, name, format_number(phase["read_gb_per_second"]),
                        format_number(phase["read_latency"]["p50_ms"]), format_number(phase["read_latency"]["p99_ms"]),
                        format_number(phase["rebuilt_gb_per_second"]), format_number(phase["written_gb_per_second"]),
                        format_number(phase["server_cores"]), format_number(phase["device_cores"]),
                        format_number(phase["load_cores"]));
  }
  return text + fmt::format(
                    "\nReader p99, rebuild over healthy:        {}, or {} ms more\n"
                    "CPU-s per rebuilt GB, beyond the reads:  {}, or {} with the device cores\n"
                    "Load generator's utilization:            {} for readers, {} for peers and devices{}\n"
                    "Peak memory of the server:               {}\n"
                    "Projection: {} such survivors rebuild 100 TB in {} s.\n",
                    format_number(report["p99_ratio"]), format_number(report["p99_increase_ms"]),
                    format_number(report["cpu_seconds_per_rebuilt_gb"]),
                    format_number(report["cpu_seconds_per_rebuilt_gb_with_device"]),
                    format_number(report["phases"]["rebuild"]["reader_core_utilization"]),
                    format_number(report["phases"]["rebuild"]["peer_core_utilization"]),
                    report["is_load_generator_saturated"].get<bool>() ? ". It limits this result." : "",
                    format_size(report["server_max_resident_bytes"]), report["survivors"].dump(),
                    format_number(report["projected_seconds_for_100_tb"]));
}

}  // namespace dcfs::bench
