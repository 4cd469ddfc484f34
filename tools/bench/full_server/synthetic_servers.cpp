#include "bench/full_server/synthetic_servers.h"

#include <functional>

#include "proto/storage.pb.h"

namespace dcfs::bench::full_server {
namespace {

Task<Result<proto::ReadPiece::Response>> read_piece(const Scenario* scenario, RpcEndpoint* endpoint,
                                                    proto::ReadPiece::Request request, CallContext& context) {
  redirect_to_dataset(request, scenario->options.drive_count);
  auto reply = co_await endpoint->call_with_payload<proto::ReadPiece>(
      scenario->get_data_address(kRealServer), std::move(request), {}, {kCallTimeout, context.traffic_class});
  if (reply.get_code() != ErrorCode::kOverloaded) scenario->run.record(reply.get_status());
  DCFS_CO_RETURN_IF_ERROR(reply);
  context.response_payload.push_back(std::move(reply->payload));
  co_return std::move(reply->response);
}

// A worker makes this call for a piece that has failed its checksums.
Task<Result<proto::VerifyPieces::Response>> verify_pieces(const Scenario* scenario,
                                                          proto::VerifyPieces::Request /*request*/,
                                                          CallContext& /*context*/) {
  const Status status(ErrorCode::kCorruption, "the server supplied a piece that fails its checksums");
  scenario->run.record(status);
  co_return status;
}

Task<Result<proto::InventorySlots::Response>> inventory_slots(uint32_t stripe_count,
                                                              proto::InventorySlots::Request request,
                                                              CallContext& /*context*/) {
  proto::InventorySlots::Response response;
  for (const proto::InventorySlots::Query& query : request.queries()) {
    proto::InventorySlots::Inventory& inventory = *response.add_inventories();
    proto::StripeClassUsage& usage = *inventory.mutable_usage()->add_classes();
    usage.set_slot_mask(make_piece_mask(kGroupWidth));
    usage.set_piece_count(stripe_count);
    usage.set_piece_bytes(uint64_t{stripe_count} * kLayout.piece_size);
    // The worker only compares the digests with each other.
    inventory.add_digests(stripe_count);
    if (query.kind() != proto::InventorySlots::PIECES) continue;
    for (StripeId stripe = 1; stripe <= stripe_count; ++stripe) {
      proto::InventorySlots::Piece& piece = *inventory.add_pieces();
      piece.set_stripe_id(stripe);
      *piece.mutable_layout() = serialize_layout(kLayout);
    }
  }
  co_return response;
}

}  // namespace

SyntheticServers::SyntheticServers(const Scenario& scenario)
    : scenario_(scenario),
      transport_(create_tcp_transport(scenario.credential, !scenario.options.is_network_trusted)) {}

Status SyntheticServers::add_server(ServerId id, const RpcEndpoint& link_owner) {
  RpcEndpoint& endpoint = endpoints_.emplace_back(*transport_);
  endpoint.share_process_state(link_owner);
  RpcService& service = services_.emplace_back(endpoint);
  service.add_method<proto::ReadPiece>(Role::kServer, std::bind_front(read_piece, &scenario_, &endpoint),
                                       OnCancellation::kStop);
  service.add_method<proto::VerifyPieces>(Role::kServer, std::bind_front(verify_pieces, &scenario_));
  service.add_method<proto::InventorySlots>(Role::kServer,
                                            std::bind_front(inventory_slots, scenario_.options.stripes_per_task));
  return endpoint.listen(scenario_.get_data_address(id));
}

}  // namespace dcfs::bench::full_server
