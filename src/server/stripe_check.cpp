#include "server/stripe_check.h"

#include <algorithm>

#include "common/timeouts.h"
#include "manager/audit/stripe_lister.h"

namespace dcfs {
namespace {

using proto::CheckStripes;

bool is_intact(const CheckedStripe& stripe) { return stripe.verdict == CheckedStripe::Verdict::kIntact; }

void count_stripe(const CheckedStripe& stripe, bool was_read, proto::CheckTotals& totals) {
  totals.set_stripe_count(totals.stripe_count() + 1);
  totals.set_piece_count(totals.piece_count() + stripe.pieces.size());
  if (!was_read) return;
  totals.set_verified_bytes(totals.verified_bytes() +
                            stripe.count_pieces(PieceState::kIntact) * stripe.layout.piece_size);
}

Task<Status> record_finding(manager::StripeLister& lister, const CheckedStripe& stripe,
                            CheckStripes::Response& response) {
  const StripeId id = stripe.entry.stripe().id();
  const bool is_unavailable = stripe.verdict == CheckedStripe::Verdict::kUnavailable;
  CheckStripes::Finding finding;
  finding.set_is_pinned(stripe.entry.is_pinned());
  finding.set_missing_piece_count(stripe.count_pieces(PieceState::kMissing));
  if (finding.missing_piece_count() > 0 || is_unavailable) {
    // The stripe may have been deleted or compacted since it was listed.
    DCFS_CO_ASSIGN_OR_RETURN(const auto page, co_await lister.fetch_page(id - 1, 1));
    if (page.entries().empty() || page.entries(0).stripe().id() != id) co_return Status();
    finding.set_is_pinned(page.entries(0).is_pinned());
  }
  if (is_unavailable) finding.set_verdict(CheckStripes::UNAVAILABLE);
  if (stripe.verdict == CheckedStripe::Verdict::kDegraded) finding.set_verdict(CheckStripes::DEGRADED);
  finding.set_inode_id(stripe.entry.inode_id());
  finding.set_corrupt_piece_count(stripe.count_pieces(PieceState::kCorrupt));
  finding.set_unreachable_piece_count(stripe.count_pieces(PieceState::kUnreachable));
  *response.add_findings() = std::move(finding);
  count_stripe(stripe, /*was_read=*/true, *response.mutable_totals());
  co_return Status();
}

// Clients commit their stripes in any order of ids.
void add_open_ranges(const CheckStripes::Request& request, const manager::StripeLister::Page& page,
                     CheckStripes::Response& response) {
  if (request.first_open_stripe_id() == 0 || response.last_checked_id() == UINT64_MAX) return;
  proto::CheckRange gap = request.range();
  gap.set_after_stripe_id(std::max(gap.after_stripe_id(), request.first_open_stripe_id() - 1));
  const auto end_gap = [&](StripeId last_id) {
    gap.set_last_stripe_id(std::min(last_id, response.last_checked_id()));
    if (gap.last_stripe_id() > gap.after_stripe_id()) *response.add_open_ranges() = gap;
  };
  for (const proto::ListStripes::Entry& entry : page.entries()) {
    end_gap(entry.stripe().id() - 1);
    gap.set_after_stripe_id(std::max(gap.after_stripe_id(), entry.stripe().id()));
  }
  end_gap(response.last_checked_id());
}

}  // namespace

Task<Result<CheckStripes::Response>> check_stripes(ClusterClient& cluster, StripeVerifier& verifier,
                                                   CheckStripes::Request request) {
  if (!co_await cluster.wait_for_epoch(request.map_epoch(), get_time() + timeouts::kLongCallTimeout))
    co_return make_error(ErrorCode::kUnavailable, "the server lacks map_epoch {}", request.map_epoch());
  const proto::CheckRange& range = request.range();
  manager::StripeLister lister(cluster, range.shard_id());
  DCFS_CO_ASSIGN_OR_RETURN(auto page, co_await lister.fetch_page(range.after_stripe_id(), request.max_stripe_count()));
  CheckStripes::Response response;
  response.set_last_checked_id(std::min<StripeId>(
      range.last_stripe_id(), page.entries().empty() ? UINT64_MAX : page.entries().rbegin()->stripe().id()));
  add_open_ranges(request, page, response);
  std::vector<CheckedStripe> stripes;
  stripes.reserve(page.entries_size());
  for (proto::ListStripes::Entry& entry : *page.mutable_entries()) {
    if (entry.stripe().id() > range.last_stripe_id()) break;
    DCFS_CO_ASSIGN_OR_RETURN(const StripeLayout layout, parse_layout(entry.stripe().layout()));
    stripes.push_back({.entry = std::move(entry), .layout = layout});
  }
  if (request.is_quick()) {
    co_await verifier.verify_stripes(stripes, StripeVerifier::Depth::kPresence);
    for (const CheckedStripe& stripe : stripes) {
      if (is_intact(stripe)) count_stripe(stripe, /*was_read=*/false, *response.mutable_totals());
    }
    std::erase_if(stripes, is_intact);
  }
  co_await verifier.verify_stripes(stripes, StripeVerifier::Depth::kContents);
  response.set_has_silent_drives(verifier.has_abandoned_drives());
  for (const CheckedStripe& stripe : stripes) {
    if (is_intact(stripe)) {
      count_stripe(stripe, /*was_read=*/true, *response.mutable_totals());
    } else {
      DCFS_CO_RETURN_IF_ERROR(co_await record_finding(lister, stripe, response));
    }
  }
  co_return response;
}

}  // namespace dcfs
