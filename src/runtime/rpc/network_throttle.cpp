#include "runtime/rpc/network_throttle.h"

#include <algorithm>

#include "runtime/async/synchronization.h"

namespace dcfs {
namespace {

// A bucket holds this much time, so that a timer which fires late loses no bandwidth.
constexpr Duration kMinBurstTime = 1ms;
// The two links of a path carry a fragment at the same time, so only the sender's delays it by its transfer time.
constexpr uint64_t kInboundBurstBytes = 32 * kKiB;

}  // namespace

class NetworkThrottle::ThrottledConnection : public Connection {
 public:
  ThrottledConnection(std::unique_ptr<Connection> connection, NetworkThrottle& throttle)
      : Connection(connection->get_peer_role(), connection->get_traffic_class()),
        connection_(std::move(connection)),
        throttle_(throttle) {}

  DeliveryState get_delivery_state() const override { return connection_->get_delivery_state(); }
  Task<Status> send(std::vector<Frame> frames) override {
    return throttle_.bytes_per_second_ == 0 ? connection_->send(std::move(frames)) : delay_and_send(std::move(frames));
  }
  Task<Result<Frame>> receive() override {
    return throttle_.bytes_per_second_ == 0 ? connection_->receive() : receive_and_delay();
  }

 private:
  Task<Status> delay_and_send(std::vector<Frame> frames) {
    for (Frame& frame : frames) {
      const TimePoint time =
          throttle_.reserve_bytes(throttle_.outbound_idle_time_, frame.get_size(), /*burst_bytes=*/0);
      if (time > get_time()) co_await sleep_until(time);
      std::vector<Frame> batch;
      batch.push_back(std::move(frame));
      DCFS_CO_RETURN_IF_ERROR(co_await connection_->send(std::move(batch)));
    }
    co_return Status();
  }

  Task<Result<Frame>> receive_and_delay() {
    DCFS_CO_ASSIGN_OR_RETURN(Frame frame, co_await connection_->receive());
    // The time that it waited behind the previous frame is part of the modelled link's delay.
    frame.first_byte_wait = frame.last_byte_wait = std::min(frame.last_byte_wait, get_time() - last_delay_end_time_);
    const TimePoint time = throttle_.reserve_bytes(throttle_.inbound_idle_time_, frame.get_size(), kInboundBurstBytes);
    if (time > get_time()) {
      co_await sleep_until(last_delay_end_time_ = time);
      frame.first_byte_wait = frame.last_byte_wait += get_time() - time;
    }
    co_return frame;
  }

  const std::unique_ptr<Connection> connection_;
  NetworkThrottle& throttle_;
  TimePoint last_delay_end_time_;
};

std::unique_ptr<Connection> NetworkThrottle::wrap_connection(std::unique_ptr<Connection> connection) {
  if (connection->get_traffic_class() == TrafficClass::kControl) return connection;
  return std::make_unique<ThrottledConnection>(std::move(connection), *this);
}

TimePoint NetworkThrottle::reserve_bytes(TimePoint& idle_time, uint64_t byte_count, uint64_t burst_bytes) {
  const auto bytes_per_second = static_cast<double>(bytes_per_second_);
  if (bytes_per_second == 0) return TimePoint::min();
  const auto get_transfer_time = [&](uint64_t bytes) {
    return std::chrono::ceil<Duration>(static_cast<double>(bytes) / bytes_per_second * 1s);
  };
  const std::lock_guard lock(mutex_);
  idle_time = std::max(idle_time, get_time()) + get_transfer_time(byte_count);
  return idle_time - std::max(get_transfer_time(burst_bytes), kMinBurstTime);
}

}  // namespace dcfs
