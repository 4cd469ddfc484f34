#include <sys/stat.h>

#include <deque>

#include "cluster/recovery/generation.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "metadata/leader/handlers/coordinator.h"
#include "metadata/leader/trash/trash.h"
#include "proto/manager.pb.h"

namespace dcfs::metadata {
namespace {

using proto::PurgeDirectory;
using proto::TrashRecord;

constexpr Duration kExpiryCheckInterval = 1s;
constexpr size_t kMaxConcurrentStepCount = 16;
// A step that needs a silent shard runs until its timeout.
constexpr size_t kMaxConcurrentRetryCount = kMaxConcurrentStepCount / 2;
// After each page, all purges pause for this multiple of its duration. See journal/trash.md.
constexpr int kPauseFactor = 2;
constexpr Duration kMaxPause = 20ms;

// Runs the purges one page at a time. The volumes take turns, and so do the entries of a volume, so that large entries
// do not delay small ones.
class TrashPurger {
 public:
  explicit TrashPurger(Leadership& leadership) : leadership_(leadership), trash_(leadership.volumes.trash) {}

  Task<> run() {
    for (TimePoint next_scan_time = get_time();;) {
      while (trash_.get_entries().empty()) co_await trash_.changed.wait();
      for (const std::string& name : std::exchange(trash_.changed_names, {})) queue_if_due(name);
      if (get_time() >= next_scan_time) {
        for (const auto& [name, entry] : trash_.get_entries()) queue_if_due(name);
        next_scan_time = get_time() + kExpiryCheckInterval;
      }
      start_steps();
      co_await trash_.changed.wait_until(next_scan_time);
    }
  }

 private:
  // A directory on the path of the walk.
  struct Frame {
    InodeId directory_id = 0;
    std::string name;
    PurgeDirectory::Response page;
  };

  struct Purge {
    std::string name;
    TrashRecord record;       // As of the start of the walk.
    std::vector<Frame> path;  // Empty before the start, and after the end.
    bool is_blocked = false;  // The entry's user may not delete all of it.
    Semaphore::Permit retry_permit;
  };

  // Nothing expires until fsck has checked a recovery, which may have rolled back the volumes' settings too.
  bool is_due(const std::string& name) const {
    const TrashRecord::State state = trash_.get_entries().at(name).stored.trash().state();
    return state == TrashRecord::PURGING || (state == TrashRecord::RETAINED && trash_.has_expired(name) &&
                                             !has_unchecked_recovery(leadership_.cluster.get_map()));
  }

  void queue_if_due(const std::string& name) {
    if (is_due(name) && active_names_.insert(name).second) queues_[trash_.get_volume_id(name)].push_front({name});
  }

  void start_steps() {
    for (; running_step_count_ < kMaxConcurrentStepCount && !queues_.empty(); ++running_step_count_) {
      auto queue = queues_.upper_bound(last_volume_id_);
      if (queue == queues_.end()) queue = queues_.begin();
      last_volume_id_ = queue->first;
      Purge purge = std::move(queue->second.front());
      queue->second.pop_front();
      if (queue->second.empty()) queues_.erase(queue);
      steps_.spawn(run_step(std::move(purge)));
    }
  }

  // After a failure, the purge starts again from the top of the tree.
  Task<> run_step(Purge purge) {
    const Status status = co_await advance_purge(purge);
    purge.retry_permit = {};
    --running_step_count_;
    trash_.changed.notify_all();
    if (!status.is_ok() && trash_.get_entries().contains(purge.name)) {
      DCFS_LOG_INFO("the purge of trash entry {} will be repeated: {}", purge.name, status.get_message());
      co_await sleep_for(kExpiryCheckInterval);
      purge = {.name = purge.name, .retry_permit = co_await retry_permits_.acquire()};
      trash_.changed.notify_all();
    } else if (!status.is_ok() || purge.path.empty()) {
      active_names_.erase(purge.name);
      if (trash_.get_entries().contains(purge.name)) trash_.changed_names.insert(purge.name);
      co_return;
    }
    const VolumeId volume_id = trash_.get_volume_id(purge.name);
    queues_[volume_id].push_back(std::move(purge));
  }

  Task<Status> advance_purge(Purge& purge) {
    std::vector<Frame>& path = purge.path;
    if (path.empty()) DCFS_CO_RETURN_IF_ERROR(co_await start_purge(purge));
    if (path.empty()) co_return Status();
    DCFS_CO_ASSIGN_OR_RETURN(path.back().page, co_await purge_next_page(path, purge.record.user()));
    purge.is_blocked |= path.back().page.is_blocked();
    while (!path.empty() && path.back().page.is_finished()) path.pop_back();
    if (path.empty()) {
      if (purge.is_blocked) co_return co_await mark_blocked(purge.name, purge.record);
      // Waits until this shard has applied the transaction that removes the entry.
      co_return (co_await inspect_inode(leadership_, kTrashInode, purge.name)).get_status();
    }
    if (auto& subdirectories = *path.back().page.mutable_subdirectories(); !subdirectories.empty()) {
      Frame child{subdirectories.rbegin()->inode_id(), subdirectories.rbegin()->name()};
      subdirectories.RemoveLast();
      path.push_back(std::move(child));
    }
    co_return Status();
  }

  // A shard that awaits its repair refuses to remove a file. The purge would keep the entry's lock until its timeout,
  // and the repair needs that lock.
  Task<Status> check_shard_repaired(std::string name) {
    const auto entry = trash_.get_entries().find(name);
    if (entry == trash_.get_entries().end() || S_ISDIR(entry->second.stored.file_type()) ||
        !has_unchecked_recovery(leadership_.cluster.get_map())) {
      co_return Status();
    }
    const ShardId shard_id = get_owner_shard(entry->second.stored.inode_id());
    DCFS_CO_ASSIGN_OR_RETURN(const auto statistics, co_await call_shard_leader<proto::GetShardStatistics>(
                                                        leadership_.cluster, shard_id, {}, timeouts::kCallTimeout));
    co_return statistics.awaits_repair() ? Status(ErrorCode::kUnavailable, describe_unfinished_recovery(shard_id))
                                         : Status();
  }

  // If the entry is still due, deletes its file or puts its directory on `purge.path`.
  Task<Status> start_purge(Purge& purge) {
    DCFS_CO_RETURN_IF_ERROR(co_await check_shard_repaired(purge.name));
    const KeyedMutex::Guard guard = co_await lock_name(leadership_, kTrashInode, purge.name);
    if (!trash_.get_entries().contains(purge.name) || !is_due(purge.name)) co_return Status();
    proto::EntryRecord entry = trash_.get_entries().at(purge.name).stored;
    // A root shard that awaits its repair refuses this, even if the state is unchanged.
    entry.mutable_trash()->set_state(TrashRecord::PURGING);
    DCFS_CO_RETURN_IF_ERROR(co_await store_trash_entry(leadership_, purge.name, entry));
    if (S_ISDIR(entry.file_type())) {
      purge.record = entry.trash();
      purge.path.push_back({entry.inode_id(), purge.name});
      co_return Status();
    }
    NamespacePlan plan;
    plan.add_set_entry(kTrashInode, purge.name, entry.inode_id(), std::nullopt);
    plan.add_change_links(entry.inode_id(), -1);
    co_return (co_await execute_plan(leadership_, proto::RequestHeader(), std::move(plan))).get_status();
  }

  Task<Result<PurgeDirectory::Response>> purge_next_page(const std::vector<Frame>& path, const proto::TrashUser& user) {
    PurgeDirectory::Request request;
    for (const Frame& frame : path) request.add_directory_ids(frame.directory_id);
    request.set_entry_name(path.front().name);
    request.set_name(path.back().name);
    request.set_after_name(path.back().page.last_name());
    *request.mutable_user() = user;
    const TimePoint start_time = get_time();
    auto response = co_await call_shard_leader<PurgeDirectory>(
        leadership_.cluster, get_owner_shard(path.back().directory_id), std::move(request), timeouts::kLongCallTimeout);
    const Duration pause = std::min(kPauseFactor * (get_time() - start_time), kMaxPause);
    pause_end_time_ = std::max(pause_end_time_, get_time()) + pause;
    co_await sleep_until(pause_end_time_);
    co_return response;
  }

  Task<Status> mark_blocked(const std::string& name, const TrashRecord& purged) {
    DCFS_CO_RETURN_IF_ERROR(co_await edit_trash_record(leadership_, name, [&](TrashRecord& record) {
      // Root may have taken over the entry meanwhile, or a recovery may have stopped the purge.
      if (record.state() == TrashRecord::PURGING && record.user().user_id() == purged.user().user_id()) {
        record.set_state(TrashRecord::BLOCKED);
      }
    }));
    proto::RecordEvents::Request request;
    request.add_descriptions(fmt::format("the trash keeps the files of {:?} that user {} may not delete", purged.path(),
                                         purged.user().user_id()));
    co_return (co_await leadership_.cluster.call_leader<proto::RecordEvents>(kManagerRaftGroup, std::move(request),
                                                                             timeouts::kCallTimeout))
        .get_status();
  }

  Leadership& leadership_;
  TrashTable& trash_;
  Semaphore retry_permits_{kMaxConcurrentRetryCount};
  std::set<std::string> active_names_;  // Their purges are queued, running or waiting for a retry.
  std::map<VolumeId, std::deque<Purge>> queues_;
  VolumeId last_volume_id_ = 0;
  size_t running_step_count_ = 0;
  TimePoint pause_end_time_;
  TaskScope steps_;
};

}  // namespace

Task<> purge_trash(Leadership& leadership) {
  TrashPurger purger(leadership);
  co_await purger.run();
}

}  // namespace dcfs::metadata
