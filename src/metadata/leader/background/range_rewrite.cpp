#include "metadata/leader/background/range_rewrite.h"

#include <bit>
#include <set>

#include "common/timeouts.h"
#include "metadata/leader/recall.h"
#include "runtime/async/watchdog.h"

namespace dcfs::metadata {
namespace {

// Enough for a segment in the smallest stripes, with rewrites around late servers.
constexpr uint32_t kStripeIdsPerCopy = 4096;
// A copy takes in further segments until its padding is negligible, or this many extents were examined for it.
constexpr uint64_t kMinBatchBytes = kMiB;
constexpr size_t kMaxExaminedExtentCount = 2 * kMaxDiscardedExtentCount;

// Any server will do. A random one spreads the traffic and the encoding over the cluster.
Result<ServerId> choose_copy_server(const ClusterMap& map) {
  std::vector<const proto::ServerRecord*> servers;
  for (const auto& [id, server] : map.get_servers().get_records()) {
    if (server.state() == proto::UP) servers.push_back(&server);
  }
  if (servers.empty()) return make_error(ErrorCode::kUnavailable, "no server is up");
  return servers[get_random()() % servers.size()]->id();
}

// Returns the slots of the stripe's group whose drives are not up.
uint32_t get_unreachable_slots(const ClusterMap& map, const proto::Stripe& stripe) {
  proto::GroupRecord group;
  if (!map.get_groups().load(stripe.group_id(), group)) return 0;
  uint32_t slots = 0;
  for (int slot = 0; slot < group.drive_ids_size(); ++slot) {
    const proto::DriveRecord* drive = map.get_drives().find(group.drive_ids(slot));
    if (drive != nullptr && drive->state() != proto::UP) slots |= uint32_t{1} << slot;
  }
  return slots;
}

// It is negative if the stripe cannot be read. A stripe with an invalid layout has none.
int count_spare_pieces(const proto::Stripe& stripe, uint32_t unreachable_slots) {
  const Result<StripeLayout> layout = parse_layout(stripe.layout());
  if (!layout.is_ok()) return 0;
  return static_cast<int>(layout->parity_count) -
         std::popcount(get_slot_mask(stripe.id(), *layout) & unreachable_slots);
}

// How urgent the rewrite of a segment is.
struct RewriteGoal {
  bool is_blocked = false;
  TrafficClass traffic_class = TrafficClass::kMaintenance;
  CopyBudget::Purpose purpose = CopyBudget::Purpose::kEfficiency;
};

RewriteGoal get_rewrite_goal(const RewriteContext& context, const std::vector<proto::Extent>& sources) {
  RewriteGoal goal;
  for (const proto::Extent& source : sources) {
    const proto::ListBlockedGroups::Group* group = context.find_blocked_group(source.stripe());
    if (group == nullptr) continue;
    goal.is_blocked = true;
    goal.traffic_class = std::min(goal.traffic_class, static_cast<TrafficClass>(group->traffic_class()));
    goal.purpose = std::max(
        goal.purpose, group->has_out_member() ? CopyBudget::Purpose::kPermanentLoss : CopyBudget::Purpose::kRedundancy);
  }
  return goal;
}

// A copy takes as long as its share of the drives requires. Its stripe ids stay valid while its server answers.
Task<Result<proto::CopyExtents::Response>> run_copy(Leadership& leadership, ServerId server,
                                                    proto::CopyExtents::Request request) {
  DataRouter& router = leadership.data_router;
  const StripeId last_id = request.stripe_ids().first_id() + request.stripe_ids().count() - 1;
  const auto renew_range = [&]() -> Task<Status> {
    const auto grant = leadership.stripe_range_grants.find(last_id);
    if (grant == leadership.stripe_range_grants.end()) {
      co_return make_error(ErrorCode::kRangeClosed, "the copy's stripe ids up to {:#x} have expired", last_id);
    }
    grant->second.time = get_time();
    co_return (co_await router.call<proto::CopyExtents>(server, {}, timeouts::kCallTimeout)).get_status();
  };
  co_return co_await run_with_watchdog(router.call<proto::CopyExtents>(server, std::move(request), Duration::max()),
                                       timeouts::kPeerCallTimeout, renew_range);
}

Task<Result<proto::CopyExtents::Response>> copy_extents(Leadership& leadership, ServerId server,
                                                        const std::vector<proto::Extent>& sources,
                                                        TrafficClass traffic_class) {
  proto::ShardCommand command;
  command.set_allocate_stripe_id_count(kStripeIdsPerCopy);
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Outcome grant, co_await leadership.propose(std::move(command)));
  proto::CopyExtents::Request request;
  request.mutable_sources()->Add(sources.begin(), sources.end());
  *request.mutable_stripe_ids() = grant.stripe_ids();
  request.set_traffic_class(static_cast<uint32_t>(traffic_class));
  DCFS_CO_ASSIGN_OR_RETURN(proto::CopyExtents::Response response,
                           co_await run_copy(leadership, server, std::move(request)));
  for (const StripeId stripe_id : response.missing_stripe_ids()) {
    if (!leadership.get_state().get(make_key(Table::kStripes, stripe_id))) continue;
    co_return make_error(ErrorCode::kIoError, "stripe {:#x} is referenced, but its pieces are missing", stripe_id);
  }
  co_return response;
}

// A precondition of the command ReplaceExtents. A stored extent never becomes pending again.
Task<Status> store_pending_sources(Leadership& leadership, InodeId inode_id,
                                   const std::vector<proto::Extent>& sources) {
  std::set<StripeId> source_ids;
  for (const proto::Extent& source : sources) source_ids.insert(source.stripe().id());
  const auto is_source = [&](const proto::PendingExtent& pending) {
    return source_ids.contains(pending.extent().stripe().id());
  };
  while (true) {
    const Result<proto::InodeRecord> inode = read_inode(leadership.get_state(), inode_id);
    if (!inode.is_ok() || std::ranges::none_of(inode->pending_extents(), is_source)) co_return Status();
    proto::ShardCommand command;
    command.set_continue_discard_inode_id(inode_id);
    DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  }
}

// The file's bytes stay the same, so a reader with the old extents would still be right: it would find their stripes
// deleted and ask again. The recall spares it that delay. Write leases are unaffected.
Task<Status> replace_extents(Leadership& leadership, InodeId inode_id, const std::vector<proto::Extent>& sources,
                             const proto::CopyExtents::Response& response) {
  proto::ShardCommand command;
  proto::ShardCommand::ReplaceExtents& replacement = *command.mutable_replace_extents();
  replacement.set_inode_id(inode_id);
  for (const proto::Extent& source : sources) replacement.add_source_stripe_ids(source.stripe().id());
  *replacement.mutable_copies() = response.copies();
  const Claim claim = co_await leadership.claims.acquire(inode_id, ClaimMode::kUpdate);
  co_await recall_read_leases(leadership, inode_id, /*requester_id=*/0);
  const Status status = (co_await leadership.propose(std::move(command))).get_status();
  co_return status.get_code() == ErrorCode::kStaleInode ? Status() : status;
}

Task<Status> rewrite_extents(Leadership& leadership, InodeId inode_id, const std::vector<proto::Extent>& sources,
                             const TargetLayout& target, RewriteGoal goal) {
  DCFS_CO_RETURN_IF_ERROR(co_await store_pending_sources(leadership, inode_id, sources));
  DCFS_CO_ASSIGN_OR_RETURN(const ServerId server, choose_copy_server(leadership.cluster.get_map()));
  auto copy_result = co_await copy_extents(leadership, server, sources, goal.traffic_class);
  if (DataRouter::is_route_failure(copy_result.get_status())) {
    copy_result = co_await copy_extents(leadership, server, sources, goal.traffic_class);
  }
  DCFS_CO_ASSIGN_OR_RETURN(const auto response, std::move(copy_result));
  DCFS_CO_RETURN_IF_ERROR(co_await replace_extents(leadership, inode_id, sources, response));
  if (goal.is_blocked) co_return Status();
  // As a failure this delays the next attempt, which could otherwise repeat the same rewrite forever.
  for (const proto::Extent& copy : response.copies()) {
    const proto::StripeLayout& layout = copy.stripe().layout();
    if (layout.group_width() >= target.full_layout.group_width &&
        layout.parity_count() == target.full_layout.parity_count) {
      continue;
    }
    co_return make_error(ErrorCode::kUnavailable, "a copy has group_width {} and parity_count {}, expected {} and {}",
                         layout.group_width(), layout.parity_count(), target.full_layout.group_width,
                         target.full_layout.parity_count);
  }
  co_return Status();
}

// Returns those `extents` of one segment that should be rewritten. Sets `failure` if an unavailable stripe is left out.
std::vector<proto::Extent> select_sources(const RewriteContext& context, std::vector<proto::Extent> extents,
                                          const TargetLayout& target, Status& failure) {
  const Leadership& leadership = context.leadership;
  if (!get_rewrite_goal(context, extents).is_blocked && !should_rewrite(leadership.get_state(), extents, target))
    return {};
  // An unavailable stripe would fail the whole copy. Only the stripes of blocked groups cannot wait for it.
  const auto is_unreadable = [&](const proto::Extent& extent) {
    return count_spare_pieces(extent.stripe(), get_unreachable_slots(leadership.cluster.get_map(), extent.stripe())) <
           0;
  };
  const auto unreadable = std::ranges::find_if(extents, is_unreadable);
  if (unreadable == extents.end()) return extents;
  failure = make_error(ErrorCode::kUnavailable, "stripe {:#x} is unavailable", unreadable->stripe().id());
  std::erase_if(extents, is_unreadable);
  if (!get_rewrite_goal(context, extents).is_blocked) extents.clear();
  return extents;
}

// The segments that one copy rewrites. A client packs small, distant records into one stripe, and a stripe for each of
// their segments would take a multiple of its space.
struct Batch {
  std::vector<KeyedMutex::Guard> segment_guards;
  std::vector<proto::Extent> sources;
  uint64_t live_bytes = 0;
  uint64_t next_offset = 0;
  Status failure;
};

std::string make_segment_key(InodeId inode_id, uint64_t offset) {
  return make_key(Table::kCompactions, inode_id, offset / kSegmentSize);
}

// The caller has locked the segment of `range.begin`. ReplaceExtents takes any extent of a source stripe as unchanged,
// so all sources must be listed from one state, and this must not suspend.
Batch collect_batch(RewriteContext& context, InodeId inode_id, Range range, const TargetLayout& target) {
  const KeyValueReader& state = context.leadership.get_state();
  Batch batch;
  size_t examined_count = 0;
  for (uint64_t offset = range.begin;;) {
    std::vector<proto::Extent> extents = list_segment_extents(state, inode_id, offset);
    if (batch.sources.size() + extents.size() > kMaxDiscardedExtentCount) break;
    examined_count += extents.size();
    batch.next_offset = extents.empty() ? align_up(offset + 1, kSegmentSize) : Range::from_proto(extents.back()).end;
    for (proto::Extent& source : select_sources(context, std::move(extents), target, batch.failure)) {
      batch.live_bytes += source.length();
      batch.sources.push_back(std::move(source));
    }
    if (batch.sources.empty() || batch.live_bytes >= kMinBatchBytes || examined_count >= kMaxExaminedExtentCount) break;
    offset = find_next_extent(state, inode_id, batch.next_offset).value_or(range.end);
    if (offset >= range.end) break;
    std::optional<KeyedMutex::Guard> guard = context.leadership.key_mutex.try_lock(make_segment_key(inode_id, offset));
    if (!guard) break;
    batch.segment_guards.push_back(*std::move(guard));
  }
  return batch;
}

// Reads about the records that collect_batch() and the budget of its copy will.
Task<> prefetch_batch(const KeyValueReader& state, InodeId inode_id, Range range, TargetLayout target) {
  return state.prefetch([=](const KeyValueReader& reader) {
    uint64_t live_bytes = 0;
    size_t examined_count = 0;
    for (uint64_t offset = range.begin; offset < range.end;) {
      const std::vector<proto::Extent> extents = list_segment_extents(reader, inode_id, offset);
      if (extents.empty()) return;
      sum_raw_shares(reader, extents);
      offset = find_next_extent(reader, inode_id, Range::from_proto(extents.back()).end).value_or(range.end);
      examined_count += extents.size();
      if (should_rewrite(reader, extents, target)) {
        for (const proto::Extent& extent : extents) live_bytes += extent.length();
      }
      if (live_bytes == 0 || live_bytes >= kMinBatchBytes || examined_count >= kMaxExaminedExtentCount) return;
    }
  });
}

}  // namespace

const proto::ListBlockedGroups::Group* RewriteContext::find_blocked_group(const proto::Stripe& stripe) const {
  const auto position = blocked_groups.find(stripe.group_id());
  if (position == blocked_groups.end()) return nullptr;
  const Result<StripeLayout> layout = parse_layout(stripe.layout());
  const bool is_affected = layout.is_ok() && (get_slot_mask(stripe.id(), *layout) & position->second.slot_mask()) != 0;
  if (!is_affected) return nullptr;
  // Such a group waits for a member. Only the stripes that the next loss would destroy cannot wait with it.
  const uint32_t unreachable_slots = get_unreachable_slots(leadership.cluster.get_map(), stripe);
  const bool awaits_member = std::cmp_greater(std::popcount(unreachable_slots), layout->parity_count);
  return !awaits_member || count_spare_pieces(stripe, unreachable_slots) == 0 ? &position->second : nullptr;
}

Task<Status> compact_range(RewriteContext& context, InodeId inode_id, Range range) {
  Leadership& leadership = context.leadership;
  const ClusterMap& map = leadership.cluster.get_map();
  std::optional<TargetLayout> target;
  uint64_t target_epoch = 0;
  Status first_failure;
  std::optional<uint64_t> offset = align_down(range.begin, kSegmentSize);
  const uint64_t end_offset = align_up(range.end, kSegmentSize);
  while ((offset = find_next_extent(leadership.get_state(), inode_id, *offset)) && *offset < end_offset) {
    const auto guard = co_await leadership.key_mutex.lock(make_segment_key(inode_id, *offset));
    if (std::exchange(target_epoch, map.get_epoch()) != map.get_epoch()) target = choose_target_layout(map);
    if (!target) co_return make_error(ErrorCode::kUnavailable, "too few failure domains accept writes");

    if (leadership.get_state().needs_prefetch())
      co_await prefetch_batch(leadership.get_state(), inode_id, {*offset, end_offset}, *target);
    const Batch batch = collect_batch(context, inode_id, {*offset, end_offset}, *target);
    offset = batch.next_offset;
    if (first_failure.is_ok()) first_failure = batch.failure;
    if (!batch.sources.empty()) {
      const RewriteGoal goal = get_rewrite_goal(context, batch.sources);
      Status status = co_await context.budget.run_copy(
          batch.sources, *target, goal.purpose, rewrite_extents(leadership, inode_id, batch.sources, *target, goal));
      if (first_failure.is_ok()) first_failure = std::move(status);
    }
    co_await yield_now();
  }
  co_return first_failure;
}

}  // namespace dcfs::metadata
