#pragma once

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <deque>

#include "metadata/range.h"
#include "simulation/system/support/simulated_cluster.h"

namespace dcfs::metadata {

template <typename Method>
using PendingResponse = Future<Result<typename Method::Response>>;

// A client of the metadata protocol without a cache, whose renewals and answers to recalls a test controls.
class ProtocolClient {
 public:
  // Opens a session with every shard.
  ProtocolClient(SimulatedCluster& cluster, uint64_t opening_id, uint32_t shard_count);

  // Calls the shard that owns `inode_id`.
  template <typename Method>
  Task<Result<typename Method::Response>> send(InodeId inode_id, Method::Request request) {
    proto::RequestHeader& header = *request.mutable_header();
    header.set_shard_id(get_owner_shard(inode_id));
    header.set_session_id(session_ids_[header.shard_id()]);
    if (header.request_id() == 0) header.set_request_id(++last_request_id_);
    const RaftGroupId raft_group = get_raft_group_of_shard(header.shard_id());
    return client_.cluster->call_leader<Method>(raft_group, std::move(request), 5min);
  }

  template <typename Method>
  PendingResponse<Method> start(InodeId inode_id, Method::Request request) {
    PendingResponse<Method> response;
    spawn([this, inode_id, request, response]() -> Task<> { response.set(co_await send<Method>(inode_id, request)); });
    return response;
  }

  template <typename T>
  T wait(const Future<T>& future) {
    return cluster_.run(client_, [&] { return future.wait(); });
  }

  template <typename Method>
  Result<typename Method::Response> call(InodeId inode_id, Method::Request request) {
    return wait(start<Method>(inode_id, std::move(request)));
  }

  void spawn(std::function<Task<>()> function);
  const std::string& get_host() const { return client_.host; }

  // Each call sends the same request.
  SessionId open_session(ShardId shard_id);
  Result<proto::Lookup::Response> look_up(InodeId directory_id, const std::string& name);
  Result<proto::GetAttributes::Response> get_attributes(InodeId inode_id);
  InodeId create(InodeId directory_id, const std::string& name, uint32_t file_type);
  // Answers the recalls that were received while `answers_recalls` was false.
  void release_recalled_leases();

  bool is_renewing = true;
  bool answers_recalls = true;
  std::vector<InodeId> open_inode_ids;
  std::vector<proto::Recall> recalls;  // All that were received.

 private:
  Task<> renew_session(InodeId shard_inode_id);
  Task<> poll_recalls(InodeId shard_inode_id);
  void release(const proto::Recall& recall);

  SimulatedCluster& cluster_;
  SimulatedClient& client_;
  uint64_t opening_id_;
  std::map<ShardId, SessionId> session_ids_;
  uint64_t last_request_id_ = 0;
};

proto::Lookup::Request make_lookup(InodeId directory_id, const std::string& name);
proto::CreateInode::Request make_create(InodeId directory_id, const std::string& name, uint32_t file_type);
proto::Link::Request make_link(InodeId directory_id, const std::string& name, InodeId inode_id);
proto::Remove::Request make_remove(InodeId directory_id, const std::string& name, bool is_directory);
proto::Rename::Request make_rename(InodeId source_id, const std::string& source_name, InodeId target_id,
                                   const std::string& target_name);

class MetadataTest : public testing::Test {
 protected:
  static constexpr uint32_t kShardCount = 3;

  explicit MetadataTest(uint64_t seed = 1);

  ProtocolClient& add_client();
  Simulator& get_simulator() { return cluster.get_simulator(); }
  TimePoint get_simulated_time() { return get_simulator().get_time(); }
  // Returns a new directory in the root.
  InodeId create_directory_on(ShardId shard_id);
  // Crashes the shard's leader, and starts that server again after `downtime`.
  void restart_leader(ShardId shard_id, Duration downtime = 2s);
  // Returns the sums over all shards.
  proto::GetShardStatistics::Response get_statistics();

 private:
  std::deque<ProtocolClient> clients_;  // Destroyed after the cluster, which cancels their tasks.
  uint32_t directory_count_ = 0;

 protected:
  SimulatedCluster cluster;
  ProtocolClient& first;
  ProtocolClient& second;
};

}  // namespace dcfs::metadata
