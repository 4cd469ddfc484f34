#pragma once

#include <array>
#include <span>
#include <vector>

#include "runtime/async/traffic_class.h"
#include "runtime/rpc/frame.h"

// The bytes on a TCP connection, as specified in docs/design/formats.md. Every function is pure.
namespace dcfs::tcp {

inline constexpr uint8_t kWireVersion = 2;
inline constexpr size_t kHelloSize = 8;
inline constexpr size_t kFrameHeaderSize = 72;

// The first bytes that each side sends after the TLS handshake.
struct Hello {
  TrafficClass traffic_class = TrafficClass::kControl;
  bool requires_encryption = true;
  bool offers_records = false;    // An encrypted connection leaves TLS for records if both sides set it.
  bool transfers_ticket = false;  // The caller asks for a SessionTicket, and the listener sends one after its hello.
};

std::array<uint8_t, kHelloSize> encode_hello(const Hello& hello);
Result<Hello> decode_hello(std::span<const uint8_t, kHelloSize> bytes);

struct FrameHeader {
  ErrorCode error_code = ErrorCode::kOk;
  uint32_t message_size = 0;
  uint32_t payload_size = 0;
  uint32_t message_checksum = 0;
  uint64_t call_id = 0;
  MethodId method_id = 0;
  FrameKind kind = FrameKind::kMessage;
  FlowControl flow;
  uint8_t acknowledged_payload_count = 0;
};

// Returns microseconds, and saturates.
uint32_t encode_duration(Duration duration);
std::array<uint8_t, kFrameHeaderSize> encode_frame_header(const Frame& frame);
// Copies the headers and messages into one allocation, and shares the payloads. The first header carries
// `acknowledged_payload_count`.
BufferChain encode_frames(const std::vector<Frame>& frames, uint8_t acknowledged_payload_count = 0);
// Checks the version, the checksum and the size limits, so that the sizes are safe to allocate.
Result<FrameHeader> decode_frame_header(std::span<const uint8_t, kFrameHeaderSize> bytes);
// Checks the message's checksum and assembles the frame.
Result<Frame> decode_frame(const FrameHeader& header, std::string message, Buffer payload);

}  // namespace dcfs::tcp
