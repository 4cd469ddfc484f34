#include <algorithm>
#include <map>

#include "drive/extent_discarder.h"
#include "simulation/drive/simulated_store.h"

namespace dcfs {
namespace {

constexpr uint64_t kWorkerCount = 12;
constexpr uint64_t kKeysPerWorker = 150;

// Runs random operations and tracks the states that the store may be in. Each worker owns one group.
class ModelChecker {
 public:
  explicit ModelChecker(uint64_t seed) : store_(6 * kMiB, seed, seed % 3 == 0 ? 200 * kMiB : 0), random_(seed) {}
  ~ModelChecker() { store_.crash(); }

  const FlashDevice::Controller& enable_discards() {
    store_.flash.emplace().discard_duration = Duration(random_() % Duration(200us).count());
    EXPECT_TRUE(is_success(store_.reopen()));
    return *store_.flash;
  }

  void run_until_crash() {
    // The workers start just before the discards do.
    if (store_.flash) store_.simulator.run_for(drive::ExtentDiscarder::Options().start_delay - 1ms);
    for (GroupId group = 1; group <= kWorkerCount; ++group) store_.spawn(run_worker(group));
    store_.simulator.run_for(Duration(random_() % Duration(random_() % 4 == 0 ? 300ms : 10ms).count()));
    crash();
    if (random_() % 4 == 0) {
      store_.start_opening();
      store_.simulator.run_for(Duration(random_() % Duration(2ms).count()));
      crash();
    }
  }

  void recover_and_verify() {
    ASSERT_TRUE(is_success(store_.reopen()));
    uint64_t piece_count = 0;
    for (auto& [key, candidates] : pieces_) {
      const std::optional<StripeLayout> layout = store_->find_piece(key);
      const auto match = std::ranges::find_if(candidates, [&](const std::optional<TestPiece>& candidate) {
        return candidate ? store_.verify(*candidate).is_ok() : !layout;
      });
      ASSERT_NE(match, candidates.end()) << "group " << key.slot.group << ", stripe " << key.stripe;
      candidates = {*match};
      piece_count += layout.has_value();
    }
    ASSERT_EQ(store_->get_statistics().piece_count, piece_count);
    for (auto& [group, versions] : seals_) {
      ASSERT_NE(std::ranges::find(versions, store_->get_sealed_version(group)), versions.end()) << "group " << group;
      versions = {store_->get_sealed_version(group)};
    }
  }

  uint64_t get_no_space_count() const { return no_space_count_; }

 private:
  using Candidates = std::vector<std::optional<TestPiece>>;

  void crash() {
    store_.crash();
    // Without a power loss, unsynced writes stay visible, and can still be lost later.
    if (random_() % 3 != 0) store_.drive.lose_power(random_());
  }

  Task<> run_worker(GroupId group) {
    while (true) {
      const PieceKey key{{group, 0}, random_() % kKeysPerWorker};
      const uint64_t choice = random_() % 100;
      if (choice < 60) {
        co_await write_piece(key);
      } else if (choice < 75) {
        co_await read_piece(key);
      } else if (choice < 90) {
        co_await delete_pieces(key, choice == 75 ? 40 : 1);
      } else {
        co_await change_seal(group, choice == 99 ? 0 : ++last_version_);
      }
    }
  }

  Candidates& get_candidates(const PieceKey& key) { return pieces_.try_emplace(key, 1).first->second; }

  Task<> write_piece(PieceKey key) {
    const TestPiece piece{key, static_cast<uint32_t>(1 + random_() % (random_() % 8 == 0 ? 64 : 3)), ++last_version_};
    Candidates& candidates = get_candidates(key);
    candidates.emplace_back(piece);
    const Duration timeout = random_() % 8 == 0 ? Duration(random_() % Duration(1ms).count()) : 1min;
    const auto status = co_await run_with_deadline(write_test_piece(*store_, piece), get_time() + timeout);
    if (!status) co_return;
    if (status->is_ok()) {
      candidates = {piece};
      co_return;
    }
    EXPECT_EQ(status->get_code(), ErrorCode::kNoSpace) << status->to_string();
    candidates.pop_back();
    ++no_space_count_;
    co_await sleep_for(100us);
  }

  Task<> read_piece(PieceKey key) {
    const auto traffic_class = random_() % 2 == 0 ? TrafficClass::kClientRead : TrafficClass::kMaintenance;
    const Result<StoredRange> range = co_await store_->read_piece(key, 0, kBlockSize, traffic_class);
    EXPECT_TRUE(std::ranges::any_of(get_candidates(key), [&](const std::optional<TestPiece>& candidate) {
      return candidate ? range.is_ok() && candidate->matches_range(*range) : range.get_code() == ErrorCode::kNotFound;
    })) << range.get_status().to_string();
  }

  Task<> delete_pieces(PieceKey first_key, uint64_t count) {
    std::vector<PieceKey> keys;
    for (uint64_t index = 0; index < count; ++index) {
      const PieceKey key{first_key.slot, (first_key.stripe + index) % kKeysPerWorker};
      // A cancelled write may still take effect after the deletion.
      if (get_candidates(key).size() == 1) keys.push_back(key);
    }
    for (const PieceKey& key : keys) get_candidates(key).emplace_back();
    EXPECT_TRUE(is_success(co_await store_->delete_pieces(keys)));
    for (const PieceKey& key : keys) get_candidates(key) = {std::nullopt};
  }

  Task<> change_seal(GroupId group, uint64_t version) {
    std::vector<uint64_t>& versions = seals_.try_emplace(group, 1).first->second;
    versions.push_back(version);
    EXPECT_TRUE(is_success(co_await (version == 0 ? store_->forget_group(group) : store_->seal_group(group, version))));
    versions = {version};
  }

  SimulatedStore store_;
  std::mt19937_64 random_;
  std::map<PieceKey, Candidates> pieces_;
  std::map<GroupId, std::vector<uint64_t>> seals_;
  uint64_t last_version_ = 0;
  uint64_t no_space_count_ = 0;
};

class PowerLoss : public testing::TestWithParam<uint64_t> {};

TEST_P(PowerLoss, AcknowledgedOperationsSurviveAndOthersAreAtomic) {
  ModelChecker checker(GetParam());
  for (int round = 0; round < 50; ++round) {
    checker.run_until_crash();
    ASSERT_NO_FATAL_FAILURE(checker.recover_and_verify()) << "round " << round;
  }
  EXPECT_GT(checker.get_no_space_count(), 0);
}

TEST_P(PowerLoss, DiscardsDestroyNoPiece) {
  ModelChecker checker(GetParam());
  const FlashDevice::Controller& flash = checker.enable_discards();
  for (int round = 0; round < 50; ++round) {
    checker.run_until_crash();
    ASSERT_NO_FATAL_FAILURE(checker.recover_and_verify()) << "round " << round;
  }
  EXPECT_GT(flash.discard_count, 50);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PowerLoss, testing::Range<uint64_t>(0, 12));

TEST(TornBatch, LeftoverBlocksAreNeverReplayed) {
  int partial_count = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SimulatedStore store(8 * kMiB, seed);
    const auto seal = [&](GroupId group) -> Task<> { std::ignore = co_await store->seal_group(group, 1); };
    const auto count_seals = [&] {
      GroupId count = 0;
      for (GroupId group = 1; group <= 2000; ++group) count += store->get_sealed_version(group);
      return count;
    };
    // These seals are one batch of seven blocks.
    for (GroupId group = 1; group <= 2000; ++group) store.spawn(seal(group));
    store.simulator.run_for(10us);
    store.crash();
    store.drive.lose_power(seed);
    ASSERT_TRUE(is_success(store.reopen()));
    const GroupId seal_count = count_seals();
    partial_count += seal_count > 0 && seal_count < 2000;

    // This batch fills the gap before the leftover blocks.
    ASSERT_TRUE(is_success(store.run(store->seal_group(5000, 1))));
    ASSERT_TRUE(is_success(store.reopen()));
    ASSERT_EQ(count_seals(), seal_count) << "seed " << seed;
  }
  EXPECT_GT(partial_count, 0);
}

}  // namespace
}  // namespace dcfs
