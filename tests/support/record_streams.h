#pragma once

#include "runtime/tcp/record_connection.h"
#include "runtime/tcp/record_encoder.h"
#include "support/memory_stream.h"

namespace dcfs::tcp {

// Returns what the peer of a connection with `secrets` sends, if it encrypts into buffers of `buffer_size` bytes.
inline std::string encrypt_frames(const RecordSecrets& secrets, std::span<const Frame> frames, size_t buffer_size) {
  RecordCipher cipher(secrets.receiving, secrets.bytes_per_key);
  const Buffer buffer = Buffer::allocate(buffer_size);
  std::string bytes;
  for (RecordEncoder encoder(cipher, frames); !encoder.is_finished();) {
    bytes += buffer.get_string_view().substr(0, encoder.encode_next(buffer.get_span(), 0s));
  }
  return bytes;
}

// Returns how many frames a connection accepts from `bytes`. Aborts unless those are the first of `sent_frames`.
inline Task<size_t> count_accepted_frames(RecordSecrets secrets, std::string bytes, size_t read_size,
                                          std::vector<Frame> sent_frames) {
  RecordConnection connection(std::make_unique<MemoryStream>(Buffer::copy_from(bytes), read_size), secrets, {}, {});
  const std::vector<Frame> frames = co_await receive_all_frames(connection);
  DCFS_CHECK(frames.size() <= sent_frames.size());
  sent_frames.resize(frames.size());
  DCFS_CHECK(flatten_chain(encode_frames(frames)).get_string_view() ==
             flatten_chain(encode_frames(sent_frames)).get_string_view());
  co_return frames.size();
}

}  // namespace dcfs::tcp
