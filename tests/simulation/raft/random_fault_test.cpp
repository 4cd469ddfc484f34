#include <gtest/gtest.h>

#include <array>
#include <cstdlib>

#include "simulation/raft/raft_cluster.h"

namespace dcfs::raft {
namespace {

constexpr int kEpisodeCount = 4;
constexpr int kStepsPerEpisode = 25;

// Runs episodes of random faults under load, and requires a full recovery after each.
class FaultInjector {
 public:
  FaultInjector(uint64_t seed, bool replaces_voters)
      : replaces_voters_(replaces_voters), cluster_(seed), simulator_(cluster_.get_simulator()) {}

  void run() {
    cluster_.set_workload_enabled(true);
    simulator_.set_network_delay(50us, choose(2) == 0 ? 1ms : 15ms);
    for (ServerId server_id = 0; server_id < RaftCluster::kServerCount; ++server_id) {
      cluster_.get_process(server_id).set_clock_rate(0.98 + 0.01 * static_cast<double>(choose(5)));
      old_disks_[server_id] = cluster_.get_engine(server_id);
    }
    for (int episode = 0; episode < kEpisodeCount && !testing::Test::HasFailure(); ++episode) {
      run_episode(/*loses_state=*/choose(2) == 0);
      check_recovery();
    }
  }

 private:
  uint64_t choose(uint64_t count) { return simulator_.get_random()() % count; }
  ServerId choose_server() { return choose(RaftCluster::kServerCount); }
  ServerId choose_leader_or_server() { return choose(2) == 0 ? get_leader() : choose_server(); }
  ServerId get_leader() { return cluster_.find_leader().value_or(choose_server()); }

  // While disks keep their state, any number of faults is allowed. Otherwise only two servers may be faulty, and the
  // others may only restart.
  void run_episode(bool loses_state) {
    const std::array faulty_servers{choose_leader_or_server(), choose_server()};
    if (loses_state && choose(2) == 0) forget_recent_writes(faulty_servers[0], faulty_servers[1]);
    for (int step = 0; step < kStepsPerEpisode; ++step) {
      const ServerId server_id = loses_state ? faulty_servers[choose(2)] : choose_leader_or_server();
      if (replaces_voters_ && choose(3) == 0) replace_voter();
      const uint64_t kind = choose(10);
      if (kind < 2) {
        change_membership();
      } else if (kind < 3) {
        restart_servers();
      } else if (kind < 6 && loses_state) {
        damage_disk(server_id);
      } else {
        disturb_server(server_id);
      }
      simulator_.run_for(1ms * choose(choose(3) == 0 ? 1500 : 100));
    }
  }

  // Commits writes on few replicas, then rolls one server back and crashes another. Independent faults rarely do that.
  void forget_recent_writes(ServerId crashed_id, ServerId rolled_back_id) {
    const SimulatedKeyValueEngine old_disk = cluster_.get_engine(rolled_back_id);
    for (int count = 0; count < 3; ++count) {
      const ServerId lagging_id = choose_server();
      if (lagging_id != crashed_id && lagging_id != rolled_back_id) cluster_.set_isolated(lagging_id, true);
    }
    simulator_.run_for(1ms * choose(400));
    simulator_.reset_connections(cluster_.get_process(crashed_id).get_host());
    cluster_.crash_server(crashed_id);
    cluster_.restart_with_disk(rolled_back_id, old_disk);
    simulator_.unblock_all_links();
    simulator_.run_for(1ms * choose(2000));
  }

  void disturb_server(ServerId server_id) {
    switch (choose(10)) {
      case 0:
        return cluster_.crash_server(server_id);
      case 1:
        return cluster_.cut_power(server_id);
      case 2:
        return cluster_.get_process(server_id).pause();
      case 3:
        return cluster_.set_isolated(server_id, true);
      case 4:
        return cluster_.set_link_blocked(server_id, choose_server(), true);
      case 5:
        return cluster_.set_link_blocked(choose_server(), server_id, true);
      case 6:
        return cluster_.get_engine(server_id).set_extra_delay(1ms * choose(1000));
      case 7:
        return simulator_.reset_connections(cluster_.get_process(server_id).get_host());
      default:
        return cluster_.heal();
    }
  }

  void damage_disk(ServerId server_id) {
    const uint64_t kind = choose(10);
    if (kind < 3) {
      old_disks_[server_id] = cluster_.get_engine(server_id);
      old_disks_[server_id].lose_power(choose(1000));
    } else if (kind < 8) {
      cluster_.restart_with_disk(server_id, old_disks_[server_id]);
    } else if (kind < 9) {
      cluster_.restart_with_disk(server_id, {});
    } else {
      cluster_.get_engine(server_id).corrupt_stores();
    }
  }

  void restart_servers() {
    const bool restarts_all = choose(2) == 0;
    for (ServerId server_id = 0; server_id < RaftCluster::kServerCount; ++server_id) {
      if (!restarts_all && choose(3) != 0) continue;
      cluster_.cut_power(server_id);
      cluster_.start_server(server_id);
    }
  }

  void change_membership() {
    const ServerId leader = get_leader();
    const auto status = cluster_.get_status(leader);
    if (!status.is_ok() || status->members().empty()) return;
    const ReplicaId replica_id = status->members(static_cast<int>(choose(status->members_size()))).replica_id();
    const uint64_t kind = choose(4);
    if (kind == 0) {
      std::ignore = cluster_.add_learner(leader, choose_server());
    } else if (kind == 1) {
      std::ignore = cluster_.transfer_leadership(leader, replica_id);
    } else {
      cluster_.repair_membership();
    }
  }

  // Like the manager, it replaces a voter only in a complete group.
  void replace_voter() {
    const ServerId leader = get_leader();
    const auto status = cluster_.get_status(leader);
    if (!status.is_ok() ||
        std::ranges::count(status->members(), false, &proto::RaftMember::is_learner) != RaftCluster::kVoterCount) {
      return;
    }
    const auto& members = status->members();
    const auto learner = std::ranges::find_if(members, &proto::RaftMember::is_learner);
    const ReplicaId voter_id = members[static_cast<int>(choose(members.size()))].replica_id();
    std::ignore = learner == members.end() ? cluster_.add_learner(leader, choose_server())
                                           : cluster_.replace_voter(leader, learner->replica_id(), voter_id);
  }

  void check_recovery() {
    cluster_.heal();
    const History before = cluster_.get_history();
    const auto has_progressed = [&] {
      const History& history = cluster_.get_history();
      return history.write_count > before.write_count && history.read_count > before.read_count;
    };
    ASSERT_TRUE(simulator_.run_until(has_progressed, 10s)) << "no progress after the faults\n" << describe_servers();
    // Until the leader has noticed the last rollback, it reports that replica as current. The next episode would then
    // start with a fault left over, and exceed two.
    simulator_.run_for(1s);
    ASSERT_TRUE(cluster_.wait_until_repaired(29s)) << describe_servers();
  }

  std::string describe_servers() {
    std::string text;
    for (ServerId server_id = 0; server_id < RaftCluster::kServerCount; ++server_id) {
      const auto status = cluster_.get_status(server_id);
      text += fmt::format("server {}: {}\n", server_id,
                          status.is_ok() ? status->ShortDebugString() : status.get_status().to_string());
    }
    return text;
  }

  bool replaces_voters_;
  RaftCluster cluster_;
  Simulator& simulator_;
  std::array<SimulatedKeyValueEngine, RaftCluster::kServerCount> old_disks_;
};

uint64_t get_environment_number(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

void run_seeds(bool replaces_voters) {
  const uint64_t first_seed = get_environment_number("DCFS_FIRST_SEED", 1);
  const uint64_t seed_count = get_environment_number("DCFS_SEED_COUNT", 30);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("DCFS_FIRST_SEED={}", seed));
    FaultInjector(seed, replaces_voters).run();
  }
}

TEST(RaftRandomFaults, KeepSafetyAndLiveness) { run_seeds(/*replaces_voters=*/false); }

TEST(RaftRandomFaults, KeepSafetyAndLivenessWithJointConsensus) { run_seeds(/*replaces_voters=*/true); }

}  // namespace
}  // namespace dcfs::raft
