#include "bench/status_monitor.h"

#include <ctime>

#include "admin/bootstrap.h"
#include "client/stripe/writable_groups.h"

namespace dcfs::bench {
namespace {

constexpr double kPollSeconds = 0.05;
// The status lists every drive, so polling a large cluster as often would load its manager.
constexpr double kPollSecondsPerDrive = 40e-6;
constexpr double kPollSecondsPerServer = 160e-6;
constexpr double kMaxPollShareOfLink = 0.02;
constexpr double kProgressSeconds = 4;

double sum_cpu_seconds(const std::vector<ProcessIdentity>& processes) {
  Duration total{};
  for (const ProcessIdentity& process : processes) {
    clockid_t clock = 0;
    timespec time{};
    if (clock_getcpuclockid(process.pid, &clock) != 0 || clock_gettime(clock, &time) != 0) continue;
    total += std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }
  return to_seconds(total);
}

double get_poll_seconds(const ClusterStatus& status, uint64_t link_bandwidth) {
  double seconds = 0;
  for (const auto& server : status.servers())
    seconds += kPollSecondsPerServer + kPollSecondsPerDrive * server.drives_size();
  if (link_bandwidth > 0) seconds = std::max(seconds, status.ByteSizeLong() / (kMaxPollShareOfLink * link_bandwidth));
  return std::max(kPollSeconds, seconds);
}

void add_down_servers(const ClusterStatus& status, StatusSample& sample) {
  for (const auto& server : status.servers()) {
    if (server.record().state() == proto::UP || server.record().mode() == proto::REMOVED) continue;
    sample.down_servers.push_back(server.record().id());
    sample.longest_silence = std::max(sample.longest_silence, to_seconds(server.heartbeat_age_ms() * 1ms));
  }
}

void add_drive_bytes(const ClusterStatus& status, StatusSample& sample) {
  for (const auto& server : status.servers()) {
    for (const auto& drive : server.drives()) {
      const int class_count = std::min({drive.read_bytes_size(), drive.written_bytes_size(), int{kTrafficClassCount}});
      for (int index = 0; index < class_count; ++index) {
        sample.drive_bytes[index] += drive.read_bytes(index) + drive.written_bytes(index);
      }
    }
  }
}

}  // namespace

StatusMonitor::StatusMonitor(RunState& run, std::unique_ptr<ClientRuntime> client, std::vector<ProcessIdentity> servers,
                             uint64_t link_bandwidth)
    : run_(run),
      client_(std::move(client)),
      servers_(std::move(servers)),
      link_bandwidth_(link_bandwidth),
      thread_([this](const std::stop_token& token) { poll(token); }) {}

Result<ClusterStatus> StatusMonitor::fetch_status() {
  auto status = client_->get_loop().run_task([&] { return get_cluster_status(client_->get_cluster(), 5s); });
  if (!status.is_ok()) ++failure_count_;
  return status;
}

ClusterSettings StatusMonitor::get_settings() const {
  ClusterSettings settings;
  client_->get_loop().run_function([&] { settings = client_->get_cluster().get_map().get_settings(); });
  return settings;
}

StripeLayout StatusMonitor::get_full_stripe_layout() const {
  StripeLayout layout;
  client_->get_loop().run_function(
      [&] { layout = WritableGroups(client_->get_cluster().get_map()).get_widest_layout(); });
  return choose_layout(layout, layout.get_capacity());
}

std::map<ServerId, ActivitySeries> StatusMonitor::get_activities() const {
  const std::lock_guard lock(mutex_);
  return activities_;
}

std::vector<StatusSample> StatusMonitor::get_samples() const {
  const std::lock_guard lock(mutex_);
  return samples_;
}

StatusSample StatusMonitor::get_last_sample() const {
  const std::lock_guard lock(mutex_);
  return samples_.empty() ? StatusSample() : samples_.back();
}

std::optional<double> StatusMonitor::find_time(double begin, bool (*predicate)(const StatusSample&)) const {
  const std::lock_guard lock(mutex_);
  const auto first = std::ranges::lower_bound(samples_, begin, {}, &StatusSample::time);
  const auto match = std::find_if(first, samples_.end(), predicate);
  return match == samples_.end() ? std::nullopt : std::optional(match->time);
}

void StatusMonitor::poll(const std::stop_token& stop_token) {
  double poll_seconds = kPollSeconds;
  for (double next_progress_time = 0; !stop_token.stop_requested();
       run_.sleep_until(run_.get_seconds() + poll_seconds)) {
    const Result<ClusterStatus> status = fetch_status();
    if (!status.is_ok()) {
      run_.report_progress("  no status: " + status.get_status().get_message());
      continue;
    }
    StatusSample sample{.time = run_.get_seconds(),
                        .is_healthy = status->health() == proto::GetClusterStatus::HEALTHY,
                        .is_rebuild_active = status->is_rebuild_active(),
                        .one_piece_lost_count = status->one_piece_lost_count(),
                        .two_pieces_lost_count = status->two_pieces_lost_count(),
                        .rebuild_remaining_bytes = status->rebuild_remaining_bytes(),
                        .server_cpu_seconds = sum_cpu_seconds(servers_)};
    add_down_servers(*status, sample);
    add_drive_bytes(*status, sample);
    poll_seconds = get_poll_seconds(*status, link_bandwidth_);
    if (sample.is_rebuild_active && sample.time >= next_progress_time) {
      run_.report_progress(fmt::format("  rebuilding: {}; {} stripes lack one piece, {} lack two",
                                       describe_rebuild(*status), sample.one_piece_lost_count,
                                       sample.two_pieces_lost_count));
      next_progress_time = sample.time + kProgressSeconds;
    }
    const std::lock_guard lock(mutex_);
    samples_.push_back(sample);
    for (const auto& server : status->servers()) activities_[server.record().id()].record_status(server, sample.time);
  }
}

}  // namespace dcfs::bench
