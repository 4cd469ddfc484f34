#include "manager/audit/missing_stripe_auditor.h"

#include <algorithm>

#include "common/timeouts.h"
#include "manager/audit/piece_presence.h"
#include "manager/audit/stripe_lister.h"

namespace dcfs::manager {

MissingStripeAuditor::MissingStripeAuditor(ClusterClient& cluster, const ManagerState& state,
                                           const GroupMonitor& monitor, Listener listener)
    : cluster_(cluster), state_(state), monitor_(monitor), listener_(std::move(listener)) {
  scope_.spawn(run_audits());
}

Task<> MissingStripeAuditor::run_audits() {
  TimePoint repeat_time = TimePoint::min();
  AuditPacer pacer;
  while (true) {
    co_await sleep_for(timeouts::kRetryDelay);
    const auto& counts = monitor_.get_missing_stripe_counts();
    const bool is_repetition = std::ranges::all_of(counts, [](const auto& entry) { return entry.second.has_value(); });
    if (counts.empty() || (is_repetition && get_time() < repeat_time)) continue;
    Audits audits;
    for (const auto& [group, count] : counts)
      audits[group].check_epoch = state_.get_group(group).state.stripe_check_epoch();
    const TimePoint start_time = get_time();
    std::vector<Task<Status>> scans;
    for (ShardId shard = state_.get_map().get_shard_count(); shard-- > 0;) scans.push_back(audit_shard(shard, audits));
    if (!std::ranges::all_of(co_await when_all(std::move(scans)), &Status::is_ok)) continue;
    repeat_time = get_time() + pacer.record_audit(get_time() - start_time);
    for (const auto& [group, audit] : audits) {
      if (state_.get_group(group).state.stripe_check_epoch() == audit.check_epoch)
        listener_(group, audit.missing_count);
    }
  }
}

Task<Status> MissingStripeAuditor::audit_shard(ShardId shard, Audits& audits) {
  StripeLister lister(cluster_, shard);
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto page, co_await lister.fetch_next_page());
    if (page.entries().empty()) co_return Status();
    std::vector<Candidate> candidates = select_candidates(page, audits);
    co_await remove_present_stripes(candidates);
    if (!candidates.empty()) DCFS_CO_RETURN_IF_ERROR(co_await count_referenced_stripes(shard, candidates, audits));
  }
}

std::vector<MissingStripeAuditor::Candidate> MissingStripeAuditor::select_candidates(
    const proto::ListStripes::Response& page, const Audits& audits) const {
  std::vector<Candidate> candidates;
  for (const proto::ListStripes::Entry& entry : page.entries()) {
    const proto::Stripe& stripe = entry.stripe();
    const Result<StripeLayout> layout = parse_layout(stripe.layout());
    if (!audits.contains(stripe.group_id()) || !layout.is_ok()) continue;
    // StripeAuditor counts those in hidden slots.
    if ((get_slot_mask(stripe.id(), *layout) & ~monitor_.get_assessment(stripe.group_id()).hidden_slots) == 0) continue;
    candidates.push_back({stripe, *layout, state_.get_group(stripe.group_id()).record->version()});
  }
  return candidates;
}

Task<> MissingStripeAuditor::remove_present_stripes(std::vector<Candidate>& candidates) {
  for (uint32_t piece_index = 0; piece_index < kMaxGroupWidth && !candidates.empty(); ++piece_index) {
    std::map<DriveId, std::vector<Candidate*>> candidates_by_drive;
    for (Candidate& candidate : candidates) {
      const auto& members = state_.get_group(candidate.stripe.group_id()).record->drive_ids();
      const auto slot = static_cast<int>(candidate.layout.get_slot(candidate.stripe.id(), piece_index));
      if (piece_index < candidate.layout.get_piece_count() && slot < members.size() &&
          state_.get_drive(members[slot]).is_up()) {
        candidates_by_drive[members[slot]].push_back(&candidate);
      }
    }
    TaskScope calls;
    for (auto& [drive, batch] : candidates_by_drive) calls.spawn(find_pieces(drive, piece_index, std::move(batch)));
    co_await calls.join();
    std::erase_if(candidates, [](const Candidate& candidate) { return candidate.is_found; });
  }
}

Task<> MissingStripeAuditor::find_pieces(DriveId drive, uint32_t piece_index, std::vector<Candidate*> candidates) {
  std::vector<std::pair<proto::Stripe, uint32_t>> pieces;
  pieces.reserve(candidates.size());
  for (const Candidate* candidate : candidates) pieces.emplace_back(candidate->stripe, piece_index);
  const auto presence = co_await fetch_piece_presence(cluster_, router_, drive, std::move(pieces));
  for (size_t index = 0; index < candidates.size(); ++index) {
    candidates[index]->is_uncertain |= !presence.is_ok();
    candidates[index]->is_found = presence.is_ok() && (*presence)[index];
  }
}

// The others were deleted after they were listed.
Task<Status> MissingStripeAuditor::count_referenced_stripes(ShardId shard, const std::vector<Candidate>& candidates,
                                                            Audits& audits) {
  proto::ResolveStripes::Request request;
  request.mutable_header()->set_shard_id(shard);
  for (const Candidate& candidate : candidates) request.add_stripe_ids(candidate.stripe.id());
  DCFS_CO_ASSIGN_OR_RETURN(const auto response,
                           co_await cluster_.call_leader<proto::ResolveStripes>(get_raft_group_of_shard(shard), request,
                                                                                timeouts::kLongCallTimeout));
  if (response.stripe_states_size() != request.stripe_ids_size()) {
    co_return make_error(ErrorCode::kInternal, "shard {} returned {} states for {} stripes", shard,
                         response.stripe_states_size(), request.stripe_ids_size());
  }
  for (int index = 0; index < response.stripe_states_size(); ++index) {
    const Candidate& candidate = candidates[index];
    const auto audit = audits.find(candidate.stripe.group_id());
    if (audit == audits.end() || response.stripe_states(index) != proto::ResolveStripes::REFERENCED) continue;
    if (candidate.is_uncertain || state_.get_group(audit->first).record->version() != candidate.group_version) {
      audits.erase(audit);
    } else {
      ++audit->second.missing_count;
    }
  }
  co_return Status();
}

}  // namespace dcfs::manager
