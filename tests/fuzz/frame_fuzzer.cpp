// Feeds arbitrary bytes to a TCP connection. Whatever it accepts must encode to a frame that decodes the same.
#include "common/crc32c.h"
#include "drive/block_encoding.h"
#include "fuzz/fuzz_support.h"
#include "runtime/tcp/tcp_connection.h"
#include "runtime/tcp/wire_format.h"
#include "simulation/simulator.h"
#include "support/memory_stream.h"

namespace dcfs {
namespace {

// Returns a valid frame with changed header bytes, and mostly with a header checksum that matches them.
Buffer make_mutated_frame(FuzzedDataProvider& input) {
  const Frame frame{.call_id = consume_edge_integer(input),
                    .message = input.ConsumeRandomLengthString(),
                    .payload = {Buffer::allocate_zeroed(consume_edge_integer(input) % 5000)}};
  Buffer bytes = flatten_chain(tcp::encode_frames({frame}));
  const std::span<uint8_t> header = bytes.get_span().first(tcp::kFrameHeaderSize);
  for (int count = input.ConsumeIntegralInRange(0, 3); count > 0; --count) {
    header[input.ConsumeIntegralInRange<size_t>(0, header.size() - 1)] = input.ConsumeIntegral<uint8_t>();
  }
  if (input.ConsumeIntegralInRange(0, 7) < 7) {
    drive::ByteWriter(header.last(4)).write_integer(compute_crc32c(header.first(header.size() - 4)), 4);
  }
  return bytes;
}

Task<std::vector<Frame>> receive_frames(Buffer bytes, size_t read_size) {
  tcp::TcpConnection connection(std::make_unique<tcp::MemoryStream>(std::move(bytes), read_size), {}, {});
  co_return co_await tcp::receive_all_frames(connection);
}

}  // namespace

void run_fuzz_input(FuzzedDataProvider& input) {
  std::array<uint8_t, tcp::kHelloSize> hello = tcp::encode_hello({});
  hello[input.ConsumeIntegralInRange<size_t>(0, hello.size() - 1)] = input.ConsumeIntegral<uint8_t>();
  const Result<tcp::Hello> decoded = tcp::decode_hello(hello);
  DCFS_CHECK(!decoded.is_ok() || static_cast<size_t>(decoded->traffic_class) < kTrafficClassCount);

  const auto read_size = input.ConsumeIntegralInRange<size_t>(1, 8192);
  BufferChain stream;
  for (int count = input.ConsumeIntegralInRange(0, 8); count > 0; --count) stream.push_back(make_mutated_frame(input));
  stream.push_back(Buffer::copy_from(input.ConsumeRemainingBytesAsString()));

  Simulator simulator(1);
  SimulatedProcess& process = simulator.create_process("host");
  const auto frames = simulator.run_task(process, [&] { return receive_frames(flatten_chain(stream), read_size); });
  const Buffer encoded = flatten_chain(tcp::encode_frames(frames));
  const auto again = simulator.run_task(process, [&] { return receive_frames(encoded, kMiB); });
  DCFS_CHECK(flatten_chain(tcp::encode_frames(again)).get_string_view() == encoded.get_string_view());
}

}  // namespace dcfs
