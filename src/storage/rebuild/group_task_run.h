#pragma once

#include <atomic>
#include <list>

#include "storage/pieces/piece_writer.h"
#include "storage/rebuild/interrupted_runs.h"
#include "storage/rebuild/task_plan.h"
#include "storage/rebuild/transfer_scheduler.h"

namespace dcfs::storage {

// What the tasks of one thread share.
struct TaskEnvironment {
  ClusterClient& cluster;
  DriveSet& drives;
  PieceWriter& writer;
  SourceLoadTracker& loads;
  InventoryClient& inventories;
  AssistantPool& assistants;
  TransferScheduler& scheduler;
  InterruptedRuns& interrupted_runs;
};

// What a run shares with the list of tasks, which may belong to another thread.
struct TaskControl {
  std::atomic<TrafficClass> traffic_class = TrafficClass::kGentleRebuild;  // Overrides that of the task.
  std::atomic<uint64_t> stripe_count = 0;                                  // 0 until the first transfer has started.
  std::atomic<uint64_t> completed_stripe_count = 0;
};

// One execution of a GroupTask, from the seal to the result.
class GroupTaskRun : private TransferScheduler::Queue {
 public:
  // `task` and `control` must outlive the run.
  GroupTaskRun(const TaskEnvironment& environment, const proto::GroupTask& task, TaskControl& control);
  ~GroupTaskRun() override;

  Task<proto::GroupTaskResult> run_task();

 private:
  // A stripe that could not be completed from the sources that answered.
  struct IncompleteStripe {
    StripeId stripe = 0;
    Status transient_error;  // Not OK if a source that did not answer might have made the difference.
  };

  // A range that an assistant decodes.
  struct Delegation {
    std::shared_ptr<Assistant> assistant;
    TrafficClass traffic_class;
    std::vector<const StripeJob*> jobs;
    uint64_t size = 0;
    std::optional<Task<DecodedRange>> call;
    Future<std::optional<DecodedRange>> result;  // Nothing if it was preempted.
    bool is_repeated = false;                    // It was late, so its jobs were queued again. The first result counts.
  };

  TrafficClass get_traffic_class() const override;
  bool has_job(LocalityRange localities) const override { return waiting_jobs_.find_next_job(localities) != nullptr; }
  bool has_started() const override { return control_.stripe_count > 0; }
  // Only they pass to the next run, if this one is interrupted too.
  bool needs_own_fetches() const override { return follows_interrupted_run_; }
  double estimate_wait_seconds(LocalityRange localities) const override;
  void start_next_transfer(LocalityRange localities) override;
  void delegate_next_range(LocalityRange localities, std::shared_ptr<Assistant> assistant) override;

  Task<Status> run_phases();
  // Records as incomplete the stripes for which the inventories show too few pieces, and removes their jobs.
  void remove_infeasible_jobs();
  void add_incomplete_stripe(const StripeJob& job, Status transient_error);
  Task<Status> transfer_stripes();
  // Queues the jobs, but starts those for which an interrupted run has left a transfer, whatever the window permits.
  void queue_jobs();
  FetchRequest make_request(const StripeJob& job) const;
  void requeue_job(const StripeJob& job, Locality locality);
  Task<> preempt_fetches_when_suspended();
  void start_transfer(const StripeJob& job);
  // `reservation` is null if an assistant has decoded the stripe.
  Task<> transfer_stripe(const StripeJob& job, bool is_resumed,
                         std::unique_ptr<TransferScheduler::Reservation> reservation);
  Task<> run_delegation(std::list<Delegation>::iterator delegation);
  Task<> store_decoded_range(const Delegation& delegation, DecodedRange decoded);
  void count_stored_pieces(const StripeJob& job);
  Task<> count_unconfirmed_reconstructions();
  // Counts the unavailable ones. Returns one that its shard did not resolve, if any.
  Task<Result<std::optional<StripeId>>> resolve_incomplete_stripes();
  Task<Status> describe_destinations();

  const TaskEnvironment& environment_;
  const proto::GroupTask& task_;
  TaskControl& control_;
  TaskPlan plan_;
  JobQueue waiting_jobs_;
  std::list<Delegation> delegations_;
  size_t ended_job_count_ = 0;
  InterruptedRuns::Transfers stripe_transfers_;  // Until their pieces are stored. At first those of an interrupted run.
  bool follows_interrupted_run_ = false;
  bool is_interrupted_ = false;  // If it ends now.
  std::vector<IncompleteStripe> incomplete_stripes_;
  // Reconstructed for slots whose drives are reachable. They count once the shard confirms a reference to the stripe.
  std::map<StripeId, uint64_t> unconfirmed_bytes_;
  Status store_error_;
  proto::GroupTaskResult result_;
  Condition job_ended_;
  TaskScope transfers_;
};

}  // namespace dcfs::storage
