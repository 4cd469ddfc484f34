#pragma once

#include <list>

#include "admin/check/check_dispatcher.h"
#include "admin/check/check_options.h"

namespace dcfs {

// Checks the stripes of all shards on many servers at once. It divides the ids into ranges without listing them, so its
// own cost is one call per page.
class StripeScan {
 public:
  using FindingVisitor = std::function<void(const proto::CheckStripes::Finding&)>;

  StripeScan(ClusterClient& cluster, CheckOptions options, FindingVisitor visit_finding);

  // Reads the state file, if there is one for this kind of check and this generation of the cluster. Call it first.
  Status load_state();
  // Includes the stripes of `shard` that the state file does not show as intact. `stripe_count` is an estimate.
  Task<> add_shard(ShardId shard, uint64_t stripe_count);
  // Returns the errors: at most one for each shard, and one for the state file.
  Task<std::vector<Status>> check_ranges();

  const proto::CheckTotals& get_totals() const { return totals_; }

 private:
  using RangeList = std::list<proto::CheckRange>;

  size_t choose_concurrency() const;
  Task<> check_page(RangeList::iterator running_range);
  Task<Result<proto::CheckStripes::Response>> check_first_page(proto::CheckRange& range);
  void queue_remainder(proto::CheckRange range, StripeId last_checked_id);
  Task<> run_progress_loop();
  Status save_state() const;

  ClusterClient& cluster_;
  const CheckOptions options_;
  const FindingVisitor visit_finding_;
  const size_t concurrency_ = choose_concurrency();
  CheckDispatcher dispatcher_;
  proto::CheckState state_;  // Its ranges are those of the shards that add_shard() has yet to include.
  RangeList queued_ranges_;
  RangeList running_ranges_;
  RangeList deferred_ranges_;  // They had a finding or an error, or may get stripes. A resumed check includes them.
  proto::CheckTotals totals_;
  uint64_t expected_stripe_count_ = 0;
  std::map<ShardId, StripeId> first_open_stripe_ids_;  // Only with a state file.
  std::map<ShardId, Status> shard_errors_;
  Condition page_ended_;
};

}  // namespace dcfs
