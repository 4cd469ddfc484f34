#include "codec/stripe_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <cstring>
#include <numeric>

#include "codec/crc32c.h"
#include "codec/reed_solomon.h"

namespace dcfs {

namespace {

static_assert(std::endian::native == std::endian::little, "checksums are stored in little-endian byte order");

constexpr uint32_t kChecksumSize = sizeof(uint32_t);
// Coding and checksums alternate over slices of this many bytes per piece, so that memory is read once.
constexpr uint32_t kSliceSize = 16 * kKiB;

using PiecePointers = std::array<uint8_t*, kMaxGroupWidth>;

// Identifies one block of one piece.
struct BlockAddress {
  StripeId stripe;
  uint32_t piece_index;
  uint32_t offset;
};

// The SplitMix64 finalizer.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

// Returns the CRC32C of a block and the checksums that it carries. Its initial value is a hash of the address, so a
// block that is valid elsewhere is invalid here.
uint32_t compute_block_checksum(BlockAddress address, uint8_t* block, std::string_view carried_checksums) {
  const uint64_t position = uint64_t{address.piece_index + 1} << 32 | address.offset;
  const uint32_t checksum = compute_crc32c({block, kBlockSize}, mix_bits(mix_bits(address.stripe) ^ position));
  if (carried_checksums.empty()) return checksum;
  return compute_crc32c({reinterpret_cast<const uint8_t*>(carried_checksums.data()), carried_checksums.size()},
                        checksum);
}

std::string_view view_bytes(const uint32_t& checksum) {
  return {reinterpret_cast<const char*>(&checksum), kChecksumSize};
}

// `data_checksums` are those of the data blocks at the same offset for a parity block, and empty for a data block.
void append_block_checksums(std::string& checksums, BlockAddress address, uint8_t* block,
                            std::string_view data_checksums) {
  checksums += view_bytes(compute_block_checksum(address, block, data_checksums));
  checksums += data_checksums;
}

// Returns the bytes of `data`, padded with zeros to `capacity`, in buffers whose sizes are multiples of kBlockSize.
BufferChain split_at_block_boundaries(const BufferChain& data, size_t capacity) {
  BufferChain chain;
  size_t partial_size = 0;  // Of the last buffer of `chain`, while it is an incomplete copied block.
  for (const Buffer& buffer : data) {
    for (size_t offset = 0; offset < buffer.size();) {
      size_t length = partial_size == 0 ? align_down(buffer.size() - offset, kBlockSize) : 0;
      if (length > 0) {
        chain.push_back(buffer.slice(offset, length));
      } else {
        if (partial_size == 0) chain.push_back(Buffer::allocate_zeroed(kBlockSize));
        length = std::min(kBlockSize - partial_size, buffer.size() - offset);
        std::memcpy(chain.back().data() + partial_size, buffer.data() + offset, length);
        partial_size = (partial_size + length) % kBlockSize;
      }
      offset += length;
    }
  }
  const size_t size = get_total_size(chain);
  DCFS_CHECK(size <= capacity);
  append_zeros(chain, capacity - size);
  return chain;
}

// Reads a chain from its start to its end.
class ChainCursor {
 public:
  explicit ChainCursor(const BufferChain& chain) : buffer_(chain.begin()) {}

  uint8_t* get_data() const { return buffer_->data() + offset_; }
  uint32_t get_contiguous_size() const { return buffer_->size() - offset_; }
  Buffer get_slice(uint32_t length) const { return buffer_->slice(offset_, length); }
  // `length` is at most get_contiguous_size().
  void advance(uint32_t length) {
    offset_ += length;
    if (offset_ < buffer_->size()) return;
    ++buffer_;
    offset_ = 0;
  }

 private:
  BufferChain::const_iterator buffer_;
  size_t offset_ = 0;
};

// Returns the pieces with slices of `data` or newly allocated parity, and no checksums yet.
std::vector<EncodedPiece> allocate_pieces(const StripeLayout& layout, const BufferChain& data) {
  std::vector<EncodedPiece> pieces(layout.get_piece_count());
  const BufferChain blocks = split_at_block_boundaries(data, layout.get_capacity());
  ChainCursor cursor(blocks);
  for (const CellRange& cell : layout.map_range(0, layout.get_capacity())) {
    for (uint32_t remaining = cell.length; remaining > 0;) {
      const uint32_t length = std::min(remaining, cursor.get_contiguous_size());
      pieces[cell.piece_index].data.push_back(cursor.get_slice(length));
      cursor.advance(length);
      remaining -= length;
    }
  }
  for (uint32_t index = 0; index < pieces.size(); ++index) {
    if (layout.is_parity(index)) pieces[index].data.push_back(Buffer::allocate(layout.piece_size));
    pieces[index].checksums.reserve(layout.piece_size / kBlockSize * layout.get_checksum_stride(index));
  }
  return pieces;
}

Status check_range_shape(const StripeLayout& layout, const PieceRange& range) {
  const uint64_t size = range.data.size();
  if (range.piece_index >= layout.get_piece_count() || range.offset % kBlockSize != 0 || size % kBlockSize != 0 ||
      range.offset + size > layout.piece_size ||
      range.checksums.size() != size / kBlockSize * layout.get_checksum_stride(range.piece_index)) {
    return make_error(ErrorCode::kCorruption,
                      "range of piece {} with offset {}, {} data bytes and {} checksum bytes is invalid for a {}+{} "
                      "stripe with piece_size {}",
                      range.piece_index, range.offset, size, range.checksums.size(), layout.data_count,
                      layout.parity_count, layout.piece_size);
  }
  return {};
}

Status check_reconstruction_arguments(const StripeLayout& layout, const std::vector<PieceRange>& sources,
                                      const std::vector<uint32_t>& target_indexes) {
  if (sources.size() != layout.data_count || target_indexes.size() > layout.get_piece_count()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot reconstruct {} pieces of a {}+{} stripe from {} sources",
                      target_indexes.size(), layout.data_count, layout.parity_count, sources.size());
  }
  std::bitset<kMaxGroupWidth> is_source;
  for (const PieceRange& source : sources) {
    DCFS_RETURN_IF_ERROR(check_range_shape(layout, source));
    if (is_source[source.piece_index] || source.offset != sources[0].offset ||
        source.data.size() != sources[0].data.size()) {
      return make_error(ErrorCode::kInvalidArgument, "source piece {} is repeated or has a different range",
                        source.piece_index);
    }
    is_source[source.piece_index] = true;
  }
  for (const uint32_t index : target_indexes) {
    if (index >= layout.get_piece_count()) {
      return make_error(ErrorCode::kInvalidArgument, "target piece {} is not below the piece count {}", index,
                        layout.get_piece_count());
    }
  }
  return {};
}

// Returns the checksums of all data pieces, in rows of one block. Without a parity piece, all data pieces are sources.
Result<std::string> collect_data_checksums(StripeId stripe, const StripeLayout& layout,
                                           const std::vector<PieceRange>& sources) {
  const size_t block_count = sources[0].data.size() / kBlockSize;
  const size_t row_size = kChecksumSize * layout.data_count;
  std::string rows(block_count * row_size, '\0');
  // Every source overwrites its part of the rows, and then all must agree with the result.
  for (const bool is_comparing : {false, true}) {
    for (const PieceRange& source : sources) {
      const bool is_parity = layout.is_parity(source.piece_index);
      const size_t stride = layout.get_checksum_stride(source.piece_index);
      const size_t size = is_parity ? row_size : kChecksumSize;
      for (size_t block = 0; block < block_count; ++block) {
        const char* checksums = &source.checksums[(block + 1) * stride - size];
        char* destination = &rows[block * row_size + (is_parity ? 0 : kChecksumSize * source.piece_index)];
        if (!is_comparing) {
          std::memcpy(destination, checksums, size);
        } else if (std::memcmp(destination, checksums, size) != 0) {
          return make_error(ErrorCode::kCorruption, "piece {} of stripe {:#x} disagrees with the other sources",
                            source.piece_index, stripe);
        }
      }
    }
  }
  return rows;
}

// Appends the checksums of the next block of `target`. A data block must match its entry in `data_checksums`.
Status finish_reconstructed_block(StripeId stripe, const StripeLayout& layout, PieceRange& target, uint32_t position,
                                  std::string_view data_checksums) {
  const BlockAddress address{stripe, target.piece_index, target.offset + position};
  const bool is_parity = layout.is_parity(target.piece_index);
  append_block_checksums(target.checksums, address, target.data.data() + position, is_parity ? data_checksums : "");
  if (is_parity || target.checksums.ends_with(data_checksums.substr(kChecksumSize * target.piece_index, kChecksumSize)))
    return {};
  return make_error(ErrorCode::kCorruption, "reconstructed piece {} of stripe {:#x} fails its checksum at offset {}",
                    address.piece_index, stripe, address.offset);
}

}  // namespace

std::vector<EncodedPiece> encode_stripe(StripeId stripe, const StripeLayout& layout, const BufferChain& data) {
  std::vector<EncodedPiece> pieces = allocate_pieces(layout, data);
  std::vector<uint32_t> indexes(pieces.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  ReedSolomonTransform transform(std::span(indexes).first(layout.data_count),
                                 std::span(indexes).subspan(layout.data_count));
  std::vector<ChainCursor> cursors;
  cursors.reserve(pieces.size());
  for (const EncodedPiece& piece : pieces) cursors.emplace_back(piece.data);

  std::string data_checksums;
  for (uint32_t offset = 0, length = 0; offset < layout.piece_size; offset += length) {
    length = kSliceSize;
    for (const ChainCursor& cursor : cursors) length = std::min(length, cursor.get_contiguous_size());
    PiecePointers pointers{};
    for (const uint32_t index : indexes) {
      pointers[index] = cursors[index].get_data();
      cursors[index].advance(length);
    }
    transform.apply(pointers.data(), pointers.data() + layout.data_count, length);
    for (uint32_t position = 0; position < length; position += kBlockSize) {
      data_checksums.clear();
      for (const uint32_t index : indexes) {
        std::string& checksums = pieces[index].checksums;
        const bool is_parity = layout.is_parity(index);
        append_block_checksums(checksums, {stripe, index, offset + position}, pointers[index] + position,
                               is_parity ? std::string_view(data_checksums) : "");
        if (!is_parity) data_checksums.append(checksums, checksums.size() - kChecksumSize);
      }
    }
  }
  return pieces;
}

Status verify_piece_range(StripeId stripe, const StripeLayout& layout, const PieceRange& range) {
  DCFS_RETURN_IF_ERROR(check_range_shape(layout, range));
  const uint32_t stride = layout.get_checksum_stride(range.piece_index);
  for (uint32_t position = 0; position < range.data.size(); position += kBlockSize) {
    const BlockAddress address{stripe, range.piece_index, range.offset + position};
    const std::string_view stored = std::string_view(range.checksums).substr(position / kBlockSize * stride, stride);
    const uint32_t actual = compute_block_checksum(address, range.data.data() + position, stored.substr(kChecksumSize));
    if (!stored.starts_with(view_bytes(actual))) {
      return make_error(ErrorCode::kCorruption, "piece {} of stripe {:#x} fails its checksum at offset {}",
                        address.piece_index, stripe, address.offset);
    }
  }
  return {};
}

Result<std::vector<PieceRange>> reconstruct_piece_ranges(StripeId stripe, const StripeLayout& layout,
                                                         const std::vector<PieceRange>& sources,
                                                         const std::vector<uint32_t>& target_indexes) {
  DCFS_RETURN_IF_ERROR(check_reconstruction_arguments(layout, sources, target_indexes));
  DCFS_ASSIGN_OR_RETURN(const std::string checksum_rows, collect_data_checksums(stripe, layout, sources));
  const uint32_t size = sources[0].data.size();
  const size_t row_size = kChecksumSize * layout.data_count;
  std::vector<uint32_t> source_indexes(sources.size());
  std::ranges::transform(sources, source_indexes.begin(), &PieceRange::piece_index);
  ReedSolomonTransform transform(source_indexes, target_indexes);
  std::vector<PieceRange> targets;
  targets.reserve(target_indexes.size());
  for (const uint32_t index : target_indexes) targets.push_back({index, sources[0].offset, Buffer::allocate(size), {}});

  for (uint32_t start = 0; start < size; start += kSliceSize) {
    const uint32_t end = std::min(size, start + kSliceSize);
    const auto get_slice_start = [start](const PieceRange& range) { return range.data.data() + start; };
    PiecePointers source_pointers{};
    PiecePointers target_pointers{};
    std::ranges::transform(sources, source_pointers.begin(), get_slice_start);
    std::ranges::transform(targets, target_pointers.begin(), get_slice_start);
    transform.apply(source_pointers.data(), target_pointers.data(), end - start);
    for (uint32_t position = start; position < end; position += kBlockSize) {
      const std::string_view row = std::string_view(checksum_rows).substr(position / kBlockSize * row_size, row_size);
      for (PieceRange& target : targets) {
        DCFS_RETURN_IF_ERROR(finish_reconstructed_block(stripe, layout, target, position, row));
      }
    }
  }
  return targets;
}

}  // namespace dcfs
