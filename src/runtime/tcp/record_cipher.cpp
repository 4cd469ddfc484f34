#include "runtime/tcp/record_cipher.h"

#include <gcrypt.h>

#include <algorithm>
#include <cstring>

#include "common/allocation.h"
#include "common/check.h"
#include "runtime/rpc/openssl.h"

namespace dcfs::tcp {
namespace {

constexpr size_t kKeySize = 16;

void check_gcrypt(gcry_error_t error) {
  if (error != 0) fail_check(std::string("libgcrypt: ") + gcry_strerror(error));
}

gcry_error_t open_cipher(gcry_cipher_hd_t& handle) {
  return gcry_cipher_open(&handle, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0);
}

// libgcrypt aborts the process if its initialization finds no free descriptor. The dynamic loader has just closed one.
[[maybe_unused]] const bool kIsInitializedAtLoad = RecordCipher::is_available();

}  // namespace

bool RecordCipher::is_available() {
  // The first key runs the library's self-test, which is not thread-safe.
  static const bool is_usable = [] {
    constexpr std::array<uint8_t, kKeySize> kKey{};
    gcry_cipher_hd_t handle = nullptr;
    const bool has_key = gcry_check_version(nullptr) != nullptr && !gcry_fips_mode_active() &&
                         open_cipher(handle) == 0 && gcry_cipher_setkey(handle, kKey.data(), kKey.size()) == 0;
    gcry_cipher_close(handle);
    return has_key;
  }();
  return is_usable;
}

RecordCipher::RecordCipher(const Secret& secret, uint64_t bytes_per_key)
    : bytes_per_key_(bytes_per_key), secret_(secret) {
  DCFS_CHECK(is_available());
  DCFS_CHECK(retry_allocation([this] { return open_cipher(handle_) == 0; }));
  derive_key();
  set_nonce();
}

RecordCipher::~RecordCipher() {
  gcry_cipher_close(handle_);
  explicit_bzero(secret_.data(), secret_.size());
}

void RecordCipher::encrypt_part(std::span<const uint8_t> input, uint8_t* output) {
  check_gcrypt(gcry_cipher_encrypt(handle_, output, input.size(), input.data(), input.size()));
  byte_count_ += input.size();
}

void RecordCipher::encrypt_last_part(std::span<const uint8_t> input, uint8_t* output) {
  check_gcrypt(gcry_cipher_final(handle_));
  encrypt_part(input, output);
  check_gcrypt(gcry_cipher_gettag(handle_, output + input.size(), kTagSize));
  advance_record();
}

void RecordCipher::decrypt_part(std::span<uint8_t> bytes) {
  check_gcrypt(gcry_cipher_decrypt(handle_, bytes.data(), bytes.size(), nullptr, 0));
  byte_count_ += bytes.size();
}

bool RecordCipher::decrypt_last_part(std::span<uint8_t> bytes, const Tag& tag) {
  check_gcrypt(gcry_cipher_final(handle_));
  decrypt_part(bytes);
  const bool is_authentic = gcry_cipher_checktag(handle_, tag.data(), tag.size()) == 0;
  advance_record();
  return is_authentic;
}

void RecordCipher::derive_key() {
  Secret material = openssl::expand_secret(secret_, "dcfs record key");
  check_gcrypt(gcry_cipher_setkey(handle_, material.data(), kKeySize));
  std::copy_n(material.begin() + kKeySize, base_nonce_.size(), base_nonce_.begin());
  explicit_bzero(material.data(), material.size());
  record_count_ = byte_count_ = 0;
}

void RecordCipher::set_nonce() {
  auto nonce = base_nonce_;
  for (size_t index = 0; index < sizeof(record_count_); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(record_count_ >> (8 * index));
  }
  check_gcrypt(gcry_cipher_setiv(handle_, nonce.data(), nonce.size()));
}

void RecordCipher::advance_record() {
  ++record_count_;
  byte_count_ += kTagSize;
  if (byte_count_ >= bytes_per_key_) {
    secret_ = openssl::expand_secret(secret_, "dcfs record update");
    derive_key();
  }
  set_nonce();
}

RecordSecrets::~RecordSecrets() {
  for (RecordCipher::Secret* secret : {&sending, &receiving}) explicit_bzero(secret->data(), secret->size());
}

}  // namespace dcfs::tcp
