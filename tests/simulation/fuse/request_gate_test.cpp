#include "fuse/upgrade/request_gate.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace dcfs::fuse {
namespace {

TEST(RequestGateTest, TheRestOfACallFollowsItsLookupWithoutDelay) {
  Simulator simulator(1);
  simulator.run_task(simulator.create_process("mount"), []() -> Task<> {
    RequestGate gate([](std::string_view) {}, [](const fuse_in_header&) { return false; });
    const auto is_deferred = [&gate](uint32_t opcode, uint32_t thread_id) {
      const fuse_in_header header{.len = sizeof(header), .opcode = opcode, .pid = thread_id};
      return gate.try_defer_request({reinterpret_cast<const char*>(&header), sizeof(header)});
    };
    gate.track_lookups();
    EXPECT_FALSE(is_deferred(FUSE_LOOKUP, 1));
    gate.close();
    EXPECT_FALSE(is_deferred(FUSE_OPEN, 1));
    EXPECT_TRUE(is_deferred(FUSE_READ, 1));
    EXPECT_TRUE(is_deferred(FUSE_LOOKUP, 2));
    EXPECT_TRUE(is_deferred(FUSE_OPEN, 3));
    gate.dispatch_batch();
    EXPECT_TRUE(is_deferred(FUSE_GETATTR, 1));
    for (const uint32_t opcode : {FUSE_GETATTR, FUSE_OPEN, FUSE_GETXATTR, FUSE_SETATTR})
      EXPECT_FALSE(is_deferred(opcode, 2));
    // Further calls through the descriptor must not delay the upgrade.
    EXPECT_TRUE(is_deferred(FUSE_GETATTR, 2));
    co_return;
  });
}

}  // namespace
}  // namespace dcfs::fuse
