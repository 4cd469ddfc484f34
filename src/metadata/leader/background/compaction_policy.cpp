#include "metadata/leader/background/compaction_policy.h"

#include <map>
#include <set>

#include "cluster/map/racks.h"
#include "metadata/state/extents.h"
#include "placement/space.h"

namespace dcfs::metadata {
namespace {

// A segment is rewritten once it costs this much more than its copy would. So each rewritten byte frees a third of a
// byte or its equivalent in extents, which bounds the write amplification as well as the waste.
constexpr double kMaxCostRatio = 4.0 / 3;
// An avoidable extent costs a record and a request in each read. It counts as this many raw bytes.
constexpr uint64_t kExtentCostBytes = 8 * kKiB;
// A file that is never quiet gets a pass after this many quiet periods.
constexpr int kMaxQuietPeriodCount = 6;
constexpr Duration kMinRetryDelay = 5s;
constexpr uint32_t kMaxRetryDoublingCount = 8;

// Calls `visitor` with the extents that start at or after `offset`, whole.
void visit_later_extents(const KeyValueReader& state, InodeId inode_id, uint64_t offset,
                         const std::function<bool(proto::Extent)>& visitor) {
  const auto inode = read_inode(state, inode_id);
  if (!inode.is_ok()) return;
  // An extent that starts earlier is clipped to the byte before `offset`, and so can be told apart.
  visit_extents(state, *inode, {offset - std::min<uint64_t>(offset, 1), kUnboundedEnd},
                [&](proto::Extent extent) { return extent.file_offset() < offset || visitor(std::move(extent)); });
}

// Returns 0 if the store has failed.
uint64_t read_live_bytes(const KeyValueReader& state, StripeId id) {
  return read_record<proto::StripeRecord>(state, make_key(Table::kStripes, id))
      .value_or(proto::StripeRecord())
      .live_bytes();
}

double get_raw_share(const proto::Extent& extent, uint64_t live_bytes) {
  return live_bytes == 0 ? 0
                         : static_cast<double>(get_stripe_raw_bytes(extent.stripe())) * extent.length() / live_bytes;
}

}  // namespace

bool TargetLayout::is_obsolete(uint32_t group_width, uint32_t parity_count) const {
  if (is_invalid(group_width, parity_count)) return true;
  // Surplus parity stays while an outage would make the copy larger than its source.
  if (parity_count > full_layout.parity_count) return group_width - parity_count <= full_layout.data_count;
  return group_width < full_layout.group_width;
}

std::optional<TargetLayout> choose_target_layout(const ClusterMap& map) {
  std::set<uint64_t> domains;
  const ClusterSettings& settings = map.get_settings();
  placement::RackSet racks(settings.max_pieces_per_rack);
  placement::RackSet writable_racks(settings.max_pieces_per_rack);
  for (const auto& [id, drive] : map.get_drives().get_records()) {
    const proto::ServerRecord* server = map.find_server_of_drive(id);
    if (server == nullptr || drive.state() == proto::OUT) continue;
    if (drive.mode() == proto::DRAINING || server->mode() == proto::DRAINING) continue;
    const uint64_t domain = get_failure_domain(*server);
    domains.insert(domain);
    racks.add_capacity(get_rack(*server), domain, drive.capacity_bytes());
    if (drive.state() == proto::UP && drive.accepts_writes())
      writable_racks.add_capacity(get_rack(*server), domain, drive.capacity_bytes());
  }
  const placement::SpaceBudget budget(racks, settings.data_piece_count, settings.parity_piece_count);
  const uint32_t width =
      std::min({budget.get_new_group_width(), get_group_width_before_losses(map), writable_racks.get_max_width()});
  if (width <= settings.parity_piece_count) return std::nullopt;
  return TargetLayout{
      .full_layout = {.data_count = static_cast<uint8_t>(width - settings.parity_piece_count),
                      .parity_count = static_cast<uint8_t>(settings.parity_piece_count),
                      .group_width = static_cast<uint8_t>(width),
                      .piece_size = static_cast<uint32_t>(settings.piece_size),
                      .cell_size = static_cast<uint32_t>(settings.cell_size)},
      .max_width = static_cast<uint32_t>(std::min<uint64_t>(
          {domains.size(), get_max_stripe_width(map), settings.data_piece_count + settings.parity_piece_count}))};
}

std::optional<uint64_t> find_next_extent(const KeyValueReader& state, InodeId inode_id, uint64_t offset) {
  std::optional<uint64_t> next_offset;
  visit_later_extents(state, inode_id, offset, [&](const proto::Extent& extent) {
    next_offset = extent.file_offset();
    return false;
  });
  return next_offset;
}

std::vector<proto::Extent> list_segment_extents(const KeyValueReader& state, InodeId inode_id, uint64_t offset) {
  const uint64_t segment_end = align_down(offset, kSegmentSize) + kSegmentSize;
  std::vector<proto::Extent> extents;
  visit_later_extents(state, inode_id, offset, [&](proto::Extent extent) {
    if (extent.file_offset() >= segment_end) return false;
    extents.push_back(std::move(extent));
    return extents.size() < kMaxDiscardedExtentCount;
  });
  return extents;
}

uint64_t get_stripe_raw_bytes(const proto::Stripe& stripe) {
  return uint64_t{stripe.layout().data_count() + stripe.layout().parity_count()} * stripe.layout().piece_size();
}

uint64_t get_copy_raw_bytes(const std::vector<proto::Extent>& extents, const TargetLayout& target) {
  uint64_t live_bytes = 0;
  for (const proto::Extent& extent : extents) live_bytes += extent.length();
  return get_raw_size(target.full_layout, live_bytes);
}

double sum_raw_shares(const KeyValueReader& state, const std::vector<proto::Extent>& extents) {
  double raw_bytes = 0;
  for (const proto::Extent& extent : extents)
    raw_bytes += get_raw_share(extent, read_live_bytes(state, extent.stripe().id()));
  return raw_bytes;
}

double sum_freed_bytes(const KeyValueReader& state, const std::vector<proto::Extent>& extents) {
  std::map<StripeId, uint64_t> copied_bytes;
  for (const proto::Extent& extent : extents) copied_bytes[extent.stripe().id()] += extent.length();
  double freed_bytes = 0;
  for (const proto::Extent& extent : extents) {
    const proto::Stripe& stripe = extent.stripe();
    const uint64_t live_bytes = read_live_bytes(state, stripe.id());
    const uint64_t remaining_bytes = live_bytes - std::min(live_bytes, copied_bytes[stripe.id()]);
    // A stripe stays unless its other extents become so wasteful that they are rewritten too.
    if (kMaxCostRatio * remaining_bytes <
        static_cast<double>(stripe.layout().data_count()) * stripe.layout().piece_size())
      freed_bytes += get_raw_share(extent, live_bytes);
  }
  return freed_bytes;
}

bool should_rewrite(const KeyValueReader& state, const std::vector<proto::Extent>& extents,
                    const TargetLayout& target) {
  double cost = 0;
  std::optional<uint64_t> previous_end;
  for (const proto::Extent& extent : extents) {
    const proto::StripeLayout& layout = extent.stripe().layout();
    if (target.is_obsolete(layout.group_width(), layout.parity_count())) return true;
    if (previous_end == extent.file_offset()) cost += kExtentCostBytes;
    previous_end = Range::from_proto(extent).end;
  }
  return cost + sum_raw_shares(state, extents) > kMaxCostRatio * get_copy_raw_bytes(extents, target);
}

Duration get_retry_delay(uint32_t failure_count) {
  return kMinRetryDelay * (1 << std::min(failure_count - std::min(failure_count, 1U), kMaxRetryDoublingCount));
}

bool is_pass_due(const proto::CompactionRecord& record, int64_t wall_time_ns, Duration quiet_period) {
  // The times come from the wall clocks of any leaders. A step in either direction delays a pass by a bounded time.
  const auto get_age = [&](int64_t time_ns) {
    return std::chrono::abs(std::chrono::nanoseconds(wall_time_ns - time_ns));
  };
  if (record.failure_count() > 0) return get_age(record.failure_time_ns()) >= get_retry_delay(record.failure_count());
  return get_age(record.last_change_time_ns()) >= quiet_period ||
         get_age(record.first_change_time_ns()) >= kMaxQuietPeriodCount * quiet_period;
}

}  // namespace dcfs::metadata
