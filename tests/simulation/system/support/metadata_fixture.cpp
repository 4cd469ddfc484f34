#include "simulation/system/support/metadata_fixture.h"

namespace dcfs::metadata {

ProtocolClient::ProtocolClient(SimulatedCluster& cluster, uint64_t opening_id, uint32_t shard_count)
    : cluster_(cluster), client_(cluster.add_rpc_client()), opening_id_(opening_id) {
  for (ShardId shard_id = 0; shard_id < shard_count; ++shard_id) {
    const InodeId shard_inode_id = make_sharded_id(shard_id, 0);
    session_ids_[shard_id] = open_session(shard_id);
    spawn([this, shard_inode_id] { return renew_session(shard_inode_id); });
    spawn([this, shard_inode_id] { return poll_recalls(shard_inode_id); });
  }
}

void ProtocolClient::spawn(std::function<Task<>()> function) {
  client_.process->run_function([&] { client_.scope->spawn(std::move(function)); });
}

SessionId ProtocolClient::open_session(ShardId shard_id) {
  proto::OpenSession::Request request;
  request.set_opening_id(opening_id_);
  return call<proto::OpenSession>(make_sharded_id(shard_id, 0), request)->session_id();
}

Result<proto::Lookup::Response> ProtocolClient::look_up(InodeId directory_id, const std::string& name) {
  return call<proto::Lookup>(directory_id, make_lookup(directory_id, name));
}

Result<proto::GetAttributes::Response> ProtocolClient::get_attributes(InodeId inode_id) {
  proto::GetAttributes::Request request;
  request.set_inode_id(inode_id);
  return call<proto::GetAttributes>(inode_id, request);
}

InodeId ProtocolClient::create(InodeId directory_id, const std::string& name, uint32_t file_type) {
  return call<proto::CreateInode>(directory_id, make_create(directory_id, name, file_type))
      ->inode()
      .attributes()
      .inode_id();
}

void ProtocolClient::release_recalled_leases() {
  for (const proto::Recall& recall : recalls) release(recall);
}

Task<> ProtocolClient::renew_session(InodeId shard_inode_id) {
  proto::RenewSession::Request request;
  for (;; co_await sleep_for(500ms)) {
    if (!is_renewing) continue;
    request.mutable_open_inode_ids()->Assign(open_inode_ids.begin(), open_inode_ids.end());
    const auto response = co_await send<proto::RenewSession>(shard_inode_id, request);
    if (!response.is_ok()) co_return;
    request.set_acknowledged_term(response->term());
    request.set_orphan_mark(response->orphan_mark());
  }
}

Task<> ProtocolClient::poll_recalls(InodeId shard_inode_id) {
  proto::WaitForRecalls::Request request;
  request.set_wait_ms(10'000);
  while (true) {
    const auto response = co_await send<proto::WaitForRecalls>(shard_inode_id, request);
    if (!response.is_ok()) co_return;
    if (response->term() != request.after().term()) request.clear_after();
    request.mutable_after()->set_term(response->term());
    for (const proto::Recall& recall : response->recalls()) {
      *request.mutable_after() = recall.order();
      recalls.push_back(recall);
      if (answers_recalls) release(recall);
    }
  }
}

void ProtocolClient::release(const proto::Recall& recall) {
  proto::ReleaseLeases::Request request;
  *request.add_releases() = recall;
  // Like a client that has no other writer in the file.
  if (recall.has_write_range()) request.mutable_releases(0)->mutable_write_range()->set_end(kUnboundedEnd);
  start<proto::ReleaseLeases>(recall.inode_id(), request);
}

proto::Lookup::Request make_lookup(InodeId directory_id, const std::string& name) {
  proto::Lookup::Request request;
  request.set_directory_id(directory_id);
  request.set_name(name);
  return request;
}

proto::CreateInode::Request make_create(InodeId directory_id, const std::string& name, uint32_t file_type) {
  proto::CreateInode::Request request;
  request.set_directory_id(directory_id);
  request.set_name(name);
  request.set_mode(file_type | 0755);
  return request;
}

proto::Link::Request make_link(InodeId directory_id, const std::string& name, InodeId inode_id) {
  proto::Link::Request request;
  request.set_directory_id(directory_id);
  request.set_name(name);
  request.set_inode_id(inode_id);
  return request;
}

proto::Remove::Request make_remove(InodeId directory_id, const std::string& name, bool is_directory) {
  proto::Remove::Request request;
  request.set_directory_id(directory_id);
  request.set_name(name);
  request.set_is_directory(is_directory);
  return request;
}

proto::Rename::Request make_rename(InodeId source_id, const std::string& source_name, InodeId target_id,
                                   const std::string& target_name) {
  proto::Rename::Request request;
  request.set_source_directory_id(source_id);
  request.set_source_name(source_name);
  request.set_target_directory_id(target_id);
  request.set_target_name(target_name);
  return request;
}

MetadataTest::MetadataTest(uint64_t seed)
    : cluster({.seed = seed, .server_count = 7, .settings = {{"metadata.shards", std::to_string(kShardCount)}}}),
      first(add_client()),
      second(add_client()) {
  get_simulator().run_for(12s);  // Until the manager has spread the leaders, so that none changes during a test.
}

ProtocolClient& MetadataTest::add_client() { return clients_.emplace_back(cluster, clients_.size() + 1, kShardCount); }

InodeId MetadataTest::create_directory_on(ShardId shard_id) {
  for (uint32_t attempt = 0; attempt < 2 * kShardCount; ++attempt) {
    const InodeId inode_id = first.create(kRootInode, fmt::format("directory{}", ++directory_count_), S_IFDIR);
    if (get_owner_shard(inode_id) == shard_id) return inode_id;
  }
  fail_check(fmt::format("no directory was put on shard {}", shard_id));
}

void MetadataTest::restart_leader(ShardId shard_id, Duration downtime) {
  const ServerId leader_id = cluster.find_leader(get_raft_group_of_shard(shard_id));
  cluster.crash_server(leader_id);
  get_simulator().run_for(downtime);
  cluster.start_server(leader_id);
}

proto::GetShardStatistics::Response MetadataTest::get_statistics() {
  proto::GetShardStatistics::Response total;
  for (ShardId shard_id = 0; shard_id < kShardCount; ++shard_id) {
    const auto shard = second.call<proto::GetShardStatistics>(make_sharded_id(shard_id, 0), {});
    total.set_inode_count(total.inode_count() + shard->inode_count());
    total.set_stripe_count(total.stripe_count() + shard->stripe_count());
    total.set_pending_deletion_count(total.pending_deletion_count() + shard->pending_deletion_count());
  }
  return total;
}

}  // namespace dcfs::metadata
