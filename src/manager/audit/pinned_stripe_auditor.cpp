#include "manager/audit/pinned_stripe_auditor.h"

#include <algorithm>

#include "codec/stripe_layout.h"
#include "manager/audit/piece_presence.h"
#include "manager/audit/stripe_auditor.h"

namespace dcfs::manager {
namespace {

struct Candidate {
  const proto::ListStripes::Entry* entry = nullptr;
  uint32_t required_piece_count = 0;
  uint32_t present_piece_count = 0;
};

struct DriveQuery {
  std::vector<std::pair<proto::Stripe, uint32_t>> pieces;
  std::vector<size_t> candidate_indexes;  // By piece.
};

bool is_undecided(const PinnedStripeAudits::value_type& entry) {
  const PinnedStripeAudit& audit = entry.second;
  return !audit.has_file_stripes || (audit.unavailable_count > 0 && !audit.may_have_unavailable_file_stripes);
}

}  // namespace

PinnedStripeAuditor::PinnedStripeAuditor(ClusterClient& cluster, const ManagerState& state, ShardStatistics& statistics,
                                         Callbacks callbacks)
    : cluster_(cluster), state_(state), statistics_(statistics), callbacks_(std::move(callbacks)) {
  scope_.spawn(run_audits());
}

Task<> PinnedStripeAuditor::run_audits() {
  const Duration min_pause = get_audit_pause(0s);
  AuditPacer pacer;
  for (Duration pause = min_pause;;) {
    co_await sleep_for(std::exchange(pause, min_pause));
    PinnedStripeAudits audits = callbacks_.list_audits();
    if (!audits.empty() && (co_await statistics_.fetch_totals(min_pause)).pinned_raw_bytes() == 0) audits.clear();
    if (!audits.empty()) {
      const TimePoint start_time = get_time();
      std::vector<Task<Status>> scans;
      for (ShardId shard = state_.get_map().get_shard_count(); shard-- > 0;)
        scans.push_back(audit_shard(shard, audits));
      if (!std::ranges::all_of(co_await when_all(std::move(scans)), &Status::is_ok)) audits.clear();
      pause = pacer.record_audit(get_time() - start_time);
    }
    callbacks_.replace_results(std::move(audits));
  }
}

Task<Status> PinnedStripeAuditor::audit_shard(ShardId shard, PinnedStripeAudits& audits) {
  StripeLister lister(cluster_, shard);
  while (std::ranges::any_of(audits, is_undecided)) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto page, co_await lister.fetch_next_page());
    if (page.entries().empty()) break;
    co_await audit_page(page, audits);
  }
  co_return Status();
}

Task<> PinnedStripeAuditor::audit_page(const proto::ListStripes::Response& page, PinnedStripeAudits& audits) {
  std::vector<Candidate> candidates;
  std::map<DriveId, DriveQuery> queries;
  for (const proto::ListStripes::Entry& entry : page.entries()) {
    const auto position = audits.find(entry.stripe().group_id());
    if (position == audits.end()) continue;
    PinnedStripeAudit& audit = position->second;
    const Result<StripeLayout> layout = parse_layout(entry.stripe().layout());
    audit.has_file_stripes |= !entry.is_pinned();
    audit.may_have_unavailable_file_stripes |= !layout.is_ok();
    if (audit.unavailable_count == 0 || audit.may_have_unavailable_file_stripes) continue;
    for (uint32_t piece_index = 0; piece_index < layout->get_piece_count(); ++piece_index) {
      const uint32_t slot = layout->get_slot(entry.stripe().id(), piece_index);
      if (slot >= audit.members.size() || (audit.unreachable_slots & get_slot_bit(slot)) != 0) continue;
      DriveQuery& query = queries[audit.members[slot]];
      query.pieces.emplace_back(entry.stripe(), piece_index);
      query.candidate_indexes.push_back(candidates.size());
    }
    candidates.push_back({&entry, layout->data_count});
  }

  const auto count_pieces = [&](DriveId drive, DriveQuery query) -> Task<> {
    const auto presence = co_await fetch_piece_presence(cluster_, router_, drive, std::move(query.pieces));
    for (size_t index = 0; index < query.candidate_indexes.size(); ++index) {
      Candidate& candidate = candidates[query.candidate_indexes[index]];
      candidate.present_piece_count += presence.is_ok() && (*presence)[index];
      audits.at(candidate.entry->stripe().group_id()).may_have_unavailable_file_stripes |= !presence.is_ok();
    }
  };
  TaskScope calls;
  for (auto& [drive, query] : queries) calls.spawn(count_pieces(drive, std::move(query)));
  co_await calls.join();

  for (const Candidate& candidate : candidates) {
    if (candidate.present_piece_count >= candidate.required_piece_count) continue;
    PinnedStripeAudit& audit = audits.at(candidate.entry->stripe().group_id());
    audit.unavailable_pinned_count += candidate.entry->is_pinned();
    audit.may_have_unavailable_file_stripes |= !candidate.entry->is_pinned();
  }
}

}  // namespace dcfs::manager
