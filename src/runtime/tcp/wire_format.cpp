#include "runtime/tcp/wire_format.h"

#include <isa-l/crc.h>

#include <boost/endian/arithmetic.hpp>
#include <cstring>

namespace dcfs::tcp {
namespace {

using boost::endian::little_uint16_t;
using boost::endian::little_uint32_t;
using boost::endian::little_uint64_t;

constexpr std::array<uint8_t, 4> kMagic = {'D', 'C', 'F', 'S'};

struct EncodedHello {
  std::array<uint8_t, kMagic.size()> magic;
  uint8_t version;
  uint8_t traffic_class;
  uint8_t requires_encryption;
  uint8_t reserved;
};
static_assert(sizeof(EncodedHello) == kHelloSize);

struct EncodedHeader {
  uint8_t version;
  uint8_t error_code;
  little_uint16_t reserved;
  little_uint32_t message_size;
  little_uint32_t payload_size;
  little_uint32_t message_checksum;
  little_uint64_t call_id;
  little_uint64_t method_id;
  little_uint32_t header_checksum;
};
static_assert(sizeof(EncodedHeader) == kFrameHeaderSize);

uint32_t compute_crc32c(const void* data, size_t size) {
  return ~crc32_iscsi(static_cast<uint8_t*>(const_cast<void*>(data)), static_cast<int>(size), ~0U);
}

uint32_t compute_header_checksum(const EncodedHeader& header) {
  return compute_crc32c(&header, offsetof(EncodedHeader, header_checksum));
}

Status check_version(uint8_t version) {
  if (version == kWireVersion) return {};
  return make_error(ErrorCode::kUnsupported, "the peer uses wire version {}, expected {}", version, kWireVersion);
}

EncodedHeader encode_header(const Frame& frame) {
  EncodedHeader header{.version = kWireVersion,
                       .error_code = static_cast<uint8_t>(frame.error_code),
                       .reserved = 0,
                       .message_size = frame.message.size(),
                       .payload_size = get_total_size(frame.payload),
                       .message_checksum = compute_crc32c(frame.message.data(), frame.message.size()),
                       .call_id = frame.call_id,
                       .method_id = frame.method_id};
  header.header_checksum = compute_header_checksum(header);
  return header;
}

}  // namespace

std::array<uint8_t, kHelloSize> encode_hello(const Hello& hello) {
  return std::bit_cast<std::array<uint8_t, kHelloSize>>(
      EncodedHello{kMagic, kWireVersion, static_cast<uint8_t>(hello.traffic_class), hello.requires_encryption, 0});
}

Result<Hello> decode_hello(std::span<const uint8_t, kHelloSize> bytes) {
  EncodedHello hello;
  std::memcpy(&hello, bytes.data(), sizeof(hello));
  if (hello.magic != kMagic) return Status(ErrorCode::kUnsupported, "the peer does not use the dcfs protocol");
  DCFS_RETURN_IF_ERROR(check_version(hello.version));
  if (hello.traffic_class >= kTrafficClassCount) {
    return make_error(ErrorCode::kUnsupported, "the peer uses the unknown traffic class {}", hello.traffic_class);
  }
  return Hello{static_cast<TrafficClass>(hello.traffic_class), hello.requires_encryption != 0};
}

BufferChain encode_frames(const std::vector<Frame>& frames) {
  size_t prefix_size = 0;
  for (const Frame& frame : frames) prefix_size += kFrameHeaderSize + frame.message.size();
  const Buffer prefixes = Buffer::allocate(prefix_size);
  BufferChain chain;
  size_t start = 0;
  size_t end = 0;
  for (const Frame& frame : frames) {
    const EncodedHeader header = encode_header(frame);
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
  const bool is_known_code = header.error_code <= static_cast<uint8_t>(ErrorCode::kInternal);
  return FrameHeader{.error_code = is_known_code ? static_cast<ErrorCode>(header.error_code) : ErrorCode::kInternal,
                     .message_size = header.message_size,
                     .payload_size = header.payload_size,
                     .message_checksum = header.message_checksum,
                     .call_id = header.call_id,
                     .method_id = header.method_id};
}

Result<Frame> decode_frame(const FrameHeader& header, std::string message, Buffer payload) {
  if (header.message_checksum != compute_crc32c(message.data(), message.size())) {
    return make_error(ErrorCode::kCorruption, "the message checksum of call {} does not match", header.call_id);
  }
  Frame frame{header.call_id, header.method_id, header.error_code, std::move(message)};
  if (!payload.empty()) frame.payload.push_back(std::move(payload));
  return frame;
}

}  // namespace dcfs::tcp
