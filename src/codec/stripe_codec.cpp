#include "codec/stripe_codec.h"

#include <algorithm>
#include <cstring>

#include "codec/block_checksum.h"
#include "codec/program_cache.h"

namespace dcfs {

namespace {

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

}  // namespace

std::vector<EncodedPiece> encode_stripe(StripeId stripe, const StripeLayout& layout, const BufferChain& data) {
  std::vector<EncodedPiece> pieces = allocate_pieces(layout, data);
  const PieceMask data_pieces = make_piece_mask(layout.data_count);
  const auto program = get_program(layout, data_pieces, make_piece_mask(pieces.size()) & ~data_pieces);
  std::vector<ChainCursor> cursors;
  cursors.reserve(pieces.size());
  for (const EncodedPiece& piece : pieces) cursors.emplace_back(piece.data);

  // Checksums and coding alternate by codeword, so that memory is read once. The checksums go first, because they read
  // sequentially.
  const uint32_t depth = layout.get_codeword_depth();
  const CodingProgram::OperandSet all_operands = ~CodingProgram::OperandSet();
  CodingProgram::Addresses addresses{};
  std::vector<Buffer> scratch;
  std::string data_checksums;
  for (uint32_t offset = 0; offset < layout.piece_size; offset += depth * kBlockSize) {
    const auto append_checksums = [&](uint32_t index, uint32_t block, std::string_view carried_checksums) {
      const auto block_offset = static_cast<uint32_t>(offset + block * kBlockSize);
      append_block_checksums(pieces[index].checksums, {stripe, index, block_offset}, addresses[index * depth + block],
                             carried_checksums);
    };
    for (uint32_t operand = 0; operand < pieces.size() * depth; ++operand) {
      addresses[operand] = cursors[operand / depth].get_data();
      cursors[operand / depth].advance(kBlockSize);
    }
    for (uint32_t operand = 0; operand < layout.data_count * depth; ++operand) {
      append_checksums(operand / depth, operand % depth, "");
    }
    program->run(all_operands, addresses, scratch);
    for (uint32_t block = 0; block < depth; ++block) {
      data_checksums.clear();
      for (uint32_t index = 0; index < layout.data_count; ++index) {
        data_checksums.append(pieces[index].checksums, (offset / kBlockSize + block) * kChecksumSize, kChecksumSize);
      }
      for (uint32_t index = layout.data_count; index < pieces.size(); ++index) {
        append_checksums(index, block, data_checksums);
      }
    }
  }
  return pieces;
}

Status verify_piece_range(StripeId stripe, const StripeLayout& layout, const PieceRange& range) {
  DCFS_RETURN_IF_ERROR(check_range_shape(layout, range));
  const uint32_t stride = layout.get_checksum_stride(range.piece_index);
  const uint8_t* block = range.data.data();
  for (uint32_t position = 0, length = range.get_length(); position < length; position += kBlockSize) {
    const BlockAddress address{stripe, range.piece_index, range.offset + position};
    if (range.omitted[address.offset / kBlockSize]) continue;
    const std::string_view stored = std::string_view(range.checksums).substr(position / kBlockSize * stride, stride);
    if (!is_block_intact(address, block, stored)) {
      return make_error(ErrorCode::kCorruption, "piece {} of stripe {:#x} fails its checksum at offset {}",
                        address.piece_index, stripe, address.offset);
    }
    block += kBlockSize;
  }
  return {};
}

Status check_range_shape(const StripeLayout& layout, const PieceRange& range) {
  const uint64_t size = range.get_length();
  if (range.piece_index >= layout.get_piece_count() || range.offset % kBlockSize != 0 || size % kBlockSize != 0 ||
      range.offset + size > layout.piece_size || !is_subset(range.omitted, make_block_set(range.offset, size)) ||
      range.checksums.size() != size / kBlockSize * layout.get_checksum_stride(range.piece_index)) {
    return make_error(ErrorCode::kCorruption,
                      "range of piece {} with offset {}, {} data bytes and {} checksum bytes is invalid for a {}+{} "
                      "stripe with piece_size {}",
                      range.piece_index, range.offset, size, range.checksums.size(), layout.data_count,
                      layout.parity_count, layout.piece_size);
  }
  return {};
}

}  // namespace dcfs
