#pragma once

#include "storage/piece_writer.h"
#include "storage/task_plan.h"
#include "storage/transfer_scheduler.h"

namespace dcfs::storage {

// What the tasks of one server share.
struct TaskEnvironment {
  ClusterClient& cluster;
  DriveSet& drives;
  PieceWriter& writer;
  SourceLoadTracker& loads;
  InventoryClient& inventories;
  TransferScheduler& scheduler;
};

// One execution of a GroupTask, from the seal to the result.
class GroupTaskRun : private TransferScheduler::Queue {
 public:
  // `task` must outlive the run. Its traffic class may change meanwhile.
  GroupTaskRun(const TaskEnvironment& environment, const proto::GroupTask& task);
  ~GroupTaskRun() override;

  Task<proto::GroupTaskResult> run_task();

 private:
  // A stripe that could not be completed from the sources that answered.
  struct IncompleteStripe {
    StripeId stripe = 0;
    Status transient_error;  // Not OK if a source that did not answer might have made the difference.
  };

  TrafficClass get_traffic_class() const override;
  double estimate_wait_seconds() const override;
  void start_next_transfer() override;

  Task<Status> run_phases();
  // Records as incomplete the stripes for which the inventories show too few pieces, and removes their jobs.
  void remove_infeasible_jobs();
  void add_incomplete_stripe(const StripeJob& job, Status transient_error);
  Task<Status> transfer_stripes();
  Task<> transfer_stripe(const StripeJob& job, std::unique_ptr<StripeFetch> fetch,
                         std::unique_ptr<TransferScheduler::Reservation> reservation);
  void count_stored_pieces(const StripeJob& job);
  Task<> count_doubtful_reconstructions();
  Task<Status> store_piece(PieceWrite write);
  Task<Status> resolve_incomplete_stripes();
  Task<Status> describe_destinations();

  const TaskEnvironment& environment_;
  const proto::GroupTask& task_;
  TaskPlan plan_;
  size_t started_job_count_ = 0;
  size_t ended_job_count_ = 0;
  std::vector<IncompleteStripe> incomplete_stripes_;
  std::map<StripeId, uint64_t> doubtful_bytes_;  // Reconstructed for slots whose drives are reachable.
  Status store_error_;
  proto::GroupTaskResult result_;
  Condition job_ended_;
  TaskScope transfers_;
};

}  // namespace dcfs::storage
