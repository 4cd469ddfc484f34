#include <gtest/gtest.h>

#include "client/stripe_io.h"
#include "simulation/system/simulated_cluster.h"

namespace dcfs {
namespace {

constexpr uint64_t kReservationSize = kMiB;

// A client that reserves space and never stores anything.
class CreditHolder {
 public:
  explicit CreditHolder(SimulatedCluster& cluster) : cluster_(cluster), client_(cluster.add_rpc_client(Role::kClient)) {
    client_.process->run_function([&] { credit_.emplace(*client_.cluster); });
  }
  ~CreditHolder() {
    client_.process->run_function([&] { credit_.reset(); });
  }

  ErrorCode reserve(uint64_t file_bytes) {
    return cluster_.run(client_, [&] { return credit_->reserve(file_bytes); }).get_code();
  }
  void release(uint64_t file_bytes) {
    client_.process->run_function([&] { credit_->release(file_bytes, /*was_stored=*/false); });
  }
  uint64_t reserve_until_full() {
    uint64_t total = 0;
    ErrorCode code = ErrorCode::kOk;
    while ((code = reserve(kReservationSize)) == ErrorCode::kOk) total += kReservationSize;
    EXPECT_EQ(code, ErrorCode::kNoSpace);
    return total;
  }

 private:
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
  EXPECT_EQ(second.reserve(8 * kReservationSize), ErrorCode::kNoSpace);

  first.release(reserved_bytes);
  cluster.get_simulator().run_for(5s);
  EXPECT_GT(second.reserve_until_full(), reserved_bytes * 9 / 10);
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
