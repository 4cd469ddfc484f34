// Encrypts arbitrary frames, and changes the bytes. A connection must accept exactly the frames before the change.
#include "fuzz/fuzz_support.h"
#include "simulation/simulator.h"
#include "support/record_streams.h"

namespace dcfs {
namespace {

Frame make_frame(FuzzedDataProvider& input) {
  Frame frame{.call_id = consume_edge_integer(input), .message = input.ConsumeRandomLengthString(100)};
  for (int count = input.ConsumeIntegralInRange(0, 4); count > 0; --count) {
    const Buffer buffer = Buffer::allocate(consume_edge_integer(input) % 5000);
    std::ranges::fill(buffer.get_span(), input.ConsumeIntegral<uint8_t>());
    frame.payload.push_back(buffer);
  }
  return frame;
}

// Replaces a range of `bytes` with another of its ranges, or with new bytes.
void mutate_bytes(FuzzedDataProvider& input, std::string& bytes) {
  const auto consume_offset = [&] { return input.ConsumeIntegralInRange<size_t>(0, bytes.size()); };
  const size_t source_offset = consume_offset();
  const std::string replacement =
      input.ConsumeBool() ? bytes.substr(source_offset, consume_offset()) : input.ConsumeRandomLengthString(20);
  const size_t length = input.ConsumeBool() ? replacement.size() : consume_offset();
  bytes.replace(consume_offset(), length, replacement);
}

}  // namespace

void run_fuzz_input(FuzzedDataProvider& input) {
  const tcp::RecordSecrets secrets{.bytes_per_key = input.ConsumeIntegralInRange<uint64_t>(1, 10'000)};
  const auto buffer_size = input.ConsumeIntegralInRange<size_t>(tcp::RecordEncoder::kMinOutputSize, 8192);
  const auto read_size = input.ConsumeIntegralInRange<size_t>(1, 8192);
  std::vector<Frame> frames(input.ConsumeIntegralInRange(0, 5));
  for (Frame& frame : frames) frame = make_frame(input);
  std::string bytes = tcp::encrypt_frames(secrets, frames, buffer_size);
  for (int count = input.ConsumeIntegralInRange(0, 2); count > 0; --count) mutate_bytes(input, bytes);

  size_t intact_count = frames.size();
  while (!bytes.starts_with(tcp::encrypt_frames(secrets, std::span(frames).first(intact_count), kBlockSize)))
    --intact_count;
  Simulator simulator(1);
  const auto count_frames = [&] { return tcp::count_accepted_frames(secrets, bytes, read_size, frames); };
  DCFS_CHECK(simulator.run_task(simulator.create_process("host"), count_frames) == intact_count);
}

}  // namespace dcfs
