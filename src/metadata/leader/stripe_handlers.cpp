#include "codec/stripe_layout.h"
#include "metadata/leader/handlers.h"
#include "metadata/leader/mutation.h"
#include "metadata/state/stripes.h"

namespace dcfs::metadata {
namespace {

using proto::ResolveStripes;

constexpr uint32_t kMaxStripesPerResponse = 16384;

// Adds the last id of each range that leaves a stripe undecided to `open_range_ids`.
ResolveStripes::Response read_fates(const Leadership& leadership, const ResolveStripes::Request& request,
                                    std::set<StripeId>& open_range_ids) {
  const KeyValueReader& state = leadership.get_state();
  const StripeId last_granted_id = make_sharded_id(leadership.shard_id, read_shard_record(state).last_stripe_counter());
  ResolveStripes::Response response;
  response.set_term(leadership.term);
  for (const StripeId stripe_id : request.stripe_ids()) {
    if (state.get(make_key(Table::kStripes, stripe_id))) {
      response.add_fates(ResolveStripes::REFERENCED);
    } else if (const std::optional<StripeRange> range = find_open_range(state, stripe_id)) {
      open_range_ids.insert(range->last_id);
      response.add_fates(ResolveStripes::UNDECIDED);
    } else {
      response.add_fates(stripe_id > last_granted_id ? ResolveStripes::UNDECIDED : ResolveStripes::GARBAGE);
    }
  }
  return response;
}

// Visits the referenced stripes above `after_stripe_id` in ascending order, until `visitor` returns false.
void scan_stripes(const Leadership& leadership, StripeId after_stripe_id,
                  const std::function<bool(const proto::StripeRecord&)>& visitor) {
  leadership.get_state().scan(
      make_key(Table::kStripes, after_stripe_id) + '\0', make_prefix_end(make_key(Table::kStripes)),
      [&](std::string_view, std::string_view value) { return visitor(parse_record<proto::StripeRecord>(value)); });
}

}  // namespace

Response<proto::AllocateStripeIds> handle_request(Leadership& leadership,
                                                  const proto::AllocateStripeIds::Request& request) {
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Outcome outcome, co_await run_mutation(leadership, request.header(), [&] {
                             proto::ShardCommand command = make_command(request.header());
                             command.set_allocate_stripe_id_count(request.count());
                             return leadership.propose(std::move(command));
                           }));
  co_return outcome.stripe_ids();
}

Response<ResolveStripes> handle_request(Leadership& leadership, const ResolveStripes::Request& request) {
  for (const StripeId stripe_id : request.stripe_ids()) {
    if (get_owner_shard(stripe_id) == leadership.shard_id) continue;
    co_return make_error(ErrorCode::kInvalidArgument, "stripe {} does not belong to shard {}", stripe_id,
                         leadership.shard_id);
  }
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.confirm(request.header()));
  std::set<StripeId> open_range_ids;
  ResolveStripes::Response response = read_fates(leadership, request, open_range_ids);
  if (!request.close_ranges() || open_range_ids.empty()) co_return response;
  proto::ShardCommand command;
  command.mutable_close_stripe_ranges()->mutable_ids()->Add(open_range_ids.begin(), open_range_ids.end());
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  co_return read_fates(leadership, request, open_range_ids);
}

Response<proto::ListStripes> handle_request(Leadership& leadership, const proto::ListStripes::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.confirm(request.header()));
  const int max_count = request.max_entry_count() == 0 ? kMaxStripesPerResponse
                                                       : std::min(request.max_entry_count(), kMaxStripesPerResponse);
  proto::ListStripes::Response response;
  scan_stripes(leadership, request.after_stripe_id(), [&](const proto::StripeRecord& record) {
    proto::ListStripes::Entry& entry = *response.add_entries();
    *entry.mutable_stripe() = record.stripe();
    entry.set_inode_id(record.inode_id());
    return response.entries_size() < max_count;
  });
  co_return response;
}

Response<proto::CountStripes> handle_request(Leadership& leadership, const proto::CountStripes::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.confirm(request.header()));
  std::map<GroupId, int> filter_indexes;
  for (int index = 0; index < request.filters_size(); ++index)
    filter_indexes[request.filters(index).group_id()] = index;
  proto::CountStripes::Response response;
  response.mutable_stripe_counts()->Resize(request.filters_size(), 0);
  uint32_t scanned_count = 0;
  scan_stripes(leadership, request.after_stripe_id(), [&](const proto::StripeRecord& record) {
    const proto::Stripe& stripe = record.stripe();
    if (const auto filter = filter_indexes.find(stripe.group_id()); filter != filter_indexes.end()) {
      const Result<StripeLayout> layout = parse_layout(stripe.layout());
      const int index = filter->second;
      if (layout.is_ok() && (get_slot_mask(stripe.id(), *layout) & ~request.filters(index).slot_mask()) == 0) {
        response.set_stripe_counts(index, response.stripe_counts(index) + 1);
      }
    }
    if (++scanned_count == kMaxStripesPerResponse) response.set_last_stripe_id(stripe.id());
    return scanned_count < kMaxStripesPerResponse;
  });
  co_return response;
}

Response<proto::GetShardStatistics> handle_request(Leadership& leadership,
                                                   const proto::GetShardStatistics::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.confirm(request.header()));
  const proto::ShardRecord shard = read_shard_record(leadership.get_state());
  proto::GetShardStatistics::Response response;
  response.set_inode_count(shard.inode_count());
  response.set_file_bytes(shard.file_bytes());
  response.set_stripe_count(shard.stripe_count());
  response.set_pending_deletion_count(shard.orphan_count() + shard.discard_count() + shard.deletion_tail() -
                                      shard.deletion_head());
  co_return response;
}

}  // namespace dcfs::metadata
