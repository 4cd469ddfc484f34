#include <gtest/gtest.h>

#include "client/stripe/space_credit.h"
#include "simulation/system/support/simulated_cluster.h"

namespace dcfs {
namespace {

constexpr uint64_t kReservationSize = kMiB;

// A client that reserves space and never stores anything.
class CreditHolder {
 public:
  explicit CreditHolder(SimulatedCluster& cluster) : cluster_(cluster), client_(cluster.add_rpc_client(Role::kClient)) {
    client_.process->run_function(
        [&] { credit_.emplace(*client_.cluster, std::make_shared<DriveMonitor>(*client_.cluster)); });
  }
  ~CreditHolder() {
    client_.process->run_function([&] { credit_.reset(); });
  }

  ErrorCode reserve(uint64_t file_bytes, TimePoint deadline = TimePoint::max()) {
    return cluster_.run(client_, [&] { return credit_->reserve(estimate_raw_bytes(file_bytes), deadline); }).get_code();
  }
  void release(uint64_t file_bytes) {
    client_.process->run_function([&] { credit_->release(estimate_raw_bytes(file_bytes), /*stored_raw_bytes=*/0); });
  }
  void pause() { client_.process->pause(); }
  void resume() { client_.process->resume(); }
  uint64_t reserve_until_full() {
    uint64_t total = 0;
    ErrorCode code = ErrorCode::kOk;
    while ((code = reserve(kReservationSize)) == ErrorCode::kOk) total += kReservationSize;
    // Nothing is stored, so the cluster is not full.
    EXPECT_EQ(code, ErrorCode::kIoError);
    return total;
  }

 private:
  uint64_t estimate_raw_bytes(uint64_t file_bytes) const {
    return file_bytes / kReservationSize * credit_->estimate_raw_bytes(kReservationSize);
  }

  SimulatedCluster& cluster_;
  SimulatedClient& client_;
  std::optional<SpaceCredit> credit_;
};

TEST(SpaceCreditTest, ReservationsEndAtTheCapacityAndIdleCreditIsReturned) {
  const SimulatedClusterOptions options;
  const uint64_t raw_bytes = options.server_count * options.drive_size;
  SimulatedCluster cluster(options);
  CreditHolder first(cluster);
  CreditHolder second(cluster);
  const uint64_t reserved_bytes = first.reserve_until_full();
  EXPECT_GT(reserved_bytes, raw_bytes / 2);
  EXPECT_LT(reserved_bytes, raw_bytes * 8 / 10);

  // Renewals keep the reservation beyond its term.
  cluster.get_simulator().run_for(45s);
  EXPECT_EQ(second.reserve(8 * kReservationSize), ErrorCode::kIoError);

  first.release(reserved_bytes);
  cluster.get_simulator().run_for(5s);
  EXPECT_GT(second.reserve_until_full(), reserved_bytes * 9 / 10);
}

TEST(SpaceCreditTest, AWriteOutwaitsTheReservationsOfASilentClient) {
  SimulatedCluster cluster;
  CreditHolder silent(cluster);
  CreditHolder writer(cluster);
  const uint64_t reserved_bytes = silent.reserve_until_full();
  silent.pause();
  EXPECT_EQ(writer.reserve(reserved_bytes / 2), ErrorCode::kOk);
  silent.resume();
}

TEST(SpaceCreditTest, AReservationWithADeadlineDoesNotOutwaitOtherCredit) {
  SimulatedCluster cluster;
  CreditHolder other(cluster);
  CreditHolder writer(cluster);
  const uint64_t reserved_bytes = other.reserve_until_full();
  const TimePoint deadline = cluster.get_simulator().get_time() + 10s;
  EXPECT_EQ(writer.reserve(reserved_bytes / 2, deadline), ErrorCode::kNoSpace);
  EXPECT_NEAR(to_seconds(cluster.get_simulator().get_time() - deadline), 0.5, 0.5);
}

TEST(SpaceCreditTest, SteadyReservationsNeverWaitForTheManager) {
  SimulatedCluster cluster;
  CreditHolder holder(cluster);
  ASSERT_EQ(holder.reserve(kReservationSize), ErrorCode::kOk);
  for (int index = 0; index < 500; ++index) {
    cluster.get_simulator().run_for(5ms);
    const TimePoint start = cluster.get_simulator().get_time();
    ASSERT_EQ(holder.reserve(kReservationSize), ErrorCode::kOk);
    ASSERT_LT(cluster.get_simulator().get_time() - start, 10us);
  }
}

}  // namespace
}  // namespace dcfs
