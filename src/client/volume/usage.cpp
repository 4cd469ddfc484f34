#include "client/volume/usage.h"

#include <unordered_set>

#include "client/volume/volume_calls.h"

namespace dcfs {
namespace {

using proto::SummarizeTrees;

constexpr int kMaxInodesPerCall = 1024;
constexpr int kMaxListingsPerCall = 64;
// A shard works on one call while the others are in transit.
constexpr int kMaxCallsPerShard = 3;
constexpr size_t kMaxDeferredFileCount = 1 << 20;

template <typename Field>
void move_last_elements(Field& source, Field& target, int max_count) {
  for (; !source.empty() && target.size() < max_count; source.RemoveLast()) *target.Add() = *source.rbegin();
}

class TreeWalker {
 public:
  explicit TreeWalker(ClusterClient& cluster) : cluster_(cluster) {}

  Task<Result<UsageByUser>> walk_tree(InodeId root_id) {
    SummarizeTrees::Work work;
    work.add_inode_ids(root_id);
    queue_work(work);
    co_await calls_.join();
    queue_deferred_files();
    co_await calls_.join();
    DCFS_CO_RETURN_IF_ERROR(failure_);
    co_return std::move(usages_);
  }

 private:
  struct ShardQueue {
    SummarizeTrees::Work work;
    int call_count = 0;
  };

  void queue_deferred_files() {
    SummarizeTrees::Work work;
    std::ranges::sort(deferred_file_ids_);
    work.mutable_inode_ids()->Add(deferred_file_ids_.begin(),
                                  std::unique(deferred_file_ids_.begin(), deferred_file_ids_.end()));
    deferred_file_ids_.clear();
    queue_work(work);
  }

  void queue_work(const SummarizeTrees::Work& work) {
    for (const InodeId inode_id : work.inode_ids()) queues_[get_owner_shard(inode_id)].work.add_inode_ids(inode_id);
    for (const SummarizeTrees::Listing& listing : work.listings()) {
      *queues_[get_owner_shard(listing.directory_id())].work.add_listings() = listing;
    }
    for (auto& [shard_id, queue] : queues_) {
      while (failure_.is_ok() && queue.call_count < kMaxCallsPerShard &&
             (!queue.work.inode_ids().empty() || !queue.work.listings().empty())) {
        SummarizeTrees::Request request;
        SummarizeTrees::Work& part = *request.mutable_work();
        move_last_elements(*queue.work.mutable_inode_ids(), *part.mutable_inode_ids(), kMaxInodesPerCall);
        const int listing_share = queue.work.listings_size() / (kMaxCallsPerShard - queue.call_count++);
        move_last_elements(*queue.work.mutable_listings(), *part.mutable_listings(),
                           std::clamp(listing_share, 1, kMaxListingsPerCall));
        calls_.spawn(summarize_part(shard_id, std::move(request)));
      }
    }
  }

  Task<> summarize_part(ShardId shard_id, SummarizeTrees::Request request) {
    const auto response = co_await call_shard<SummarizeTrees>(shard_id, std::move(request));
    --queues_[shard_id].call_count;
    for (const proto::UserUsage& entry : response.usages()) count_usage(entry);
    for (const SummarizeTrees::LinkedFile& file : response.linked_files()) {
      if (linked_file_ids_.insert(file.inode_id()).second) count_usage(file.usage());
    }
    for (const VolumeId volume_id : response.volume_ids()) {
      for (ShardId id = 0; id < cluster_.get_map().get_shard_count(); ++id) calls_.spawn(count_volume(id, volume_id));
    }
    deferred_file_ids_.insert(deferred_file_ids_.end(), response.file_ids().begin(), response.file_ids().end());
    if (deferred_file_ids_.size() >= kMaxDeferredFileCount) queue_deferred_files();
    queue_work(response.remaining_work());
  }

  Task<> count_volume(ShardId shard_id, VolumeId volume_id) {
    proto::GetShardUsage::Request request;
    request.set_volume_id(volume_id);
    request.set_is_by_user(true);
    const auto response = co_await call_shard<proto::GetShardUsage>(shard_id, std::move(request));
    for (const proto::UserUsage& entry : response.usages()) count_usage(entry);
  }

  // Records a failure, and returns an empty response then.
  template <typename Method>
  Task<typename Method::Response> call_shard(ShardId shard_id, Method::Request request) {
    auto response =
        co_await call_shard_leader<Method>(cluster_, shard_id, std::move(request), cluster_.get_outage_timeout());
    if (response.is_ok()) co_return *std::move(response);
    failure_ = response.get_status().add_context(fmt::format("metadata shard {}", shard_id));
    co_return typename Method::Response();
  }

  void count_usage(const proto::UserUsage& entry) { add_usage(usages_[entry.user_id()], entry.usage()); }

  ClusterClient& cluster_;
  std::map<ShardId, ShardQueue> queues_;
  std::vector<InodeId> deferred_file_ids_;
  std::unordered_set<InodeId> linked_file_ids_;
  UsageByUser usages_;
  Status failure_;
  TaskScope calls_;
};

}  // namespace

Task<Result<UsageByUser>> measure_usage(ClusterClient& cluster, InodeId inode_id) {
  DCFS_CO_RETURN_IF_ERROR(co_await require_volume_support(cluster));
  TreeWalker walker(cluster);
  co_return co_await walker.walk_tree(inode_id);
}

Task<> add_user_usages(ClusterClient& cluster, proto::ListVolumes::Response& volumes, Duration timeout) {
  if (volumes.volumes().empty() || !volumes.silent_shard_ids().empty()) co_return;
  proto::GetShardUsage::Request request;
  request.set_is_by_user(true);
  std::vector<Task<Result<proto::GetShardUsage::Response>>> calls;
  calls.reserve(cluster.get_map().get_shard_count());
  for (ShardId shard_id = 0; shard_id < cluster.get_map().get_shard_count(); ++shard_id) {
    calls.push_back(call_shard_leader<proto::GetShardUsage>(cluster, shard_id, request, timeout));
  }
  std::map<VolumeId, google::protobuf::RepeatedPtrField<proto::UserUsage>> users;
  for (const auto& response : co_await when_all(std::move(calls))) {
    if (!response.is_ok()) co_return;
    for (const proto::UserUsage& entry : response->usages()) *users[entry.volume_id()].Add() = entry;
  }
  for (auto& volume : *volumes.mutable_volumes()) *volume.mutable_users() = std::move(users[volume.record().id()]);
}

proto::Usage sum_usage(const UsageByUser& usages) {
  proto::Usage total;
  for (const auto& [user_id, usage] : usages) add_usage(total, usage);
  return total;
}

}  // namespace dcfs
