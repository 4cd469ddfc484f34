#include <gmock/gmock.h>

#include <thread>

#include <algorithm>
#include <random>

#include "common/buffer.h"
#include "common/buffer_pool.h"
#include "common/units.h"

namespace dcfs {
namespace {

TEST(UnitsTest, ParsesSizes) {
  EXPECT_EQ(*parse_size("4096"), 4096);
  EXPECT_EQ(*parse_size("512MiB"), 512 * kMiB);
  EXPECT_EQ(*parse_size(" 1.5 gib"), 1536 * kMiB);
  EXPECT_EQ(*parse_size("0.3GB"), 300'000'000);
  for (const char* text : {"", ".", "MiB", "-1", "1.2.3", "1e3", "1 MiBs", "8192PiB", "999999999999999999999999"}) {
    EXPECT_THAT(parse_size(text).get_status().get_message(), testing::HasSubstr(fmt::format("\"{}\"", text)));
  }
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(*parse_duration("250ms"), 250ms);
  EXPECT_EQ(*parse_duration("1.5 MIN"), 90s);
  EXPECT_EQ(*parse_duration("0"), 0s);
  for (const char* text : {"", "10", "-1s", "s", "9999999h"}) EXPECT_FALSE(parse_duration(text).is_ok()) << text;
}

TEST(UnitsTest, RefusesAmbiguousQuantities) {
  for (const Status& status :
       {parse_duration("1M").get_status(), parse_size("10Gb").get_status(), parse_size("1 Mib").get_status(),
        parse_bandwidth("100Mb/s").get_status(), parse_bandwidth("10gb").get_status()}) {
    EXPECT_THAT(status.get_message(), testing::StartsWith("ambiguous"));
  }
  for (const char* text : {"1G", "1 5GiB", "1,5GiB", "1.5", "0.5B", "0.0001kB", "10Gbit", "10Gbps"}) {
    EXPECT_FALSE(parse_size(text).is_ok() || parse_bandwidth(text).is_ok()) << text;
  }
  for (const char* text : {"1 30m", "1h30m", "1mo"}) EXPECT_FALSE(parse_duration(text).is_ok()) << text;
}

TEST(UnitsTest, AcceptsUnambiguousSpellings) {
  for (const char* text : {"2mb", "2 MB", "2000KB", "2000000.0", "2000000b"})
    EXPECT_EQ(*parse_size(text), 2'000'000) << text;
  for (const char* text : {"2mib", "2 MiB/s ", "2MIB/S"}) EXPECT_EQ(*parse_bandwidth(text), 2 * kMiB) << text;
  for (const char* text : {"60m", "1H", " 3600 S ", "3600000MS"}) EXPECT_EQ(*parse_duration(text), 1h) << text;
}

TEST(UnitsTest, FormatsThreeSignificantDigits) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(1536 * kMiB), "1.50 GiB");
  EXPECT_EQ(format_duration(12'345ms), "12.3 s");
  EXPECT_EQ(format_duration(250ms), "250 ms");
  EXPECT_EQ(format_duration(90s), "1.50 min");
}

TEST(StatusTest, ConvertsToAndFromErrno) {
  for (const int error_number : {ENOENT, EEXIST, ENOSPC, EIO, ENOTEMPTY, ESTALE, EPERM, ENODATA, EINTR}) {
    EXPECT_EQ(make_system_error(error_number, "operation").to_errno(), error_number);
  }
  EXPECT_FALSE(make_system_error(0, "operation").is_ok());
  EXPECT_EQ(Status(ErrorCode::kTimeout, "").to_errno(), EIO);
  EXPECT_EQ(Status(ErrorCode::kNotFound, "inode 7").add_context("open").to_string(), "not found: open: inode 7");
  EXPECT_TRUE(Status().add_context("open").is_ok());
}

TEST(BufferTest, EverySliceOfAChainHasTheExpectedBytes) {
  BufferChain chain = {Buffer::copy_from("abc"), Buffer(), Buffer::copy_from("defg")};
  append_zeros(chain, 2);
  const std::string expected("abcdefg\0\0", 9);
  for (size_t offset = 0; offset <= expected.size(); ++offset) {
    for (size_t length = 0; offset + length <= expected.size(); ++length) {
      EXPECT_EQ(flatten_chain(slice_chain(chain, offset, length)).get_string_view(), expected.substr(offset, length));
    }
  }
}

TEST(BufferTest, ConcurrentAllocationsAreAlignedAndZeroed) {
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([] {
      for (size_t size = kBlockSize; size < 256 * kKiB; size += 1021) {
        const Buffer buffer = Buffer::allocate_zeroed(size);
        EXPECT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % kBlockSize, 0);
        EXPECT_EQ(buffer.get_string_view().find_first_not_of('\0'), std::string_view::npos);
        std::fill_n(buffer.data(), size, 1);
      }
    });
  }
}

TEST(BufferPoolTest, FreedNeighboursServeALargerAllocation) {
  BufferPool pool(4 * kMiB);
  std::vector<uint8_t*> allocations(8);
  for (uint8_t*& allocation : allocations) allocation = pool.allocate(256 * kKiB);
  for (const size_t index : {1, 3, 2}) pool.release(allocations[index], 256 * kKiB);
  EXPECT_EQ(pool.allocate(768 * kKiB), allocations[1]);
}

TEST(BufferPoolTest, ARaisedLimitRetainsPagesUntilItIsLowered) {
  BufferPool pool(2 * kMiB);
  pool.adjust_cache_limit(6 * kMiB);
  pool.release(pool.allocate(16 * kMiB), 16 * kMiB);
  EXPECT_EQ(pool.get_cached_bytes(), 8 * kMiB);
  pool.adjust_cache_limit(-static_cast<int64_t>(6 * kMiB));
  EXPECT_EQ(pool.get_cached_bytes(), 2 * kMiB);
}

TEST(BufferPoolTest, AFailedAllocationCallsTheNewHandlerWithoutTheLock) {
  static BufferPool pool(4 * kMiB);
  static int call_count = 0;
  std::set_new_handler([] {
    EXPECT_EQ(pool.get_cached_bytes(), 0);
    if (++call_count % 2 == 0) std::set_new_handler(nullptr);
  });
  EXPECT_THROW(pool.allocate(size_t{1} << 60), std::bad_alloc);
  EXPECT_EQ(call_count, 2);
}

TEST(BufferPoolTest, ReturnsOnlyUnusedPagesToTheKernel) {
  constexpr size_t kMaxCachedBytes = 2 * BufferPool::kHugePageSize;
  BufferPool pool(kMaxCachedBytes);
  std::mt19937 random(1);
  std::vector<std::span<uint8_t>> allocations;
  const auto release_one = [&] {
    std::swap(allocations[random() % allocations.size()], allocations.back());
    const std::span<uint8_t> bytes = allocations.back();
    for (size_t offset = 0; offset < bytes.size(); offset += kBlockSize) ASSERT_EQ(bytes[offset], bytes[0]);
    ASSERT_NE(bytes[0], 0);
    pool.release(bytes.data(), bytes.size());
    allocations.pop_back();
    ASSERT_LE(pool.get_cached_bytes(), kMaxCachedBytes);
  };
  for (int step = 0; step < 500; ++step) {
    const size_t size = (1 + random() % 800) * kBlockSize;
    std::ranges::fill(allocations.emplace_back(pool.allocate(size), size), 1 + step % 255);
    while (allocations.size() > random() % 64) release_one();
  }
  while (!allocations.empty()) release_one();
  EXPECT_EQ(pool.get_cached_bytes(), kMaxCachedBytes);
}

}  // namespace
}  // namespace dcfs
