#include "storage/rebuild/task_plan.h"

#include <algorithm>
#include <bit>
#include <set>

#include "cluster/recovery/witness_set.h"
#include "storage/pieces/stripe_resolver.h"

namespace dcfs::storage {
namespace {

// How long a task waits for further inventories once it has the required ones.
constexpr Duration kStragglerTimeout = 3s;

// A set of stripes, by its slot mask and its digest.
using ClassKey = std::pair<uint32_t, uint64_t>;
struct StripeHolders {
  HolderMask intact = 0;
  HolderMask damaged = 0;
};
using StripeUnion = std::map<std::pair<StripeId, StripeLayout>, StripeHolders>;

HolderMask get_holder_bit(size_t index) { return HolderMask{1} << index; }

}  // namespace

std::vector<Holder> list_holders(const proto::GroupTask& task) {
  std::vector<Holder> holders;
  for (const auto& destination : task.destinations()) holders.push_back({destination.slot(), destination.drive_id()});
  for (const auto& source : task.sources()) {
    auto holder = std::ranges::find_if(
        holders, [&](const Holder& other) { return other.slot == source.slot() && other.drive == source.drive_id(); });
    if (holder == holders.end()) holder = holders.insert(holders.end(), {source.slot(), source.drive_id()});
    holder->is_reconciled = source.is_reconciled();
    holder->is_spare = source.is_spare();
    holder->is_slow = source.is_slow();
  }
  return holders;
}

namespace {

class TaskPlanner {
 public:
  TaskPlanner(InventoryClient& inventories, const proto::GroupTask& task)
      : inventories_(inventories),
        task_(task),
        destination_count_(task.destinations_size()),
        holders_(list_holders(task)) {}

  Task<Result<TaskPlan>> build_plan() {
    DCFS_CO_RETURN_IF_ERROR(co_await seal_holders());
    index_classes();
    listed_holders_ = select_holders_to_list();
    std::vector<Task<Status>> listings;
    for (size_t index = 0; index < holders_.size(); ++index) {
      if ((listed_holders_ & get_holder_bit(index)) != 0) listings.push_back(list_pieces(index));
    }
    for (const Status& status : co_await when_all(std::move(listings))) DCFS_CO_RETURN_IF_ERROR(status);
    std::vector<StripeJob> jobs = list_jobs();
    co_return TaskPlan{std::move(holders_), std::move(jobs)};
  }

 private:
  Task<Status> seal_holders() {
    Condition answered;
    TaskScope queries;
    for (Holder& holder : holders_) {
      holder.summary = make_error(ErrorCode::kTimeout, "{} sent no inventory in time",
                                  describe_drive(inventories_.get_map(), holder.drive));
      queries.spawn([&]() -> Task<> {
        holder.summary =
            co_await inventories_.query_inventory(make_inventory_query(task_, holder, proto::InventorySlots::DIGESTS));
        answered.notify_all();
      });
    }
    while (queries.get_task_count() > 0 && !check_summaries().is_ok()) co_await answered.wait();
    const TimePoint deadline = get_time() + kStragglerTimeout;
    while (queries.get_task_count() > 0 && co_await answered.wait_until(deadline)) {
    }
    co_return check_summaries();
  }

  Status check_summaries() const {
    std::set<uint32_t> reconciled_slots;
    Status last_error;
    for (size_t index = 0; index < holders_.size(); ++index) {
      const Holder& holder = holders_[index];
      if (index < destination_count_) DCFS_RETURN_IF_ERROR(holder.summary);
      if (!holder.summary.is_ok()) {
        last_error = holder.summary.get_status();
      } else if (holder.is_reconciled) {
        reconciled_slots.insert(holder.slot);
      }
    }
    if (reconciled_slots.size() >= task_.required_inventory_count()) return {};
    return make_error(ErrorCode::kUnavailable, "{} reconciled members sent an inventory and {} are required: {}",
                      reconciled_slots.size(), task_.required_inventory_count(), last_error.to_string());
  }

  // Groups the holders by equal sets of stripes, leaving out stripes that have no piece in a destination's slot.
  void index_classes() {
    for (size_t index = 0; index < holders_.size(); ++index) {
      if (!holders_[index].summary.is_ok()) continue;
      const Inventory& summary = *holders_[index].summary;
      for (int position = 0; position < summary.digests_size(); ++position) {
        const uint32_t slot_mask = summary.usage().classes(position).slot_mask();
        if (select_destinations(slot_mask) != 0)
          classes_[{slot_mask, summary.digests(position)}] |= get_holder_bit(index);
      }
    }
  }

  HolderMask select_destinations(uint32_t slot_mask) const {
    HolderMask destinations = 0;
    for (size_t index = 0; index < destination_count_; ++index) {
      if ((slot_mask >> holders_[index].slot & 1) != 0) destinations |= get_holder_bit(index);
    }
    return destinations;
  }

  // Returns none if the digests show the destinations to be complete. Otherwise one holder stands for all that have
  // the same set. A destination never relies on another's list: a wrong guess about a source costs a read, but one
  // about a destination would lose a piece.
  HolderMask select_holders_to_list() const {
    bool is_complete = std::ranges::all_of(
        classes_, [&](const auto& entry) { return (select_destinations(entry.first.first) & ~entry.second) == 0; });
    HolderMask selection = 0;
    for (size_t index = 0; index < destination_count_; ++index) {
      const proto::SlotUsage& usage = holders_[index].summary->usage();
      if (usage.damaged_piece_count() > 0) is_complete = false;
      if (!usage.classes().empty()) selection |= get_holder_bit(index);
    }
    if (is_complete) return 0;
    for (const auto& [key, holders] : classes_) {
      if ((holders & selection) == 0) selection |= get_holder_bit(std::countr_zero(holders));
    }
    return selection;
  }

  Task<Status> list_pieces(size_t index) {
    std::map<uint32_t, HolderMask> peers_by_slot_mask;
    for (const auto& [key, holders] : classes_) {
      if ((holders & get_holder_bit(index)) != 0) peers_by_slot_mask[key.first] = holders & ~listed_holders_;
    }
    const Holder& holder = holders_[index];
    InventoryQuery query = make_inventory_query(task_, holder, proto::InventorySlots::PIECES);
    while (true) {
      DCFS_CO_ASSIGN_OR_RETURN(const Inventory page, co_await inventories_.query_inventory(query));
      if (page.incarnation() != holder.summary->incarnation()) {
        co_return make_error(ErrorCode::kUnavailable, "{} has restarted",
                             describe_drive(inventories_.get_map(), holder.drive));
      }
      for (const auto& piece : page.pieces()) {
        DCFS_CO_ASSIGN_OR_RETURN(const StripeLayout layout, parse_layout(piece.layout()));
        StripeHolders& holders = stripes_[{piece.stripe_id(), layout}];
        holders.intact |= peers_by_slot_mask[get_slot_mask(piece.stripe_id(), layout)];
        (piece.is_damaged() ? holders.damaged : holders.intact) |= get_holder_bit(index);
        query.set_first_stripe_id(piece.stripe_id() + 1);
      }
      if (!page.has_more_pieces()) co_return Status();
    }
  }

  std::vector<StripeJob> list_jobs() const {
    std::vector<StripeJob> jobs;
    for (const auto& [key, holders] : stripes_) {
      const HolderMask sources = holders.intact;
      const auto& [stripe, layout] = key;
      const StripeJob job{stripe, layout, sources, select_destinations(get_slot_mask(stripe, layout)) & ~sources,
                          holders.damaged};
      // A faulty client can reuse a stripe id with another layout in slots that the stripe leaves free. The layout
      // with more holders is rebuilt, so that the two never compete for one key.
      if (jobs.empty() || jobs.back().stripe != stripe) {
        jobs.push_back(job);
      } else if (std::popcount(sources) > std::popcount(jobs.back().sources)) {
        jobs.back() = job;
      }
    }
    std::erase_if(jobs, [](const StripeJob& job) { return job.destinations == 0; });
    return jobs;
  }

  InventoryClient& inventories_;
  const proto::GroupTask& task_;
  const size_t destination_count_;
  std::vector<Holder> holders_;
  std::map<ClassKey, HolderMask> classes_;
  HolderMask listed_holders_ = 0;
  StripeUnion stripes_;
};

}  // namespace

Task<Result<TaskPlan>> plan_task(InventoryClient& inventories, const proto::GroupTask& task) {
  TaskPlanner planner(inventories, task);
  co_return co_await planner.build_plan();
}

Task<> remove_garbage_jobs(ClusterClient& cluster, TaskPlan& plan) {
  std::vector<StripeId> stripes;
  OpenRanges open_ranges = OpenRanges::kKeep;
  // A deleted stripe keeps all of its pieces while deletions are suspended.
  const bool may_be_whole = !has_deletion_quorum_up(cluster.get_map());
  for (const StripeJob& job : plan.jobs) {
    uint32_t slots_without_piece = 0;
    for (size_t index = 0; index < plan.holders.size(); ++index) {
      const Holder& holder = plan.holders[index];
      if (holder.is_reconciled && holder.summary.is_ok() && (job.sources & get_holder_bit(index)) == 0) {
        slots_without_piece |= 1U << holder.slot;
      }
    }
    const int missing_count = std::popcount(slots_without_piece & get_slot_mask(job.stripe, job.layout));
    if (missing_count > 0 || may_be_whole) stripes.push_back(job.stripe);
    // Closing makes a client write its uncommitted stripes again, so one aborted piece does not justify it.
    if (missing_count >= job.layout.parity_count) open_ranges = OpenRanges::kClose;
  }
  const std::vector<StripeState> stripe_states = co_await resolve_stripes(cluster, stripes, open_ranges);
  std::set<StripeId> garbage;
  for (size_t index = 0; index < stripes.size(); ++index) {
    if (stripe_states[index] == proto::ResolveStripes::GARBAGE) garbage.insert(stripes[index]);
  }
  std::erase_if(plan.jobs, [&](const StripeJob& job) { return garbage.contains(job.stripe); });
}

InventoryQuery make_inventory_query(const proto::GroupTask& task, const Holder& holder,
                                    proto::InventorySlots::Kind kind) {
  InventoryQuery query;
  query.set_drive_id(holder.drive);
  query.set_group_id(task.group_id());
  query.set_slot(holder.slot);
  query.set_group_version(task.group_version());
  query.set_kind(kind);
  return query;
}

FetchRequest make_fetch_request(const proto::GroupTask& task, const TaskPlan& plan, const StripeJob& job) {
  FetchRequest request{
      task.group_id(), job.stripe, job.layout, {}, {}, static_cast<TrafficClass>(task.traffic_class())};
  for (size_t index = 0; index < plan.holders.size(); ++index) {
    const Holder& holder = plan.holders[index];
    const uint32_t piece_index = job.layout.get_piece_index(job.stripe, holder.slot);
    if ((job.sources & get_holder_bit(index)) != 0)
      request.sources.push_back({holder.drive, piece_index, holder.is_spare, holder.is_slow});
    if ((job.damaged_sources & get_holder_bit(index)) != 0)
      request.damaged_sources.push_back({holder.drive, piece_index, holder.is_spare, holder.is_slow});
    if ((job.destinations & get_holder_bit(index)) != 0) request.target_indexes.push_back(piece_index);
  }
  return request;
}

}  // namespace dcfs::storage
