#include "simulation/simulated_network.h"

#include <algorithm>

namespace dcfs {
namespace {

constexpr Duration kFirstRetransmissionTimeout = 200ms;

}  // namespace

void SimulatedNetwork::set_delay(Duration minimum, Duration maximum) {
  DCFS_CHECK(Duration::zero() <= minimum && minimum <= maximum);
  minimum_delay_ = minimum;
  maximum_delay_ = maximum;
}

void SimulatedNetwork::set_host_conditions(const std::string& host, HostConditions conditions) {
  host_conditions_[host] = conditions;
}

void SimulatedNetwork::set_link_blocked(const std::string& from_host, const std::string& to_host, bool is_blocked) {
  if (is_blocked) {
    blocked_links_.emplace(from_host, to_host);
  } else if (blocked_links_.erase({from_host, to_host}) > 0) {
    retransmit_held_segments();
  }
}

void SimulatedNetwork::set_host_isolated(const std::string& host, bool is_isolated) {
  if (is_isolated) {
    isolated_hosts_.insert(host);
    return;
  }
  isolated_hosts_.erase(host);
  retransmit_held_segments();
}

void SimulatedNetwork::unblock_all_links() {
  blocked_links_.clear();
  isolated_hosts_.clear();
  retransmit_held_segments();
}

void SimulatedNetwork::reset_connections(const std::string& host) {
  for (SimulatedPipe& pipe : pipes_) {
    if (pipe.from_host != host && pipe.to_host != host) continue;
    pipe.is_reset = true;
    pipe.changed.notify_all();
  }
}

std::shared_ptr<SimulatedPipe> SimulatedNetwork::create_pipe(std::string from_host, std::string to_host) {
  auto pipe = std::make_shared<SimulatedPipe>();
  pipe->from_host = std::move(from_host);
  pipe->to_host = std::move(to_host);
  pipes_.push_back(*pipe);
  return pipe;
}

void SimulatedNetwork::send_segment(SimulatedPipe& pipe, std::optional<Frame> frame) {
  const TimePoint arrival_time = simulator_.get_time() + draw_delay(pipe.from_host, pipe.to_host);
  if (frame) pipe.buffered_bytes += frame->get_size();
  pipe.segments.push_back({std::move(frame), arrival_time});
  schedule_delivery(pipe, arrival_time);
}

Task<> SimulatedNetwork::cross_link(std::string from_host, std::string to_host) {
  while (is_link_blocked(from_host, to_host)) co_await links_changed_.wait();
  co_await sleep_for(draw_delay(from_host, to_host));
}

bool SimulatedNetwork::is_link_blocked(const std::string& from_host, const std::string& to_host) const {
  if (!blocked_links_.empty() && blocked_links_.contains({from_host, to_host})) return true;
  return (isolated_hosts_.contains(from_host) || isolated_hosts_.contains(to_host)) && from_host != to_host;
}

Duration SimulatedNetwork::draw_delay(const std::string& from_host, const std::string& to_host) {
  std::mt19937_64& random = simulator_.get_random();
  Duration delay = minimum_delay_ + Duration(random() % ((maximum_delay_ - minimum_delay_).count() + 1));
  for (const auto& [host, conditions] : host_conditions_) {
    if ((host == from_host) == (host == to_host)) continue;
    delay += conditions.extra_delay;
    for (Duration timeout = kFirstRetransmissionTimeout;
         timeout <= HostConditions::kMaxRetransmissionTimeout && random() % 100 < conditions.loss_percent;
         timeout *= 2) {
      delay += timeout;
    }
  }
  return delay;
}

// A segment that is due waits for the ones before it, and arrives with the last of them.
void SimulatedNetwork::schedule_delivery(SimulatedPipe& pipe, TimePoint time) {
  simulator_.schedule_event(time, [this, pipe = pipe.shared_from_this()] {
    if (is_link_blocked(pipe->from_host, pipe->to_host)) return;
    while (pipe->arrived_count < pipe->segments.size() &&
           pipe->segments[pipe->arrived_count].arrival_time <= simulator_.get_time()) {
      ++pipe->arrived_count;
      pipe->changed.notify_all();
    }
  });
}

void SimulatedNetwork::retransmit_held_segments() {
  for (SimulatedPipe& pipe : pipes_) {
    if (pipe.arrived_count < pipe.segments.size())
      schedule_delivery(pipe, simulator_.get_time() + draw_delay(pipe.from_host, pipe.to_host));
  }
  links_changed_.notify_all();
}

}  // namespace dcfs
