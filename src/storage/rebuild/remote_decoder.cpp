#include "storage/rebuild/remote_decoder.h"

#include <algorithm>

#include "cluster/routing/drive_call.h"
#include "codec/block_checksum.h"
#include "common/log.h"
#include "storage/drives/map_queries.h"

namespace dcfs::storage {
namespace {

// While the pieces of one range travel, the server reads the sources of the others.
constexpr size_t kRangesPerServer = 3;

// Returns the pieces in `data`, with the checksums that `parity_checksums` carry for them, if they match those.
Result<std::vector<PieceRange>> verify_decoded_pieces(const FetchRequest& request, const Buffer& data,
                                                      std::string_view parity_checksums) {
  const StripeLayout& layout = request.layout;
  const uint32_t stride = layout.get_checksum_stride(layout.data_count);
  std::vector<PieceRange> pieces;
  for (const uint32_t index : request.target_indexes) {
    PieceRange piece{index, 0, data.slice(pieces.size() * layout.piece_size, layout.piece_size)};
    for (size_t offset = 0; offset + stride <= parity_checksums.size(); offset += stride)
      piece.checksums += parity_checksums.substr(offset + (1 + index) * kChecksumSize, kChecksumSize);
    DCFS_RETURN_IF_ERROR(verify_piece_range(request.stripe, layout, piece));
    pieces.push_back(std::move(piece));
  }
  return pieces;
}

}  // namespace

bool RemoteDecoder::has_capacity() const { return range_count_ < kRangesPerServer; }

Task<DecodedRange> RemoteDecoder::decode_range(StripeRange range) {
  return fetch_range(std::move(range), CountGuard(range_count_));
}

Task<DecodedRange> RemoteDecoder::fetch_range(StripeRange range, CountGuard<size_t> /*count_guard*/) {
  const RepairWait wait(RepairStage::kDestination);
  std::vector<Result<std::string>> checksums(range.size(), std::string());
  TaskScope checksum_reads;
  for (size_t index = 0; index < range.size(); ++index)
    checksum_reads.spawn([&, index]() -> Task<> { checksums[index] = co_await read_parity_checksums(range[index]); });
  DecodedRange decoded(range.size());
  const Result<Reply<proto::DecodeRange>> reply = co_await call_server(range);
  if (!reply.is_ok() || reply->response.is_decoded_size() != std::ssize(range)) co_return decoded;
  co_await checksum_reads.join();

  size_t end_offset = 0;
  for (size_t index = 0; index < range.size(); ++index) {
    if (!reply->response.is_decoded(static_cast<int>(index))) continue;
    const FetchRequest& request = range[index];
    const size_t size = request.target_indexes.size() * request.layout.piece_size;
    end_offset += size;
    if (end_offset > reply->payload.size() || !checksums[index].is_ok()) continue;
    co_await yield_if_due();
    auto pieces = verify_decoded_pieces(request, reply->payload.slice(end_offset - size, size), *checksums[index]);
    if (pieces.is_ok()) {
      decoded[index] = *std::move(pieces);
    } else {
      DCFS_LOG_WARNING("a piece that server {} has decoded differs from the checksums in the parity: {}", server_,
                       pieces.get_status().get_message());
    }
  }
  co_return decoded;
}

Task<Result<Reply<proto::DecodeRange>>> RemoteDecoder::call_server(const StripeRange& range) {
  const proto::ServerRecord* server = cluster_.get_map().get_servers().find(server_);
  if (server == nullptr || server->state() != proto::UP)
    co_return make_error(ErrorCode::kUnreachable, "server {} is not up", server_);
  auto call = cluster_.get_endpoint().call_with_payload<proto::DecodeRange>(
      server->data_address(), serialize_range(range), {}, {kBackgroundTimeout, range.front().traffic_class});
  co_return co_await run_until_server_leaves(cluster_, *server, server->data_address(), std::move(call));
}

Task<Result<std::string>> RemoteDecoder::read_parity_checksums(const FetchRequest& request) {
  const StripeLayout& layout = request.layout;
  const PieceSource source = std::ranges::min(request.sources, {}, [&](const PieceSource& candidate) {
    return std::tuple(!layout.is_parity(candidate.piece_index), candidate.is_slow,
                      loads_.estimate_wait_seconds(candidate.drive));
  });
  const BlockSpan span{0, layout.piece_size};
  DCFS_CO_ASSIGN_OR_RETURN(
      auto reply, co_await call_drive<proto::ReadPiece>(cluster_, source.drive,
                                                        make_read_request(request, source, span, make_block_set(span)),
                                                        {}, {kBackgroundTimeout, request.traffic_class}));
  co_return std::move(*reply.response.mutable_checksums());
}

}  // namespace dcfs::storage
