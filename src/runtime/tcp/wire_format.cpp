#include "runtime/tcp/wire_format.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <utility>

#include "common/crc32c.h"

namespace dcfs::tcp {
namespace {

using boost::endian::little_uint32_t;
using boost::endian::little_uint64_t;

constexpr std::array<uint8_t, 4> kMagic = {'D', 'C', 'F', 'S'};
constexpr uint8_t kRecordsOption = 1;
constexpr uint8_t kTicketOption = 2;

struct EncodedHello {
  std::array<uint8_t, kMagic.size()> magic;
  uint8_t version;
  uint8_t traffic_class;
  uint8_t requires_encryption;
  uint8_t options;  // Unknown bits are ignored.
};
static_assert(sizeof(EncodedHello) == kHelloSize);

struct EncodedHeader {
  uint8_t version;
  uint8_t error_code;
  uint8_t kind;
  uint8_t acknowledged_payload_count;
  little_uint32_t message_size;
  little_uint32_t payload_size;
  little_uint32_t message_checksum;
  little_uint64_t call_id;
  little_uint64_t method_id;
  little_uint64_t send_time_ns;
  little_uint64_t echo_time_ns;
  little_uint32_t expected_delay_us;
  little_uint32_t queued_bytes;
  little_uint32_t granted_bytes;
  little_uint32_t sampled_bytes;
  little_uint32_t excess_delay_us;
  little_uint32_t header_checksum;
};
static_assert(sizeof(EncodedHeader) == kFrameHeaderSize);

uint32_t compute_header_checksum(const EncodedHeader& header) {
  return compute_crc32c(
      std::string_view(reinterpret_cast<const char*>(&header), offsetof(EncodedHeader, header_checksum)));
}

Status check_version(uint8_t version) {
  if (version == kWireVersion) return {};
  return make_error(ErrorCode::kUnsupported,
                    "the peer uses wire version {}, expected {}: all servers and clients must run the same release",
                    version, kWireVersion);
}

// The limit of 36 years keeps the arithmetic on a peer's times from overflowing.
TimePoint decode_time(uint64_t nanoseconds) { return TimePoint(Duration(std::min(nanoseconds, uint64_t{1} << 60))); }

EncodedHeader encode_header(const Frame& frame, uint8_t acknowledged_payload_count) {
  EncodedHeader header{.version = kWireVersion,
                       .error_code = static_cast<uint8_t>(frame.error_code),
                       .kind = static_cast<uint8_t>(frame.kind),
                       .acknowledged_payload_count = acknowledged_payload_count,
                       .message_size = frame.message.size(),
                       .payload_size = get_total_size(frame.payload),
                       .message_checksum = compute_crc32c(frame.message),
                       .call_id = frame.call_id,
                       .method_id = frame.method_id,
                       .send_time_ns = frame.flow.send_time.time_since_epoch() / 1ns,
                       .echo_time_ns = frame.flow.echo_time.time_since_epoch() / 1ns,
                       .expected_delay_us = encode_duration(frame.flow.expected_delay),
                       .queued_bytes = frame.flow.queued_bytes,
                       .granted_bytes = frame.flow.granted_bytes,
                       .sampled_bytes = frame.flow.sampled_bytes,
                       .excess_delay_us = encode_duration(frame.flow.excess_delay)};
  header.header_checksum = compute_header_checksum(header);
  return header;
}

}  // namespace

std::array<uint8_t, kHelloSize> encode_hello(const Hello& hello) {
  const uint8_t options = (hello.offers_records ? kRecordsOption : 0) | (hello.transfers_ticket ? kTicketOption : 0);
  return std::bit_cast<std::array<uint8_t, kHelloSize>>(EncodedHello{
      kMagic, kWireVersion, static_cast<uint8_t>(hello.traffic_class), hello.requires_encryption, options});
}

Result<Hello> decode_hello(std::span<const uint8_t, kHelloSize> bytes) {
  EncodedHello hello;
  std::memcpy(&hello, bytes.data(), sizeof(hello));
  if (hello.magic != kMagic) return Status(ErrorCode::kUnsupported, "the peer does not use the dcfs protocol");
  DCFS_RETURN_IF_ERROR(check_version(hello.version));
  if (hello.traffic_class >= kTrafficClassCount) {
    return make_error(ErrorCode::kUnsupported, "the peer uses the unknown traffic class {}", hello.traffic_class);
  }
  return Hello{static_cast<TrafficClass>(hello.traffic_class), hello.requires_encryption != 0,
               (hello.options & kRecordsOption) != 0, (hello.options & kTicketOption) != 0};
}

uint32_t encode_duration(Duration duration) { return std::min<int64_t>(duration / 1us, UINT32_MAX); }

std::array<uint8_t, kFrameHeaderSize> encode_frame_header(const Frame& frame) {
  return std::bit_cast<std::array<uint8_t, kFrameHeaderSize>>(encode_header(frame, /*acknowledged_payload_count=*/0));
}

BufferChain encode_frames(const std::vector<Frame>& frames, uint8_t acknowledged_payload_count) {
  size_t prefix_size = 0;
  for (const Frame& frame : frames) prefix_size += kFrameHeaderSize + frame.message.size();
  const Buffer prefixes = Buffer::allocate(prefix_size);
  BufferChain chain;
  size_t start = 0;
  size_t end = 0;
  for (const Frame& frame : frames) {
    const EncodedHeader header = encode_header(frame, std::exchange(acknowledged_payload_count, 0));
    std::memcpy(prefixes.data() + end, &header, kFrameHeaderSize);
    std::memcpy(prefixes.data() + end + kFrameHeaderSize, frame.message.data(), frame.message.size());
    end += kFrameHeaderSize + frame.message.size();
    if (header.payload_size == 0 && end < prefix_size) continue;
    chain.push_back(prefixes.slice(start, end - start));
    chain.insert(chain.end(), frame.payload.begin(), frame.payload.end());
    start = end;
  }
  return chain;
}

Result<FrameHeader> decode_frame_header(std::span<const uint8_t, kFrameHeaderSize> bytes) {
  EncodedHeader header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.header_checksum != compute_header_checksum(header)) {
    return Status(ErrorCode::kCorruption, "the frame header's checksum does not match");
  }
  DCFS_RETURN_IF_ERROR(check_version(header.version));
  DCFS_RETURN_IF_ERROR(check_frame_size(header.message_size, header.payload_size));
  if (header.kind > static_cast<uint8_t>(FrameKind::kAcknowledgement)) {
    return make_error(ErrorCode::kUnsupported, "the frame has the unknown kind {}", header.kind);
  }
  return FrameHeader{.error_code = static_cast<ErrorCode>(header.error_code),
                     .message_size = header.message_size,
                     .payload_size = header.payload_size,
                     .message_checksum = header.message_checksum,
                     .call_id = header.call_id,
                     .method_id = header.method_id,
                     .kind = static_cast<FrameKind>(header.kind),
                     .flow = {decode_time(header.send_time_ns), decode_time(header.echo_time_ns),
                              header.expected_delay_us.value() * 1us, header.queued_bytes, header.granted_bytes,
                              header.sampled_bytes, header.excess_delay_us.value() * 1us},
                     .acknowledged_payload_count = header.acknowledged_payload_count};
}

Result<Frame> decode_frame(const FrameHeader& header, std::string message, Buffer payload) {
  if (header.message_checksum != compute_crc32c(message)) {
    return make_error(ErrorCode::kCorruption, "the message checksum of call {} does not match", header.call_id);
  }
  Frame frame{header.call_id, header.method_id, header.error_code, std::move(message), {}, header.kind, header.flow};
  if (!payload.empty()) frame.payload.push_back(std::move(payload));
  return frame;
}

}  // namespace dcfs::tcp
