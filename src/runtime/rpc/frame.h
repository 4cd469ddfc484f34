#pragma once

#include <cstdint>
#include <string>

#include "common/buffer.h"
#include "common/status.h"
#include "common/units.h"

namespace dcfs {

inline constexpr size_t kMaxMessageSize = 16 * kMiB;
inline constexpr size_t kMaxPayloadSize = 16 * kMiB;

using MethodId = uint64_t;

// The values are part of the wire format. The RPC layer sends and sees only the first kind.
enum class FrameKind : uint8_t {
  kMessage,
  kFragment,         // A part of the payload of the next message.
  kFeedback,         // Only FlowControl.
  kAcknowledgement,  // Only the count of large payloads that a TcpConnection has read.
};

// What the two sides of a PacedConnection tell each other.
struct FlowControl {
  TimePoint send_time;         // By the sender's clock.
  TimePoint echo_time;         // The `send_time` of the last received frame plus the time since its receipt, or 0.
  Duration expected_delay{};   // Until the frame has left the link of the sender, at its estimated rate.
  uint32_t queued_bytes = 0;   // What the sender has to send after this frame.
  uint32_t granted_bytes = 0;  // Added to the peer's credit.
  uint32_t sampled_bytes = 0;  // Of payloads received since the last report.
  Duration excess_delay{};     // Of the last of those, beyond what the rates of the two links explain.
};

// One request or response. The side that opened a connection sends requests, and the other side responses.
struct Frame {
  size_t get_size() const { return message.size() + get_total_size(payload); }

  uint64_t call_id = 0;
  MethodId method_id = 0;                 // Requests only.
  ErrorCode error_code = ErrorCode::kOk;  // Responses only.
  std::string message;                    // A serialized Protobuf message, or the text of the error.
  BufferChain payload;                    // At most one buffer in a received frame.
  FrameKind kind = FrameKind::kMessage;
  FlowControl flow;
  // In a received frame: how long its first and its last byte had been on this host when they were read.
  Duration first_byte_wait{};
  Duration last_byte_wait{};
};

inline Status check_frame_size(size_t message_size, size_t payload_size) {
  if (message_size <= kMaxMessageSize && payload_size <= kMaxPayloadSize) return {};
  return make_error(ErrorCode::kInvalidArgument, "message size {} or payload size {} exceeds its limit ({} and {})",
                    message_size, payload_size, kMaxMessageSize, kMaxPayloadSize);
}

// The 64-bit FNV-1a hash of the method's full name.
constexpr MethodId compute_method_id(std::string_view name) {
  constexpr uint64_t kOffsetBasis = 0xcbf29ce484222325;
  constexpr uint64_t kPrime = 0x100000001b3;
  uint64_t hash = kOffsetBasis;
  for (const char character : name) hash = (hash ^ static_cast<uint8_t>(character)) * kPrime;
  return hash;
}

struct MethodDescriptor {
  std::string name;
  MethodId id = compute_method_id(name);
};

template <typename Method>
const MethodDescriptor& get_method_descriptor() {
  // libdcfs makes calls while the process exits.
  [[clang::no_destroy]] static const MethodDescriptor descriptor{Method::default_instance().GetTypeName()};
  return descriptor;
}

}  // namespace dcfs
