#include "runtime/rpc/peer_health.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "common/timeouts.h"
#include "runtime/async/executor.h"

namespace dcfs {
namespace {

constexpr int kAveragedSampleCount = 16;
// If more peers than this answer late at once, they share a cause.
constexpr size_t kMaxFaultyPeerCount = 2;
// Each this many peers that owe an answer add timeouts::kMinSilenceTimeout to the silence timeout.
constexpr size_t kPeersPerTimeoutStep = 8;
// A late answer is evidence of congestion for this long.
constexpr Duration kLateAnswerLifetime = 2 * timeouts::kMaxSilenceTimeout;
// Sending a small frame normally takes microseconds.
constexpr Duration kSlowSendDuration = 500us;

}  // namespace

void LatencyEstimate::record_sample(Duration latency) {
  const Duration error = latency - mean;
  mean += error / kAveragedSampleCount;
  deviation += (std::chrono::abs(error) - deviation) / kAveragedSampleCount;
}

void PeerHealth::record_answer(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  Peer& peer = peers_[address];
  peer.last_answer_time = get_time();
  if (peer.probe_time && !peer.has_failed_connection) {
    const Duration latency = peer.last_answer_time - *peer.probe_time;
    const Duration timeout = compute_silence_timeout();
    // The return of a paused peer must not delay the detection of the next.
    if (latency < timeout || probed_peer_count_ > kMaxFaultyPeerCount) {
      probe_latency_.record_sample(std::min(latency, 2 * timeout));
    }
    if (latency >= timeout) record_late_answer(peer);
  }
  stop_waiting(peer);
}

void PeerHealth::record_late_answer(const Peer& peer) {
  const TimePoint now = peer.last_answer_time;
  if (now >= std::exchange(last_late_answer_time_, now) + kLateAnswerLifetime) first_late_answer_time_ = now;
  // The silences of one outage overlap, however many peers it affects.
  if (*peer.probe_time < first_late_answer_time_) return;
  const Duration latency = now - *peer.probe_time;
  std::erase_if(late_answers_, [&](const LateAnswer& answer) {
    return now >= answer.time + kLateAnswerLifetime || (answer.peer == &peer && answer.latency <= latency);
  });
  if (std::ranges::count(late_answers_, &peer, &LateAnswer::peer) == 0) {
    late_answers_.insert(std::ranges::upper_bound(late_answers_, latency, std::greater(), &LateAnswer::latency),
                         {&peer, now, latency});
  }
  if (late_answers_.size() > kMaxFaultyPeerCount) budget_.record_overload();
}

void PeerHealth::record_send_duration(Duration duration) {
  const std::scoped_lock lock(mutex_);
  has_slow_processor_ = min_send_duration_.add_sample(duration, get_time()) >= kSlowSendDuration;
}

void PeerHealth::record_probe(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  start_waiting(peers_[address]);
}

void PeerHealth::record_connection_failure(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  Peer& peer = peers_[address];
  start_waiting(peer);
  peer.has_failed_connection = true;
}

void PeerHealth::cancel_probes(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  stop_waiting(peers_[address]);
}

TimePoint PeerHealth::get_last_answer_time(const std::string& address) const {
  const std::scoped_lock lock(mutex_);
  const auto position = peers_.find(address);
  return position == peers_.end() ? TimePoint::min() : position->second.last_answer_time;
}

bool PeerHealth::is_silent(const std::string& address, Duration min_duration) const {
  if (probed_peer_count_ == 0) return false;
  const std::scoped_lock lock(mutex_);
  const auto position = peers_.find(address);
  if (position == peers_.end()) return false;
  const Peer& peer = position->second;
  const Duration timeout = peer.has_failed_connection ? 0s : compute_silence_timeout();
  return peer.probe_time && get_time() >= *peer.probe_time + timeout + min_duration;
}

Duration PeerHealth::get_silence_timeout() const {
  const std::scoped_lock lock(mutex_);
  return compute_silence_timeout();
}

Duration PeerHealth::estimate_congestion_silence() const {
  const std::scoped_lock lock(mutex_);
  size_t peer_count = 0;
  for (const LateAnswer& answer : late_answers_) {
    if (get_time() >= answer.time + kLateAnswerLifetime || ++peer_count <= kMaxFaultyPeerCount) continue;
    // TCP doubles its retransmission timeout with each loss.
    return std::min(2 * answer.latency, timeouts::kMaxSilenceTimeout);
  }
  return 0s;
}

void PeerHealth::start_waiting(Peer& peer) {
  if (peer.probe_time) return;
  peer.probe_time = get_time();
  ++probed_peer_count_;
}

void PeerHealth::stop_waiting(Peer& peer) {
  if (peer.probe_time) --probed_peer_count_;
  peer.probe_time.reset();
  peer.has_failed_connection = false;
}

Duration PeerHealth::compute_silence_timeout() const {
  const auto step_count = static_cast<int64_t>(1 + probed_peer_count_ / kPeersPerTimeoutStep);
  return std::min(std::max(step_count * timeouts::kMinSilenceTimeout, probe_latency_.get_upper_bound()),
                  timeouts::kMaxSilenceTimeout);
}

}  // namespace dcfs
