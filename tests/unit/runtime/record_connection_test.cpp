#include <gtest/gtest.h>
#include <openssl/kdf.h>

#include "runtime/async/event_loop.h"
#include "runtime/rpc/openssl.h"
#include "support/record_streams.h"

namespace dcfs::tcp {
namespace {

constexpr size_t kTagSize = RecordCipher::kTagSize;

Buffer make_buffer(size_t size) {
  const Buffer buffer = Buffer::allocate(size);
  for (size_t index = 0; index < size; ++index) buffer.data()[index] = (index + size) % 251;
  return buffer;
}

class RecordConnectionTest : public testing::Test {
 protected:
  // All records but the trailers have one size, so that each fits the position of every other.
  static constexpr size_t kRecordSize = kFrameHeaderSize + kTagSize;
  static constexpr size_t kFrameSize = 3 * kRecordSize + sizeof(PayloadTrailer) + kTagSize;

  std::string encrypt_all(size_t buffer_size = kMiB) const { return encrypt_frames(secrets_, frames_, buffer_size); }
  size_t count_frames(const std::string& bytes, size_t read_size = kMiB) {
    return loop_.run_task([&] { return count_accepted_frames(secrets_, bytes, read_size, frames_); });
  }

  RecordSecrets secrets_{.sending = {1}, .receiving = {2}};
  std::vector<Frame> frames_{
      3, Frame{.message = std::string(kFrameHeaderSize, 'm'), .payload = {make_buffer(kFrameHeaderSize)}}};
  EventLoop loop_{"test"};
};

TEST_F(RecordConnectionTest, FramesArriveIntactHoweverTheirBytesAreSplit) {
  secrets_.bytes_per_key = 1000;
  for (const size_t size : {0, 1, 15, 16, 17, 2048, 140'001}) {
    frames_.push_back({.message = std::string(size, 'm')});
    frames_.push_back({.payload = {make_buffer(size), {}, make_buffer(size % 7), make_buffer(size), {}}});
  }
  const std::string bytes = encrypt_all();
  for (const size_t buffer_size : {32, 33, 47, 48, 4099}) EXPECT_TRUE(encrypt_all(buffer_size) == bytes) << buffer_size;
  for (const size_t read_size : {1, 16, 17, 2049, 1'000'000}) EXPECT_EQ(count_frames(bytes, read_size), frames_.size());
}

TEST_F(RecordConnectionTest, NoFrameIsAcceptedFromAnAlteredOrMissingByteOn) {
  const std::string bytes = encrypt_all();
  ASSERT_EQ(bytes.size(), frames_.size() * kFrameSize);
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string altered = bytes;
    altered[offset] = static_cast<char>(altered[offset] ^ (1 << offset % 8));
    EXPECT_EQ(count_frames(altered), offset / kFrameSize) << offset;
    EXPECT_EQ(count_frames(bytes.substr(0, offset)), offset / kFrameSize) << offset;
  }
}

TEST_F(RecordConnectionTest, ReplayedReorderedAndOmittedRecordsAreRejected) {
  std::vector<size_t> offsets(3 * frames_.size());
  for (size_t index = 0; index < offsets.size(); ++index)
    offsets[index] = index / 3 * kFrameSize + index % 3 * kRecordSize;
  for (const uint64_t bytes_per_key : {uint64_t{1}, kFrameSize, RecordCipher::kBytesPerKey}) {
    secrets_.bytes_per_key = bytes_per_key;
    const std::string bytes = encrypt_all();
    for (const size_t target : offsets) {
      for (const size_t source : offsets) {
        const size_t expected = source == target ? frames_.size() : target / kFrameSize;
        EXPECT_EQ(count_frames(std::string(bytes).replace(target, kRecordSize, bytes, source, kRecordSize)), expected);
        EXPECT_EQ(count_frames(bytes.substr(0, target) + bytes.substr(source)), expected);
      }
    }
  }
}

TEST_F(RecordConnectionTest, ReflectedRecordsAreRejected) {
  const std::string bytes = encrypt_all();
  std::swap(secrets_.sending, secrets_.receiving);
  EXPECT_EQ(count_frames(bytes), 0);
}

RecordCipher::Secret expand_with_hkdf(RecordCipher::Secret secret, std::string_view info) {
  const std::shared_ptr<EVP_PKEY_CTX> context(EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr), EVP_PKEY_CTX_free);
  EVP_PKEY_derive_init(context.get());
  EVP_PKEY_CTX_set_hkdf_mode(context.get(), EVP_KDF_HKDF_MODE_EXPAND_ONLY);
  EVP_PKEY_CTX_set_hkdf_md(context.get(), EVP_sha256());
  EVP_PKEY_CTX_set1_hkdf_key(context.get(), secret.data(), secret.size());
  EVP_PKEY_CTX_add1_hkdf_info(context.get(), reinterpret_cast<const uint8_t*>(info.data()),
                              static_cast<int>(info.size()));
  size_t size = secret.size();
  EXPECT_EQ(EVP_PKEY_derive(context.get(), secret.data(), &size), 1);
  return secret;
}

// Follows docs/design/formats.md with OpenSSL's implementations of OCB and HKDF.
TEST_F(RecordConnectionTest, RecordsAndKeyUpdatesMatchTheSpecification) {
  constexpr size_t kRecordsPerKey = 300;
  secrets_.bytes_per_key = kRecordsPerKey * kRecordSize;
  frames_.assign(3 * kRecordsPerKey, {});
  const auto header = encode_frame_header({});
  const std::shared_ptr<EVP_CIPHER_CTX> context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  RecordCipher::Secret secret = secrets_.receiving;
  std::string expected;
  for (size_t index = 0; index < frames_.size(); ++index) {
    const size_t number = index % kRecordsPerKey;
    if (index > 0 && number == 0) secret = expand_with_hkdf(secret, "dcfs record update");
    RecordCipher::Secret material = expand_with_hkdf(secret, "dcfs record key");
    material[26] ^= number / 256;
    material[27] ^= number % 256;
    std::array<uint8_t, kRecordSize> record{};
    int size = 0;
    EVP_EncryptInit(context.get(), EVP_aes_128_ocb(), material.data(), &material[16]);
    EVP_EncryptUpdate(context.get(), record.data(), &size, header.data(), header.size());
    EVP_EncryptFinal_ex(context.get(), &record[size], &size);
    EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, &record[kFrameHeaderSize]);
    expected.append(record.begin(), record.end());
  }
  EXPECT_TRUE(encrypt_all() == expected);
}

// Each write takes kWriteTime, either on the processor or while the socket is full.
class SlowStream : public MemoryStream {
 public:
  static constexpr Duration kWriteTime = 5ms;

  explicit SlowStream(bool is_socket_full) : MemoryStream({}, 1), is_socket_full_(is_socket_full) {}

  Task<Status> write_part(BufferChain chain) override {
    co_await sleep_for(kWriteTime);
    if (is_socket_full_) total_wait_ += kWriteTime;
    co_return co_await write_all(std::move(chain));
  }
  Duration get_total_write_wait() const override { return total_wait_; }

 private:
  bool is_socket_full_;
  Duration total_wait_{};
};

TEST_F(RecordConnectionTest, TheExpectedDelayIncludesProcessingButNotAFullSocket) {
  secrets_.sending = secrets_.receiving;
  loop_.run_task([&]() -> Task<> {
    for (const bool is_socket_full : {false, true}) {
      auto stream = std::make_unique<SlowStream>(is_socket_full);
      const SlowStream& output = *stream;
      RecordConnection sender(std::move(stream), secrets_, {}, {});
      std::vector<Frame> frames{{.payload = {make_buffer(kMiB)}}};
      const TimePoint start_time = get_time();
      EXPECT_TRUE((co_await sender.send(std::move(frames))).is_ok());
      const Duration send_duration = get_time() - start_time;
      RecordConnection receiver(std::make_unique<MemoryStream>(Buffer::copy_from(output.written_bytes), kMiB), secrets_,
                                {}, {});
      const Duration delay = (co_await receiver.receive())->flow.expected_delay;
      EXPECT_LE(delay, send_duration - output.get_total_write_wait());
      EXPECT_GE(delay, is_socket_full ? 0s : SlowStream::kWriteTime);
    }
  });
}

}  // namespace
}  // namespace dcfs::tcp
