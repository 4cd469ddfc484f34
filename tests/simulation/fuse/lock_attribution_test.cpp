#include <fcntl.h>

#include "client/upgrade/restart_log.h"
#include "fuse/coherence/calls/caller.h"
#include "simulation/fuse/fake_caller_inspector.h"

namespace dcfs::fuse {
namespace {

class LockAttributionTest : public FakeCallerTest {
 protected:
  static constexpr LockHolder kLostLock{.inode = kInode, .process_id = 99, .is_lost = true};

  LockAttributionTest() { caller_.files["status"] = fmt::format("Name:\tjob\nTgid:\t{}\n", kThreadId); }

  // Asks for a new request.
  bool is_holder(const LockHolder& lock) {
    return run_task([&]() -> Task<bool> {
      const auto caller = std::make_shared<CallerDescriptors>(CallerDescriptors{kThreadId});
      while (!locks_.is_holder(caller, lock).has_value()) co_await sleep_for(1ms);
      co_return locks_.is_holder(caller, lock) == true;
    });
  }

  bool is_handle_usable_ = true;
  client::RestartLog restart_log_;
  LockAttribution locks_{/*device=*/0, [this](FileHandle) { return is_handle_usable_; }, restart_log_};
};

TEST_F(LockAttributionTest, ALockBelongsToItsProcessAndToEachWithTheFileOpenOnThisMount) {
  EXPECT_TRUE(is_holder(kLostLock));
  caller_.add_descriptor(4, kInode + 1, /*device_minor=*/1);
  caller_.add_descriptor(5, kInode + 1, /*device_minor=*/0, O_PATH);
  EXPECT_FALSE(is_holder({.inode = kInode + 1, .process_id = 99}));
  EXPECT_TRUE(is_holder({.inode = kInode + 1, .process_id = kThreadId}));
}

TEST_F(LockAttributionTest, OneListingInTheBackgroundAnswersForAllLocks) {
  run_task([&]() -> Task<> {
    const auto caller = std::make_shared<CallerDescriptors>(CallerDescriptors{kThreadId});
    EXPECT_EQ(locks_.is_holder(caller, kLostLock), std::nullopt);
    co_await sleep_for(1s);
    caller_.directories.clear();
    EXPECT_EQ(locks_.is_holder(caller, kLostLock), true);
    EXPECT_EQ(locks_.is_holder(caller, {.inode = kInode + 1, .process_id = 99}), false);
  });
}

TEST_F(LockAttributionTest, AProcessWithUnreadableDescriptorsIsAHolder) {
  caller_.links.clear();
  caller_.files.erase("fdinfo/3");
  EXPECT_TRUE(is_holder(kLostLock));
  caller_.directories.clear();
  EXPECT_TRUE(is_holder(kLostLock));
}

TEST_F(LockAttributionTest, AnOpenAfterTheLossAccountsForOneDescriptor) {
  locks_.record_open_after_loss(kInode, 1, kThreadId);
  EXPECT_FALSE(is_holder(kLostLock));
  EXPECT_TRUE(is_holder({.inode = kInode, .process_id = 99}));
  caller_.add_descriptor(4, kInode);
  EXPECT_TRUE(is_holder(kLostLock));
}

TEST_F(LockAttributionTest, AnOpenAccountsForNothingAfterItsCloseOrAnotherLoss) {
  locks_.record_open_after_loss(kInode, 1, kThreadId);
  is_handle_usable_ = false;
  EXPECT_TRUE(is_holder(kLostLock));
  is_handle_usable_ = true;
  locks_.record_close(kInode, 1, kThreadId);
  EXPECT_TRUE(is_holder(kLostLock));
}

}  // namespace
}  // namespace dcfs::fuse
