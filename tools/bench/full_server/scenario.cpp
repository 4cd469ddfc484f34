#include "bench/full_server/scenario.h"

#include "bench/data_pattern.h"

namespace dcfs::bench::full_server {
namespace {

proto::Stripe make_stripe(GroupId group, StripeId id) {
  proto::Stripe stripe;
  stripe.set_id(id);
  stripe.set_group_id(group);
  *stripe.mutable_layout() = serialize_layout(kLayout);
  return stripe;
}

Location get_location(DataKind kind, uint32_t drive_index, uint32_t slot, uint32_t drive_count) {
  static_assert(kRealServer == 0, "the drives of the real server have the first ids");
  return {1 + drive_index, 1 + (static_cast<uint32_t>(kind) * drive_count + drive_index) * kGroupWidth + slot, slot};
}

}  // namespace

Location find_dataset_piece(StripeId stripe, uint32_t slot, uint32_t drive_count) {
  const uint64_t piece_number = stripe * kGroupWidth + kLayout.get_piece_index(stripe, slot);
  return get_location(DataKind::kDataset, piece_number % drive_count, slot, drive_count);
}

void redirect_to_dataset(proto::ReadPiece::Request& request, uint32_t drive_count) {
  const Location location = find_dataset_piece(request.stripe_id(), request.slot(), drive_count);
  request.set_drive_id(location.drive);
  request.set_group_id(location.group);
}

Scenario::Scenario(const FullServerOptions& benchmark_options, RunState& run_state, Credential server_credential)
    : options(benchmark_options), run(run_state), credential(std::move(server_credential)) {
  for (StripeId stripe = 1; stripe <= options.stripes_per_task; ++stripe) {
    const Buffer data = Buffer::allocate(kLayout.get_capacity());
    fill_pattern(derive_seed(options.seed, stripe), 0, data.get_span());
    std::vector<PieceRange>& pieces = pieces_.emplace_back();
    for (EncodedPiece& piece : encode_stripe(stripe, kLayout, {data})) {
      pieces.push_back(
          {static_cast<uint32_t>(pieces.size()), 0, flatten_chain(piece.data), std::move(piece.checksums)});
    }
  }
}

// The manager answers at the control address of every synthetic server.
Address Scenario::get_control_address(ServerId server) const {
  return fmt::format("127.0.0.1:{}", options.base_port + (server == kRealServer ? 1 : 0));
}

Address Scenario::get_data_address(ServerId server) const {
  return fmt::format("127.0.0.1:{}", options.base_port + 2 + server);
}

std::vector<Location> Scenario::list_locations(DataKind kind) const {
  std::vector<Location> locations;
  for (uint32_t slot = 0; slot < kGroupWidth; ++slot) {
    for (uint32_t index = 0; index < options.drive_count; ++index)
      locations.push_back(get_location(kind, index, slot, options.drive_count));
  }
  return locations;
}

Task<Status> Scenario::write_piece(RpcEndpoint& endpoint, Location location, StripeId stripe) const {
  const PieceRange& piece = pieces_[stripe - 1][kLayout.get_piece_index(stripe, location.slot)];
  proto::WritePiece::Request request;
  request.set_drive_id(location.drive);
  *request.mutable_stripe() = make_stripe(location.group, stripe);
  request.set_piece_index(piece.piece_index);
  request.set_group_version(1);
  request.set_checksums(piece.checksums);
  const auto reply = co_await endpoint.call_with_payload<proto::WritePiece>(
      get_data_address(kRealServer), std::move(request), {piece.data}, {kCallTimeout, TrafficClass::kClientWrite});
  co_return reply.get_status();
}

Task<Status> Scenario::read_and_verify(RpcEndpoint& endpoint, Location location, StripeId stripe, BlockSpan span,
                                       TrafficClass traffic_class) const {
  proto::ReadPiece::Request request;
  request.set_drive_id(location.drive);
  request.set_group_id(location.group);
  request.set_slot(location.slot);
  request.set_stripe_id(stripe);
  request.set_offset(span.offset);
  request.set_length(span.length);
  DCFS_CO_ASSIGN_OR_RETURN(const auto reply,
                           co_await endpoint.call_with_payload<proto::ReadPiece>(
                               get_data_address(kRealServer), std::move(request), {}, {kCallTimeout, traffic_class}));
  const PieceRange& piece = pieces_[stripe - 1][kLayout.get_piece_index(stripe, location.slot)];
  const uint32_t stride = kLayout.get_checksum_stride(piece.piece_index);
  if (reply.payload.get_string_view() == piece.data.get_string_view().substr(span.offset, span.length) &&
      reply.response.checksums() ==
          piece.checksums.substr(span.offset / kBlockSize * stride, span.length / kBlockSize * stride)) {
    co_return Status();
  }
  co_return make_error(ErrorCode::kCorruption, "piece {} of stripe {} in group {} is wrong in the {} bytes from {}",
                       piece.piece_index, stripe, location.group, span.length, span.offset);
}

Task<Status> Scenario::delete_stripes(RpcEndpoint& endpoint, GroupId group, uint32_t stripe_count) const {
  proto::DeleteStripes::Request request;
  request.set_term(kLeaderTerm);
  for (StripeId stripe = 1; stripe <= stripe_count; ++stripe) *request.add_stripes() = make_stripe(group, stripe);
  const auto response =
      co_await endpoint.call<proto::DeleteStripes>(get_data_address(kRealServer), std::move(request), {kCallTimeout});
  co_return response.get_status();
}

}  // namespace dcfs::bench::full_server
