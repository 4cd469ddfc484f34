// The simulator's models of links and processors, on which the overload tests rely.
#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace dcfs {
namespace {

// Sends frames to the host "receiver", and records when they are received.
class ResourceLimitTest : public testing::Test {
 protected:
  struct Sender {
    SimulatedProcess* process = nullptr;
    std::unique_ptr<Connection> connection;
  };

  void SetUp() override {
    receiver_.run_function([&] {
      for (const Address address : {"receiver:1", "receiver:2"}) {
        listeners_.push_back(*transport_->listen(address, [this](std::unique_ptr<Connection> connection) {
          scope_.spawn(receive_frames(std::move(connection)));
        }));
      }
    });
  }

  Task<> receive_frames(std::unique_ptr<Connection> connection) {
    for (auto frame = co_await connection->receive(); frame.is_ok(); frame = co_await connection->receive()) {
      receive_seconds_[frame->call_id] = to_seconds(get_time() - start_time_);
    }
  }

  Sender connect_sender(std::string host, const Address& address = "receiver:1") {
    SimulatedProcess& process = simulator_.create_process(std::move(host));
    const auto transport = process.create_transport(Role::kClient);
    return {&process,
            *simulator_.run_task(process, [&] { return transport->connect(address, TrafficClass::kControl); })};
  }

  void send_frame(Sender& sender, uint64_t call_id, size_t size) {
    const Frame frame{.call_id = call_id, .message = std::string(size, 'a')};
    ASSERT_TRUE(simulator_.run_task(*sender.process, [&] { return sender.connection->send({frame}); }).is_ok());
  }

  Simulator simulator_{1};
  const TimePoint start_time_ = simulator_.get_time();
  SimulatedProcess& receiver_ = simulator_.create_process("receiver");
  std::unique_ptr<Transport> transport_ = receiver_.create_transport(Role::kServer);
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::map<uint64_t, double> receive_seconds_;  // By call id.
  TaskScope scope_;
};

TEST_F(ResourceLimitTest, ConnectionsShareALinkAndASmallFrameWaitsOnlyForItsQueue) {
  simulator_.set_link_capacity("receiver", {.bandwidth = kMiB, .queue_bytes = 256 * kKiB});
  std::array senders{connect_sender("a"), connect_sender("b"), connect_sender("c")};
  send_frame(senders[0], 0, 2 * kMiB);
  send_frame(senders[1], 1, 2 * kMiB);
  simulator_.run_for(1s);
  send_frame(senders[2], 2, 1);
  simulator_.run_for(4s);
  EXPECT_NEAR(receive_seconds_.at(0), 3.9, 0.2);
  EXPECT_NEAR(receive_seconds_.at(1), 4.0, 0.01);
  EXPECT_NEAR(receive_seconds_.at(2), 1.2, 0.05);
}

TEST_F(ResourceLimitTest, AFullQueueDropsAPacketThatIsThenRetransmitted) {
  simulator_.set_link_capacity("receiver", {.bandwidth = 10 * kMiB, .queue_bytes = 32 * kKiB});
  std::array senders{connect_sender("a"), connect_sender("b"), connect_sender("c")};
  for (size_t index = 0; index < senders.size(); ++index) send_frame(senders[index], index, 15 * kKiB);
  simulator_.run_for(1s);
  EXPECT_LT(receive_seconds_.at(1), 0.01);
  EXPECT_NEAR(receive_seconds_.at(2), 0.2, 0.01);
}

TEST_F(ResourceLimitTest, HandshakesMessagesAndBytesCostProcessorTime) {
  receiver_.set_cpu_costs({.per_message = 100ms, .per_handshake = 1s});
  Sender sender = connect_sender("a");
  sender.process->set_cpu_costs({.per_mebibyte = 2s});
  send_frame(sender, 0, kMiB);
  send_frame(sender, 1, 1);
  simulator_.run_for(5s);
  EXPECT_NEAR(receive_seconds_.at(0), 3.1, 0.01);
  EXPECT_NEAR(receive_seconds_.at(1), 3.2, 0.01);
}

TEST_F(ResourceLimitTest, ABlockedAddressHoldsOnlyItsOwnFrames) {
  std::array senders{connect_sender("a", "receiver:1"), connect_sender("a", "receiver:2")};
  simulator_.set_address_blocked("a", "receiver:2", true);
  for (size_t index = 0; index < senders.size(); ++index) send_frame(senders[index], index, 1);
  simulator_.run_for(100ms);
  EXPECT_TRUE(receive_seconds_.contains(0));
  EXPECT_FALSE(receive_seconds_.contains(1));
  simulator_.set_address_blocked("a", "receiver:2", false);
  simulator_.run_for(1s);
  EXPECT_TRUE(receive_seconds_.contains(1));
}

}  // namespace
}  // namespace dcfs
