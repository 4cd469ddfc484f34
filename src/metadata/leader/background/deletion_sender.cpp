#include "metadata/leader/background/deletion_sender.h"

#include <deque>

#include "cluster/recovery/generation.h"
#include "common/timeouts.h"
#include "metadata/leader/prefetch.h"
#include "proto/storage.pb.h"

namespace dcfs::metadata {
namespace {

constexpr size_t kMaxStripesPerRequest = 8192;
// For one scan or one log entry, each of which occupies the executor.
constexpr uint64_t kMaxEntriesPerStep = 2048;
// Over all servers, about 50 MB. Only beyond it does a slow server delay the others.
constexpr size_t kMaxBacklogSize = 1 << 21;
// Lets a request fill, so that a stream of overwrites does not send a message to ten servers for each stripe.
constexpr Duration kBatchDelay = 100ms;

class DeletionSender {
 public:
  explicit DeletionSender(Leadership& leadership) : leadership_(leadership), map_(leadership.cluster.get_map()) {}

  Task<> run() {
    while (true) {
      const proto::ShardRecord shard = read_shard_record(leadership_.get_state());
      if (shard.deletion_head() == shard.deletion_tail()) {
        co_await leadership_.deletion_queued.wait();
        continue;
      }
      std::erase_if(backlogs_,
                    [&](const auto& entry) { return map_.get_servers().find(entry.first)->state() != proto::UP; });
      next_index_ = std::max(next_index_, shard.deletion_head());
      co_await prefetch_range(leadership_.get_state(), make_key(Table::kDeletions, next_index_),
                              make_key(Table::kDeletions, shard.deletion_tail()), kMaxEntriesPerStep);
      const bool has_distributed =
          distribute_entries(std::min(shard.deletion_tail(), next_index_ + kMaxEntriesPerStep));
      const uint64_t erased_count = co_await erase_acknowledged_entries(shard.deletion_head());
      const bool has_more_work =
          (has_distributed && next_index_ < shard.deletion_tail()) || erased_count == kMaxEntriesPerStep;
      co_await (has_more_work ? yield_now() : sleep_for(kBatchDelay));
    }
  }

 private:
  struct Deletion {
    uint64_t queue_index = 0;
    StripeId stripe_id = 0;
    GroupId group_id = 0;
  };
  // What one server has not acknowledged.
  struct Backlog {
    std::deque<Deletion> deletions;
    TaskScope sender;
  };

  // Adds the queue's entries before `end_index` to the backlogs. Returns false if it cannot now.
  bool distribute_entries(uint64_t end_index) {
    size_t backlog_size = 0;
    for (const auto& [server_id, backlog] : backlogs_) backlog_size += backlog.deletions.size();
    if (map_.get_epoch() == 0 || is_garbage_collection_off(map_) || backlog_size >= kMaxBacklogSize) return false;
    leadership_.get_state().scan(make_key(Table::kDeletions, next_index_), make_key(Table::kDeletions, end_index),
                                 [&](std::string_view key, std::string_view value) {
                                   const auto stripe = parse_record<proto::Stripe>(value);
                                   distribute_entry({get_key_id(key, 0), stripe.id(), stripe.group_id()});
                                   return true;
                                 });
    next_index_ = end_index;
    return true;
  }

  void distribute_entry(const Deletion& deletion) {
    const proto::GroupRecord* group = map_.get_groups().find(deletion.group_id);
    if (group == nullptr) return;
    for (const DriveId drive_id : group->drive_ids()) add_to_backlog(drive_id, deletion);
    for (const proto::SlotAssignment& destination : group->task_destinations())
      add_to_backlog(destination.drive_id(), deletion);
  }

  void add_to_backlog(DriveId drive_id, const Deletion& deletion) {
    const proto::DriveRecord* drive = map_.get_drives().find(drive_id);
    if (drive == nullptr || drive->state() != proto::UP) return;
    Backlog& backlog = backlogs_[drive->server_id()];
    if (!backlog.deletions.empty() && backlog.deletions.back().queue_index == deletion.queue_index) return;
    backlog.deletions.push_back(deletion);
    if (backlog.sender.get_task_count() == 0) backlog.sender.spawn(send_backlog(drive->server_id(), backlog.deletions));
  }

  // After a failure it continues with the next entries, so that a server whose deletions are suspended learns of all.
  Task<> send_backlog(ServerId server_id, std::deque<Deletion>& deletions) {
    for (size_t offset = 0; !deletions.empty();) {
      if (deletions.size() < kMaxStripesPerRequest) co_await sleep_for(kBatchDelay);
      const size_t count = std::min(deletions.size() - offset, kMaxStripesPerRequest);
      proto::DeleteStripes::Request request;
      request.set_term(leadership_.term);
      for (size_t index = offset; index < offset + count; ++index) {
        proto::Stripe& stripe = *request.add_stripes();
        stripe.set_id(deletions[index].stripe_id);
        stripe.set_group_id(deletions[index].group_id);
      }
      const auto response = co_await leadership_.data_router.call<proto::DeleteStripes>(server_id, std::move(request),
                                                                                        timeouts::kNoProgressTimeout);
      if (response.is_ok()) {
        const auto begin = deletions.begin() + static_cast<ptrdiff_t>(std::exchange(offset, 0));
        deletions.erase(begin, begin + static_cast<ptrdiff_t>(count));
      } else {
        offset = count < kMaxStripesPerRequest ? 0 : (offset + count) % deletions.size();
        co_await sleep_for(timeouts::kStallTimeout);
      }
    }
  }

  // Returns their number.
  Task<uint64_t> erase_acknowledged_entries(uint64_t head) {
    uint64_t new_head = std::min(next_index_, head + kMaxEntriesPerStep);
    for (const auto& [server_id, backlog] : backlogs_) {
      if (!backlog.deletions.empty()) new_head = std::min(new_head, backlog.deletions.front().queue_index);
    }
    if (new_head == head) co_return 0;
    proto::ShardCommand command;
    command.set_new_deletion_head(new_head);
    co_return (co_await leadership_.propose(std::move(command))).is_ok() ? new_head - head : 0;
  }

  Leadership& leadership_;
  const ClusterMap& map_;
  uint64_t next_index_ = 0;  // The first entry that is not distributed.
  std::map<ServerId, Backlog> backlogs_;
};

}  // namespace

Task<> send_deletions(Leadership& leadership) {
  DeletionSender sender(leadership);
  co_await sender.run();
}

}  // namespace dcfs::metadata
