#include "runtime/tcp/record_encoder.h"

#include <algorithm>
#include <utility>

namespace dcfs::tcp {

size_t RecordEncoder::encode_next(std::span<uint8_t> output, Duration processing_time) {
  std::array<uint8_t, RecordCipher::kCipherBlockSize> block;
  size_t size = 0;
  while (!is_finished() && output.size() - size >= kMinOutputSize) {
    if (record_remainder_ == 0) start_record(processing_time);
    const size_t max_size = std::min(peek_input().size(), output.size() - size - RecordCipher::kTagSize);
    std::span<const uint8_t> part =
        take_input(max_size == record_remainder_ ? max_size : align_down(max_size, block.size()));
    if (part.empty()) {
      // The next cipher block spans several buffers.
      auto* end = block.begin();
      while (end != block.end() && record_remainder_ > 0)
        end = std::ranges::copy(take_input(block.end() - end), end).out;
      part = {block.begin(), end};
    }
    if (record_remainder_ > 0) {
      cipher_.encrypt_part(part, &output[size]);
    } else {
      cipher_.encrypt_last_part(part, &output[size]);
      size += RecordCipher::kTagSize;
    }
    size += part.size();
  }
  return size;
}

void RecordEncoder::start_record(Duration processing_time) {
  using enum RecordKind;
  const Frame& frame = frames_.front();
  const size_t payload_size = get_total_size(frame.payload);
  const RecordKind kind_after_message = payload_size > 0 ? kPayload : kHeader;
  switch (next_kind_) {
    case kHeader:
      input_ = header_ = encode_frame_header(frame);
      next_kind_ = frame.message.empty() ? kind_after_message : kMessage;
      break;
    case kMessage:
      input_ = {reinterpret_cast<const uint8_t*>(frame.message.data()), frame.message.size()};
      next_kind_ = kind_after_message;
      break;
    case kPayload:
      later_input_ = frame.payload;
      record_remainder_ = payload_size;
      next_kind_ = kTrailer;
      break;
    case kTrailer:
      trailer_ = encode_duration(processing_time);
      input_ = {trailer_.data(), sizeof(trailer_)};
      next_kind_ = kHeader;
      break;
  }
  record_remainder_ += input_.size();
  if (next_kind_ == kHeader) frames_ = frames_.subspan(1);
}

std::span<const uint8_t> RecordEncoder::peek_input() {
  for (; input_.empty(); later_input_ = later_input_.subspan(1)) input_ = later_input_.front().get_span();
  return input_;
}

std::span<const uint8_t> RecordEncoder::take_input(size_t max_size) {
  const size_t size = std::min(peek_input().size(), max_size);
  record_remainder_ -= size;
  return std::exchange(input_, input_.subspan(size)).first(size);
}

}  // namespace dcfs::tcp
