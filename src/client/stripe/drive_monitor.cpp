#include "client/stripe/drive_monitor.h"

#include <algorithm>
#include <set>

#include "proto/storage.pb.h"

namespace dcfs {

namespace {

// A silent server costs a request the sum of these two.
constexpr Duration kSilenceBeforeProbe = 40ms;
constexpr Duration kProbeAnswerTime = 100ms;

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kProbeRetryInterval = 100ms;
constexpr Duration kMinSlowPeriod = 2s;
constexpr Duration kMaxSlowPeriod = 30s;
constexpr Duration kRefusalPeriod = 1s;
// The drives that are marked slow at once are in at most this many failure domains, or this fraction of those in use.
constexpr size_t kSlowDomainLimit = 2;
constexpr size_t kDrivesPerSlowDrive = 16;
constexpr double kSlowBandwidthFactor = 4;
constexpr double kAveragedBandwidthCount = 64;
// A shorter service time is not worth a reconstruction, and its measurement is noisy.
constexpr Duration kMinSlowServiceTime = 10ms;
constexpr size_t kMinOffloadedPayloadSize = 256 * kKiB;

bool is_answer(ErrorCode code) { return code != ErrorCode::kTimeout && code != ErrorCode::kUnreachable; }

}  // namespace

DriveMonitor::WriteReservation::WriteReservation(DriveMonitor& monitor, DriveId drive, uint64_t bytes)
    : monitor_(monitor), drive_(drive), bytes_(bytes) {
  monitor_.drives_[drive_].write_bytes += bytes_;
}

DriveMonitor::WriteReservation::~WriteReservation() {
  monitor_.drives_[drive_].write_bytes -= bytes_;
  monitor_.write_finished_.notify_all();
}

void DriveMonitor::check_request(DriveId drive, TimePoint send_time) {
  const TimePoint now = get_time();
  if (now < send_time + kSilenceBeforeProbe) return;
  const proto::DriveRecord* record = cluster_.get_map().get_drives().find(drive);
  if (record != nullptr && now >= servers_[record->server_id()].last_answer_time + kSilenceBeforeProbe) {
    start_probing(record->server_id(), now + kProbeAnswerTime);
  }
}

bool DriveMonitor::is_server_silent(DriveId drive) const {
  if (probes_.get_task_count() == 0) return false;
  const proto::DriveRecord* record = cluster_.get_map().get_drives().find(drive);
  const auto server = record == nullptr ? servers_.end() : servers_.find(record->server_id());
  return server != servers_.end() && get_time() >= server->second.silent_from;
}

bool DriveMonitor::try_mark_slow(DriveId drive) {
  const TimePoint now = get_time();
  DriveState& state = drives_[drive];
  if (now < state.slow_until) return true;
  size_t slow_count = 0;
  std::set<uint64_t> slow_domains;
  for (const auto& [id, other] : drives_) {
    const proto::ServerRecord* server = cluster_.get_map().find_server_of_drive(id);
    if (server == nullptr || (id != drive && now >= other.slow_until)) continue;
    ++slow_count;
    slow_domains.insert(get_failure_domain(*server));
  }
  if (slow_domains.size() > kSlowDomainLimit && slow_count > drives_.size() / kDrivesPerSlowDrive) return false;
  const bool was_slow_recently = now < state.slow_until + kMaxSlowPeriod;
  state.slow_period = was_slow_recently ? std::min(2 * state.slow_period, kMaxSlowPeriod) : kMinSlowPeriod;
  state.slow_until = now + state.slow_period;
  return true;
}

void DriveMonitor::record_bandwidth(DriveId drive, uint64_t bandwidth, uint32_t length) {
  if (bandwidth == 0) return;
  const auto sample = static_cast<double>(bandwidth);
  mean_bandwidth_ += (sample - mean_bandwidth_) / kAveragedBandwidthCount;
  const bool is_low =
      kSlowBandwidthFactor * sample < mean_bandwidth_ && length / sample >= to_seconds(kMinSlowServiceTime);
  drives_[drive].has_low_bandwidth = is_low;
  if (is_low) try_mark_slow(drive);
}

bool DriveMonitor::has_low_bandwidth(DriveId drive) const {
  const DriveState* state = find_drive(drive);
  return state != nullptr && state->has_low_bandwidth;
}

void DriveMonitor::mark_refusing(DriveId drive) { drives_[drive].refusing_until = get_time() + kRefusalPeriod; }

bool DriveMonitor::should_avoid_reading(DriveId drive) const {
  const DriveState* state = find_drive(drive);
  return is_server_silent(drive) || (state != nullptr && state->slow_period > 0s && get_time() < state->slow_until);
}

bool DriveMonitor::should_avoid_writing(DriveId drive) const {
  const DriveState* state = find_drive(drive);
  return should_avoid_reading(drive) || (state != nullptr && get_time() < state->refusing_until);
}

Task<Semaphore::Permit> DriveMonitor::admit_read_ahead(DriveId drive, uint64_t bytes) {
  return drives_[drive].read_ahead_bytes.acquire(bytes);
}

bool DriveMonitor::has_room_for_write(DriveId drive, uint64_t bytes) const {
  const DriveState* state = find_drive(drive);
  return state == nullptr || state->write_bytes + bytes <= kMaxWriteBytes;
}

// A caller that waits for a small transfer would lose more in two wake-ups than it gains.
bool DriveMonitor::should_offload(TrafficClass traffic_class, size_t payload_size) const {
  return transfer_threads_ != nullptr &&
         (traffic_class == TrafficClass::kReadAhead || payload_size >= kMinOffloadedPayloadSize);
}

void DriveMonitor::record_outcome(ServerId server, ErrorCode code) {
  if (!is_answer(code)) {
    start_probing(server, get_time() + (code == ErrorCode::kUnreachable ? 0s : kProbeAnswerTime));
    return;
  }
  ServerState& state = servers_[server];
  state.last_answer_time = get_time();
  state.silent_from = TimePoint::max();
}

void DriveMonitor::start_probing(ServerId server, TimePoint silent_from) {
  ServerState& state = servers_[server];
  state.silent_from = std::min(state.silent_from, silent_from);
  if (!std::exchange(state.is_probing, true)) probes_.spawn(probe_until_answered(server));
}

Task<> DriveMonitor::probe_until_answered(ServerId server) {
  ServerState& state = servers_[server];
  const proto::ServerRecord& record = *cluster_.get_map().get_servers().find(server);
  // Once the map shows the server as down, the map keeps requests away from it.
  while (state.silent_from != TimePoint::max() && record.state() == proto::UP) {
    const TimePoint retry_time = get_time() + kProbeRetryInterval;
    // A request to verify no pieces needs no drive.
    const auto response = co_await cluster_.get_endpoint().call<proto::VerifyPieces>(
        record.data_address(), {}, {.timeout = kProbeTimeout, .traffic_class = TrafficClass::kClientRead});
    record_outcome(server, response.get_code());
    if (!is_answer(response.get_code())) co_await sleep_until(retry_time);
  }
  state.silent_from = TimePoint::max();
  state.is_probing = false;
}

const DriveMonitor::DriveState* DriveMonitor::find_drive(DriveId drive) const {
  const auto position = drives_.find(drive);
  return position == drives_.end() ? nullptr : &position->second;
}

}  // namespace dcfs
