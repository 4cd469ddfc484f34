#pragma once

#include <boost/endian/arithmetic.hpp>

#include "runtime/tcp/record_cipher.h"
#include "runtime/tcp/wire_format.h"

namespace dcfs::tcp {

// The record after a payload: the microseconds for which the sender's processor has delayed it.
using PayloadTrailer = boost::endian::little_uint32_t;

// Encrypts frames into records, one output buffer at a time. It does no I/O.
class RecordEncoder {
 public:
  static constexpr size_t kMinOutputSize = RecordCipher::kCipherBlockSize + RecordCipher::kTagSize;

  // Both arguments must outlive it.
  RecordEncoder(RecordCipher& cipher, std::span<const Frame> frames) : cipher_(cipher), frames_(frames) {}

  bool is_finished() const { return frames_.empty() && record_remainder_ == 0; }
  // Writes the next bytes to `output`, and returns their number. `processing_time` is the value for trailers.
  size_t encode_next(std::span<uint8_t> output, Duration processing_time);

 private:
  enum class RecordKind { kHeader, kMessage, kPayload, kTrailer };

  void start_record(Duration processing_time);
  // Returns the next contiguous bytes of the record, without consuming them.
  std::span<const uint8_t> peek_input();
  std::span<const uint8_t> take_input(size_t max_size);

  RecordCipher& cipher_;
  std::span<const Frame> frames_;  // Those with a record that has not been started.
  RecordKind next_kind_ = RecordKind::kHeader;
  size_t record_remainder_ = 0;  // The total size of the next two.
  std::span<const uint8_t> input_;
  std::span<const Buffer> later_input_;
  std::array<uint8_t, kFrameHeaderSize> header_{};
  PayloadTrailer trailer_{};
};

}  // namespace dcfs::tcp
