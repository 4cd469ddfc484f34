#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "kv/file_verifier.h"
#include "kv/key_value_store.h"
#include "simulation/simulator.h"
#include "unit/raft/temporary_directory.h"

namespace dcfs::raft {
namespace {

namespace fs = std::filesystem;

// An open store with a table from an earlier process, and a write-ahead log of its own.
class StoreFileTest : public testing::Test {
 protected:
  StoreFileTest() {
    for (int count = 0; count < 3; ++count) {
      store.reset();
      store = *open_store();
      write_values(100);
    }
  }

  Result<std::unique_ptr<KeyValueStore>> open_store() {
    return simulator.run_task(process, [&] { return engine->open_store("store"); });
  }
  void write_values(int count) {
    WriteBatch batch;
    while (count-- > 0) batch.put(fmt::format("{}", simulator.get_random()() % 50'000), std::string(1000, 'v'));
    store->write(batch);
    ASSERT_TRUE(simulator.run_task(process, [&] { return store->sync(); }).is_ok());
  }
  Status verify_files(Verification verification) {
    return simulator.run_task(process, [&] { return store->verify_files(verification); });
  }
  // Returns the newest match, because RocksDB deletes obsolete files in the background.
  fs::path find_file(std::string_view name_part) {
    fs::path newest_path;
    for (const auto& entry : fs::directory_iterator(directory.get_path() / "store")) {
      if (entry.path().filename().string().find(name_part) == std::string::npos) continue;
      newest_path = std::max(newest_path, entry.path());
    }
    return newest_path;
  }

  Simulator simulator{1};
  SimulatedProcess& process = simulator.create_process("host");
  TemporaryDirectory directory;
  std::unique_ptr<KeyValueEngine> engine = *open_rocksdb_engine(directory.get_path());
  std::unique_ptr<KeyValueStore> store;
};

// Only a disk error makes a server report the replica as stopped, so that no recovery passes over it.
TEST(FileVerifierTest, ADirectoryThatCannotBeListedIsADiskError) {
  const TemporaryDirectory directory;
  std::filesystem::create_symlink("store", directory.get_path() / "store");
  EXPECT_EQ(FileVerifier().add_existing_files(directory.get_path() / "store").get_code(), ErrorCode::kIoError);
}

TEST_F(StoreFileTest, FlushesAndCompactionsAreNoDamage) {
  for (int count = 0; count < 200; ++count) {
    write_values(500);
    const Status status = verify_files(count % 10 == 0 ? Verification::kComplete : Verification::kStep);
    ASSERT_TRUE(status.is_ok()) << status.to_string();
  }
}

TEST_F(StoreFileTest, AWrongFormatVersionInAFooterIsCorruption) {
  const fs::path path = find_file(".sst");
  store.reset();
  engine = *open_rocksdb_engine(directory.get_path());
  std::fstream(path).seekp(-12, std::ios::end).put(1);
  // RocksDB itself returns an error for some contents, and aborts for others.
  const Status status = open_store().get_status();
  EXPECT_EQ(status.get_code(), ErrorCode::kCorruption);
  EXPECT_NE(status.get_message().find("the footer has an unexpected format version"), std::string::npos);
}

// The parameter is a part of the file's name.
class DamagedFileTest : public StoreFileTest, public testing::WithParamInterface<std::string> {};

INSTANTIATE_TEST_SUITE_P(Files, DamagedFileTest, testing::Values(".sst", ".log", "MANIFEST", "CURRENT"));

TEST_P(DamagedFileTest, TheNextStepFindsADeletedFile) {
  ASSERT_TRUE(fs::remove(find_file(GetParam())));
  EXPECT_EQ(verify_files(Verification::kStep).get_code(), ErrorCode::kCorruption);
  EXPECT_TRUE(store->get_status().is_ok());
}

TEST_P(DamagedFileTest, TheScrubAndACompleteVerificationFindChangedBytes) {
  ASSERT_TRUE(verify_files(Verification::kComplete).is_ok());
  std::fstream(find_file(GetParam())).seekp(5) << "damage";
  EXPECT_EQ(verify_files(Verification::kComplete).get_code(), ErrorCode::kCorruption);
  for (int count = 0; verify_files(Verification::kStep).is_ok(); ++count) ASSERT_LT(count, 20);
  EXPECT_TRUE(store->get_status().is_ok());
}

}  // namespace
}  // namespace dcfs::raft
