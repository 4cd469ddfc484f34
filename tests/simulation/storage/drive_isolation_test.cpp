#include "simulation/storage/storage_test.h"

namespace dcfs::storage {
namespace {

// Server 0 has slot 0 of `group` on its first drive, and that of `neighbour_group` on its second.
class DriveIsolationTest : public StorageTest {
 protected:
  DriveIsolationTest() : StorageTest({.drives_per_server = 2}) {
    cluster.update_group(neighbour_group, [&](auto& record) { record.set_drive_ids(0, cluster.get_drive_id(0, 1)); });
    cluster.run_for(1s);
  }

  // Makes 500 calls from each of 20 clients, which is more than a server admits. They time out after `timeout`.
  template <typename Method>
  void flood_server(TrafficClass traffic_class, Duration timeout,
                    std::function<std::pair<typename Method::Request, BufferChain>()> make_call) {
    for (int client_index = 0; client_index < 20; ++client_index) {
      cluster.spawn([=]() -> Task<> {
        const auto transport = dynamic_cast<SimulatedProcess&>(Executor::get_current()).create_transport(Role::kClient);
        RpcEndpoint endpoint(*transport);
        std::vector<Task<Result<Reply<Method>>>> calls;
        while (calls.size() < 500) {
          auto [request, payload] = make_call();
          calls.push_back(
              endpoint.call_with_payload<Method>("server-0:7001", request, payload, {timeout, traffic_class}));
        }
        co_await when_all(std::move(calls));
      });
    }
  }

  void flood_with_writes(Duration timeout) {
    flood_server<proto::WritePiece>(TrafficClass::kClientWrite, timeout, [this] {
      const TestStripe stripe = cluster.make_stripe(group, kBlockSize);
      const Buffer data = flatten_chain(stripe.pieces[stripe.get_piece_index(0)].data);
      return std::pair(cluster.make_write_request(stripe, 0), BufferChain{Buffer::copy_from(data.get_span())});
    });
  }

  Duration measure_duration(const std::function<Status()>& operation) {
    const TimePoint start_time = cluster.get_simulator().get_time();
    EXPECT_EQ(operation().get_message(), "");
    return cluster.get_simulator().get_time() - start_time;
  }

  proto::ReadPiece::Request make_read_request(const TestStripe& stripe) const {
    proto::ReadPiece::Request request;
    request.set_drive_id(cluster.get_group(stripe.group).drive_ids(0));
    request.set_group_id(stripe.group);
    request.set_stripe_id(stripe.id);
    request.set_length(kBlockSize);
    return request;
  }

  const GroupId neighbour_group = cluster.create_group();
};

TEST_F(DriveIsolationTest, WritesToAStalledDriveDoNotDelayItsNeighbour) {
  get_drive(0).set_extra_delay(20s);
  flood_with_writes(1min);
  cluster.run_for(1s);
  EXPECT_LT(measure_duration([&] { return cluster.write_piece(cluster.make_stripe(neighbour_group), 0); }), 20ms);
}

TEST_F(DriveIsolationTest, ReadsFromAStalledDriveDoNotDelayItsNeighbour) {
  const auto stalled_request = make_read_request(cluster.commit_stripe(group));
  const auto neighbour_request = make_read_request(cluster.commit_stripe(neighbour_group));
  get_drive(0).set_extra_delay(20s);
  flood_server<proto::ReadPiece>(TrafficClass::kClientRead, 1min,
                                 [&] { return std::pair(stalled_request, BufferChain()); });
  cluster.run_for(1s);
  const Future<Status> outcome;
  cluster.spawn([&]() -> Task<> {
    const auto transport = dynamic_cast<SimulatedProcess&>(Executor::get_current()).create_transport(Role::kClient);
    RpcEndpoint endpoint(*transport);
    outcome.set((co_await endpoint.call<proto::ReadPiece>("server-0:7001", neighbour_request,
                                                          {1min, TrafficClass::kClientRead}))
                    .get_status());
  });
  EXPECT_LT(measure_duration([&] { return wait_for_status(outcome); }), 20ms);
}

TEST_F(DriveIsolationTest, CancelledWritesLeaveTheQueueAndFreeTheirSpace) {
  get_drive(0).set_extra_delay(5s);
  flood_with_writes(1s);
  cluster.run_for(2s);
  get_drive(0).set_extra_delay(0s);
  cluster.run_for(8s);
  EXPECT_EQ(cluster.get_drive_report(0).used_bytes(), 0);
  EXPECT_EQ(cluster.get_piece_count(group, {0, 0}), 0);
  EXPECT_LT(measure_duration([&] { return cluster.write_piece(cluster.make_stripe(group), 0); }), 20ms);
}

}  // namespace
}  // namespace dcfs::storage
