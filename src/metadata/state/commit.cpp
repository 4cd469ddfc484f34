#include "metadata/state/commit.h"

#include <map>
#include <set>

#include "cluster/files/attribute_changes.h"
#include "codec/stripe_layout.h"
#include "metadata/state/attributes.h"
#include "metadata/state/extents.h"
#include "metadata/state/sessions.h"
#include "metadata/state/stripes.h"
#include "metadata/state/write_leases.h"

namespace dcfs::metadata {
namespace {

Status check_extent(const proto::Extent& extent) {
  if (extent.file_offset() > kMaxFileSize - extent.length()) {
    return make_error(ErrorCode::kFileTooLarge, "the extent at file_offset {} ends after the maximum file size {}",
                      extent.file_offset(), kMaxFileSize);
  }
  DCFS_ASSIGN_OR_RETURN(const StripeLayout layout, parse_layout(extent.stripe().layout()));
  const uint64_t stripe_size = uint64_t{layout.data_count} * layout.piece_size;
  if (extent.length() == 0 || uint64_t{extent.stripe_offset()} + extent.length() > stripe_size) {
    return make_error(ErrorCode::kInvalidArgument, "stripe_offset {} and length {} are invalid in a stripe of {} bytes",
                      extent.stripe_offset(), extent.length(), stripe_size);
  }
  return {};
}

Status check_write_leases(const Update& update, const proto::Commit::Request& request) {
  const auto leases = read_write_leases(update.get_state(), update.get_session_id(), request.inode_id());
  if (request.has_attributes() && !is_range_leased(leases, kWholeFile)) {
    return make_error(ErrorCode::kInvalidArgument, "the session has no write lease on all of inode {}",
                      request.inode_id());
  }
  for (const proto::Extent& extent : request.extents()) {
    if (is_range_leased(leases, Range::from_proto(extent))) continue;
    return make_error(ErrorCode::kInvalidArgument, "the session has no write lease for {} bytes at file_offset {}",
                      extent.length(), extent.file_offset());
  }
  return {};
}

// `range` is that of the previous stripe, which is usually the same.
Status check_new_stripe(const Update& update, StripeId stripe_id, std::optional<StripeRange>& range) {
  if (!range || stripe_id < range->first_id || stripe_id > range->last_id)
    range = find_open_range(update.get_state(), stripe_id);
  if (!range || range->session_id != update.get_session_id()) {
    return make_error(ErrorCode::kRangeClosed, "stripe {} is not in an open range of the session", stripe_id);
  }
  if (update.get_state().get(make_key(Table::kStripes, stripe_id))) {
    return make_error(ErrorCode::kInvalidArgument, "stripe {} is already committed", stripe_id);
  }
  return {};
}

// A stripe is committed once and its extents only ever shrink, so bytes that are still in a source stripe are
// unchanged. If a writer has fragmented the range meanwhile, the bytes beyond the budget stay in their sources.
Extents clip_to_unchanged_bytes(const Update& update, const proto::InodeRecord& inode,
                                const proto::ShardCommand::ReplaceExtents& command) {
  const std::set<StripeId> source_ids(command.source_stripe_ids().begin(), command.source_stripe_ids().end());
  size_t budget = get_overwrite_budget(update, command.source_stripe_ids_size() + command.copies_size());
  Extents clipped;
  for (const proto::Extent& copy : command.copies()) {
    std::vector<Range> runs;
    visit_extents(update.get_state(), inode, Range::from_proto(copy), [&](const proto::Extent& current) {
      if (budget == 0) return false;
      --budget;
      if (!source_ids.contains(current.stripe().id())) return true;
      if (runs.empty() || runs.back().end != current.file_offset()) runs.push_back(Range::from_proto(current));
      runs.back().end = Range::from_proto(current).end;
      return true;
    });
    for (const Range run : runs) *clipped.Add() = clip_extent(copy, run);
  }
  return clipped;
}

bool try_change_attributes(Update& update, proto::InodeRecord& inode, const proto::Commit::Request& request) {
  return request.has_attribute_change() && !changes_contents(request.attribute_change()) &&
         is_range_leased(read_write_leases(update.get_state(), update.get_session_id(), request.inode_id()),
                         kWholeFile) &&
         change_attributes(update, inode, request.attribute_change()).is_ok();
}

Status commit_writes(Update& update, const proto::Commit::Request& request) {
  DCFS_RETURN_IF_ERROR(check_not_revoked(update.get_state(), request.header(), request.inode_id()));
  DCFS_ASSIGN_OR_RETURN(proto::InodeRecord inode, read_regular_file(update.get_state(), request.inode_id()));
  DCFS_ASSIGN_OR_RETURN(StripeRecords stripes, collect_stripes(update, request.extents()));
  DCFS_RETURN_IF_ERROR(check_write_leases(update, request));
  DCFS_RETURN_IF_ERROR(limit_discard_backlog(update, inode));
  write_extents(update, inode, std::move(stripes), request.extents());
  if (request.change_time_ns() != 0) {
    apply_write_times(request.modification_time_ns(), request.change_time_ns(), *inode.mutable_attributes());
    const bool is_changed = try_change_attributes(update, inode, request);
    update.get_outcome().set_is_attribute_change_applied(is_changed);
    update.publish_inode(inode, is_changed ? update.get_time_ns() : inode.attributes().change_time_ns());
    return {};
  }
  if (!request.extents().empty()) {
    inode.mutable_attributes()->set_modification_time_ns(
        request.modification_time_ns() != 0 ? request.modification_time_ns() : update.get_time_ns());
  }
  apply_attribute_changes(request.attributes(), *inode.mutable_attributes());
  update.publish_inode(inode);
  return {};
}

}  // namespace

Result<StripeRecords> collect_stripes(const Update& update, const Extents& extents) {
  StripeRecords stripes;
  std::optional<StripeRange> range;
  for (const proto::Extent& extent : extents) {
    DCFS_RETURN_IF_ERROR(check_extent(extent));
    proto::StripeRecord& record = stripes[extent.stripe().id()];
    if (!record.has_stripe()) {
      DCFS_RETURN_IF_ERROR(check_new_stripe(update, extent.stripe().id(), range));
      *record.mutable_stripe() = extent.stripe();
    }
    record.set_live_bytes(record.live_bytes() + extent.length());
    *record.mutable_file_range() = Range::from_proto(extent).enclose(Range::from_proto(record.file_range())).to_proto();
  }
  return stripes;
}

void write_extents(Update& update, proto::InodeRecord& inode, StripeRecords stripes, const Extents& extents) {
  // All references first: an extent may overwrite an earlier one of a stripe that a later one still uses.
  for (auto& [stripe_id, record] : stripes) {
    record.set_inode_id(inode.attributes().inode_id());
    add_stripe(update, record);
  }
  size_t budget = get_overwrite_budget(update, extents.size());
  for (const proto::Extent& extent : extents) write_extent(update, inode, extent, budget);
}

Status commit_extents(Update& update, const proto::Commit::Request& request) {
  if (!request.extents().empty() || request.has_attributes()) {
    DCFS_RETURN_IF_ERROR(commit_writes(update, request));
  }
  std::optional<StripeRange> range;
  for (const proto::Stripe& stripe : request.abandoned_stripes()) {
    if (check_new_stripe(update, stripe.id(), range).is_ok()) queue_deletion(update, stripe);
  }
  if (request.has_release_write_leases()) {
    release_write_leases(update, request.inode_id(), kWholeFile, to_order(request.release_write_leases()));
  }
  return {};
}

Status replace_extents(Update& update, const proto::ShardCommand::ReplaceExtents& command) {
  DCFS_ASSIGN_OR_RETURN(proto::InodeRecord inode, read_regular_file(update.get_state(), command.inode_id()));
  // The inode's record is not stored, so it must not change. These extents lie outside its discarded ranges, and the
  // leader has made sure that no source is pending. No copy becomes pending: together they erase at most one extent
  // for each copy and each source, which the budget covers.
  const Extents extents = clip_to_unchanged_bytes(update, inode, command);
  DCFS_ASSIGN_OR_RETURN(StripeRecords stripes, collect_stripes(update, extents));
  write_extents(update, inode, std::move(stripes), extents);
  return {};
}

}  // namespace dcfs::metadata
