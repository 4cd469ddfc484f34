#include "metadata/leader/background/compactor.h"

#include "cluster/recovery/generation.h"
#include "common/inode_number.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "metadata/leader/background/range_rewrite.h"
#include "metadata/leader/prefetch.h"

namespace dcfs::metadata {
namespace {

constexpr Duration kQueueScanInterval = 1s;
constexpr Duration kShapeCheckInterval = 5s;
constexpr Duration kBlockedGroupCheckInterval = 2s;
// Redundancy is at stake, so the delay after failed rewrites in blocked groups stops doubling early.
constexpr uint32_t kMaxBlockedGroupFailureCount = 3;
constexpr size_t kRecordsPerScan = 256;
// For the queue, obsolete shapes and blocked groups, each.
constexpr uint64_t kMaxRunningPassCount = 4;
constexpr uint64_t kFileBytesPerPinnedByte = 8;

// Runs a task for each selected record of a table, a few at a time and at most one for each id.
class RecordProcessor {
 public:
  RecordProcessor(const Leadership& leadership, Table table, std::function<Task<>(uint64_t id)> process)
      : leadership_(leadership), table_(table), process_(std::move(process)) {}

  // Returns once the tasks have started for the records with ids in [first_id, last_id] that `select` accepts.
  template <typename Record>
  Task<> scan(uint64_t first_id, uint64_t last_id, std::function<bool(const Record&)> select) {
    std::string begin_key = make_key(table_, first_id);
    const std::string end_key = make_key(table_, last_id) + '\0';
    for (size_t record_count = kRecordsPerScan; record_count == kRecordsPerScan;) {
      co_await prefetch_range(leadership_.get_state(), begin_key, end_key, kRecordsPerScan);
      record_count = 0;
      std::vector<uint64_t> ids;
      leadership_.get_state().scan(std::string(begin_key), end_key, [&](std::string_view key, std::string_view value) {
        const uint64_t id = get_key_id(key, 0);
        if (!running_ids_.contains(id) && select(parse_record<Record>(value))) ids.push_back(id);
        begin_key = std::string(key) + '\0';
        return ++record_count < kRecordsPerScan;
      });
      for (const uint64_t id : ids) {
        scope_.spawn(run_task(id, co_await slots_.acquire()));
        running_ids_.insert(id);
      }
      co_await yield_now();
    }
  }
  Task<> join() { return scope_.join(); }

 private:
  Task<> run_task(uint64_t id, [[maybe_unused]] Semaphore::Permit slot) {
    co_await process_(id);
    running_ids_.erase(id);
  }

  const Leadership& leadership_;
  Table table_;
  std::function<Task<>(uint64_t)> process_;
  std::set<uint64_t> running_ids_;
  Semaphore slots_{kMaxRunningPassCount};
  TaskScope scope_;
};

std::optional<proto::CompactionRecord> read_compaction(const Leadership& leadership, InodeId inode_id) {
  return read_record<proto::CompactionRecord>(leadership.get_state(), make_key(Table::kCompactions, inode_id));
}

// If a proposal fails, the file stays queued.
Task<> run_pass(RewriteContext& context, InodeId inode_id) {
  Leadership& leadership = context.leadership;
  proto::ShardCommand command;
  command.set_begin_compaction_pass_inode_id(inode_id);
  if (!(co_await leadership.propose(command)).is_ok()) co_return;
  const auto record = read_compaction(leadership, inode_id);
  if (!record) co_return;
  const Status status = co_await compact_range(context, inode_id, Range::from_proto(record->pass_range()));
  if (!status.is_ok())
    DCFS_LOG_INFO("cannot compact inode {} now: {}", to_inode_number(inode_id), convert_inode_ids(status).to_string());
  command.mutable_end_compaction_pass()->set_inode_id(inode_id);
  command.mutable_end_compaction_pass()->set_has_failed(!status.is_ok());
  std::ignore = co_await leadership.propose(std::move(command));
}

Task<> drain_compaction_queue(RewriteContext& context) {
  Leadership& leadership = context.leadership;
  RecordProcessor passes(leadership, Table::kCompactions, [&](InodeId id) { return run_pass(context, id); });
  while (true) {
    co_await sleep_for(kQueueScanInterval);
    if (is_garbage_collection_off(leadership.cluster.get_map())) continue;
    const Duration quiet_period = std::exchange(leadership.is_compaction_expedited, false)
                                      ? 0s
                                      : leadership.cluster.get_map().get_settings().compaction_quiet_period;
    co_await passes.scan<proto::CompactionRecord>(0, std::numeric_limits<InodeId>::max(), [&](const auto& record) {
      return is_pass_due(record, Executor::get_current().get_wall_time(), quiet_period);
    });
  }
}

// Widening only saves space, so it must not fill the cluster with stripes that a backup pins.
bool should_postpone_widening(const Leadership& leadership) {
  const proto::ShardRecord shard = read_shard_record(leadership.get_state());
  return shard.pinned_raw_bytes() > shard.file_bytes() / kFileBytesPerPinnedByte;
}

// Rewrites the live stripes in [first_id, last_id] that `select` still accepts at their turn. Returns the first
// failure.
Task<Status> rewrite_stripes(RewriteContext& context, StripeId first_id, StripeId last_id,
                             std::function<bool(const proto::Stripe&)> select) {
  const Leadership& leadership = context.leadership;
  Status first_failure;
  const auto is_selected = [&](const proto::StripeRecord& record) {
    return record.live_bytes() > 0 && select(record.stripe());
  };
  RecordProcessor rewrites(leadership, Table::kStripes, [&](StripeId id) -> Task<> {
    const auto record = read_record<proto::StripeRecord>(leadership.get_state(), make_key(Table::kStripes, id));
    if (!record || !is_selected(*record)) co_return;
    Status status = co_await compact_range(context, record->inode_id(), Range::from_proto(record->file_range()));
    if (first_failure.is_ok()) first_failure = std::move(status);
  });
  co_await rewrites.scan<proto::StripeRecord>(first_id, last_id, is_selected);
  co_await rewrites.join();
  co_return first_failure;
}

// Stripe ids grow with time, so the stripes from one outage are close together.
Task<Status> restripe_shape(RewriteContext& context, const proto::StripeShapeRecord& shape, bool is_widening) {
  co_return co_await rewrite_stripes(context, shape.first_stripe_id(), shape.last_stripe_id(),
                                     [&](const proto::Stripe& stripe) {
                                       return stripe.layout().group_width() == shape.group_width() &&
                                              stripe.layout().parity_count() == shape.parity_count() &&
                                              !(is_widening && should_postpone_widening(context.leadership));
                                     });
}

Task<Status> restripe_obsolete_shapes(RewriteContext& context, TargetLayout target) {
  const Leadership& leadership = context.leadership;
  const proto::ShardRecord shard = read_shard_record(leadership.get_state());
  Status first_failure;
  for (const proto::StripeShapeRecord& shape : shard.stripe_shapes()) {
    if (!target.is_obsolete(shape.group_width(), shape.parity_count())) continue;
    const bool is_widening = !target.is_invalid(shape.group_width(), shape.parity_count());
    if (is_widening && should_postpone_widening(leadership)) continue;
    DCFS_LOG_INFO("shard {} restripes {} stripes from width {} to width {}", leadership.shard_id, shape.stripe_count(),
                  shape.group_width(), target.full_layout.group_width);
    Status status = co_await restripe_shape(context, shape, is_widening);
    if (first_failure.is_ok()) first_failure = std::move(status);
  }
  co_return first_failure;
}

Task<> maintain_stripe_shapes(RewriteContext& context) {
  const Leadership& leadership = context.leadership;
  std::optional<TargetLayout> previous_target;
  uint32_t failure_count = 0;
  StripeId previous_protected_id = 0;
  TimePoint retry_time;
  while (true) {
    co_await sleep_for(kShapeCheckInterval);
    const std::optional<TargetLayout> target = choose_target_layout(leadership.cluster.get_map());
    // A target counts once it has lasted for an interval, in which the manager creates groups for it.
    if (std::exchange(previous_target, target) != target || !target ||
        is_garbage_collection_off(leadership.cluster.get_map())) {
      failure_count = 0;
      continue;
    }
    // The next backup, or the release of this one, frees the space that its pins took.
    const StripeId protected_id = read_shard_record(leadership.get_state()).last_protected_stripe_id();
    if (std::exchange(previous_protected_id, protected_id) != protected_id) failure_count = 0;
    if (failure_count > 0 && get_time() < retry_time) continue;
    const Status status = co_await restripe_obsolete_shapes(context, *target);
    if (!status.is_ok()) DCFS_LOG_WARNING("shard {} cannot restripe now: {}", leadership.shard_id, status.to_string());
    failure_count = status.is_ok() ? 0 : failure_count + 1;
    retry_time = get_time() + get_retry_delay(failure_count);
  }
}

// No rebuild can restore these stripes, for lack of failure domains or of space in them.
Task<> restripe_blocked_groups(RewriteContext& context) {
  Leadership& leadership = context.leadership;
  for (uint32_t failure_count = 0;;) {
    co_await sleep_for(failure_count == 0 ? kBlockedGroupCheckInterval : get_retry_delay(failure_count));
    if (context.blocked_groups.empty()) {
      failure_count = 0;
      continue;
    }
    const Status status = co_await rewrite_stripes(
        context, 0, std::numeric_limits<StripeId>::max(),
        [&](const proto::Stripe& stripe) { return context.find_blocked_group(stripe) != nullptr; });
    if (!status.is_ok())
      DCFS_LOG_WARNING("shard {} cannot restripe groups that no rebuild can restore: {}", leadership.shard_id,
                       status.to_string());
    failure_count = status.is_ok() ? 0 : std::min(failure_count + 1, kMaxBlockedGroupFailureCount);
  }
}

// It runs beside the rewrites, so that those that have not started follow a server's return or a further loss.
Task<> watch_blocked_groups(RewriteContext& context) {
  while (true) {
    co_await sleep_for(kBlockedGroupCheckInterval);
    const auto response = co_await context.leadership.cluster.call_leader<proto::ListBlockedGroups>(
        kManagerRaftGroup, {}, timeouts::kCallTimeout);
    context.blocked_groups.clear();
    if (!response.is_ok()) continue;
    for (const proto::ListBlockedGroups::Group& group : response->groups())
      context.blocked_groups[group.group_id()] = group;
  }
}

Task<> run_compaction(Leadership& leadership) {
  RewriteContext context{.leadership = leadership};
  TaskScope scope;
  for (const auto run :
       {drain_compaction_queue, maintain_stripe_shapes, watch_blocked_groups, restripe_blocked_groups}) {
    scope.spawn(run(context));
  }
  co_await scope.join();
}

}  // namespace

void start_compaction(Leadership& leadership) { leadership.scope.spawn(run_compaction(leadership)); }

bool expedite_compaction(Leadership& leadership) {
  if (is_garbage_collection_off(leadership.cluster.get_map())) return false;
  bool has_pending_file = false;
  size_t record_count = 0;
  leadership.get_state().scan(make_key(Table::kCompactions, InodeId{0}),
                              make_key(Table::kCompactions, std::numeric_limits<InodeId>::max()),
                              [&](std::string_view /*key*/, std::string_view value) {
                                has_pending_file = parse_record<proto::CompactionRecord>(value).failure_count() == 0;
                                return !has_pending_file && ++record_count < kRecordsPerScan;
                              });
  leadership.is_compaction_expedited |= has_pending_file;
  return has_pending_file;
}

}  // namespace dcfs::metadata
