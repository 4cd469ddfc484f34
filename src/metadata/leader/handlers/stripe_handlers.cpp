#include "codec/stripe_layout.h"
#include "common/timeouts.h"
#include "metadata/leader/background/compactor.h"
#include "metadata/leader/background/reclaimable_space.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/mutation.h"
#include "metadata/leader/prefetch.h"
#include "metadata/state/extents.h"
#include "metadata/state/stripes.h"

namespace dcfs::metadata {
namespace {

using proto::ResolveStripes;

constexpr uint32_t kMaxStripesPerResponse = 16384;
// Each inode and each extent costs a lookup in the store, during which the shard answers nothing else.
constexpr size_t kMaxRecordsPerExtentPage = 256;

// Sweeps, as after a power cut, get at most 20,000 lookups in the store a second: a quarter of a core if none is
// cached.
constexpr Duration kLookupInterval = 50us;
constexpr Duration kMaxLookupDelay = timeouts::kNoProgressTimeout / 2;
constexpr Duration kMaxLiveAge = 24h;
constexpr size_t kScannedKeysPerLookup = 32;

struct Resolution {
  ResolveStripes::Response response;
  std::set<StripeId> open_range_ids;  // The last id of each range that leaves a stripe undecided.
  int lookup_count = 0;
};

TimePoint get_live_time(const ResolveStripes::Request& request) {
  const bool has_live_time = request.has_live_age_ms() && request.live_age_ms() < kMaxLiveAge / 1ms;
  return has_live_time ? get_time() - std::chrono::milliseconds(request.live_age_ms()) : TimePoint::min();
}

// One range per call bounds the time in which the shard answers nothing else. Returns the cost in lookups.
int cache_one_range(Leadership& leadership, const ResolveStripes::Request& request) {
  const TimePoint live_time = get_live_time(request);
  for (const StripeId stripe_id : request.stripe_ids()) {
    if (leadership.stripe_history.is_referenced(stripe_id, live_time)) continue;
    const auto key_count = leadership.stripe_history.cache_nearby_stripes(leadership.get_state(), stripe_id);
    if (key_count) return static_cast<int>(1 + *key_count / kScannedKeysPerLookup);
  }
  return 0;
}

Resolution resolve_stripes(const Leadership& leadership, const ResolveStripes::Request& request) {
  const KeyValueReader& state = leadership.get_state();
  const StripeId last_granted_id = make_sharded_id(leadership.shard_id, read_shard_record(state).last_stripe_counter());
  const TimePoint live_time = get_live_time(request);
  Resolution resolution;
  ResolveStripes::Response& response = resolution.response;
  response.set_term(leadership.term);
  for (const StripeId stripe_id : request.stripe_ids()) {
    const bool is_known = leadership.stripe_history.is_referenced(stripe_id, live_time);
    resolution.lookup_count += !is_known;
    if (is_known || state.get(make_key(Table::kStripes, stripe_id))) {
      response.add_stripe_states(ResolveStripes::REFERENCED);
    } else if (const std::optional<StripeRange> range = find_open_range(state, stripe_id)) {
      resolution.open_range_ids.insert(range->last_id);
      response.add_stripe_states(ResolveStripes::UNDECIDED);
    } else {
      response.add_stripe_states(stripe_id > last_granted_id ? ResolveStripes::UNDECIDED : ResolveStripes::GARBAGE);
    }
  }
  return resolution;
}

// A garbage collector has one call in flight, so a delayed response slows it down.
Task<> pace_lookups(Leadership& leadership, int lookup_count) {
  if (lookup_count == 0) co_return;
  const TimePoint turn_time = std::clamp(leadership.next_lookup_time, get_time(), get_time() + kMaxLookupDelay);
  leadership.next_lookup_time = turn_time + lookup_count * kLookupInterval;
  co_await sleep_until(turn_time);
}

// Visits the referenced and pinned stripes above `after_stripe_id` in ascending order, until `visitor` returns false.
void scan_stripes(const Leadership& leadership, StripeId after_stripe_id,
                  const std::function<bool(const proto::StripeRecord&)>& visitor) {
  leadership.get_state().scan(
      make_key(Table::kStripes, after_stripe_id) + '\0', make_prefix_end(make_key(Table::kStripes)),
      [&](std::string_view, std::string_view value) { return visitor(parse_record<proto::StripeRecord>(value)); });
}

// Returns the inodes of one page, which starts at `cursor`.
std::vector<proto::InodeRecord> list_inodes(const KeyValueReader& state,
                                            const proto::ListDanglingExtents::Cursor& cursor) {
  std::vector<proto::InodeRecord> inodes;
  if (cursor.inode_id() > cursor.last_inode_id()) return inodes;
  state.scan(make_key(Table::kInodes, cursor.inode_id()), make_key(Table::kInodes, cursor.last_inode_id()) + '\0',
             [&](std::string_view, std::string_view value) {
               inodes.push_back(parse_record<proto::InodeRecord>(value));
               return inodes.size() < kMaxRecordsPerExtentPage;
             });
  return inodes;
}

proto::ListDanglingExtents::Response list_dangling_extents(const KeyValueReader& state, ShardId shard_id,
                                                           const proto::ListDanglingExtents::Request& request) {
  proto::ListDanglingExtents::Response response;
  proto::ListDanglingExtents::Cursor& cursor = *response.mutable_next_cursor() = request.cursor();
  if (!request.has_cursor())
    cursor.set_last_inode_id(make_sharded_id(shard_id, read_shard_record(state).last_inode_counter()));
  const std::vector<proto::InodeRecord> inodes = list_inodes(state, cursor);
  size_t extent_count = 0;
  for (const proto::InodeRecord& inode : inodes) {
    const InodeId inode_id = inode.attributes().inode_id();
    const Range range{inode_id == cursor.inode_id() ? cursor.file_offset() : 0, kMaxFileSize};
    std::vector<proto::Extent> extents;
    visit_extents(state, inode, inode.is_purged() ? Range() : range, [&](proto::Extent extent) {
      extents.push_back(std::move(extent));
      return ++extent_count < kMaxRecordsPerExtentPage;
    });
    for (const proto::Extent& extent : extents) {
      const auto record = read_record<proto::StripeRecord>(state, make_key(Table::kStripes, extent.stripe().id()));
      if (record && record->live_bytes() > 0) continue;
      proto::ListDanglingExtents::Entry& entry = *response.add_entries();
      entry.set_inode_id(inode_id);
      entry.set_stripe_id(extent.stripe().id());
    }
    const bool is_page_full = extent_count == kMaxRecordsPerExtentPage;
    cursor.set_inode_id(is_page_full ? inode_id : inode_id + 1);
    cursor.set_file_offset(is_page_full ? Range::from_proto(extents.back()).end : 0);
    if (is_page_full) return response;
  }
  if (inodes.size() < kMaxRecordsPerExtentPage) response.clear_next_cursor();
  return response;
}

Task<> prefetch_stripe_page(const Leadership& leadership, StripeId after_stripe_id, size_t max_count) {
  return prefetch_range(leadership.get_state(), make_key(Table::kStripes, after_stripe_id) + '\0',
                        make_prefix_end(make_key(Table::kStripes)), max_count);
}

Task<> prefetch_stripes(const Leadership& leadership, const ResolveStripes::Request& request) {
  std::vector<StripeId> stripe_ids;
  std::ranges::copy_if(request.stripe_ids(), std::back_inserter(stripe_ids),
                       [&, live_time = get_live_time(request)](StripeId id) {
                         return !leadership.stripe_history.is_referenced(id, live_time);
                       });
  return leadership.get_state().prefetch([stripe_ids = std::move(stripe_ids)](const KeyValueReader& reader) {
    for (const StripeId stripe_id : stripe_ids) reader.get(make_key(Table::kStripes, stripe_id));
  });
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
  if (leadership.get_state().needs_prefetch()) co_await prefetch_stripes(leadership, request);
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  const int scan_cost = request.is_background() ? cache_one_range(leadership, request) : 0;
  const auto [response, open_range_ids, lookup_count] = resolve_stripes(leadership, request);
  if (request.is_background()) co_await pace_lookups(leadership, scan_cost + lookup_count);
  if (!request.close_ranges() || open_range_ids.empty()) co_return response;
  proto::ShardCommand command;
  command.mutable_close_stripe_ranges()->mutable_ids()->Add(open_range_ids.begin(), open_range_ids.end());
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  co_return resolve_stripes(leadership, request).response;
}

Response<proto::ListStripes> handle_request(Leadership& leadership, const proto::ListStripes::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  const int max_count = request.max_entry_count() == 0 ? kMaxStripesPerResponse
                                                       : std::min(request.max_entry_count(), kMaxStripesPerResponse);
  co_await prefetch_stripe_page(leadership, request.after_stripe_id(), max_count);
  proto::ListStripes::Response response;
  scan_stripes(leadership, request.after_stripe_id(), [&](const proto::StripeRecord& record) {
    proto::ListStripes::Entry& entry = *response.add_entries();
    *entry.mutable_stripe() = record.stripe();
    entry.set_inode_id(record.inode_id());
    entry.set_is_pinned(record.live_bytes() == 0);
    return response.entries_size() < max_count;
  });
  co_return response;
}

Response<proto::ListDanglingExtents> handle_request(Leadership& leadership,
                                                    const proto::ListDanglingExtents::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  const auto list_page = [shard_id = leadership.shard_id, request](const KeyValueReader& state) {
    return list_dangling_extents(state, shard_id, request);
  };
  if (leadership.get_state().needs_prefetch()) co_await leadership.get_state().prefetch(list_page);
  co_return list_page(leadership.get_state());
}

Response<proto::CountStripes> handle_request(Leadership& leadership, const proto::CountStripes::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  co_await prefetch_stripe_page(leadership, request.after_stripe_id(), kMaxStripesPerResponse);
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
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  const proto::ShardRecord shard = read_shard_record(leadership.get_state());
  proto::GetShardStatistics::Response response;
  if (request.expedites_compaction()) {
    response.set_has_pending_compaction(expedite_compaction(leadership));
    // In this order, a purge between the two cannot hide an orphan's bytes from both.
    response.set_orphan_raw_bytes(co_await measure_orphan_bytes(leadership));
    response.set_reclaimable_raw_bytes(co_await measure_reclaimable_bytes(leadership));
  }
  if (request.lists_outdated_clients()) {
    for (const auto& [session_id, session] : leadership.sessions.get_sessions()) {
      if (session->max_feature_level < kMaxFeatureLevel && !leadership.sessions.is_silent(*session)) {
        response.add_outdated_client_hosts(session->host_name);
      }
    }
  }
  response.set_released_log_index(shard.released_log_index());
  response.set_awaits_repair(shard.awaits_repair());
  response.set_inode_count(shard.inode_count());
  response.set_file_bytes(shard.file_bytes());
  response.set_stripe_count(shard.stripe_count());
  response.set_pinned_raw_bytes(shard.pinned_raw_bytes());
  response.set_pending_deletion_count(shard.orphan_count() + shard.discard_count() + shard.deletion_tail() -
                                      shard.deletion_head());
  co_return response;
}

}  // namespace dcfs::metadata
