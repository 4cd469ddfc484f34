#include "manager/membership/failure_detector.h"

#include <algorithm>

#include "cluster/health/listener_prober.h"
#include "cluster/map/racks.h"
#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

constexpr size_t kMassFailureMargin = 2;  // Failure domains beyond the parity count.
constexpr Duration kMassFailureDelay = 10min;
// The suspect has already been silent for an election timeout.
constexpr Duration kSuspectSilence = 400ms;
// Every server has to find a new leader and connect to it twice, and the leader takes the TLS handshakes in turn.
constexpr Duration kReconnectionTimePerServer = 4ms;
// While heartbeats are late everywhere, declaring servers down would add a rebuild to the load that delays them.
constexpr int kOverloadTimeoutFactor = 5;
constexpr int kSuspectTimeoutDivisor = 4;

}  // namespace

FailureDetector::FailureDetector(const ManagerState& state) : state_(state), time_(get_time()) {
  for (const auto& [id, server] : state.get_servers()) {
    if (server.record->state() == proto::UP) {
      record_contact(id);
      rack_outages_.record_possible_return(*server.record, server.state_time);
      contacts_[id].deadline += kReconnectionTimePerServer * state.get_servers().size();
    } else {
      const TimePoint last_time = server.state_time - std::chrono::milliseconds(server.state.silence_ms());
      contacts_[id] = {
          .last_time = last_time, .deadline = TimePoint::min(), .is_unreachable = server.state.is_unreachable()};
    }
  }
  // get_expected_state() may be called before the first advance().
  detect_mass_failure();
}

void FailureDetector::suspect_server(ServerId server) {
  Contact& contact = contacts_.at(server);
  if (contact.last_time > time_) return;
  contact.last_time -= kSuspectSilence;
  contact.deadline = std::min(contact.deadline, time_ + state_.get_settings().down_timeout / kSuspectTimeoutDivisor);
}

void FailureDetector::record_contact(ServerId server) {
  Contact& contact = contacts_[server];
  contact.last_time = get_time();
  contact.timeout_extension = 0s;
  contact.deadline = contact.last_time + state_.get_settings().down_timeout;
}

void FailureDetector::record_heartbeat(const proto::Heartbeat::Request& heartbeat) {
  const ServerId id = heartbeat.server().id();
  const ManagerState::Server* server = state_.find_server(id);
  const bool is_new_process = server == nullptr || server->state.incarnation() != heartbeat.incarnation();
  const bool is_unanswered = heartbeat.unanswered_count() > 0;
  Contact& contact = contacts_[id];
  contact.unreachable_peers.assign(heartbeat.unreachable_server_ids().begin(),
                                   heartbeat.unreachable_server_ids().end());
  const TimePoint previous_time = std::exchange(contact.heartbeat_time, get_time());
  if (is_new_process || is_unanswered || previous_time < get_time() - state_.get_settings().down_timeout) {
    contact.first_heartbeat_time = get_time();
  }
  if (contact.is_unreachable) return;
  const bool was_unanswered = std::exchange(contact.was_unanswered, is_unanswered);
  if (!is_new_process && !is_unanswered && is_late(contact)) contact.late_arrival_time = get_time();
  // One missed reply is normal after a change of leader, but it is not enough evidence to bring a server back.
  if (is_new_process || !is_unanswered || (!was_unanswered && server->record->state() == proto::UP)) record_contact(id);
}

void FailureDetector::record_listener_outage() {
  const TimePoint deadline = get_time() + state_.get_settings().down_timeout;
  for (auto& [id, contact] : contacts_) {
    if (contact.deadline > time_) contact.deadline = std::max(contact.deadline, deadline);
  }
}

void FailureDetector::record_refusal(ServerId server, TimePoint start_time) {
  contacts_.at(server).refusal_time = start_time;
}

void FailureDetector::judge_probes() {
  const TimePoint now = get_time();
  const Duration down_timeout = state_.get_settings().down_timeout;
  std::map<ServerId, std::vector<ServerId>> probers;  // By the server that they cannot call.
  for (const auto& [id, server] : state_.get_servers()) {
    const Contact& contact = contacts_.at(id);
    if (contact.heartbeat_time < now - down_timeout) continue;
    // The servers of a rack that was isolated agree, wrongly, that their peers are unreachable.
    if (rack_outages_.get_last_outage_time(id) > now - ListenerProber::kMaxReportAge) continue;
    for (const ServerId peer : contact.unreachable_peers) probers[peer].push_back(id);
  }
  std::erase_if(probers, [&](const auto& entry) { return !is_prober_majority(state_.get_map(), entry.second); });

  std::vector<ServerId> suspects;
  std::vector<ServerId> affected_servers;
  for (const auto& [id, server] : state_.get_servers()) {
    Contact& contact = contacts_.at(id);
    if (!probers.contains(id)) {
      // A new leader first needs every prober's heartbeat.
      if (now >= start_time_ + down_timeout) contact.is_unreachable = false;
      continue;
    }
    // The probes of a server that has just returned are outdated.
    const bool is_suspect = contact.deadline > time_ && contact.heartbeat_time > contact.first_heartbeat_time &&
                            contact.heartbeat_time - contact.first_heartbeat_time >= ListenerProber::kMaxReportAge;
    if (is_suspect) suspects.push_back(id);
    if (is_suspect || contact.is_unreachable) affected_servers.push_back(id);
  }
  // The cause is then overload, or the probers' own network.
  if (is_widespread(affected_servers)) return;
  for (const ServerId id : suspects) contacts_.at(id).is_unreachable = true;
}

void FailureDetector::advance() {
  const TimePoint now = get_time();
  const Duration stall = now - time_ - kTickInterval;
  const Duration down_timeout = state_.get_settings().down_timeout;
  for (auto& [id, contact] : contacts_) {
    if (stall > 0s && contact.deadline > time_) {
      contact.deadline = std::clamp(now + down_timeout, contact.deadline, contact.deadline + stall);
    }
  }
  if (std::exchange(down_timeout_, down_timeout) > down_timeout) {
    for (auto& [id, contact] : contacts_)
      contact.deadline = std::min(contact.deadline, now + down_timeout + kMaxHeartbeatInterval);
  }
  judge_probes();
  const bool is_overloaded = are_heartbeats_delayed();
  for (const auto& [id, server] : state_.get_servers()) {
    Contact& contact = contacts_.at(id);
    if (is_overloaded && contact.deadline > time_ && contact.refusal_time < contact.last_time) {
      // One that this leader has never heard may still be starting.
      if (is_late(contact) && contact.timeout_extension_time < contact.heartbeat_time) {
        contact.timeout_extension_time = now;
        servers_with_extended_timeout_.push_back(id);
      }
      const TimePoint latest_deadline = contact.last_time + kOverloadTimeoutFactor * down_timeout;
      const TimePoint deadline =
          std::max(contact.deadline, std::min(now + get_heartbeat_interval(state_.get_settings()), latest_deadline));
      contact.timeout_extension += deadline - std::exchange(contact.deadline, deadline);
    }
  }
  time_ = now;
  detect_mass_failure();
}

void FailureDetector::detect_mass_failure() {
  std::vector<ServerId> down_servers;
  for (const auto& [id, server] : state_.get_servers()) {
    if (contacts_.at(id).deadline <= time_ && server.record->state() != proto::OUT) down_servers.push_back(id);
  }
  rack_outages_.observe_down_servers(down_servers, time_);
  is_mass_failure_ = is_widespread(down_servers);
  if (is_mass_failure_) last_mass_failure_time_ = time_;
}

bool FailureDetector::is_late(const Contact& contact) const {
  return contact.deadline > time_ && contact.deadline <= get_time() + state_.get_settings().down_timeout / 2;
}

bool FailureDetector::is_widespread(std::span<const ServerId> servers) const {
  return count_failure_domains(state_.get_map(), servers) >=
         state_.get_settings().parity_piece_count + kMassFailureMargin;
}

bool FailureDetector::are_heartbeats_delayed() const {
  const TimePoint earliest_arrival_time = get_time() - state_.get_settings().down_timeout;
  size_t up_count = 0;
  std::vector<ServerId> late_servers;
  std::vector<ServerId> late_arrival_servers;
  for (const auto& [id, server] : state_.get_servers()) {
    const Contact& contact = contacts_.at(id);
    if (contact.deadline <= time_) continue;
    ++up_count;
    if (contact.late_arrival_time > earliest_arrival_time) late_arrival_servers.push_back(id);
    if (is_late(contact)) late_servers.push_back(id);
  }
  return is_widespread(late_arrival_servers) || (2 * late_servers.size() > up_count && is_widespread(late_servers));
}

proto::Availability FailureDetector::get_expected_state(ServerId server) const {
  const Contact& contact = contacts_.at(server);
  if (state_.find_server(server)->record->mode() == proto::REMOVED) return proto::OUT;
  if (contact.deadline > time_) return proto::UP;
  const bool is_out = state_.find_server(server)->record->state() == proto::OUT || get_out_time(server) <= time_;
  return is_out ? proto::OUT : proto::DOWN;
}

// After a mass failure or a rack outage the servers return one by one, so the last ones get a new grace period.
TimePoint FailureDetector::get_out_time(ServerId server) const {
  const Contact& contact = contacts_.at(server);
  const ManagerState::Server* entry = state_.find_server(server);
  Duration grace_period = state_.get_settings().grace_period;
  if (entry != nullptr && entry->record->mode() == proto::MAINTENANCE) {
    grace_period = std::max(grace_period, state_.get_settings().maintenance_grace_period);
  }
  const TimePoint latest_time = contact.last_time + std::max(grace_period, kMassFailureDelay);
  const TimePoint out_time =
      is_mass_failure_ ? latest_time
                       : std::min(latest_time, std::max(contact.last_time, last_mass_failure_time_) + grace_period);
  TimePoint rack_out_time = contact.last_time + state_.get_settings().rack_grace_period;
  if (!rack_outages_.has_outage(server))
    rack_out_time = std::min(rack_out_time, rack_outages_.get_last_outage_time(server) + grace_period);
  return std::max(out_time, rack_out_time);
}

bool FailureDetector::is_overdue(ServerId server) const {
  const Contact& contact = contacts_.at(server);
  return contact.deadline > time_ && contact.deadline - contact.timeout_extension <= time_;
}

bool FailureDetector::has_overdue_server() const {
  return std::ranges::any_of(contacts_, [&](const auto& entry) { return is_overdue(entry.first); });
}

Duration FailureDetector::get_silence(ServerId server) const { return get_time() - contacts_.at(server).last_time; }

TimePoint FailureDetector::get_next_deadline() const {
  TimePoint next_deadline = time_ + kTickInterval;
  for (const auto& [id, contact] : contacts_) {
    const TimePoint deadline = contact.deadline > time_ ? contact.deadline : get_out_time(id);
    if (deadline > time_) next_deadline = std::min(next_deadline, deadline);
  }
  return next_deadline;
}

}  // namespace dcfs::manager
