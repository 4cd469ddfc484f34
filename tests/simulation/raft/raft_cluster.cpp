#include "simulation/raft/raft_cluster.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace dcfs::raft {
namespace {

constexpr uint64_t kKeyCount = 16;
constexpr int kCallersPerKind = 2;

uint64_t get_command_count(const KeyValueReader& state) { return std::stoull(state.get("count").value_or("0")); }

uint64_t compute_digest(const KeyValueReader& state) {
  std::string contents;
  state.scan("", "~", [&](std::string_view key, std::string_view value) {
    contents.append(key).append("=").append(value).append(";");
    return true;
  });
  return std::hash<std::string>()(contents);
}

}  // namespace

// Chains a digest of its whole state through every command, so that any divergence is detected.
class RaftCluster::CheckedStateMachine : public StateMachine {
 public:
  CheckedStateMachine(RaftCluster& cluster, ServerId server_id, Replica& replica)
      : cluster_(cluster), server_id_(server_id), server_(cluster.servers_[server_id]), replica_(replica) {
    EXPECT_EQ(server_.replica, nullptr);
    server_.replica = &replica;
    ++cluster.history_.state_machine_count;
  }
  ~CheckedStateMachine() override {
    EXPECT_FALSE(server_.is_leading);
    server_.replica = nullptr;
  }

  std::string apply(uint64_t log_index, std::string_view command, KeyValueTransaction& transaction) override {
    if (server_.apply_cost > 0s) server_.process->consume_cpu(server_.apply_cost);
    const uint64_t count = get_command_count(transaction) + 1;
    transaction.put("count", std::to_string(count));
    transaction.put(fmt::format("key{}", count % kKeyCount), fmt::format("{}@{}", command, log_index));
    transaction.erase(fmt::format("key{}", count * 3 % (kKeyCount + 1)));
    const uint64_t digest = compute_digest(transaction);
    transaction.put("digest", std::to_string(digest));
    if (replica_.check_store().is_ok()) {
      EXPECT_EQ(cluster_.history_.digests.try_emplace(count, digest).first->second, digest)
          << "server " << server_id_ << " diverges at log index " << log_index;
    }
    return fmt::format("{} {}", count, command);
  }

  void start_leadership() override {
    EXPECT_FALSE(std::exchange(server_.is_leading, true));
    EXPECT_TRUE(cluster_.history_.leaders.try_emplace(replica_.get_term(), server_id_).second)
        << "term " << replica_.get_term() << " has two leaders";
    for (int caller = 0; caller < kCallersPerKind; ++caller) {
      tasks_.spawn(run_workload(&RaftCluster::write_command));
      tasks_.spawn(run_workload(&RaftCluster::read_command_count));
    }
  }

  void stop_leadership() override {
    EXPECT_TRUE(std::exchange(server_.is_leading, false));
    tasks_.cancel();
  }

 private:
  Task<> run_workload(Task<Status> (RaftCluster::*operation)(Replica&)) {
    for (;;) {
      co_await sleep_for(1ms * (1 + get_random()() % 100));
      if (cluster_.is_workload_enabled_) std::ignore = co_await (cluster_.*operation)(replica_);
    }
  }

  RaftCluster& cluster_;
  ServerId server_id_;
  Server& server_;
  Replica& replica_;
  TaskScope tasks_;
};

RaftCluster::RaftCluster(uint64_t seed, RaftOptions options)
    : options_(std::move(options)), simulator_(seed), administrator_(&simulator_.create_process("administrator")) {
  administrator_->run_function([&] {
    administrator_transport_ = administrator_->create_transport(Role::kServer);
    administrator_endpoint_ = std::make_unique<RpcEndpoint>(*administrator_transport_);
  });
  for (ServerId server_id = 0; server_id < kServerCount; ++server_id) {
    servers_[server_id].process = &simulator_.create_process(get_host(server_id));
    start_server(server_id);
  }
  simulator_.run_for(10ms);
  for (ServerId server_id = 0; server_id < kVoterCount; ++server_id) {
    EXPECT_TRUE(call<proto::CreateReplica>(server_id, make_bootstrap_request(server_id)).is_ok());
  }
  EXPECT_TRUE(wait_until_repaired(3s));
}

RaftCluster::~RaftCluster() {
  for (ServerId server_id = 0; server_id < kServerCount; ++server_id) crash_server(server_id);
  administrator_->run_function([&] {
    administrator_endpoint_.reset();
    administrator_transport_.reset();
  });
}

std::vector<RaftHost::HostedReplica> RaftCluster::list_replicas(ServerId server_id) const {
  return servers_[server_id].host->list_replicas();
}

void RaftCluster::start_server(ServerId server_id) {
  Server& server = servers_[server_id];
  if (server.host) return;
  server.process->run_function([&] {
    server.transport = server.process->create_transport(Role::kServer);
    server.endpoint = std::make_unique<RpcEndpoint>(*server.transport);
    EXPECT_TRUE(server.endpoint->listen(get_address(server_id)).is_ok());
    const auto factory = [this, server_id](Replica& replica) {
      return std::make_unique<CheckedStateMachine>(*this, server_id, replica);
    };
    server.host = std::make_unique<RaftHost>(server_id, *server.endpoint, server.engine, factory, options_);
    server.tasks = std::make_unique<TaskScope>();
    server.tasks->spawn([&server]() -> Task<> { EXPECT_TRUE((co_await server.host->start()).is_ok()); });
  });
}

void RaftCluster::crash_server(ServerId server_id) {
  Server& server = servers_[server_id];
  server.process->run_function([&] {
    server.tasks.reset();
    server.host.reset();
    server.endpoint.reset();
    server.transport.reset();
  });
  server.process->resume();
}

void RaftCluster::cut_power(ServerId server_id) {
  crash_server(server_id);
  get_engine(server_id).lose_power(simulator_.get_random()());
}

void RaftCluster::restart_with_disk(ServerId server_id, const SimulatedKeyValueEngine& disk) {
  crash_server(server_id);
  get_engine(server_id).restore(disk);
  start_server(server_id);
}

void RaftCluster::set_link_blocked(ServerId from, ServerId to, bool is_blocked) {
  simulator_.set_link_blocked(get_host(from), get_host(to), is_blocked);
}

void RaftCluster::set_isolated(ServerId server_id, bool is_isolated) {
  for (ServerId other_id = 0; other_id < kServerCount; ++other_id) {
    if (other_id == server_id) continue;
    set_link_blocked(server_id, other_id, is_isolated);
    set_link_blocked(other_id, server_id, is_isolated);
  }
}

void RaftCluster::heal() {
  simulator_.unblock_all_links();
  for (ServerId server_id = 0; server_id < kServerCount; ++server_id) {
    get_process(server_id).resume();
    get_engine(server_id).set_extra_delay({});
    start_server(server_id);
  }
}

std::optional<ServerId> RaftCluster::find_leader() const {
  if (history_.leaders.empty()) return std::nullopt;
  const auto [term, server_id] = *history_.leaders.rbegin();
  const Server& server = servers_[server_id];
  return server.is_leading && server.replica->get_term() == term ? std::optional(server_id) : std::nullopt;
}

std::optional<ServerId> RaftCluster::wait_for_leader(Duration timeout, uint64_t term) {
  const bool is_found = simulator_.run_until([&] { return find_leader() && get_leader_term() > term; }, timeout);
  return is_found ? find_leader() : std::nullopt;
}

std::vector<ServerId> RaftCluster::list_followers(ServerId leader) {
  std::vector<ServerId> followers;
  for (ServerId server_id = 0; server_id < kVoterCount; ++server_id) {
    if (server_id != leader) followers.push_back(server_id);
  }
  return followers;
}

Task<Status> RaftCluster::write_command(Replica& replica) {
  const uint64_t earlier_count = history_.observed_command_count;
  const std::string command = fmt::format("command{}", ++next_command_id_);
  DCFS_CO_ASSIGN_OR_RETURN(const std::string result, co_await replica.propose(command));
  const uint64_t count = std::stoull(result);
  EXPECT_EQ(result, fmt::format("{} {}", count, command));
  EXPECT_GT(count, earlier_count) << "a write was ordered before a completed operation";
  history_.observed_command_count = std::max(history_.observed_command_count, count);
  ++history_.write_count;
  co_return Status();
}

Task<Status> RaftCluster::read_command_count(Replica& replica) {
  const uint64_t earlier_count = history_.observed_command_count;
  DCFS_CO_RETURN_IF_ERROR(co_await replica.confirm_leadership());
  const uint64_t count = get_command_count(replica.get_state());
  DCFS_CO_RETURN_IF_ERROR(replica.check_store());
  EXPECT_GE(count, earlier_count) << "a read missed a completed operation";
  history_.observed_command_count = std::max(history_.observed_command_count, count);
  ++history_.read_count;
  co_return Status();
}

Status RaftCluster::run_operation(ServerId server_id, Task<Status> (RaftCluster::*operation)(Replica&),
                                  Duration timeout) {
  const auto status = simulator_.run_task(get_process(server_id), [&] {
    return run_with_deadline((this->*operation)(*get_replica(server_id)), get_time() + timeout);
  });
  return status.value_or(make_error(ErrorCode::kTimeout, "operation on server {} timed out", server_id));
}

Status RaftCluster::write(ServerId server_id, Duration timeout) {
  return run_operation(server_id, &RaftCluster::write_command, timeout);
}

Status RaftCluster::read(ServerId server_id, Duration timeout) {
  return run_operation(server_id, &RaftCluster::read_command_count, timeout);
}

Result<proto::GetRaftStatus::Response> RaftCluster::get_status(ServerId server_id) {
  return call<proto::GetRaftStatus>(server_id, {});
}

proto::RaftMember RaftCluster::make_member(ServerId server_id, ReplicaId replica_id) {
  proto::RaftMember member;
  member.set_replica_id(replica_id);
  member.set_server_id(server_id);
  member.set_address(get_address(server_id));
  return member;
}

proto::CreateReplica::Request RaftCluster::make_bootstrap_request(ServerId server_id) const {
  proto::CreateReplica::Request request;
  request.set_replica_id(get_initial_replica_id(server_id));
  for (ServerId member_id = 0; member_id < kVoterCount; ++member_id) {
    *request.add_initial_members() = make_member(member_id, get_initial_replica_id(member_id));
  }
  return request;
}

Status RaftCluster::change_membership(ServerId leader, proto::ChangeMembership::Request request) {
  DCFS_ASSIGN_OR_RETURN(const auto status, get_status(leader));
  request.set_expected_membership_index(status.membership_index());
  return call<proto::ChangeMembership>(leader, std::move(request)).get_status();
}

Status RaftCluster::add_learner(ServerId leader, ServerId server_id) {
  proto::CreateReplica::Request creation;
  creation.set_replica_id(next_replica_id_++);
  if (const auto status = get_status(leader); status.is_ok())
    creation.set_previous_membership_index(status->membership_index());
  proto::ChangeMembership::Request request;
  *request.mutable_add_learner() = make_member(server_id, creation.replica_id());
  // The leader refuses a server that has a member, whose replica the creation would delete.
  DCFS_RETURN_IF_ERROR(change_membership(leader, request));
  return call<proto::CreateReplica>(server_id, creation).get_status();
}

Status RaftCluster::promote_member(ServerId leader, ReplicaId replica_id) {
  proto::ChangeMembership::Request request;
  request.set_promote_replica_id(replica_id);
  return change_membership(leader, request);
}

Status RaftCluster::remove_member(ServerId leader, ReplicaId replica_id) {
  proto::ChangeMembership::Request request;
  request.set_remove_replica_id(replica_id);
  return change_membership(leader, request);
}

Status RaftCluster::replace_voter(ServerId leader, ReplicaId learner_id, ReplicaId voter_id) {
  proto::ChangeMembership::Request request;
  request.mutable_replace_voter()->set_learner_id(learner_id);
  request.mutable_replace_voter()->set_voter_id(voter_id);
  return change_membership(leader, request);
}

Status RaftCluster::transfer_leadership(ServerId leader, ReplicaId replica_id) {
  proto::TransferLeadership::Request request;
  request.set_replica_id(replica_id);
  return call<proto::TransferLeadership>(leader, request).get_status();
}

bool RaftCluster::repair_membership() {
  const auto leader = find_leader();
  if (!leader) return false;
  const auto status = get_status(*leader);
  if (!status.is_ok() || !status->is_leader() || !status->is_membership_committed()) return false;
  const auto& members = status->members();
  for (const auto& member : members) {
    const auto member_status = get_status(member.server_id());
    const bool is_lost = member_status.get_code() == ErrorCode::kNotFound ||
                         (member_status.is_ok() && member_status->replica_id() != member.replica_id());
    if (is_lost) {
      std::ignore = remove_member(*leader, member.replica_id());
      return false;
    }
    if (member.is_learner() && promote_member(*leader, member.replica_id()).is_ok()) return false;
  }
  if (std::cmp_less(members.size(), kVoterCount)) {
    std::ignore = add_learner(*leader, simulator_.get_random()() % kServerCount);
    return false;
  }
  if (status->current_replica_ids_size() < members.size() ||
      std::ranges::any_of(members, &proto::RaftMember::is_learner)) {
    return false;
  }
  if (members.size() == kVoterCount) return true;
  std::ignore = remove_member(*leader, members[simulator_.get_random()() % members.size()].replica_id());
  return false;
}

bool RaftCluster::wait_until_repaired(Duration timeout) {
  const TimePoint deadline = simulator_.get_time() + timeout;
  for (bool is_repaired = false; !is_repaired; simulator_.run_for(50ms)) {
    if (simulator_.get_time() > deadline) return false;
    is_repaired = repair_membership();
  }
  return true;
}

}  // namespace dcfs::raft
