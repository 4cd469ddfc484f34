#include "simulation/simulated_network.h"

#include <algorithm>

namespace dcfs {
namespace {

constexpr Duration kFirstRetransmissionTimeout = 200ms;
constexpr Duration kMaxBackoffTimeout = 120s;
// About the initial window of TCP.
constexpr uint64_t kMaxPacketSize = 16 * kKiB;
constexpr uint64_t kSegmentHeaderSize = 100;
constexpr uint64_t kInitialCongestionWindow = 10 * uint64_t{1448};

}  // namespace

void SimulatedNetwork::set_delay(Duration minimum, Duration maximum) {
  DCFS_CHECK(Duration::zero() <= minimum && minimum <= maximum);
  minimum_delay_ = minimum;
  maximum_delay_ = maximum;
}

void SimulatedNetwork::set_host_conditions(const std::string& host, HostConditions conditions) {
  host_conditions_[host] = conditions;
}

void SimulatedNetwork::set_link_capacity(const std::string& host, LinkCapacity capacity) {
  output_links_[host].set_capacity(capacity);
  if (capacity.inbound_bandwidth > 0) capacity.bandwidth = capacity.inbound_bandwidth;
  input_links_[host].set_capacity(capacity);
}

void SimulatedNetwork::hold_packets(const std::string& host, Duration duration) {
  output_links_[host].set_hold_end_time(simulator_.get_time() + duration);
  input_links_[host].set_hold_end_time(simulator_.get_time() + duration);
}

void SimulatedNetwork::set_link_blocked(const std::string& source, const std::string& destination, bool is_blocked) {
  if (is_blocked) {
    blocked_links_.emplace(source, destination);
  } else if (blocked_links_.erase({source, destination}) > 0) {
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
    if (pipe.source.host != host && pipe.destination.host != host) continue;
    pipe.is_reset = true;
    pipe.changed.notify_all();
  }
}

std::shared_ptr<SimulatedPipe> SimulatedNetwork::create_pipe(NetworkNode source, NetworkNode destination) {
  auto pipe = std::make_shared<SimulatedPipe>();
  pipe->links = {&output_links_[source.host], &input_links_[destination.host]};
  pipe->source = std::move(source);
  pipe->destination = std::move(destination);
  pipes_.push_back(*pipe);
  return pipe;
}

void SimulatedNetwork::send_segment(SimulatedPipe& pipe, std::optional<Frame> frame, TimePoint send_time) {
  const size_t size = frame ? frame->get_size() : 0;
  const uint64_t start_offset = pipe.untransmitted_count > 0 ? pipe.segments.back().end_offset : pipe.enqueued_offset;
  pipe.buffered_bytes += size;
  if (pipe.source.host != pipe.destination.host) pipe.links.back()->count_bytes(kSegmentHeaderSize + size);
  if (has_slow_start_) send_time += run_slow_start(pipe, kSegmentHeaderSize + size, send_time);
  pipe.segments.push_back({std::move(frame), send_time});
  const bool is_limited =
      std::ranges::any_of(pipe.links, &SimulatedLink::is_limited) && pipe.source.host != pipe.destination.host;
  if (!is_limited && pipe.untransmitted_count == 0) return propagate_segment(pipe, pipe.segments.back());
  pipe.segments.back().end_offset = start_offset + kSegmentHeaderSize + size;
  ++pipe.untransmitted_count;
  enqueue_packets(pipe);
}

Task<> SimulatedNetwork::cross_link(NetworkNode source, NetworkNode destination) {
  while (is_link_blocked(source, destination)) co_await links_changed_.wait();
  co_await sleep_for(draw_delay(source.host, destination.host));
}

Task<> SimulatedNetwork::send_connect_packet(NetworkNode source, NetworkNode destination) {
  while (closed_addresses_.contains(destination.address)) co_await links_changed_.wait();
  co_await cross_link(std::move(source), std::move(destination));
}

void SimulatedNetwork::set_connects_blocked(const Address& address, bool is_blocked) {
  if (is_blocked) {
    closed_addresses_.insert(address);
  } else {
    closed_addresses_.erase(address);
  }
  links_changed_.notify_all();
}

bool SimulatedNetwork::is_link_blocked(const NetworkNode& source, const NetworkNode& destination) const {
  if (isolated_hosts_.contains(source.host) || isolated_hosts_.contains(destination.host)) {
    if (source.host != destination.host) return true;
  }
  return !blocked_links_.empty() && (blocked_links_.contains({source.host, destination.host}) ||
                                     blocked_links_.contains({source.address, destination.address}));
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

Duration SimulatedNetwork::run_slow_start(SimulatedPipe& pipe, uint64_t size, TimePoint send_time) {
  if (send_time - std::exchange(pipe.last_send_time, send_time) > kFirstRetransmissionTimeout)
    pipe.congestion_window = kInitialCongestionWindow;
  Duration wait{};
  for (; size > pipe.congestion_window; pipe.congestion_window *= 2) {
    size -= pipe.congestion_window;
    wait += draw_delay(pipe.source.host, pipe.destination.host) + draw_delay(pipe.destination.host, pipe.source.host);
  }
  if (wait > 0s) pipe.congestion_window += size;
  return wait;
}

void SimulatedNetwork::enqueue_packets(SimulatedPipe& pipe) {
  const TimePoint now = simulator_.get_time();
  if (pipe.untransmitted_count == 0 || pipe.is_reset || now < pipe.retransmission_time) return;
  if (is_link_blocked(pipe.source, pipe.destination)) return;
  const auto [output, input] = pipe.links;
  while (const uint64_t size = std::min({kMaxPacketSize, output->get_max_packet_size(), input->get_max_packet_size(),
                                         pipe.segments.back().end_offset - pipe.enqueued_offset})) {
    if (const uint64_t flow_bytes = pipe.enqueued_offset - pipe.transmitted_offset; flow_bytes > 0) {
      if (!output->is_window_open(flow_bytes, size, now) || !input->is_window_open(flow_bytes, size, now)) return;
    } else if (output->is_full(size, now) || input->is_full(size, now)) {
      pipe.retransmission_time =
          now + kFirstRetransmissionTimeout + draw_delay(pipe.source.host, pipe.destination.host);
      simulator_.schedule_event(pipe.retransmission_time,
                                [this, pipe = pipe.shared_from_this()] { enqueue_packets(*pipe); });
      return;
    } else {
      std::ranges::for_each(pipe.links, &SimulatedLink::add_flow);
    }
    pipe.enqueued_offset += size;
    simulator_.schedule_event(std::max(output->enqueue_packet(size, now), input->enqueue_packet(size, now)),
                              [this, size, pipe = pipe.shared_from_this()] { complete_packet(*pipe, size); });
  }
}

void SimulatedNetwork::complete_packet(SimulatedPipe& pipe, uint64_t packet_size) {
  pipe.transmitted_offset += packet_size;
  if (pipe.transmitted_offset == pipe.enqueued_offset) std::ranges::for_each(pipe.links, &SimulatedLink::remove_flow);
  for (; pipe.untransmitted_count > 0; --pipe.untransmitted_count) {
    SimulatedPipe::Segment& segment = pipe.segments[pipe.segments.size() - pipe.untransmitted_count];
    if (segment.end_offset > pipe.transmitted_offset) break;
    propagate_segment(pipe, segment);
  }
  if (pipe.untransmitted_count > 0 && !pipe.first_loss_time && !is_link_blocked(pipe.source, pipe.destination)) {
    pipe.has_unread_packet = true;
    pipe.changed.notify_all();
  }
  enqueue_packets(pipe);
}

void SimulatedNetwork::propagate_segment(SimulatedPipe& pipe, SimulatedPipe::Segment& segment) {
  const auto [output, input] = pipe.links;
  const TimePoint departure_time = std::max({simulator_.get_time(), segment.send_time, output->get_hold_end_time()});
  segment.arrival_time =
      std::max(departure_time + draw_delay(pipe.source.host, pipe.destination.host), input->get_hold_end_time());
  schedule_delivery(pipe, segment.arrival_time);
}

// A segment that is due waits for the ones before it, and arrives with the last of them.
void SimulatedNetwork::schedule_delivery(SimulatedPipe& pipe, TimePoint time) {
  simulator_.schedule_event(time, [this, pipe = pipe.shared_from_this()] {
    if (pipe->first_loss_time || pipe->arrived_count == pipe->segments.size()) return;
    if (is_link_blocked(pipe->source, pipe->destination)) {
      if (!has_retransmission_backoff_) return;
      pipe->first_loss_time = simulator_.get_time();
      return schedule_retransmission(*pipe, kFirstRetransmissionTimeout);
    }
    while (pipe->arrived_count < pipe->segments.size() &&
           pipe->segments[pipe->arrived_count].arrival_time <= simulator_.get_time()) {
      ++pipe->arrived_count;
      pipe->changed.notify_all();
    }
  });
}

void SimulatedNetwork::schedule_retransmission(SimulatedPipe& pipe, Duration timeout) {
  simulator_.schedule_event(simulator_.get_time() + timeout, [this, timeout, pipe = pipe.shared_from_this()] {
    if (is_link_blocked(pipe->source, pipe->destination)) {
      return schedule_retransmission(*pipe, std::min(2 * timeout, kMaxBackoffTimeout));
    }
    pipe->first_loss_time.reset();
    schedule_delivery(*pipe, simulator_.get_time());
  });
}

void SimulatedNetwork::retransmit_held_segments() {
  for (SimulatedPipe& pipe : pipes_) {
    if (pipe.arrived_count == pipe.segments.size()) continue;
    schedule_delivery(pipe, simulator_.get_time() + draw_delay(pipe.source.host, pipe.destination.host));
    enqueue_packets(pipe);
  }
  links_changed_.notify_all();
}

}  // namespace dcfs
