#include "client/stripe/drive_monitor.h"

#include <algorithm>
#include <set>

#include "proto/storage.pb.h"

namespace dcfs {

namespace {

// A silent server costs a request the sum of these two.
constexpr Duration kSilenceBeforeProbe = 40ms;
constexpr Duration kProbeAnswerTime = 100ms;

// If more servers than this are being probed, the likely cause is this client: a busy thread, or many new connections.
// Abandoning their requests would add to its load, so their probes get more time.
constexpr size_t kMaxPromptProbeCount = 16;
constexpr Duration kOverloadedProbeDelay = 1s;

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kProbeRetryInterval = 100ms;
constexpr Duration kMinSlowPeriod = 2s;
constexpr Duration kMaxSlowPeriod = 30s;
constexpr Duration kRefusalPeriod = 1s;
// A drive that was last seen to be slow this long ago may have recovered, and gives way to one that is slow now.
constexpr Duration kEvidenceLifetime = 1s;
constexpr Duration kDelayBeforeMapVerification = 300ms;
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
  if (now >= send_time + kDelayBeforeMapVerification && is_server_silent(drive)) cluster_.verify_map_source();
  const proto::DriveRecord* record = cluster_.get_map().get_drives().find(drive);
  if (record != nullptr && now >= servers_[record->server_id()].last_answer_time + kSilenceBeforeProbe) {
    start_probing(record->server_id(), now + kProbeAnswerTime);
  }
}

bool DriveMonitor::is_server_silent(DriveId drive) const {
  if (probes_.get_task_count() == 0) return false;
  const proto::DriveRecord* record = cluster_.get_map().get_drives().find(drive);
  const auto server = record == nullptr ? servers_.end() : servers_.find(record->server_id());
  const Duration delay = probes_.get_task_count() > kMaxPromptProbeCount ? kOverloadedProbeDelay : 0s;
  return server != servers_.end() && get_time() - delay >= server->second.silent_from;
}

void DriveMonitor::Mark::set() {
  evidence_time = get_time();
  const bool was_set_recently = evidence_time < end_time + kMaxSlowPeriod;
  if (!is_set()) period = was_set_recently ? std::min(2 * period, kMaxSlowPeriod) : kMinSlowPeriod;
  end_time = evidence_time + period;
}

bool DriveMonitor::has_room_for_slow_drive(DriveId drive) const {
  size_t slow_count = 0;
  std::set<uint64_t> slow_domains;
  for (const auto& [id, other] : drives_) {
    const proto::ServerRecord* server = cluster_.get_map().find_server_of_drive(id);
    if (server == nullptr || (id != drive && !other.slow.is_set())) continue;
    ++slow_count;
    slow_domains.insert(get_failure_domain(*server));
  }
  return slow_domains.size() <= kSlowDomainLimit || slow_count <= drives_.size() / kDrivesPerSlowDrive;
}

bool DriveMonitor::try_mark_slow(DriveId drive) {
  Mark& mark = drives_[drive].slow;
  while (!mark.is_set() && !has_room_for_slow_drive(drive)) {
    const auto get_age = [](const auto& entry) {
      return entry.second.slow.is_set() ? get_time() - entry.second.slow.evidence_time : Duration::zero();
    };
    const auto oldest = std::ranges::max_element(drives_, {}, get_age);
    if (get_age(*oldest) < kEvidenceLifetime) return false;
    oldest->second.slow.end_time = get_time();
  }
  mark.set();
  return true;
}

void DriveMonitor::mark_late(DriveId drive) {
  const proto::ServerRecord* server = cluster_.get_map().find_server_of_drive(drive);
  if (server != nullptr) late_domains_[get_failure_domain(*server)].set();
}

bool DriveMonitor::is_late(DriveId drive) const {
  const proto::ServerRecord* server = late_domains_.empty() ? nullptr : cluster_.get_map().find_server_of_drive(drive);
  const auto mark = server == nullptr ? late_domains_.end() : late_domains_.find(get_failure_domain(*server));
  return mark != late_domains_.end() && mark->second.is_set();
}

bool DriveMonitor::clear_oldest_mark() {
  Mark* oldest = nullptr;
  std::set<uint64_t> domains;
  const auto visit_mark = [&](uint64_t domain, Mark& mark) {
    if (!mark.is_set()) return;
    domains.insert(domain);
    if (oldest == nullptr || mark.evidence_time < oldest->evidence_time) oldest = &mark;
  };
  for (auto& [domain, mark] : late_domains_) visit_mark(domain, mark);
  for (auto& [id, state] : drives_) {
    if (const auto* server = cluster_.get_map().find_server_of_drive(id))
      visit_mark(get_failure_domain(*server), state.slow);
  }
  if (oldest == nullptr) return false;
  if (domains.size() <= kSlowDomainLimit && get_time() < oldest->evidence_time + kEvidenceLifetime) return false;
  oldest->end_time = get_time();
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
  return is_server_silent(drive) || (state != nullptr && state->slow.is_set());
}

bool DriveMonitor::should_avoid_writing(DriveId drive, bool is_small_stripe) const {
  const DriveState* state = find_drive(drive);
  return should_avoid_reading(drive) || (state != nullptr && get_time() < state->refusing_until) ||
         (is_small_stripe && is_late(drive));
}

Task<Semaphore::Permit> DriveMonitor::admit_read_ahead(DriveId drive, uint64_t bytes) {
  return drives_[drive].read_ahead_bytes.acquire(bytes);
}

bool DriveMonitor::has_room_for_write(DriveId drive, uint64_t bytes) const {
  const DriveState* state = find_drive(drive);
  return state == nullptr || state->write_bytes + bytes <= kMaxWriteBytes;
}

// A caller that waits for a small transfer would lose more in two wake-ups than it gains.
bool DriveMonitor::should_offload(bool is_prefetch, size_t payload_size) const {
  return transfer_threads_ != nullptr && (is_prefetch || payload_size >= kMinOffloadedPayloadSize);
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
