#include "cluster/health/drive_prober.h"

#include <algorithm>

#include "common/timeouts.h"
#include "proto/storage.pb.h"
#include "runtime/rpc/peer_health.h"

namespace dcfs {

namespace {

// The interval between probes is this fraction of the request's age, so a long queue gets few of them.
constexpr int kAgePerProbeInterval = 4;
constexpr Duration kMinProbeInterval = timeouts::kMinSilenceTimeout * 2 / 5;
constexpr Duration kMaxProbeInterval = timeouts::kProgressCheckInterval;
// A stall is watched from this duration on.
constexpr Duration kMinStallDuration = timeouts::kStallTimeout / 2;
// A shorter stall of many drives at once may be overload.
constexpr Duration kMaxStallDuration = timeouts::kNoProgressTimeout / 3;

}  // namespace

DriveProber::DriveProber(ClusterClient& cluster, TrafficClass traffic_class)
    : cluster_(cluster),
      traffic_class_(traffic_class),
      health_(cluster.get_endpoint().get_peer_health()),
      stalled_drives_(cluster.get_map()) {}

DriveProber::~DriveProber() {
  for (const auto& [id, server] : servers_) {
    if (server.probed_address) health_->cancel_probes(*server.probed_address);
  }
}

void DriveProber::record_outcome(const proto::ServerRecord& server, DriveId drive, ErrorCode code) {
  if (code == ErrorCode::kUnreachable) {
    health_->record_connection_failure(server.data_address());
    start_probing(server);
  } else if (code != ErrorCode::kTimeout) {
    health_->record_answer(server.data_address());
    if (code == ErrorCode::kOk) drives_[drive].reply_time = get_time();
  }
}

void DriveProber::check_request(DriveId drive, TimePoint send_time, bool is_urgent) {
  const TimePoint now = get_time();
  const Duration age = now - send_time;
  const Duration min_interval = is_urgent ? kMinProbeInterval : kMaxProbeInterval;
  const proto::ServerRecord* server = age < min_interval ? nullptr : cluster_.get_map().find_server_of_drive(drive);
  if (server == nullptr) return;
  const ServerState& state = servers_[server->id()];
  if (state.probed_address) {
    if (age >= kMinStallDuration && is_server_silent(drive)) cluster_.verify_map_source();
    return;
  }
  const Duration interval = std::clamp(age / kAgePerProbeInterval, min_interval, kMaxProbeInterval);
  const TimePoint drive_report_time = std::max({send_time, drives_[drive].reply_time, state.report_time});
  const bool is_due = now >= health_->get_last_answer_time(server->data_address()) + interval ||
                      now >= drive_report_time + std::max(interval, kMinStallDuration);
  // Without any probe, a queue that advances would end in an error.
  const bool is_required = now >= state.report_time + kMaxProbeInterval;
  if (is_due && (is_required || health_->get_budget().try_spend(ExtraWork::kProbe))) start_probing(*server);
}

bool DriveProber::is_server_silent(DriveId drive, Duration min_duration) const {
  if (probes_.get_task_count() == 0) return false;
  const proto::ServerRecord* server = cluster_.get_map().find_server_of_drive(drive);
  return server != nullptr && health_->is_silent(server->data_address(), min_duration);
}

bool DriveProber::is_silence_conclusive(DriveId drive) const {
  return is_server_silent(drive, health_->estimate_congestion_silence());
}

bool DriveProber::is_unresponsive(DriveId drive) const {
  if (probes_.get_task_count() == 0) return false;
  const proto::ServerRecord* server = cluster_.get_map().find_server_of_drive(drive);
  const auto state = server == nullptr ? servers_.end() : servers_.find(server->id());
  if (state == servers_.end() || !state->second.probed_address) return false;
  if (health_->is_silent(server->data_address(), timeouts::kStallTimeout) && is_silence_conclusive(drive)) return true;
  const auto stall = state->second.stalls.find(drive);
  return stall != state->second.stalls.end() && stall->second >= timeouts::kStallTimeout &&
         (stall->second >= kMaxStallDuration || stalled_drives_.estimate_delay(drive) > 0s);
}

// A request to an idle drive waits for a link. If its connection does not advance, RpcChannel fails it.
TimePoint DriveProber::get_progress_time(DriveId drive) const {
  // On a slow link a probe waits behind the server's replies, whose arrival is then the only sign of progress.
  // So it is for a server that the map shows as down, which is not probed.
  const proto::ServerRecord* server = cluster_.get_map().find_server_of_drive(drive);
  const auto server_state = server == nullptr ? servers_.end() : servers_.find(server->id());
  if (server_state != servers_.end() && (server_state->second.has_overdue_probe || server->state() != proto::UP)) {
    return health_->get_last_answer_time(server->data_address());
  }
  const auto position = drives_.find(drive);
  if (position == drives_.end()) return TimePoint::min();
  return std::max(position->second.reply_time, position->second.working_time);
}

double DriveProber::get_throughput(DriveId drive) const {
  const auto position = drives_.find(drive);
  return position == drives_.end() ? 0 : position->second.throughput;
}

void DriveProber::DriveState::record_completed_bytes(uint64_t bytes, TimePoint now) {
  // The counter restarts with its server.
  if (sample_start_time && bytes >= sample_start_bytes) {
    if (now < *sample_start_time + kMinStallDuration) return;
    throughput = static_cast<double>(bytes - sample_start_bytes) / to_seconds(now - *sample_start_time);
  }
  sample_start_time = now;
  sample_start_bytes = bytes;
}

void DriveProber::start_probing(const proto::ServerRecord& server) {
  ServerState& state = servers_[server.id()];
  if (state.probed_address) return;
  state.probed_address = server.data_address();
  probes_.spawn(probe_server(server, server.data_address()));
}

Task<> DriveProber::probe_server(const proto::ServerRecord& server, Address address) {
  ServerState& state = servers_[server.id()];
  // Once the map shows the server as down, the map keeps requests away from it.
  while (server.state() == proto::UP && server.data_address() == address) {
    const TimePoint send_time = get_time();
    health_->record_probe(address);
    const auto report = co_await cluster_.get_endpoint().call<proto::ProbeDrives>(
        address, {}, {.timeout = kMaxProbeInterval, .traffic_class = traffic_class_});
    state.has_overdue_probe = report.get_code() == ErrorCode::kTimeout;
    if (report.get_code() == ErrorCode::kUnreachable) {
      health_->record_connection_failure(address);
    } else if (report.get_code() != ErrorCode::kTimeout) {
      health_->record_answer(address);
      record_report(state, report.is_ok() ? *report : proto::ProbeDrives::Response());
      if (state.stalls.empty()) break;
    }
    co_await sleep_until(send_time + (state.stalls.empty() ? timeouts::kMinSilenceTimeout : kMinStallDuration));
  }
  health_->cancel_probes(address);
  state.stalls.clear();
  state.has_overdue_probe = false;
  state.probed_address.reset();
}

void DriveProber::record_report(ServerState& server, const proto::ProbeDrives::Response& report) {
  const TimePoint now = server.report_time = get_time();
  server.stalls.clear();
  for (const proto::ProbeDrives::Drive& drive : report.drives()) {
    DriveState& state = drives_[drive.drive_id()];
    const Duration stall = drive.stall_ms() * 1ms;
    state.working_time = now - stall;
    state.record_completed_bytes(drive.completed_bytes(), now);
    if (stall < kMinStallDuration || !cluster_.get_map().is_drive_up(drive.drive_id())) continue;
    server.stalls[drive.drive_id()] = stall;
    stalled_drives_.record_delay(drive.drive_id(), stall);
  }
}

}  // namespace dcfs
