#include "metadata/leader/range_rewrite.h"

#include "common/timeouts.h"
#include "metadata/leader/recall.h"
#include "proto/compaction.pb.h"

namespace dcfs::metadata {
namespace {

// Enough for a segment in the smallest stripes, with rewrites around late servers.
constexpr uint32_t kStripeIdsPerCopy = 4096;

// Any server will do. A random one spreads the traffic and the encoding over the cluster.
Result<Address> choose_copy_server(const ClusterMap& map) {
  std::vector<const proto::ServerRecord*> servers;
  for (const auto& [id, server] : map.get_servers().get_records()) {
    if (server.state() == proto::UP) servers.push_back(&server);
  }
  if (servers.empty()) return make_error(ErrorCode::kUnavailable, "no server is up");
  return servers[get_random()() % servers.size()]->data_address();
}

Task<Result<proto::CopyExtents::Response>> copy_extents(Leadership& leadership,
                                                        const std::vector<proto::Extent>& sources) {
  proto::ShardCommand command;
  command.set_allocate_stripe_id_count(kStripeIdsPerCopy);
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Outcome grant, co_await leadership.propose(std::move(command)));
  proto::CopyExtents::Request request;
  request.mutable_sources()->Add(sources.begin(), sources.end());
  *request.mutable_stripe_ids() = grant.stripe_ids();
  DCFS_CO_ASSIGN_OR_RETURN(const Address server, choose_copy_server(leadership.cluster.get_map()));
  DCFS_CO_ASSIGN_OR_RETURN(
      proto::CopyExtents::Response response,
      co_await leadership.cluster.get_endpoint().call<proto::CopyExtents>(
          server, std::move(request), {.timeout = timeouts::kStripeRangeLifetime + timeouts::kCallTimeout}));
  for (const StripeId stripe_id : response.missing_stripe_ids()) {
    if (!leadership.get_state().get(make_key(Table::kStripes, stripe_id))) continue;
    co_return make_error(ErrorCode::kIoError, "stripe {:#x} is referenced, but its pieces are missing", stripe_id);
  }
  co_return response;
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
                             const TargetLayout& target) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto response, co_await copy_extents(leadership, sources));
  DCFS_CO_RETURN_IF_ERROR(co_await replace_extents(leadership, inode_id, sources, response));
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

}  // namespace

Task<Status> compact_range(Leadership& leadership, InodeId inode_id, Range range) {
  const ClusterMap& map = leadership.cluster.get_map();
  std::optional<TargetLayout> target;
  uint64_t target_epoch = 0;
  Status first_failure;
  std::optional<uint64_t> offset = align_down(range.begin, kSegmentSize);
  while ((offset = find_next_extent(leadership.get_state(), inode_id, *offset)) &&
         *offset < align_up(range.end, kSegmentSize)) {
    const uint64_t segment_index = *offset / kSegmentSize;
    const auto guard = co_await leadership.key_mutex.lock(make_key(Table::kCompactions, inode_id, segment_index));
    if (std::exchange(target_epoch, map.get_epoch()) != map.get_epoch()) target = choose_target_layout(map);
    if (!target) co_return make_error(ErrorCode::kUnavailable, "too few failure domains accept writes");

    const std::vector<proto::Extent> extents = list_segment_extents(leadership.get_state(), inode_id, *offset);
    offset = extents.empty() ? (segment_index + 1) * kSegmentSize : Range::from_proto(extents.back()).end;
    if (should_rewrite(leadership.get_state(), extents, *target)) {
      Status status = co_await rewrite_extents(leadership, inode_id, extents, *target);
      if (first_failure.is_ok()) first_failure = std::move(status);
    }
    co_await yield_now();
  }
  co_return first_failure;
}

}  // namespace dcfs::metadata
