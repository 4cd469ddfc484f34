#include "manager/audit/stripe_auditor.h"

#include "common/timeouts.h"
#include "proto/metadata.pb.h"

namespace dcfs::manager {

StripeAuditor::StripeAuditor(ClusterClient& cluster, const ClusterMap& map, const GroupMonitor& monitor,
                             Listener listener)
    : cluster_(cluster), map_(map), monitor_(monitor), listener_(std::move(listener)) {
  scope_.spawn(run_audits());
}

Task<> StripeAuditor::run_audits() {
  TimePoint repeat_time = TimePoint::min();
  AuditPacer pacer;
  while (true) {
    co_await sleep_for(timeouts::kRetryDelay);
    if (monitor_.get_totals().unaudited_group_count == 0 && get_time() < repeat_time) continue;
    std::vector<GroupAudit> audits = monitor_.list_audits(kMaxGroupsPerAudit);
    const TimePoint start_time = get_time();
    if (audits.empty() || !(co_await count_stripes(audits)).is_ok()) continue;
    for (const GroupAudit& audit : audits) listener_(audit);
    repeat_time = get_time() + pacer.record_audit(get_time() - start_time);
  }
}

Task<Status> StripeAuditor::count_stripes(std::vector<GroupAudit>& audits) {
  for (GroupAudit& audit : audits) audit.stripe_count = 0;
  std::vector<Task<Status>> scans;
  for (ShardId shard = map_.get_shard_count(); shard-- > 0;) scans.push_back(add_shard_counts(shard, audits));
  for (const Status& status : co_await when_all(std::move(scans))) DCFS_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Task<Status> StripeAuditor::add_shard_counts(ShardId shard, std::vector<GroupAudit>& audits) {
  proto::CountStripes::Request request;
  request.mutable_header()->set_shard_id(shard);
  for (const GroupAudit& audit : audits) {
    proto::CountStripes::Filter& filter = *request.add_filters();
    filter.set_group_id(audit.group);
    filter.set_slot_mask(audit.slots);
  }
  do {
    DCFS_CO_ASSIGN_OR_RETURN(const auto page, co_await cluster_.call_leader<proto::CountStripes>(
                                                  get_raft_group_of_shard(shard), request, timeouts::kCallTimeout));
    if (page.stripe_counts_size() != request.filters_size()) {
      co_return make_error(ErrorCode::kInternal, "shard {} returned {} counts for {} filters", shard,
                           page.stripe_counts_size(), request.filters_size());
    }
    for (int index = 0; index < page.stripe_counts_size(); ++index) {
      audits[index].stripe_count += static_cast<int64_t>(page.stripe_counts(index));
    }
    request.set_after_stripe_id(page.last_stripe_id());
  } while (request.after_stripe_id() != 0);
  co_return Status();
}

}  // namespace dcfs::manager
