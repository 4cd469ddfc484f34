#include "proto/raft.pb.h"
#include "simulation/random_faults/fault_injector.h"

namespace dcfs::faults {
namespace {

constexpr RaftGroupId kRootRaftGroup = get_raft_group_of_shard(get_owner_shard(kRootInode));

// A leader postpones the transfer for 3.5 s while a client is silent.
Task<> transfer_root_leadership(ClusterClient& cluster, ServerId leader) {
  proto::TransferLeadership::Request request;
  request.set_raft_group_id(kRootRaftGroup);
  for (const auto& member : cluster.get_map().get_raft_groups().find(kRootRaftGroup)->members()) {
    if (member.server_id() != leader && !member.is_learner()) request.set_replica_id(member.replica_id());
  }
  std::ignore = co_await cluster.call_leader<proto::TransferLeadership>(kRootRaftGroup, request, 10s);
}

// Returns a flag that is set when the task of `function` has ended.
std::shared_ptr<bool> start_task(SimulatedClient& client, auto function) {
  const auto has_ended = std::make_shared<bool>(false);
  client.process->run_function([&] {
    client.scope->spawn([function, has_ended]() -> Task<> {
      co_await function();
      *has_ended = true;
    });
  });
  return has_ended;
}

}  // namespace

void FaultInjector::inject_consecutive_client_crashes() {
  constexpr Duration kMinLatency = 5s;
  constexpr Duration kMaxDelayAfterTransfer = 3500ms;
  const EntryName entry{kRootInode, "blocked"};
  simulator_.run_for(10s);
  const ServerId leader = cluster_.find_leader(kRootRaftGroup);
  replace_client(0);
  simulator_.run_for(1100ms);
  record_fault(fmt::format("server {} is asked to transfer the leadership of the root's shard", leader));
  SimulatedClient& administrator = cluster_.get_administrator();
  const auto has_transferred = start_task(
      administrator, [&administrator, leader] { return transfer_root_leadership(*administrator.cluster, leader); });

  RecordingClient& lease_holder = workload_.get_client(0);
  start_task(lease_holder.get_client(), [&lease_holder, entry] { return lease_holder.lookup(entry); });
  simulator_.run_for(350ms);
  replace_client(1);
  simulator_.run_for(900ms);
  replace_client(0);
  RecordingClient& caller = workload_.get_client(0);
  const TimePoint start_time = simulator_.get_time();
  const auto has_returned =
      start_task(caller.get_client(), [&caller, entry] { return caller.create_directory(entry); });
  simulator_.run_for(2s);
  replace_client(1);

  simulator_.run_until([&] { return *has_transferred; }, 1s);
  if (!simulator_.run_until([&] { return *has_returned; }, kMaxDelayAfterTransfer)) {
    failures_.push_back(fmt::format("P3: mkdir has not returned {} after the change of leader",
                                    format_duration(kMaxDelayAfterTransfer)));
  } else if (const Duration latency = simulator_.get_time() - start_time; latency < kMinLatency) {
    failures_.push_back(fmt::format("mkdir took {}, so it has not waited for two clients", format_duration(latency)));
  }
  simulator_.run_for(2s);
}

}  // namespace dcfs::faults
