#include "runtime/tcp/wire_format.h"

#include <gtest/gtest.h>

#include <random>

#include "runtime/async/event_loop.h"
#include "runtime/tcp/tcp_connection.h"

namespace dcfs::tcp {
namespace {

// Delivers fixed bytes in reads of random sizes.
class FragmentingStream : public ByteStream {
 public:
  FragmentingStream(Buffer bytes, uint64_t seed) : bytes_(std::move(bytes)), random_(seed) {}

  Task<Result<size_t>> read_some(std::span<uint8_t> destination, std::span<uint8_t> overflow) override {
    if (bytes_.empty()) co_return make_closed_error();
    const size_t limit = 1 + random_() % (size_t{1} << random_() % 14);
    const size_t size = std::min({limit, bytes_.size(), destination.size() + overflow.size()});
    const size_t direct_size = std::min(size, destination.size());
    std::copy_n(bytes_.data(), direct_size, destination.data());
    std::copy_n(bytes_.data() + direct_size, size - direct_size, overflow.data());
    bytes_ = bytes_.slice(size, bytes_.size() - size);
    co_return size;
  }
  DeliveryState get_delivery_state() const override { return DeliveryState::kAcknowledged; }
  Task<Status> write_all(BufferChain /*chain*/) override { co_return make_closed_error(); }

 private:
  Buffer bytes_;
  std::mt19937_64 random_;
};

class WireFormatTest : public testing::Test {
 protected:
  std::vector<Frame> decode_frames(const Buffer& bytes) {
    return loop_.run_task([&]() -> Task<std::vector<Frame>> {
      TcpConnection connection(std::make_unique<FragmentingStream>(bytes, random_()), {}, {});
      std::vector<Frame> frames;
      for (auto frame = co_await connection.receive(); frame.is_ok(); frame = co_await connection.receive()) {
        frames.push_back(*frame);
      }
      co_return frames;
    });
  }

  std::string make_random_bytes() {
    std::string bytes(random_() % (size_t{1} << random_() % 14), '\0');
    for (char& byte : bytes) byte = static_cast<char>(random_());
    return bytes;
  }

  std::mt19937_64 random_{1};
  EventLoop loop_{"test"};
};

TEST_F(WireFormatTest, FramesSurviveAnyFragmentation) {
  std::vector<Frame> frames(2000);
  for (Frame& frame : frames) {
    frame = {random_(), random_(), ErrorCode::kNoSpace, make_random_bytes(), {Buffer::copy_from(make_random_bytes())}};
  }
  const std::vector<Frame> decoded = decode_frames(flatten_chain(encode_frames(frames)));
  ASSERT_EQ(decoded.size(), frames.size());
  for (size_t index = 0; index < frames.size(); ++index) {
    const auto get_fields = [](const Frame& frame) {
      return std::tuple(frame.call_id, frame.method_id, frame.error_code, frame.message,
                        std::string(flatten_chain(frame.payload).get_string_view()));
    };
    ASSERT_EQ(get_fields(decoded[index]), get_fields(frames[index]));
  }
}

TEST_F(WireFormatTest, EveryBitFlipAndTruncationIsDetected) {
  const Buffer bytes = flatten_chain(encode_frames({{1, 2, ErrorCode::kOk, "message"}}));
  ASSERT_EQ(decode_frames(bytes).size(), 1);
  for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    const Buffer damaged = Buffer::copy_from(bytes.get_span());
    damaged.data()[bit / 8] ^= 1 << bit % 8;
    EXPECT_TRUE(decode_frames(damaged).empty()) << bit;
    EXPECT_TRUE(decode_frames(bytes.slice(0, bit / 8)).empty()) << bit;
  }
}

TEST_F(WireFormatTest, EveryErrorCodeIsPreserved) {
  for (int value = 0; value <= UINT8_MAX; ++value) {
    const auto code = static_cast<ErrorCode>(value);
    EXPECT_EQ(decode_frames(flatten_chain(encode_frames({{.error_code = code}}))).at(0).error_code, code);
  }
}

TEST_F(WireFormatTest, RandomBytesYieldNoFrame) {
  for (int index = 0; index < 1000; ++index) EXPECT_TRUE(decode_frames(Buffer::copy_from(make_random_bytes())).empty());
}

TEST_F(WireFormatTest, LayoutAndHashesMatchTheSpecification) {
  EXPECT_EQ(compute_method_id("foobar"), 0x85944171f73967e8);
  const Buffer bytes = encode_frames({{7, 8, ErrorCode::kNotFound, "123456789"}}).front();
  using namespace std::string_view_literals;
  EXPECT_EQ(bytes.get_string_view().substr(0, 32),
            "\2\2\0\0\11\0\0\0\0\0\0\0\x83\x92\x06\xe3\7\0\0\0\0\0\0\0\10\0\0\0\0\0\0\0"sv);
}

TEST_F(WireFormatTest, OlderHelloIsRefusedWithBothVersions) {
  auto hello = encode_hello({});
  hello[4] = 1;
  EXPECT_EQ(decode_hello(hello).get_status().get_message(),
            "the peer uses wire version 1, expected 2: all servers and clients must run the same release");
}

}  // namespace
}  // namespace dcfs::tcp
