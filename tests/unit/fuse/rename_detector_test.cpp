#include "fuse/coherence/names/rename_detector.h"

#include <gtest/gtest.h>

#include "client/upgrade/restart_log.h"

namespace dcfs::fuse {
namespace {

// One process of a mount. All share `memory`.
struct Process {
  explicit Process(const std::shared_ptr<std::string>& memory) {
    log.attach({memory, memory->data()}, memory->size());
    renames.recover_sequences();
  }

  client::RestartLog log;
  RenameDetector renames{log};
};

class RenameDetectorTest : public testing::Test {
 protected:
  static constexpr pid_t kThread = 100;
  static constexpr InodeId kInode = 7;

  const std::shared_ptr<std::string> memory_ = std::make_shared<std::string>(kMiB, '\0');
  const DirectoryNodes::Location source_{1, "source"};
  const DirectoryNodes::Location target_{1, "target"};
};

TEST_F(RenameDetectorTest, ASuccessorRecognizesTheTargetAfterEachCrash) {
  ASSERT_FALSE(Process(memory_).renames.record_lookup(kThread, source_, kInode));
  // The second crash precedes the reply, so the lookup is repeated.
  for (int crash_index = 0; crash_index < 2; ++crash_index) {
    const auto source = Process(memory_).renames.record_lookup(kThread, target_, kInode);
    EXPECT_EQ(source.value_or(RenameDetector::Source()).location, source_);
  }
}

TEST_F(RenameDetectorTest, ASuccessorForgetsTheLookupsOfAnEarlierCall) {
  ASSERT_FALSE(Process(memory_).renames.record_lookup(kThread, source_, kInode));
  Process(memory_).renames.start_sequence(kThread, TimePoint());
  EXPECT_FALSE(Process(memory_).renames.record_lookup(kThread, target_, kInode));
}

}  // namespace
}  // namespace dcfs::fuse
