#pragma once

#include <set>

#include "simulation/random_faults/cluster_operator.h"
#include "simulation/random_faults/fault_budget.h"
#include "simulation/random_faults/workload.h"

namespace dcfs::faults {

// Returns the limits of healthy machines.
MachineLimits draw_machine_limits(Random& random);

// Injects random faults into a cluster and its clients. Each instance enables a random subset of the fault types, so
// that some runs repeat one type many times.
class FaultInjector {
 public:
  // The types named in `required_faults` are always enabled.
  FaultInjector(SimulatedCluster& cluster, const SimulatedClusterOptions& options, Workload& workload,
                history::History& history, uint64_t seed, const std::set<std::string>& required_faults);

  static std::vector<std::string> list_fault_names();

  // Replaces the fault types with those in which placement racks are lost, return, flap or are added.
  void use_rack_faults();
  // Runs the simulation: begins faults for `duration`, and returns once the last of them has ended.
  void inject_faults(Duration duration);
  // Crashes a client while a call waits for the leases of another crashed one. The shard's leader then changes, and the
  // new one waits for the later client.
  void inject_consecutive_client_crashes();
  // Crashes as many domains as the cluster survives for the duration of `function`. Requires a fully recovered cluster.
  void run_without_redundancy(const std::function<void()>& function);
  const FaultBudget& get_budget() const { return budget_; }
  const ClusterOperator& get_operator() const { return operator_; }
  const std::vector<std::string>& get_fault_events() const { return fault_events_; }
  const std::vector<std::string>& get_failures() const { return failures_; }

 private:
  // One server, or all the servers of a rack.
  struct Victim {
    DomainId domain = 0;
    std::vector<ServerId> servers;
  };
  struct Snapshot {
    SimulatedKeyValueEngine engine;
    std::vector<SimulatedDrive> drives;
  };
  struct FaultType {
    std::string_view name;
    uint32_t weight;
    void (FaultInjector::*inject)();
    uint32_t cost = 1;  // A type that makes a run this many times as expensive is enabled that much less often.
  };
  enum class Resource : uint8_t { kDrives, kLinks, kProcessors };
  using ServerAction = std::function<void(SimulatedServer&)>;

  static std::vector<FaultType> list_fault_types();
  void begin_random_fault();
  void schedule_action(Duration delay, std::function<void()> action);
  void record_fault(std::string_view description);
  Duration draw_fault_duration();
  std::optional<Victim> draw_victim(uint32_t leader_percent = 40);
  std::vector<ServerId> list_servers(DomainId domain) const;
  std::set<DomainId> list_domains() const;
  // Whether full redundancy remains possible for Raft without `servers`, and without those that are being drained.
  bool can_spare_servers(const std::vector<ServerId>& servers) const;
  // Applies `begin` to a victim if the budget allows one, and `end` later, `cycle_count` times.
  void impair_servers(const ServerAction& begin, const ServerAction& end, uint32_t cycle_count = 1,
                      FaultBudget::Ending ending = FaultBudget::Ending::kServersReturn);
  // Schedules the steps, the first after `delay`, and returns the delay of the last.
  Duration impair_victim(const Victim& victim, Duration delay, const ServerAction& begin, const ServerAction& end,
                         uint32_t cycle_count = 1, FaultBudget::Ending ending = FaultBudget::Ending::kServersReturn,
                         Duration aftereffect = 0s);
  // Like impair_servers, for a delay. The domain counts until the last request that it affects has ended.
  void delay_servers(const ServerAction& begin, const ServerAction& end, Duration max_delay);
  // A server runs while every stop has had its start.
  void stop_server(SimulatedServer& server);
  void start_server(SimulatedServer& server);
  void stall_process(SimulatedProcess& process, Duration duration);
  void set_link_blocked(const std::string& from_host, const std::string& to_host, bool is_blocked);
  void take_snapshot();
  // Whether the manager has recorded the present addresses of the servers of `domain`.
  bool has_known_addresses(DomainId domain) const;
  void limit_servers(const MachineLimits& limits);
  void overload_resource(Resource resource, bool limits_servers);
  // Once the workload's burst has ended, records `outage` and calls `on_end`.
  void poll_burst(history::Outage outage, const std::function<void()>& on_end);
  // Calls `set_interrupted` with true for a client that is not yet interrupted, and later with false.
  void interrupt_client(const std::function<void(SimulatedClient&, bool)>& set_interrupted, Duration recall_delay = 0s);
  void replace_client(size_t index);

  void crash_servers();
  void pause_servers();
  void isolate_servers();
  void partition_servers();
  void flap_servers();
  void wipe_servers();
  void roll_back_servers();
  void fail_drive();
  void corrupt_blocks();
  void corrupt_raft_stores();
  void slow_down_drives();
  void slow_down_network();
  void slow_down_processes();
  void limit_processors();
  void limit_links();
  void limit_disks();
  void fill_metadata_disks();
  void overload_cluster();
  void overload_server_links();
  void fill_cluster();
  void change_addresses();
  void change_rack();
  void stop_rack();
  void lose_first_domain();
  // Permits waits for space, and ENOSPC, once more than one rack's space has been affected.
  void track_reserve();
  void add_rack();
  void stall_leaders();
  void stall_cluster();
  void lose_domain();
  void add_server();
  void drain_server();
  void maintain_servers();
  void cut_power();
  void reset_connections();
  void change_clock();
  void pause_client();
  void isolate_client();
  void isolate_client_from_drives();
  void crash_client();

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  const SimulatedClusterOptions options_;
  const ClusterSettings settings_;
  Workload& workload_;
  history::History& history_;
  Random random_;
  FaultBudget budget_;
  ClusterOperator operator_;

  std::vector<FaultType> fault_types_;  // Each as often as its weight.
  std::string current_fault_name_;
  std::vector<std::string> fault_events_;
  std::vector<std::string> failures_;
  bool has_begun_burst_ = false;  // One for each run keeps it cheap.
  TimePoint stall_end_time_;
  bool has_rack_faults_ = false;
  std::set<DomainId> affected_racks_;  // Each has been impaired as a whole, or has lost a server for good.
  // They run between the simulator's events, because adding a server runs the simulator.
  std::multimap<TimePoint, std::function<void()>> actions_;
  std::map<ServerId, uint32_t> stop_counts_;
  std::map<std::pair<std::string, std::string>, uint32_t> block_counts_;
  std::set<ServerId> lost_servers_;       // Removed ones included.
  std::set<ServerId> corrupted_servers_;  // Their snapshots may have corrupt blocks too.
  std::set<ServerId> draining_servers_;
  std::set<size_t> interrupted_clients_;
  std::map<ServerId, Snapshot> snapshots_;
};

}  // namespace dcfs::faults
