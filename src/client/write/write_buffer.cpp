#include "client/write/write_buffer.h"

#include <cstring>

namespace dcfs::client {
namespace {

constexpr size_t kMinUncopiedSize = 64 * kKiB;
// Chunks double up to this size, so that thousands of files with a few bytes each stay cheap.
constexpr size_t kMaxChunkSize = 512 * kKiB;
constexpr size_t kMaxFragmentCount = 2048;
// So many writers would take long to fill a stripe each, while the drives are idle.
constexpr size_t kMaxRunCount = 32;
constexpr uint64_t kMinPackedStripeCount = 2;
// An estimate of the map nodes and the extent of one fragment.
constexpr uint64_t kBytesPerFragment = 384;

}  // namespace

void WriteBuffer::insert(uint64_t offset, const Buffer& data, WriteReservation reservation) {
  const Range range{offset, offset + data.size()};
  runs_.add(range);
  if (data.size() < kMinUncopiedSize) {
    copy_to_chunk(offset, data.get_span(), reservation);
    return;
  }
  last_copy_ = {};
  fragments_.assign(range, {data, std::make_shared<WriteReservation>(std::move(reservation))});
}

void WriteBuffer::copy_to_chunk(uint64_t offset, std::span<const uint8_t> bytes, WriteReservation& reservation) {
  while (!bytes.empty()) {
    if (chunk_used_ == chunk_.data.size()) {
      const size_t size = std::max(align_up(bytes.size(), kBlockSize), std::min(2 * chunk_used_, kMaxChunkSize));
      chunk_ = {Buffer::allocate(size), std::make_shared<WriteReservation>()};
      chunk_used_ = 0;
      last_copy_ = {};
    }
    const size_t length = std::min(bytes.size(), chunk_.data.size() - chunk_used_);
    const bool extends_last_copy = !last_copy_.is_empty() && last_copy_.end == offset;

    // A chunk is charged in full by its first write, and for the bookkeeping of each fragment.
    ByteCharge& memory = chunk_.reservation->get_memory();
    const uint64_t chunk_bytes = std::max<uint64_t>(memory.get_bytes(), chunk_.data.size());
    reservation.transfer(*chunk_.reservation, length);
    memory.resize(chunk_bytes + (extends_last_copy ? 0 : kBytesPerFragment));

    std::memcpy(chunk_.data.data() + chunk_used_, bytes.data(), length);
    chunk_used_ += length;
    last_copy_ = {extends_last_copy ? last_copy_.begin : offset, offset + length};
    fragments_.assign(last_copy_, chunk_.slice(chunk_used_ - last_copy_.get_length(), last_copy_.get_length()));
    offset += length;
    bytes = bytes.subspan(length);
  }
}

std::optional<FragmentMap> WriteBuffer::take_full_stripe(uint64_t offset, uint64_t stripe_size) {
  const Range run = runs_.find_run(offset);
  const uint64_t begin = align_down(run.begin, kBlockSize);
  if (run.is_empty() || run.end - begin < stripe_size) return std::nullopt;
  return take_range({begin, begin + stripe_size});
}

std::vector<FragmentMap> WriteBuffer::take_all(uint64_t stripe_size) {
  std::vector<FragmentMap> parts;
  while (!fragments_.is_empty()) {
    Range part = kWholeFile;
    uint64_t free_capacity = stripe_size;
    for (const auto& [end, fragment] : fragments_.get_intervals()) {
      if (fragment.range.get_length() > free_capacity) {
        part.end = align_down(fragment.range.begin + free_capacity, kBlockSize);
        break;
      }
      free_capacity -= fragment.range.get_length();
    }
    parts.push_back(take_range(part));
  }
  return parts;
}

bool WriteBuffer::is_fragmented(uint64_t stripe_size) const {
  return fragments_.get_interval_count() >= kMaxFragmentCount ||
         (runs_.get_run_count() >= kMaxRunCount && runs_.get_byte_count() >= kMinPackedStripeCount * stripe_size);
}

FragmentMap WriteBuffer::take_range(Range range) {
  FragmentMap taken;
  taken.assign_from(fragments_, range);
  fragments_.erase(range);
  runs_.remove(range);
  last_copy_ = {};
  if (fragments_.is_empty()) *this = {};
  return taken;
}

}  // namespace dcfs::client
