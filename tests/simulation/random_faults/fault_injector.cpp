#include "simulation/random_faults/fault_injector.h"

#include <fmt/format.h>

#include "cluster/map/racks.h"
#include "common/log.h"
#include "common/timeouts.h"

namespace dcfs::faults {
namespace {

constexpr uint32_t kMaxAddedServerCount = 11;
constexpr int kVictimAttemptCount = 4;
// A session outlasts an interruption of this length, so no operation may fail.
constexpr Duration kHarmlessClientOutage = 1500ms;
// Stalls without progress between them could add up to the time after which a call rightly fails.
constexpr Duration kMinStallInterval = 10s;

ClusterSettings parse_settings(const SimulatedClusterOptions& options) {
  ClusterSettings settings;
  for (const auto& [key, value] : options.settings) DCFS_CHECK(apply_setting(settings, key, value).is_ok());
  return settings;
}

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, const SimulatedClusterOptions& options, Workload& workload,
                             history::History& history, uint64_t seed, const std::set<std::string>& required_faults)
    : cluster_(cluster),
      simulator_(cluster.get_simulator()),
      options_(options),
      settings_(parse_settings(options)),
      workload_(workload),
      history_(history),
      random_(seed),
      budget_(cluster, settings_),
      operator_(cluster) {
  const uint32_t enabled_percent = random_.draw_element<uint32_t>({15, 30, 60});
  while (fault_types_.empty()) {
    for (const FaultType& type : list_fault_types()) {
      if (random_.draw_percent(enabled_percent / type.cost)) fault_types_.insert(fault_types_.end(), type.weight, type);
    }
  }
  const size_t required_weight = divide_round_up(fault_types_.size(), 2);
  for (const FaultType& type : list_fault_types()) {
    if (required_faults.contains(std::string(type.name)))
      fault_types_.insert(fault_types_.end(), required_weight, type);
  }
  if (options_.placement_rack_count > 0 && random_.draw_percent(40))
    fault_types_.insert(fault_types_.end(), 3, {"rack change", 3, &FaultInjector::change_rack});
}

std::vector<FaultInjector::FaultType> FaultInjector::list_fault_types() {
  return {
      {"crash", 4, &FaultInjector::crash_servers},
      {"pause", 4, &FaultInjector::pause_servers},
      {"isolation", 3, &FaultInjector::isolate_servers},
      {"partial partition", 4, &FaultInjector::partition_servers},
      {"flapping", 2, &FaultInjector::flap_servers},
      {"wipe", 3, &FaultInjector::wipe_servers},
      {"rollback", 4, &FaultInjector::roll_back_servers},
      {"drive failure", 2, &FaultInjector::fail_drive},
      {"corrupt blocks", 2, &FaultInjector::corrupt_blocks},
      {"corrupt Raft stores", 2, &FaultInjector::corrupt_raft_stores},
      {"slow drives", 2, &FaultInjector::slow_down_drives},
      {"slow network", 2, &FaultInjector::slow_down_network},
      {"slow process", 2, &FaultInjector::slow_down_processes},
      {"limited processor", 2, &FaultInjector::limit_processors},
      {"limited link", 2, &FaultInjector::limit_links},
      {"limited disks", 2, &FaultInjector::limit_disks},
      {"full metadata disk", 2, &FaultInjector::fill_metadata_disks},
      {"overload", 4, &FaultInjector::overload_cluster, 7},
      {"server link overload", 4, &FaultInjector::overload_server_links, 30},
      {"full cluster", 2, &FaultInjector::fill_cluster, 2},
      {"address change", 2, &FaultInjector::change_addresses},
      {"leader stall", 2, &FaultInjector::stall_leaders},
      {"cluster stall", 1, &FaultInjector::stall_cluster},
      {"permanent loss", 2, &FaultInjector::lose_domain},
      {"new server", 1, &FaultInjector::add_server},
      {"drain", 2, &FaultInjector::drain_server},
      {"maintenance", 2, &FaultInjector::maintain_servers},
      {"power loss", 1, &FaultInjector::cut_power},
      {"connection reset", 2, &FaultInjector::reset_connections},
      {"clock change", 1, &FaultInjector::change_clock},
      {"client pause", 1, &FaultInjector::pause_client},
      {"client isolation", 1, &FaultInjector::isolate_client},
      {"isolation from the drives", 1, &FaultInjector::isolate_client_from_drives},
      {"client crash", 1, &FaultInjector::crash_client},
  };
}

std::vector<std::string> FaultInjector::list_fault_names() {
  std::vector<std::string> names;
  for (const FaultType& type : list_fault_types()) names.emplace_back(type.name);
  return names;
}

void FaultInjector::inject_faults(Duration duration) {
  for (Duration delay = 1s; delay < duration;) {
    schedule_action(delay, [this] { begin_random_fault(); });
    if (!random_.draw_percent(15)) delay += random_.draw_duration(30ms, 8s);
  }
  while (!actions_.empty()) {
    simulator_.run_for(actions_.begin()->first - simulator_.get_time());
    actions_.extract(actions_.begin()).mapped()();
  }
}

void FaultInjector::run_without_redundancy(const std::function<void()>& function) {
  std::set<DomainId> domains = list_domains();
  std::vector<ServerId> servers;
  uint64_t domain_count = settings_.parity_piece_count;
  if (budget_.survives_rack_loss() && random_.draw_percent(60)) {
    const ServerId id = random_.draw_element(std::vector(domains.begin(), domains.end()));
    servers = list_servers(get_rack(cluster_.get_server(id).record));
    for (const ServerId server : servers) domains.erase(server);
    domain_count -= settings_.max_pieces_per_rack;
  }
  for (; domain_count > 0; --domain_count) {
    const DomainId domain = random_.draw_element(std::vector(domains.begin(), domains.end()));
    domains.erase(domain);
    std::ranges::copy(list_servers(domain), std::back_inserter(servers));
  }
  record_fault(fmt::format("final crash of servers {}", fmt::join(servers, ", ")));
  for (const ServerId id : servers) stop_server(cluster_.get_server(id));
  function();
  record_fault("final restart");
  for (const ServerId id : servers) start_server(cluster_.get_server(id));
}

void FaultInjector::begin_random_fault() {
  take_snapshot();
  const FaultType type = random_.draw_element(fault_types_);
  current_fault_name_ = type.name;
  (this->*type.inject)();
  if (has_rack_faults_) track_reserve();
}

void FaultInjector::schedule_action(Duration delay, std::function<void()> action) {
  actions_.emplace(simulator_.get_time() + delay, std::move(action));
}

void FaultInjector::record_fault(std::string_view description) {
  const TimePoint now = simulator_.get_time();
  fault_events_.push_back(fmt::format("{} fault: {}", history::format_time(now), description));
  DCFS_LOG_INFO("{}", fault_events_.back());
}

// From too short to be noticed until well after the grace period.
Duration FaultInjector::draw_fault_duration() {
  return random_.draw_percent(30) ? random_.draw_duration(5ms, 2s) : random_.draw_duration(1s, 30s);
}

std::optional<FaultInjector::Victim> FaultInjector::draw_victim(uint32_t leader_percent) {
  const auto& leaders = budget_.get_last_status().leader_servers();
  for (int attempt = 0; attempt < kVictimAttemptCount; ++attempt) {
    const ServerId id = !leaders.empty() && random_.draw_percent(leader_percent)
                            ? leaders[random_.draw_integer(0, leaders.size() - 1)]
                            : random_.draw_integer(0, cluster_.get_server_count() - 1);
    const proto::ServerRecord& record = cluster_.get_server(id).record;
    const bool is_rack = record.has_placement_rack() && random_.draw_percent(40);
    const DomainId domain = is_rack ? get_rack(record) : get_failure_domain(record);
    if (lost_servers_.contains(id) || !budget_.may_begin_fault(domain) || !has_known_addresses(domain)) continue;
    return Victim{domain, is_rack || random_.draw_percent(50) ? list_servers(domain) : std::vector{id}};
  }
  return std::nullopt;
}

std::vector<ServerId> FaultInjector::list_servers(DomainId domain) const {
  std::vector<ServerId> servers;
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
    if (!lost_servers_.contains(id) && is_in_domain(cluster_.get_server(id).record, domain)) servers.push_back(id);
  }
  return servers;
}

std::set<DomainId> FaultInjector::list_domains() const {
  std::set<DomainId> domains;
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
    if (!lost_servers_.contains(id)) domains.insert(get_failure_domain(cluster_.get_server(id).record));
  }
  return domains;
}

bool FaultInjector::can_spare_servers(const std::vector<ServerId>& servers) const {
  const auto is_staying = [&](ServerId id) {
    return !draining_servers_.contains(id) && std::ranges::count(servers, id) == 0;
  };
  const size_t domain_count = std::ranges::count_if(
      list_domains(), [&](DomainId domain) { return std::ranges::any_of(list_servers(domain), is_staying); });
  return domain_count >= get_raft_replica_count(settings_);
}

void FaultInjector::impair_servers(const ServerAction& begin, const ServerAction& end, uint32_t cycle_count,
                                   FaultBudget::Ending ending) {
  if (const std::optional<Victim> victim = draw_victim()) impair_victim(*victim, 0s, begin, end, cycle_count, ending);
}

Duration FaultInjector::impair_victim(const Victim& victim, Duration delay, const ServerAction& begin,
                                      const ServerAction& end, uint32_t cycle_count, FaultBudget::Ending ending,
                                      Duration aftereffect) {
  budget_.begin_fault(victim.domain);
  const auto schedule_step = [&](std::string_view step, const ServerAction& action) {
    const std::string description =
        fmt::format("{} of servers {} {}", current_fault_name_, fmt::join(victim.servers, ", "), step);
    schedule_action(delay, [this, description, action, servers = victim.servers] {
      record_fault(description);
      for (const ServerId id : servers) action(cluster_.get_server(id));
    });
  };
  for (uint32_t cycle = 0; cycle < cycle_count; ++cycle) {
    if (cycle > 0) delay += random_.draw_duration(50ms, 4s);
    schedule_step("begins", begin);
    delay += cycle_count == 1 ? draw_fault_duration() : random_.draw_duration(200ms, 8s);
    schedule_step("ends", end);
  }
  schedule_action(delay + aftereffect, [this, ending, domain = victim.domain] { budget_.end_fault(domain, ending); });
  return delay;
}

void FaultInjector::delay_servers(const ServerAction& begin, const ServerAction& end, Duration max_delay) {
  const std::optional<Victim> victim = draw_victim();
  if (victim) impair_victim(*victim, 0s, begin, end, 1, FaultBudget::Ending::kServersReturn, max_delay);
}

void FaultInjector::stop_server(SimulatedServer& server) {
  ++stop_counts_[server.record.id()];
  cluster_.crash_server(server.record.id());
}

void FaultInjector::start_server(SimulatedServer& server) {
  if (--stop_counts_[server.record.id()] > 0) return;
  server.process->resume();
  cluster_.begin_server_start(server.record.id());
}

void FaultInjector::stall_process(SimulatedProcess& process, Duration duration) {
  if (process.is_paused()) return;
  process.pause();
  schedule_action(duration, [&process] { process.resume(); });
}

void FaultInjector::set_link_blocked(const std::string& from_host, const std::string& to_host, bool is_blocked) {
  uint32_t& count = block_counts_[{from_host, to_host}];
  count += is_blocked ? 1 : -1;
  simulator_.set_link_blocked(from_host, to_host, count > 0);
}

// Like a snapshot of a running virtual machine's disks. Some are kept for a long time.
void FaultInjector::take_snapshot() {
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
    if (snapshots_.contains(id) && !random_.draw_percent(15)) continue;
    const SimulatedServer& server = cluster_.get_server(id);
    Snapshot& snapshot = snapshots_[id];
    snapshot.engine.restore(server.engine);
    snapshot.drives.clear();
    for (const auto& drive : server.drives) snapshot.drives.push_back(*drive);
  }
}

bool FaultInjector::has_known_addresses(DomainId domain) const {
  return std::ranges::all_of(budget_.get_last_status().servers(), [&](const auto& server) {
    const proto::ServerRecord& record = cluster_.get_server(server.record().id()).record;
    return !is_in_domain(record, domain) || record.address() == server.record().address();
  });
}

void FaultInjector::crash_servers() {
  impair_servers(std::bind_front(&FaultInjector::stop_server, this),
                 std::bind_front(&FaultInjector::start_server, this));
}

void FaultInjector::pause_servers() {
  impair_servers([](SimulatedServer& server) { server.process->pause(); },
                 [](SimulatedServer& server) { server.process->resume(); });
}

void FaultInjector::isolate_servers() {
  impair_servers([this](SimulatedServer& server) { simulator_.set_host_isolated(server.host, true); },
                 [this](SimulatedServer& server) { simulator_.set_host_isolated(server.host, false); });
}

// Cuts the victim off from some or all hosts, in one direction or in both.
void FaultInjector::partition_servers() {
  std::vector<std::string> hosts;
  hosts.reserve(cluster_.get_server_count() + workload_.get_client_count());
  const uint32_t percent = random_.draw_element<uint32_t>({20, 50, 100});
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) hosts.push_back(cluster_.get_server(id).host);
  for (size_t index = 0; index < workload_.get_client_count(); ++index) {
    hosts.push_back(workload_.get_client(index).get_client().host);
  }
  std::erase_if(hosts, [&](const std::string& /*host*/) { return !random_.draw_percent(percent); });
  const bool blocks_input = random_.draw_percent(66);
  const bool blocks_output = !blocks_input || random_.draw_percent(50);
  const auto set_blocked = [=, this](bool is_blocked, SimulatedServer& server) {
    DCFS_LOG_INFO("fault: input {}, output {}, hosts {}", blocks_input, blocks_output, fmt::join(hosts, " "));
    for (const std::string& host : hosts) {
      if (host == server.host) continue;
      if (blocks_input) set_link_blocked(host, server.host, is_blocked);
      if (blocks_output) set_link_blocked(server.host, host, is_blocked);
    }
  };
  impair_servers(std::bind_front(set_blocked, true), std::bind_front(set_blocked, false));
}

void FaultInjector::flap_servers() {
  const bool is_crash = random_.draw_percent(50);
  impair_servers([=, this](SimulatedServer& server) { is_crash ? stop_server(server) : server.process->pause(); },
                 [=, this](SimulatedServer& server) { is_crash ? start_server(server) : server.process->resume(); },
                 random_.draw_integer(2, 8));
}

void FaultInjector::wipe_servers() {
  impair_servers(
      [this](SimulatedServer& server) {
        stop_server(server);
        cluster_.wipe_server(server.record.id());
      },
      std::bind_front(&FaultInjector::start_server, this));
}

// The drives and the Raft stores may be on different disks, so one may be rolled back without the other.
void FaultInjector::roll_back_servers() {
  const bool restores_drives = random_.draw_percent(80);
  const bool restores_engine = !restores_drives || random_.draw_percent(75);
  const std::optional<Victim> victim = draw_victim();
  if (!victim) return;
  const bool restores_damage = restores_drives && std::ranges::any_of(victim->servers, [&](ServerId id) {
                                 return corrupted_servers_.contains(id);
                               });
  impair_victim(
      *victim, 0s,
      [=, this](SimulatedServer& server) {
        stop_server(server);
        const Snapshot& snapshot = snapshots_.at(server.record.id());
        if (restores_engine) server.engine.restore(snapshot.engine);
        for (size_t index = 0; restores_drives && index < server.drives.size(); ++index) {
          server.drives[index]->restore(snapshot.drives[index]);
        }
      },
      std::bind_front(&FaultInjector::start_server, this), 1,
      restores_damage ? FaultBudget::Ending::kDamageIsSilent : FaultBudget::Ending::kServersReturn);
}

// The drive later works again, or is replaced by an empty one.
void FaultInjector::fail_drive() {
  const size_t index = random_.draw_integer(0, options_.drives_per_server - 1);
  const bool is_replaced = random_.draw_percent(50);
  impair_servers([=](SimulatedServer& server) { server.drives[index]->set_failing(true); },
                 [=, this](SimulatedServer& server) {
                   if (is_replaced) stop_server(server);
                   if (is_replaced) server.drives[index]->restore(SimulatedDrive(options_.drive_size));
                   server.drives[index]->set_failing(false);
                   if (is_replaced) start_server(server);
                 });
}

// Damage to a drive's journal shows only when it is loaded, so the fault ends with a restart.
void FaultInjector::corrupt_blocks() {
  impair_servers(
      [this](SimulatedServer& server) {
        // A server that the cluster does not know yet rightly refuses to start on a drive with unknown contents.
        if (std::cmp_greater_equal(server.record.id(), budget_.get_last_status().servers_size())) return;
        corrupted_servers_.insert(server.record.id());
        for (uint64_t count = random_.draw_scaled(1, 200); count > 0; --count) {
          server.drives[count % server.drives.size()]->corrupt_random_block(random_.draw_seed());
        }
      },
      [this](SimulatedServer& server) {
        stop_server(server);
        start_server(server);
      },
      1, FaultBudget::Ending::kDamageIsSilent);
}

void FaultInjector::corrupt_raft_stores() {
  impair_servers([](SimulatedServer& server) { server.engine.corrupt_stores(); }, [](SimulatedServer& /*server*/) {});
}

void FaultInjector::slow_down_drives() {
  const bool slows_raft_stores = random_.draw_percent(50);
  const auto set_delay = [=](Duration delay, SimulatedServer& server) {
    for (const auto& drive : server.drives) drive->set_extra_delay(delay);
    if (slows_raft_stores) server.engine.set_extra_delay(delay);
  };
  const Duration delay = random_.draw_duration(10ms, 5s);
  current_fault_name_ += fmt::format("{} ({})", slows_raft_stores ? " and stores" : "", format_duration(delay));
  delay_servers(std::bind_front(set_delay, delay), std::bind_front(set_delay, 0s), delay);
}

// A lost packet delays its connection until it is retransmitted.
void FaultInjector::slow_down_network() {
  const auto set_conditions = [this](HostConditions conditions, SimulatedServer& server) {
    simulator_.set_host_conditions(server.host, conditions);
  };
  const HostConditions conditions =
      random_.draw_percent(66) ? HostConditions{.extra_delay = random_.draw_duration(10ms, 2s)}
                               : HostConditions{.loss_percent = static_cast<uint32_t>(random_.draw_scaled(2, 50))};
  current_fault_name_ +=
      fmt::format(" ({}, {}% loss)", format_duration(conditions.extra_delay), conditions.loss_percent);
  delay_servers(std::bind_front(set_conditions, conditions), std::bind_front(set_conditions, HostConditions()),
                conditions.loss_percent > 0 ? 2 * HostConditions::kMaxRetransmissionTimeout : conditions.extra_delay);
}

void FaultInjector::slow_down_processes() {
  const auto set_interval = [](Duration interval, SimulatedServer& server) {
    server.process->set_turn_interval(interval);
  };
  const Duration interval = random_.draw_duration(5ms, 1s);
  current_fault_name_ += fmt::format(" ({})", format_duration(interval));
  impair_servers(std::bind_front(set_interval, interval), std::bind_front(set_interval, 0s));
}

// A server with a new address is told from a duplicate by its drives, so the manager must know those.
void FaultInjector::change_addresses() {
  const std::optional<Victim> victim = draw_victim();
  if (!victim || budget_.is_impaired(victim->domain)) return;
  for (const auto& server : budget_.get_last_status().servers()) {
    const auto is_up = [](const auto& drive) { return drive.state() == proto::UP; };
    if (std::ranges::count(victim->servers, server.record().id()) > 0 && std::ranges::none_of(server.drives(), is_up))
      return;
  }
  const auto move_server = [this](SimulatedServer& server) {
    stop_server(server);
    cluster_.change_address(server.record.id());
  };
  impair_victim(*victim, 0s, move_server, std::bind_front(&FaultInjector::start_server, this));
}

// The server restarts in a random rack. Its old rack keeps as many servers as a group may have members there.
void FaultInjector::change_rack() {
  const ServerId id = random_.draw_integer(0, cluster_.get_server_count() - 1);
  if (!lost_servers_.empty() || budget_.has_impaired_rack() || !budget_.may_begin_fault(id) ||
      !has_known_addresses(id) ||
      list_servers(get_rack(cluster_.get_server(id).record)).size() <= settings_.max_pieces_per_rack) {
    return;
  }
  const uint32_t rack = random_.draw_integer(0, options_.placement_rack_count - 1);
  const auto move_server = [=, this](SimulatedServer& server) {
    stop_server(server);
    server.record.set_placement_rack(rack);
  };
  impair_victim({id, {id}}, 0s, move_server, std::bind_front(&FaultInjector::start_server, this));
  budget_.begin_rack_change(id);
}

// Each pause takes about an election timeout, so that a leader may or may not be replaced.
void FaultInjector::stall_leaders() {
  const std::optional<Victim> victim = draw_victim(/*leader_percent=*/100);
  if (!victim) return;
  budget_.begin_fault(victim->domain);
  Duration delay{};
  for (uint64_t count = random_.draw_scaled(1, 12); count > 0; --count) {
    const Duration duration = random_.draw_duration(150ms, 1500ms);
    schedule_action(delay, [=, this] {
      record_fault(fmt::format("servers {} stall for {}", fmt::join(victim->servers, ", "), format_duration(duration)));
      for (const ServerId id : victim->servers) stall_process(*cluster_.get_server(id).process, duration);
    });
    delay += duration + random_.draw_duration(20ms, 2s);
  }
  schedule_action(delay, [=, this] { budget_.end_fault(victim->domain, FaultBudget::Ending::kServersReturn); });
}

// Like a suspended hypervisor, on which the clients may run too. No client may be fenced for it.
void FaultInjector::stall_cluster() {
  const Duration duration = random_.draw_duration(100ms, 10s);
  const bool stalls_clients = random_.draw_percent(30);
  if (simulator_.get_time() < stall_end_time_ + kMinStallInterval || budget_.is_power_off()) return;
  stall_end_time_ = simulator_.get_time() + duration;
  record_fault(
      fmt::format("all servers {}stall for {}", stalls_clients ? "and clients " : "", format_duration(duration)));
  history_.outages.push_back({.start_time = simulator_.get_time(), .end_time = simulator_.get_time() + duration});
  const auto stall = [&](SimulatedProcess& process) {
    stall_process(process, duration - random_.draw_duration(10us, 50ms));
  };
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) stall(*cluster_.get_server(id).process);
  for (size_t index = 0; stalls_clients && index < workload_.get_client_count(); ++index) {
    stall(*workload_.get_client(index).get_client().process);
  }
  schedule_action(duration, [this] { record_fault("the stall ends"); });
}

// Stripes that become too wide are rewritten.
void FaultInjector::lose_domain() {
  const std::optional<Victim> victim = draw_victim();
  if (!victim || !can_spare_servers(list_servers(victim->domain))) return;
  const std::vector<ServerId> servers = list_servers(victim->domain);
  const bool is_silent = random_.draw_percent(50);
  record_fault(fmt::format("permanent loss of servers {}", fmt::join(servers, ", ")));
  budget_.begin_fault(victim->domain);
  for (const ServerId id : servers) {
    lost_servers_.insert(id);
    operator_.report_loss(id);
    if (is_silent) simulator_.set_host_isolated(cluster_.get_server(id).host, true);
    stop_server(cluster_.get_server(id));
  }
  budget_.end_fault(victim->domain, FaultBudget::Ending::kServersAreLost);
}

void FaultInjector::add_server() {
  if (cluster_.get_server_count() >= options_.server_count + kMaxAddedServerCount ||
      budget_.is_recovering_from_power_loss())
    return;
  // A rack that was lost stays lost.
  if (options_.rack_count + options_.placement_rack_count > 0 && !lost_servers_.empty()) return;
  record_fault(fmt::format("server {} is added", cluster_.get_server_count()));
  cluster_.add_server();
}

// A drain does not count as a fault, and neither does the loss of a server that has been removed.
void FaultInjector::drain_server() {
  const ServerId id = random_.draw_integer(0, cluster_.get_server_count() - 1);
  ServerOrDrive target{id, std::nullopt};
  if (options_.drives_per_server > 1 && random_.draw_percent(50)) target.drive_index = 1;
  if (lost_servers_.contains(id) || !can_spare_servers({id}) || !draining_servers_.insert(id).second) return;
  const auto cancellation_delay = random_.draw_percent(30) ? std::optional(draw_fault_duration()) : std::nullopt;
  DCFS_LOG_INFO("fault: drain of {}server {}", target.drive_index ? "a drive of " : "", id);
  operator_.begin_drain(target, cancellation_delay, [=, this](bool is_removed) {
    draining_servers_.erase(id);
    if (is_removed && !target.drive_index && lost_servers_.insert(id).second) stop_server(cluster_.get_server(id));
  });
}

// The servers restart during their maintenance, even if the cluster refused it.
void FaultInjector::maintain_servers() {
  const std::optional<Victim> victim = draw_victim();
  if (!victim) return;
  const Duration restart_delay =
      impair_victim(*victim, random_.draw_duration(50ms, 3s), std::bind_front(&FaultInjector::stop_server, this),
                    std::bind_front(&FaultInjector::start_server, this));
  for (const ServerId id : victim->servers) {
    if (!draining_servers_.contains(id))
      operator_.begin_maintenance(id, restart_delay + random_.draw_duration(10ms, 5s));
  }
}

// Servers that start during a stall would not take part in it.
void FaultInjector::cut_power() {
  if (budget_.is_recovering_from_power_loss() || simulator_.get_time() < stall_end_time_) return;
  record_fault("power loss");
  budget_.begin_power_loss();
  const Duration duration = random_.draw_duration(10ms, 8s);
  history_.outages.push_back({.start_time = simulator_.get_time(), .end_time = simulator_.get_time() + duration});
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
    stop_server(cluster_.get_server(id));
    schedule_action(random_.draw_duration(duration / 4, duration),
                    [this, id] { start_server(cluster_.get_server(id)); });
  }
  schedule_action(duration, [this] {
    record_fault("power is back");
    budget_.end_power_loss();
  });
}

void FaultInjector::reset_connections() {
  const std::string host =
      random_.draw_percent(50)
          ? cluster_.get_server(random_.draw_integer(0, cluster_.get_server_count() - 1)).host
          : workload_.get_client(random_.draw_integer(0, workload_.get_client_count() - 1)).get_client().host;
  record_fault(fmt::format("connections of {} are reset", host));
  // Several resets in a row are likely to hit a request in flight.
  Duration delay{};
  for (uint64_t count = random_.draw_scaled(1, 32); count > 0; --count, delay += random_.draw_duration(1ms, 50ms)) {
    schedule_action(delay, [this, host] { simulator_.reset_connections(host); });
  }
}

// Leases allow for clocks that differ by about 6%.
void FaultInjector::change_clock() {
  SimulatedProcess& process =
      random_.draw_percent(50)
          ? *cluster_.get_server(random_.draw_integer(0, cluster_.get_server_count() - 1)).process
          : *workload_.get_client(random_.draw_integer(0, workload_.get_client_count() - 1)).get_client().process;
  const double rate = static_cast<double>(random_.draw_integer(97, 103)) / 100;
  const Duration step = random_.draw_duration(1ms, 48h) * (random_.draw_percent(50) ? 1 : -1);
  DCFS_LOG_INFO("fault: the clock of {} has rate {} and steps by {} s", process.get_host(), rate, to_seconds(step));
  process.set_clock_rate(rate);
  process.step_wall_clock(step);
}

void FaultInjector::interrupt_client(const std::function<void(SimulatedClient&, bool)>& set_interrupted,
                                     Duration recall_delay) {
  const size_t index = random_.draw_integer(0, workload_.get_client_count() - 1);
  if (!interrupted_clients_.insert(index).second) return;
  RecordingClient& client = workload_.get_client(index);
  const Duration duration = draw_fault_duration();
  history_.outages.push_back({.client = client.get_id(),
                              .start_time = simulator_.get_time(),
                              .end_time = simulator_.get_time() + duration,
                              .may_fail_operations = duration > kHarmlessClientOutage,
                              .is_client_alive = true,
                              .recall_delay = recall_delay});
  const std::string description =
      fmt::format("{} of client {} on {}", current_fault_name_, client.get_id(), client.get_client().host);
  record_fault(description + " begins");
  set_interrupted(client.get_client(), true);
  schedule_action(duration, [=, this, &client] {
    record_fault(description + " ends");
    set_interrupted(client.get_client(), false);
    interrupted_clients_.erase(index);
  });
}

void FaultInjector::pause_client() {
  interrupt_client(
      [](SimulatedClient& client, bool is_paused) { is_paused ? client.process->pause() : client.process->resume(); });
}

void FaultInjector::isolate_client() {
  interrupt_client(
      [this](SimulatedClient& client, bool is_isolated) { simulator_.set_host_isolated(client.host, is_isolated); });
}

// The client still reaches the shards, and renews its leases.
void FaultInjector::isolate_client_from_drives() {
  interrupt_client(
      [this](SimulatedClient& client, bool is_isolated) { cluster_.set_drives_reachable(client, !is_isolated); },
      timeouts::kRecallProgressTimeout);
}

void FaultInjector::crash_client() {
  const size_t index = random_.draw_integer(0, workload_.get_client_count() - 1);
  if (!interrupted_clients_.contains(index)) replace_client(index);
}

void FaultInjector::replace_client(size_t index) {
  const history::ClientId id = workload_.get_client(index).get_id();
  record_fault(fmt::format("crash of client {}", id));
  history_.outages.push_back({.client = id, .start_time = simulator_.get_time(), .may_fail_operations = true});
  workload_.replace_client(index);
}

}  // namespace dcfs::faults
