#include "metadata/leader/open_stripe_ids.h"

namespace dcfs::metadata {

StripeId get_first_open_stripe_id(const Leadership& leadership) {
  if (!leadership.stripe_range_grants.empty()) return leadership.stripe_range_grants.begin()->second.first_id;
  return make_sharded_id(leadership.shard_id, read_shard_record(leadership.get_state()).last_stripe_counter() + 1);
}

Task<Result<proto::GetFirstOpenStripeId::Response>> handle_request(
    Leadership& leadership, const proto::GetFirstOpenStripeId::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  proto::GetFirstOpenStripeId::Response response;
  response.set_stripe_id(get_first_open_stripe_id(leadership));
  co_return response;
}

}  // namespace dcfs::metadata
