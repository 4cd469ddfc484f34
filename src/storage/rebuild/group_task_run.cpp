#include "storage/rebuild/group_task_run.h"

#include <algorithm>
#include <bit>

#include "cluster/routing/drive_call.h"
#include "common/count_guard.h"
#include "common/timeouts.h"
#include "storage/drives/map_queries.h"
#include "storage/pieces/stripe_resolver.h"

namespace dcfs::storage {
namespace {

// Ranges shrink toward the end of a task, so that its assistants finish together.
constexpr size_t kMinRemainingRangeCount = 16;

bool has_enough_sources(const FetchRequest& request) {
  std::set<uint32_t> indexes;
  for (const PieceSource& source : request.sources) indexes.insert(source.piece_index);
  for (const PieceSource& source : request.damaged_sources) indexes.insert(source.piece_index);
  return indexes.size() >= request.layout.data_count ||
         std::ranges::all_of(request.target_indexes, [&](uint32_t index) { return indexes.contains(index); });
}

// Returns the slots whose piece cannot be copied, because no source has it.
uint32_t get_lost_slots(const TaskPlan& plan, const StripeJob& job) {
  const auto get_slots = [&](HolderMask holders) {
    uint32_t slots = 0;
    for (; holders != 0; holders &= holders - 1) slots |= 1U << plan.holders[std::countr_zero(holders)].slot;
    return slots;
  };
  return get_slots(job.destinations) & ~get_slots(job.sources);
}

Task<Status> store_piece(const TaskEnvironment& environment, PieceWrite write, TrafficClass traffic_class) {
  if (environment.drives.find_readable_drive(write.drive).is_ok()) {
    co_return co_await environment.writer.write_rebuilt_piece(std::move(write), traffic_class);
  }
  const RepairWait wait(RepairStage::kDestination);
  proto::StoreRebuiltPiece::Request request;
  *request.mutable_piece() = serialize_piece_write(write);
  const auto reply = co_await call_drive<proto::StoreRebuiltPiece>(
      environment.cluster, write.drive, std::move(request), {write.piece.data}, {kBackgroundTimeout, traffic_class});
  co_return reply.get_status().add_context("storing on " + describe_drive(environment.cluster.get_map(), write.drive));
}

}  // namespace

GroupTaskRun::GroupTaskRun(const TaskEnvironment& environment, const proto::GroupTask& task, TaskControl& control)
    : environment_(environment), task_(task), control_(control) {
  if (auto transfers = environment_.interrupted_runs.take_transfers(task_.group_id())) {
    stripe_transfers_ = *std::move(transfers);
    follows_interrupted_run_ = is_interrupted_ = true;
  }
}

// After a single interruption, the next task often has another worker or goal, and the reads would only delay it. A
// store that is cancelled would be written twice.
GroupTaskRun::~GroupTaskRun() {
  environment_.scheduler.remove_queue(*this);
  transfers_.cancel();
  if (!follows_interrupted_run_)
    std::erase_if(stripe_transfers_, [](const auto& entry) { return !entry.second->has_started_store(); });
  if (is_interrupted_) environment_.interrupted_runs.add_run(task_.group_id(), std::move(stripe_transfers_));
}

Task<proto::GroupTaskResult> GroupTaskRun::run_task() {
  const RepairWait wait(RepairStage::kTask);
  result_.set_group_id(task_.group_id());
  result_.set_group_version(task_.group_version());
  result_.set_task_id(task_.task_id());
  if (const Status status = co_await run_phases(); !status.is_ok()) result_.set_failure(status.to_string());
  co_return result_;
}

Task<Status> GroupTaskRun::run_phases() {
  if (!co_await environment_.cluster.wait_for_epoch(task_.map_epoch(), get_time() + timeouts::kNoProgressTimeout)) {
    co_return make_error(ErrorCode::kTimeout, "the worker's map did not reach epoch {}", task_.map_epoch());
  }
  DCFS_CO_ASSIGN_OR_RETURN(plan_, co_await plan_task(environment_.inventories, task_));
  co_await remove_garbage_jobs(environment_.cluster, plan_);
  for (const Holder& holder : plan_.holders) {
    if (holder.summary.is_ok()) result_.add_inventoried_drive_ids(holder.drive);
  }
  remove_infeasible_jobs();
  DCFS_CO_RETURN_IF_ERROR(co_await transfer_stripes());
  DCFS_CO_ASSIGN_OR_RETURN(const std::optional<StripeId> undecided_stripe, co_await resolve_incomplete_stripes());
  co_await count_unconfirmed_reconstructions();
  DCFS_CO_RETURN_IF_ERROR(co_await describe_destinations());
  if (!undecided_stripe) co_return Status();
  result_.set_has_undecided_stripes(true);
  co_return make_error(ErrorCode::kUnavailable, "shard {} did not resolve the incomplete stripe {}",
                       get_owner_shard(*undecided_stripe), *undecided_stripe);
}

void GroupTaskRun::remove_infeasible_jobs() {
  std::erase_if(plan_.jobs, [&](const StripeJob& job) {
    if (has_enough_sources(make_fetch_request(task_, plan_, job))) return false;
    add_incomplete_stripe(job, {});
    return true;
  });
}

void GroupTaskRun::add_incomplete_stripe(const StripeJob& job, Status transient_error) {
  const uint32_t slot_mask = get_slot_mask(job.stripe, job.layout);
  for (const Holder& holder : plan_.holders) {
    if (transient_error.is_ok() && (slot_mask >> holder.slot & 1) != 0) transient_error = holder.summary.get_status();
  }
  incomplete_stripes_.push_back({job.stripe, std::move(transient_error)});
}

Task<Status> GroupTaskRun::transfer_stripes() {
  if (!plan_.jobs.empty()) environment_.scheduler.add_queue(*this);
  is_interrupted_ = true;
  queue_jobs();
  transfers_.spawn(preempt_fetches_when_suspended());
  while (ended_job_count_ < plan_.jobs.size() && store_error_.is_ok()) co_await job_ended_.wait();
  environment_.scheduler.remove_queue(*this);
  transfers_.cancel();
  delegations_.clear();
  is_interrupted_ = !store_error_.is_ok();
  co_return store_error_;
}

void GroupTaskRun::queue_jobs() {
  InterruptedRuns::Transfers candidates = std::exchange(stripe_transfers_, {});
  for (const StripeJob& job : plan_.jobs) {
    const FetchRequest request = make_request(job);
    if (auto candidate = candidates.extract(job.stripe); candidate && candidate.mapped()->can_serve(request)) {
      stripe_transfers_.insert(std::move(candidate));
      start_transfer(job);
    } else {
      waiting_jobs_.push_back(job, get_locality(request));
    }
  }
}

void GroupTaskRun::requeue_job(const StripeJob& job, Locality locality) {
  waiting_jobs_.push_front(job, locality);
  environment_.scheduler.notify_change();
}

FetchRequest GroupTaskRun::make_request(const StripeJob& job) const {
  FetchRequest request = make_fetch_request(task_, plan_, job);
  request.traffic_class = get_traffic_class();
  return request;
}

Task<> GroupTaskRun::preempt_fetches_when_suspended() {
  while (true) {
    co_await environment_.scheduler.wait_for_suspension();
    for (const auto& [stripe, transfer] : stripe_transfers_) transfer->preempt_reads();
    for (const Delegation& delegation : delegations_) {
      if (delegation.traffic_class != TrafficClass::kUrgentRebuild) delegation.result.set(std::nullopt);
    }
  }
}

TrafficClass GroupTaskRun::get_traffic_class() const { return control_.traffic_class; }

double GroupTaskRun::estimate_wait_seconds(LocalityRange localities) const {
  const FetchRequest request = make_request(*waiting_jobs_.find_next_job(localities));
  const std::vector<PieceSource> sources = select_sources(request, environment_.loads);
  double total_seconds = 0;
  for (const PieceSource& source : sources) total_seconds += environment_.loads.estimate_wait_seconds(source.drive);
  return total_seconds / static_cast<double>(std::max<size_t>(sources.size(), 1));
}

void GroupTaskRun::start_next_transfer(LocalityRange localities) {
  const StripeJob& job = *waiting_jobs_.find_next_job(localities);
  waiting_jobs_.remove_job(job);
  start_transfer(job);
}

void GroupTaskRun::start_transfer(const StripeJob& job) {
  control_.stripe_count = plan_.jobs.size();
  const TrafficClass traffic_class = get_traffic_class();
  // A copy reserves as much as decoding does, because it may turn into that.
  const uint64_t piece_count = std::max<uint64_t>(job.layout.data_count, std::popcount(job.destinations));
  auto reservation = std::make_unique<TransferScheduler::Reservation>(environment_.scheduler, traffic_class,
                                                                      piece_count * get_piece_charge(job.layout));
  std::unique_ptr<StripeTransfer>& transfer = stripe_transfers_[job.stripe];
  const bool is_resumed = transfer != nullptr;
  if (!is_resumed)
    transfer = std::make_unique<StripeTransfer>(environment_.cluster, environment_.loads, make_request(job));
  transfers_.spawn(transfer_stripe(job, is_resumed, std::move(reservation)), traffic_class);
}

Task<> GroupTaskRun::transfer_stripe(const StripeJob& job, bool is_resumed,
                                     std::unique_ptr<TransferScheduler::Reservation> reservation) {
  StripeTransfer& transfer = *stripe_transfers_.at(job.stripe);
  const TimePoint start_time = get_time();
  Result<std::vector<PieceRange>> pieces = co_await transfer.wait_for_pieces();
  if (const std::optional<Duration> read_time = transfer.get_median_read_time()) {
    reservation->record_fetch_time(*read_time);
    environment_.assistants.record_own_stripe(get_time() - start_time);
  }
  // A resumed fetch had the sources of an earlier task, so its failure says nothing about this one's.
  if (pieces.get_code() == ErrorCode::kInterrupted || (is_resumed && !pieces.is_ok())) {
    stripe_transfers_.erase(job.stripe);
    requeue_job(job, get_locality(make_request(job)));
    co_return;
  }
  if (pieces.is_ok()) {
    if (reservation) reservation->shrink_to(pieces->size() * get_piece_charge(job.layout));
    std::vector<Task<Status>> stores;
    HolderMask destinations = job.destinations;
    for (PieceRange& piece : *pieces) {
      const DriveId drive = plan_.holders[std::countr_zero(destinations)].drive;
      destinations &= destinations - 1;
      PieceWrite write{drive, task_.group_id(), task_.group_version(), job.stripe, job.layout, std::move(piece)};
      stores.push_back(transfer.start_store(store_piece(environment_, std::move(write), get_traffic_class())));
    }
    for (Status& status : co_await when_all(std::move(stores))) {
      if (!status.is_ok()) store_error_ = std::move(status);
    }
    if (store_error_.is_ok()) count_stored_pieces(job);
  } else {
    add_incomplete_stripe(job, pieces.get_code() == ErrorCode::kUnavailable ? pieces.get_status() : Status());
  }
  if (store_error_.is_ok()) stripe_transfers_.erase(job.stripe);
  control_.completed_stripe_count = ++ended_job_count_;
  job_ended_.notify_all();
}

void GroupTaskRun::delegate_next_range(LocalityRange localities, std::shared_ptr<Assistant> assistant) {
  control_.stripe_count = plan_.jobs.size();
  std::vector<const StripeJob*> jobs;
  const size_t max_job_count = divide_round_up(waiting_jobs_.get_size(), kMinRemainingRangeCount);
  StripeRange range;
  uint64_t size = 0;
  while (const StripeJob* job = waiting_jobs_.find_next_job(localities)) {
    FetchRequest request = make_request(*job);
    if (jobs.size() == max_job_count || (!jobs.empty() && size + get_range_charge(request) > assistant->range_size))
      break;
    size += get_range_charge(request);
    waiting_jobs_.remove_job(*job);
    jobs.push_back(job);
    range.push_back(std::move(request));
  }
  const TrafficClass traffic_class = range.front().traffic_class;
  Task<DecodedRange> call = assistant->decoder->decode_range(std::move(range));
  delegations_.emplace_front(std::move(assistant), traffic_class, std::move(jobs), size, std::move(call));
  transfers_.spawn(run_delegation(delegations_.begin()), traffic_class);
}

Task<> GroupTaskRun::run_delegation(std::list<Delegation>::iterator delegation) {
  AssistantPool& assistants = environment_.assistants;
  const TimePoint start_time = get_time();
  TaskScope scope;
  scope.spawn([&]() -> Task<> { delegation->result.set(co_await *delegation->call); });
  while (!delegation->result.is_ready() && get_time() < assistants.get_late_time(start_time))
    co_await run_with_deadline(delegation->result.wait(), assistants.get_late_time(start_time));
  if (!delegation->result.is_ready()) {
    const CountGuard late_guard(delegation->assistant->late_range_count);
    delegation->is_repeated = true;
    for (const StripeJob* job : delegation->jobs) requeue_job(*job, Locality::kThread);
    co_await delegation->result.wait();
  }
  std::optional<DecodedRange> decoded = co_await delegation->result.wait();
  scope.cancel();
  delegation->call.reset();
  if (decoded) {
    if (std::ranges::any_of(*decoded, &DecodedRange::value_type::has_value)) {
      assistants.record_range(*delegation->assistant, delegation->size, get_time() - start_time);
    } else {
      AssistantPool::pause_assistant(*delegation->assistant);
    }
    const CountGuard store_guard(delegation->assistant->storing_range_count);
    environment_.scheduler.notify_change();
    co_await store_decoded_range(*delegation, *std::move(decoded));
  } else if (!delegation->is_repeated) {
    for (const StripeJob* job : delegation->jobs) requeue_job(*job, get_locality(make_request(*job)));
  }
  delegations_.erase(delegation);
  environment_.scheduler.notify_change();
}

Task<> GroupTaskRun::store_decoded_range(const Delegation& delegation, DecodedRange decoded) {
  TaskScope stores;
  for (size_t index = 0; index < decoded.size(); ++index) {
    const StripeJob& job = *delegation.jobs[index];
    if (!decoded[index]) {
      if (!delegation.is_repeated) requeue_job(job, Locality::kThread);
    } else if (!delegation.is_repeated || waiting_jobs_.remove_job(job)) {
      stripe_transfers_[job.stripe] = std::make_unique<StripeTransfer>(make_request(job), *std::move(decoded[index]));
      stores.spawn(transfer_stripe(job, /*is_resumed=*/false, nullptr));
    } else if (const auto transfer = stripe_transfers_.find(job.stripe); transfer != stripe_transfers_.end()) {
      transfer->second->supply_pieces(*std::move(decoded[index]));
    }
  }
  co_await stores.join();
}

void GroupTaskRun::count_stored_pieces(const StripeJob& job) {
  const uint32_t lost_slots = get_lost_slots(plan_, job);
  const uint64_t copied_count = std::popcount(job.destinations) - std::popcount(lost_slots);
  result_.set_copied_bytes(result_.copied_bytes() + copied_count * job.layout.piece_size);
  if (lost_slots == 0) return;
  uint32_t source_slots = 0;
  for (const proto::GroupTask::Source& source : task_.sources()) source_slots |= 1U << source.slot();
  const uint64_t bytes = uint64_t{job.layout.piece_size} * std::popcount(lost_slots);
  if ((lost_slots & ~source_slots) == 0) {
    unconfirmed_bytes_[job.stripe] = bytes;
  } else {
    result_.set_reconstructed_bytes(result_.reconstructed_bytes() + bytes);
  }
}

// A reachable drive usually lacks a piece because the seal aborted its write, or because it has just been deleted.
Task<> GroupTaskRun::count_unconfirmed_reconstructions() {
  std::vector<StripeId> stripes;
  stripes.reserve(unconfirmed_bytes_.size());
  for (const auto& [stripe, bytes] : unconfirmed_bytes_) stripes.push_back(stripe);
  const std::vector<StripeState> stripe_states =
      co_await resolve_stripes(environment_.cluster, stripes, OpenRanges::kKeep);
  for (size_t index = 0; index < stripes.size(); ++index) {
    if (stripe_states[index] != proto::ResolveStripes::REFERENCED) continue;
    result_.set_reconstructed_bytes(result_.reconstructed_bytes() + unconfirmed_bytes_[stripes[index]]);
  }
}

// Most are aborted writes, or stripes that are being deleted. Closing their ranges rules out a later commit.
Task<Result<std::optional<StripeId>>> GroupTaskRun::resolve_incomplete_stripes() {
  std::vector<StripeId> stripes;
  stripes.reserve(incomplete_stripes_.size());
  for (const IncompleteStripe& incomplete : incomplete_stripes_) stripes.push_back(incomplete.stripe);
  const std::vector<StripeState> stripe_states =
      co_await resolve_stripes(environment_.cluster, stripes, OpenRanges::kClose);
  std::optional<StripeId> undecided_stripe;
  for (size_t index = 0; index < stripes.size(); ++index) {
    if (stripe_states[index] == proto::ResolveStripes::GARBAGE) continue;
    DCFS_CO_RETURN_IF_ERROR(incomplete_stripes_[index].transient_error);
    if (stripe_states[index] == proto::ResolveStripes::REFERENCED) {
      result_.set_unavailable_stripe_count(result_.unavailable_stripe_count() + 1);
    } else {
      undecided_stripe = stripes[index];
    }
  }
  co_return undecided_stripe;
}

Task<Status> GroupTaskRun::describe_destinations() {
  for (int index = 0; index < task_.destinations_size(); ++index) {
    const Holder& holder = plan_.holders[index];
    DCFS_CO_ASSIGN_OR_RETURN(const Inventory inventory,
                             co_await environment_.inventories.query_inventory(
                                 make_inventory_query(task_, holder, proto::InventorySlots::FINAL)));
    // After a restart the drive may be an older copy, without the pieces that were listed or stored.
    if (inventory.incarnation() != holder.summary->incarnation()) {
      co_return make_error(ErrorCode::kUnavailable, "{} has restarted",
                           describe_drive(environment_.cluster.get_map(), holder.drive));
    }
    *result_.add_usage() = inventory.usage();
    result_.add_destination_incarnations(inventory.incarnation());
  }
  co_return Status();
}

}  // namespace dcfs::storage
