#include "bench/time_breakdown.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

namespace dcfs::bench {
namespace {

using Json = nlohmann::ordered_json;
using WaitCause = proto::ServerActivity;

constexpr size_t kExplainedStragglerCount = 3;
constexpr int kTimelineStepCount = 10;
// Above these, a straggler is explained by its amount of work or by its hypervisor, instead of by its longest wait.
constexpr double kMoreWorkFactor = 1.3;
constexpr double kHighStealShare = 0.25;

double get_quantile(const std::vector<double>& sorted_values, double quantile) {
  return sorted_values[static_cast<size_t>(std::ceil(quantile * sorted_values.size())) - 1];
}

// A server does not know exactly when the rebuild starts and ends, so its time without a task is what the others leave.
Json compute_wait_shares(const ActivityCounters& counters, double seconds) {
  Json shares;
  double remainder = 1;
  for (int cause = 0; cause < kWaitCauseCount; ++cause) {
    if (cause == WaitCause::NO_TASK) continue;
    shares[format_wait_cause(cause)] = counters[cause] / seconds;
    remainder -= counters[cause] / seconds;
  }
  shares[format_wait_cause(WaitCause::NO_TASK)] = std::max(0.0, remainder);
  return shares;
}

std::pair<std::string, double> find_longest_wait(const Json& shares) {
  const auto longest = std::max_element(shares.begin(), shares.end());
  return {longest.key(), *longest};
}

class BreakdownAnalyzer {
 public:
  BreakdownAnalyzer(const RideThroughOptions& options, const RideThroughRecord& record)
      : options_(options), record_(record) {
    for (const auto& server : record.status_after->servers()) {
      const auto series = record.activities.find(server.record().id());
      if (server.record().state() == proto::UP && series != record.activities.end())
        survivors_.emplace(series->first, &series->second);
    }
  }

  bool has_survivors() const { return !survivors_.empty(); }

  Json describe_rebuild(const RebuildAnalysis& rebuild) const {
    const Interval interval = record_.rebuild;
    std::vector<std::pair<double, ServerId>> finishes;
    finishes.reserve(survivors_.size());
    for (const auto& [id, series] : survivors_)
      finishes.emplace_back(series->find_last_repair_time(interval) - interval.begin, id);
    std::ranges::sort(finishes);
    const auto seconds = std::views::keys(finishes);
    Json phase = describe_phase(interval, rebuild.limit, {seconds.begin(), seconds.end()});
    const Interval bulk = get_bulk_interval(interval, phase);
    phase["waits"] = compute_wait_shares(measure_mean(bulk), bulk.get_duration());
    for (const auto& [finish_seconds, id] : finishes | std::views::reverse | std::views::take(kExplainedStragglerCount))
      phase["stragglers"].push_back(explain_server(id, finish_seconds, phase["p50_seconds"]));
    return phase;
  }

  Json describe_transfer(const std::string& name, Interval interval, const ClusterStatus& status,
                         Traffic traffic) const {
    std::vector<MountFinish> finishes = record_.mount_finishes.at(name);
    std::ranges::sort(finishes, {}, &MountFinish::last_file_seconds);
    std::vector<double> seconds(finishes.size());
    std::ranges::transform(finishes, seconds.begin(), &MountFinish::last_file_seconds);
    Json phase = describe_phase(interval, compute_limit(options_, record_, status, interval, traffic), seconds);
    const Interval bulk = get_bulk_interval(interval, phase);
    if (compute_overlap_fraction(bulk, record_.rebuild) > 0)
      phase["waits"] = compute_wait_shares(measure_mean(bulk), bulk.get_duration());
    const MountFinish& last = finishes.back();
    phase["stragglers"].push_back(fmt::format(
        "mount {} of client {} finished at {:.1f} s, and half of its files at {:.1f} s. After the median mount, {}",
        last.mount_index, last.client_index, last.last_file_seconds, last.median_file_seconds,
        describe_extreme_servers({interval.begin + phase["p50_seconds"].get<double>(), interval.end})));
    return phase;
  }

  Json build_rebuild_timeline() const {
    Json timeline = Json::array();
    const double step_seconds = record_.rebuild.get_duration() / kTimelineStepCount;
    for (int step = 0; step < kTimelineStepCount; ++step) {
      const double begin = record_.rebuild.begin + step * step_seconds;
      const ActivityCounters mean = measure_mean({begin, begin + step_seconds});
      timeline.push_back({{"end_seconds", (step + 1) * step_seconds},
                          {"stored_bytes_per_second", mean[kRebuildStoredBytes] * survivors_.size() / step_seconds},
                          {"use", describe_use(mean, step_seconds)},
                          {"waits", compute_wait_shares(mean, step_seconds)}});
    }
    return timeline;
  }

  // The figures of each survivor, until it finished its part of the rebuild.
  Json list_servers() const {
    Json servers = Json::array();
    for (const auto& [id, series] : survivors_) {
      const Interval interval{record_.rebuild.begin, series->find_last_repair_time(record_.rebuild)};
      const ActivityCounters totals = series->measure_interval(record_.rebuild);
      Json& entry = servers.emplace_back(Json{{"id", id},
                                              {"finish_seconds", interval.get_duration()},
                                              {"received_bytes", std::llround(totals[kRebuildReceivedBytes])},
                                              {"sent_bytes", std::llround(totals[kRebuildSentBytes])},
                                              {"stored_bytes", std::llround(totals[kRebuildStoredBytes])}});
      if (interval.get_duration() == 0) continue;
      const ActivityCounters counters = series->measure_interval(interval);
      entry["use"] = describe_use(counters, interval.get_duration());
      entry["waits"] = compute_wait_shares(counters, interval.get_duration());
    }
    return servers;
  }

 private:
  static Interval get_bulk_interval(Interval interval, const Json& phase) {
    const double seconds = phase["p90_seconds"];
    return seconds > 0 ? Interval{interval.begin, interval.begin + seconds} : interval;
  }

  ActivityCounters measure_mean(Interval interval) const {
    ActivityCounters mean{};
    for (const auto& [id, series] : survivors_) {
      const ActivityCounters counters = series->measure_interval(interval);
      for (size_t index = 0; index < mean.size(); ++index) mean[index] += counters[index] / survivors_.size();
    }
    return mean;
  }

  Json describe_use(const ActivityCounters& counters, double seconds) const {
    const uint64_t bandwidth = options_.shape.network_bandwidth;
    const auto get_link_share = [&](double bytes) {
      return bandwidth == 0 ? Json() : Json(bytes / seconds / bandwidth);
    };
    return {{"inbound_link", get_link_share(counters[kReceivedBytes])},
            {"outbound_link", get_link_share(counters[kSentBytes])},
            {"drives", counters[kDriveBusySeconds] / seconds},
            {"server_cpu", counters[kCpuSeconds] / seconds},
            {"machine_cpu", counters[kHostBusySeconds] / seconds},
            {"steal", counters[kHostStealSeconds] / seconds},
            {"inbound_bytes_per_second", counters[kReceivedBytes] / seconds},
            {"outbound_bytes_per_second", counters[kSentBytes] / seconds}};
  }

  // `finish_seconds` are ascending, and count from the begin of `interval`.
  Json describe_phase(Interval interval, const std::optional<BandwidthLimit>& limit,
                      const std::vector<double>& finish_seconds) const {
    Json phase{{"seconds", interval.get_duration()},
               {"limit_seconds", limit ? Json(limit->seconds) : Json()},
               {"limit_ratio", limit ? Json(interval.get_duration() / limit->seconds) : Json()},
               {"limit_method", limit ? Json(limit->method) : Json()},
               {"p50_seconds", get_quantile(finish_seconds, 0.5)},
               {"p90_seconds", get_quantile(finish_seconds, 0.9)},
               {"last_seconds", finish_seconds.back()}};
    const Interval bulk = get_bulk_interval(interval, phase);
    phase["use"] = describe_use(measure_mean(bulk), bulk.get_duration());
    return phase;
  }

  std::string explain_server(ServerId id, double finish_seconds, double median_seconds) const {
    if (finish_seconds == 0) return fmt::format("server {} had no work", id);
    const ActivitySeries& series = *survivors_.at(id);
    const double begin = record_.rebuild.begin;
    const ActivityCounters totals = series.measure_interval(record_.rebuild);
    const ActivityCounters mean = measure_mean(record_.rebuild);
    const Interval tail{begin + (median_seconds < finish_seconds ? median_seconds : 0), begin + finish_seconds};
    const auto [cause, share] = find_longest_wait(
        compute_wait_shares(series.measure_interval({begin, begin + finish_seconds}), finish_seconds));
    const auto [tail_cause, tail_share] =
        find_longest_wait(compute_wait_shares(series.measure_interval(tail), tail.get_duration()));
    const double steal_share = totals[kHostStealSeconds] / record_.rebuild.get_duration();
    const bool is_own_resource =
        std::ranges::any_of(std::array{WaitCause::OWN_LINK, WaitCause::OWN_DRIVE, WaitCause::CORE},
                            [&](int own_cause) { return format_wait_cause(own_cause) == cause; });
    std::string_view reason = "waiting for others";
    if (totals[kRestartCount] > 0) {
      reason = "a restart";
    } else if (totals[kRebuildReceivedBytes] > kMoreWorkFactor * mean[kRebuildReceivedBytes]) {
      reason = "more work";
    } else if (steal_share > kHighStealShare || is_own_resource) {
      reason = "a slower machine";
    }
    return fmt::format(
        "server {} finished at {:.1f} s: {}. It received {} (mean {}) and stored {} (mean {}), with {:.0f}% steal. Its "
        "longest wait was {} ({:.0f}%), and after the median server {} ({:.0f}%)",
        id, finish_seconds, reason, format_size(totals[kRebuildReceivedBytes]),
        format_size(mean[kRebuildReceivedBytes]), format_size(totals[kRebuildStoredBytes]),
        format_size(mean[kRebuildStoredBytes]), 100 * steal_share, cause, 100 * share, tail_cause, 100 * tail_share);
  }

  // Names the servers that are the likeliest causes of a mount's delay in `interval`.
  std::string describe_extreme_servers(Interval interval) const {
    const double seconds = interval.get_duration();
    if (seconds <= 0) return "no time remained";
    const ActivityCounters mean = measure_mean(interval);
    const auto describe_maximum = [&](const char* name, ActivityCounter counter, const auto& format_rate) {
      const auto get_rate = [&](const auto& entry) {
        return entry.second->measure_interval(interval)[counter] / seconds;
      };
      const auto highest = std::ranges::max_element(survivors_, {}, get_rate);
      return fmt::format("{} {} on server {} (mean {})", name, format_rate(get_rate(*highest)), highest->first,
                         format_rate(mean[counter] / seconds));
    };
    const auto format_bytes = [](double rate) { return format_size(rate) + "/s"; };
    const auto format_share = [](double share) { return fmt::format("{:.0f}%", 100 * share); };
    return fmt::format("the highest figures were {}, {}, {} and {}",
                       describe_maximum("inbound", kReceivedBytes, format_bytes),
                       describe_maximum("outbound", kSentBytes, format_bytes),
                       describe_maximum("drives", kDriveBusySeconds, format_share),
                       describe_maximum("steal", kHostStealSeconds, format_share));
  }

  const RideThroughOptions& options_;
  const RideThroughRecord& record_;
  std::map<ServerId, const ActivitySeries*> survivors_;
};

}  // namespace

Json analyze_time_breakdown(const RideThroughOptions& options, const RideThroughRecord& record,
                            const RebuildAnalysis& rebuild) {
  const BreakdownAnalyzer analyzer(options, record);
  if (!analyzer.has_survivors()) return {};  // Releases before 0.6 export no activity.
  Json phases{{"rebuild", analyzer.describe_rebuild(rebuild)}};
  const auto add_transfer = [&](const char* name, Interval interval, const ClusterStatus& status, Traffic traffic) {
    phases[name] = analyzer.describe_transfer(name, interval, status, traffic);
  };
  const Traffic checkpoint = compute_checkpoint_traffic(record);
  const Traffic restore = compute_restore_traffic(record);
  add_transfer("healthy_checkpoint", record.healthy_checkpoint, *record.status_before, checkpoint);
  add_transfer("rebuild_checkpoint", record.rebuild_checkpoint, *record.status_after, checkpoint);
  add_transfer("healthy_restore", record.healthy_restore, *record.status_before, restore);
  add_transfer("rebuild_restore", record.rebuild_restore, *record.status_after, restore);
  return {{"phases", phases},
          {"rebuild_timeline", analyzer.build_rebuild_timeline()},
          {"servers", analyzer.list_servers()}};
}

}  // namespace dcfs::bench
