#include <fcntl.h>

#include "client/upgrade/restart_log.h"
#include "fuse/coherence/caller.h"
#include "simulation/fuse/fake_caller_inspector.h"

namespace dcfs::fuse {
namespace {

class LockAttributionTest : public FakeCallerTest {
 protected:
  static constexpr LockHolder kLostLock{.inode = kInode, .process_id = 99, .is_lost = true};

  LockAttributionTest() { caller_.files["status"] = fmt::format("Name:\tjob\nTgid:\t{}\n", kThreadId); }

  bool is_handle_usable_ = true;
  client::RestartLog restart_log_;
  LockAttribution locks_{/*device=*/0, [this](FileHandle) { return is_handle_usable_; }, restart_log_};
};

TEST_F(LockAttributionTest, ALockBelongsToItsProcessAndToEachWithTheFileOpenOnThisMount) {
  EXPECT_TRUE(locks_.is_holder(kThreadId, kLostLock));
  caller_.add_descriptor(4, kInode + 1, /*device_minor=*/1);
  caller_.add_descriptor(5, kInode + 1, /*device_minor=*/0, O_PATH);
  EXPECT_FALSE(locks_.is_holder(kThreadId, {.inode = kInode + 1, .process_id = 99}));
  EXPECT_TRUE(locks_.is_holder(kThreadId, {.inode = kInode + 1, .process_id = kThreadId}));
}

TEST_F(LockAttributionTest, AProcessWithUnreadableDescriptorsIsAHolder) {
  caller_.links.clear();
  caller_.files.erase("fdinfo/3");
  EXPECT_TRUE(locks_.is_holder(kThreadId, kLostLock));
  caller_.directories.clear();
  EXPECT_TRUE(locks_.is_holder(kThreadId, kLostLock));
}

TEST_F(LockAttributionTest, AnOpenAfterTheLossAccountsForOneDescriptor) {
  locks_.record_open_after_loss(kInode, 1, kThreadId);
  EXPECT_FALSE(locks_.is_holder(kThreadId, kLostLock));
  EXPECT_TRUE(locks_.is_holder(kThreadId, {.inode = kInode, .process_id = 99}));
  caller_.add_descriptor(4, kInode);
  EXPECT_TRUE(locks_.is_holder(kThreadId, kLostLock));
}

TEST_F(LockAttributionTest, AnOpenAccountsForNothingAfterItsCloseOrAnotherLoss) {
  locks_.record_open_after_loss(kInode, 1, kThreadId);
  is_handle_usable_ = false;
  EXPECT_TRUE(locks_.is_holder(kThreadId, kLostLock));
  is_handle_usable_ = true;
  locks_.record_close(kInode, 1, kThreadId);
  EXPECT_TRUE(locks_.is_holder(kThreadId, kLostLock));
}

}  // namespace
}  // namespace dcfs::fuse
