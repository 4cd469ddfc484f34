#include "fuse/supervisor/release_responder.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/fuse.h>
#include <sys/socket.h>

#include "common/files.h"
#include "runtime/async/event_loop.h"

namespace dcfs::fuse {
namespace {

void check_reply_to_blocked_loop(uint32_t release_opcode) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets.data()), 0);
  const UniqueDescriptor kernel(sockets[0]);
  const UniqueDescriptor device(sockets[1]);
  ASSERT_EQ(::fcntl(device.get(), F_SETFL, O_NONBLOCK), 0);
  const timeval timeout{.tv_sec = 60, .tv_usec = 0};
  ASSERT_EQ(::setsockopt(kernel.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout)), 0);
  const std::vector<uint32_t> opcodes{FUSE_WRITE, FUSE_LOOKUP, release_opcode};
  std::vector<uint32_t> dispatched_opcodes;
  EventLoop loop("test");
  loop.run_task([&]() -> Task<> {
    std::optional<ReleaseResponder> responder;
    responder.emplace(device.get(), sizeof(fuse_in_header), [&] {
      fuse_in_header header{};
      EXPECT_GT(responder->read_request({reinterpret_cast<char*>(&header), sizeof(header)}), 0);
      dispatched_opcodes.push_back(header.opcode);
    });
    for (const uint32_t opcode : opcodes) {
      const fuse_in_header header{.len = sizeof(header), .opcode = opcode, .unique = opcode};
      EXPECT_GT(::write(kernel.get(), &header, sizeof(header)), 0);
    }
    fuse_out_header reply{};
    EXPECT_GT(::read(kernel.get(), &reply, sizeof(reply)), 0);
    EXPECT_EQ(reply.unique, release_opcode);
    while (dispatched_opcodes.size() < opcodes.size()) co_await sleep_for(1ms);
  });
  EXPECT_EQ(dispatched_opcodes, opcodes);
}

TEST(ReleaseResponderTest, ALoopThatWaitsForAReleaseGetsItsReplyAndThenAllRequestsInOrder) {
  check_reply_to_blocked_loop(FUSE_RELEASE);
}

TEST(ReleaseResponderTest, ALoopThatWaitsForTheReleaseOfADirectoryGetsItsReply) {
  check_reply_to_blocked_loop(FUSE_RELEASEDIR);
}

}  // namespace
}  // namespace dcfs::fuse
