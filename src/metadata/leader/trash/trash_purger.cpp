#include <sys/stat.h>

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
constexpr Duration kMinScanInterval = 10ms;
// So that a large entry does not delay the small ones.
constexpr size_t kMaxConcurrentPurgeCount = 16;
// After each page, all purges pause for this multiple of its duration. See journal/trash.md.
constexpr int kPauseFactor = 2;
constexpr Duration kMaxPause = 20ms;

class TrashPurger {
 public:
  explicit TrashPurger(Leadership& leadership) : leadership_(leadership), volumes_(leadership.volumes) {}

  Task<> run() {
    while (true) {
      while (volumes_.trash_entries.empty()) co_await volumes_.trash_changed.wait();
      co_await sleep_for(kMinScanInterval);
      for (const auto& [name, entry] : volumes_.trash_entries) {
        if (running_names_.size() == kMaxConcurrentPurgeCount) break;
        if (is_due(name, entry.trash()) && running_names_.insert(name).second) purges_.spawn(run_purge(name));
      }
      co_await volumes_.trash_changed.wait_until(get_time() + kExpiryCheckInterval);
    }
  }

 private:
  // A directory on the path of the walk.
  struct Frame {
    InodeId directory_id = 0;
    std::string name;
    PurgeDirectory::Response page;
  };

  bool is_due(const std::string& name, const TrashRecord& record) const {
    return record.state() == TrashRecord::PURGING ||
           (record.state() == TrashRecord::RETAINED &&
            volumes_.get_trash_expiry_time_ns(name) <= Executor::get_current().get_wall_time());
  }

  // After a failure, a later scan starts again from the top of the tree.
  Task<> run_purge(std::string name) {
    if (const Status status = co_await purge_entry(name); !status.is_ok()) {
      DCFS_LOG_INFO("the purge of trash entry {} will be repeated: {}", name, status.get_message());
      co_await sleep_for(kExpiryCheckInterval);
    }
    running_names_.erase(name);
    volumes_.trash_changed.notify_all();
  }

  Task<Status> purge_entry(const std::string& name) {
    DCFS_CO_RETURN_IF_ERROR(co_await edit_trash_record(leadership_, name, [&](TrashRecord& record) {
      if (is_due(name, record)) record.set_state(TrashRecord::PURGING);
    }));
    const proto::EntryRecord entry = read_entry(leadership_.get_state(), kTrashInode, name);
    if (entry.trash().state() != TrashRecord::PURGING) co_return Status();
    if (!S_ISDIR(entry.file_type())) {
      NamespacePlan plan;
      plan.add_set_entry(kTrashInode, name, entry.inode_id(), std::nullopt);
      plan.add_change_links(entry.inode_id(), -1);
      co_return (co_await execute_plan(leadership_, proto::RequestHeader(), std::move(plan))).get_status();
    }
    DCFS_CO_ASSIGN_OR_RETURN(const bool is_blocked, co_await purge_tree(name, entry));
    if (is_blocked) co_return co_await mark_blocked(name, entry.trash());
    // Waits until this shard has applied the transaction that removes the entry.
    co_return (co_await inspect_inode(leadership_, kTrashInode, name)).get_status();
  }

  // Returns true if the entry's user may not delete all of it.
  Task<Result<bool>> purge_tree(const std::string& name, const proto::EntryRecord& entry) {
    bool is_blocked = false;
    for (std::vector<Frame> path{{entry.inode_id(), name}}; !path.empty();) {
      PurgeDirectory::Response& page = path.back().page;
      if (page.is_finished()) {
        path.pop_back();
      } else if (page.subdirectories().empty()) {
        DCFS_CO_ASSIGN_OR_RETURN(page, co_await purge_next_page(path, entry.trash().user()));
        is_blocked |= page.is_blocked();
      } else {
        const PurgeDirectory::Subdirectory child = *page.subdirectories().rbegin();
        page.mutable_subdirectories()->RemoveLast();
        path.push_back({child.inode_id(), child.name()});
      }
    }
    co_return is_blocked;
  }

  Task<Result<PurgeDirectory::Response>> purge_next_page(const std::vector<Frame>& path, const proto::TrashUser& user) {
    PurgeDirectory::Request request;
    for (const Frame& frame : path) request.add_directory_ids(frame.directory_id);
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
      // Root may have taken over the entry meanwhile.
      if (record.user().user_id() == purged.user().user_id()) record.set_state(TrashRecord::BLOCKED);
    }));
    proto::RecordEvents::Request request;
    request.add_descriptions(fmt::format("the trash keeps the files of {:?} that user {} may not delete", purged.path(),
                                         purged.user().user_id()));
    co_return (co_await leadership_.cluster.call_leader<proto::RecordEvents>(kManagerRaftGroup, std::move(request),
                                                                             timeouts::kCallTimeout))
        .get_status();
  }

  Leadership& leadership_;
  VolumeTable& volumes_;
  std::set<std::string> running_names_;
  TimePoint pause_end_time_;
  TaskScope purges_;
};

}  // namespace

Task<> purge_trash(Leadership& leadership) {
  TrashPurger purger(leadership);
  co_await purger.run();
}

}  // namespace dcfs::metadata
