#include "fuse/transport/parallel_reader.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "common/files.h"
#include "fuse/restart/request_slots.h"
#include "runtime/async/event_loop.h"

namespace dcfs::fuse {
namespace {

constexpr size_t kBufferSize = 64 * kKiB;
constexpr size_t kSlotMemorySize = 64 * RequestSlots::kSlotSize;

uint64_t get_request_id(std::string_view request) {
  fuse_in_header header{};
  std::memcpy(&header, request.data(), sizeof(header));
  return header.unique;
}

// A socket stands for the device. As in the kernel, the ids of requests are even.
class ParallelReaderTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> sockets{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets.data()), 0);
    kernel_ = UniqueDescriptor(sockets[0]);
    device_ = UniqueDescriptor(sockets[1]);
    ASSERT_EQ(::fcntl(device_.get(), F_SETFL, O_NONBLOCK), 0);
    const auto memory = std::make_shared<std::vector<char>>(kSlotMemorySize);
    slots_.emplace(std::shared_ptr<char>(memory, memory->data()), memory->size(), device_.get());
  }

  std::unique_ptr<ParallelReader> start_reader(Duration active_period) {
    const ParallelReader::Options options{.buffer_size = kBufferSize, .active_period = active_period};
    auto reader = std::make_unique<ParallelReader>(
        device_.get(), std::bind_front(&RequestSlots::read_request, &*slots_, device_.get()), options);
    for (size_t count = 0; count < options.thread_count; ++count) reader->activate();
    return reader;
  }

  void send_request(uint64_t id, uint32_t size = sizeof(fuse_in_header)) {
    const fuse_in_header header{.len = size, .opcode = FUSE_WRITE, .unique = id};
    std::string request(size, static_cast<char>(id));
    std::memcpy(request.data(), &header, sizeof(header));
    EXPECT_EQ(::write(kernel_.get(), request.data(), size), size);
  }

  UniqueDescriptor kernel_;
  UniqueDescriptor device_;
  std::optional<RequestSlots> slots_;
  EventLoop loop_{"test"};
};

TEST_F(ParallelReaderTest, KeepsTheOrderWhileTheThreadsAndTheLoopAlternate) {
  constexpr uint64_t kLastId = 6000;
  const auto get_size = [](uint64_t id) -> uint32_t { return id % 3 == 0 ? kBufferSize : 100; };
  const std::jthread sender([&] {
    for (uint64_t id = 2; id <= kLastId; id += 2) send_request(id, get_size(id));
  });
  loop_.run_task([&]() -> Task<> {
    const auto reader = start_reader(20ms);
    DescriptorWatcher watcher(device_.get());
    for (uint64_t id = 2; id <= kLastId;) {
      std::optional<ParallelReader::ReadResult> result = reader->take_request();
      if (!result) {
        result = {.buffer = Buffer::allocate(kBufferSize)};
        result->size = ::read(device_.get(), result->buffer.data(), kBufferSize);
      }
      if (result->size < 0) {
        co_await (reader->is_in_use() ? reader->wait_for_request() : watcher.wait_readable());
        continue;
      }
      EXPECT_EQ(get_request_id(result->buffer.get_string_view()), id);
      EXPECT_EQ(result->size, get_size(id));
      EXPECT_EQ(result->buffer.data()[result->size - 1], static_cast<uint8_t>(id));
      slots_->erase_request(get_request_id(result->buffer.get_string_view()));
      if (id % 200 == 180) reader->deactivate();
      if (id % 200 == 0) reader->activate();
      id += 2;
    }
  });
}

TEST_F(ParallelReaderTest, BoundsItsRequestsAndListsThemForAnUpgradeOrARestart) {
  constexpr size_t kMaxCount = ParallelReader::Options().max_request_count;
  for (uint64_t index = 1; index <= kMaxCount + 5; ++index) send_request(2 * index);
  loop_.run_task([&]() -> Task<> {
    const auto reader = start_reader(20ms);
    for (const TimePoint deadline = get_deadline(1min);
         slots_->list_requests().size() < kMaxCount && get_time() < deadline;) {
      reader->activate();
      co_await sleep_for(1ms);
    }
    co_await sleep_for(10ms);
    EXPECT_TRUE(reader->is_delaying_requests());
    reader->deactivate();
    EXPECT_EQ(reader->list_requests().size(), kMaxCount);
    EXPECT_EQ(reader->list_requests(), slots_->list_requests());
  });
}

}  // namespace
}  // namespace dcfs::fuse
