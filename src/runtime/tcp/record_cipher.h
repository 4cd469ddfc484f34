#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "common/units.h"

struct gcry_cipher_handle;

namespace dcfs::tcp {

// One direction of a connection's records: AES-128-OCB (RFC 7253) with the nonces and key updates of
// docs/design/formats.md. A record passes through it in parts. The size of each part but the last must be a multiple of
// kCipherBlockSize.
class RecordCipher {
 public:
  static constexpr size_t kCipherBlockSize = 16;
  static constexpr size_t kTagSize = 16;
  // Part of the wire format. RFC 7253 allows 2^22 times as much.
  static constexpr uint64_t kBytesPerKey = kGiB;

  using Secret = std::array<uint8_t, 32>;
  using Tag = std::array<uint8_t, kTagSize>;

  // False if the host's policy, such as FIPS mode, excludes the cipher.
  static bool is_available();

  explicit RecordCipher(const Secret& secret, uint64_t bytes_per_key = kBytesPerKey);
  RecordCipher(const RecordCipher&) = delete;
  RecordCipher& operator=(const RecordCipher&) = delete;
  ~RecordCipher();

  void encrypt_part(std::span<const uint8_t> input, uint8_t* output);
  // Writes the tag after the ciphertext.
  void encrypt_last_part(std::span<const uint8_t> input, uint8_t* output);

  // Both decrypt in place. No byte of a record may be used until decrypt_last_part() has returned true.
  void decrypt_part(std::span<uint8_t> bytes);
  [[nodiscard]] bool decrypt_last_part(std::span<uint8_t> bytes, const Tag& tag);

 private:
  void derive_key();
  void set_nonce();
  void advance_record();

  const uint64_t bytes_per_key_;
  Secret secret_;
  std::array<uint8_t, 12> base_nonce_{};
  // Both count from the last key update.
  uint64_t record_count_ = 0;
  uint64_t byte_count_ = 0;  // Including tags.
  gcry_cipher_handle* handle_ = nullptr;
};

struct RecordSecrets {
  ~RecordSecrets();

  RecordCipher::Secret sending{};
  RecordCipher::Secret receiving{};
  uint64_t bytes_per_key = RecordCipher::kBytesPerKey;
};

}  // namespace dcfs::tcp
