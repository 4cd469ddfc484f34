// The faults of FaultInjector that exhaust a resource without telling the cluster: processors, links and disks.
#include "simulation/random_faults/fault_injector.h"

namespace dcfs::faults {
namespace {

// The requests that have queued up at a slow resource end within this time once it is fast again.
constexpr Duration kQueueDrainTime = 5s;
constexpr Duration kBurstPollInterval = 500ms;
// Ten times as long as the bottleneck needs for the largest burst.
constexpr Duration kBurstTimeout = 400s;

// A handshake costs as much as 200 messages, and a mebibyte as much as 100.
CpuCosts scale_cpu_costs(Duration per_message) {
  return {.per_message = per_message, .per_mebibyte = 100 * per_message, .per_handshake = 200 * per_message};
}

LinkCapacity draw_link_capacity(Random& random, uint64_t bandwidth, Duration max_queue_delay) {
  const uint64_t queue_bytes = bandwidth * random.draw_duration(max_queue_delay / 16, max_queue_delay) / 1s;
  return {.bandwidth = bandwidth, .queue_bytes = std::max(queue_bytes, 128 * kKiB)};
}

}  // namespace

MachineLimits draw_machine_limits(Random& random) {
  MachineLimits limits;
  if (random.draw_percent(30)) limits.cpu_costs = scale_cpu_costs(random.draw_duration(2us, 20us));
  if (random.draw_percent(20)) limits.link = draw_link_capacity(random, random.draw_scaled(32 * kMiB, kGiB), 50ms);
  if (random.draw_percent(20)) {
    limits.drive_speed = {.bandwidth = random.draw_scaled(16 * kMiB, kGiB),
                          .operations_per_second = random.draw_scaled(2'000, 100'000)};
  }
  return limits;
}

void FaultInjector::limit_servers(const MachineLimits& limits) {
  const auto set_limits = [this](const MachineLimits& new_limits, SimulatedServer& server) {
    cluster_.set_limits(server, new_limits);
  };
  current_fault_name_ += fmt::format(" ({})", describe_limits(limits));
  delay_servers(std::bind_front(set_limits, limits), std::bind_front(set_limits, options_.limits), kQueueDrainTime);
}

void FaultInjector::limit_processors() {
  MachineLimits limits = options_.limits;
  limits.cpu_costs = scale_cpu_costs(random_.draw_duration(50us, 5ms));
  limit_servers(limits);
}

void FaultInjector::limit_links() {
  MachineLimits limits = options_.limits;
  limits.link = draw_link_capacity(random_, random_.draw_scaled(128 * kKiB, 8 * kMiB), 1s);
  limit_servers(limits);
}

void FaultInjector::limit_disks() {
  MachineLimits limits = options_.limits;
  if (random_.draw_percent(50)) {
    limits.drive_speed = {.bandwidth = random_.draw_scaled(128 * kKiB, 4 * kMiB)};
  } else {
    limits.drive_speed = {.operations_per_second = random_.draw_scaled(20, 320)};
    if (random_.draw_percent(50)) limits.store_syncs_per_second = limits.drive_speed.operations_per_second / 4;
  }
  limit_servers(limits);
}

void FaultInjector::fill_metadata_disks() {
  const bool restarts = random_.draw_percent(30);
  impair_servers(
      [=, this](SimulatedServer& server) {
        server.engine.set_full(true);
        if (restarts) stop_server(server);
        if (restarts) start_server(server);
      },
      [](SimulatedServer& server) { server.engine.set_full(false); });
}

void FaultInjector::overload_cluster() {
  using enum Resource;
  const auto resource = random_.draw_element<Resource>({kDrives, kLinks, kProcessors});
  overload_resource(resource, resource == kDrives || (resource == kProcessors && random_.draw_percent(50)));
}

void FaultInjector::overload_server_links() { overload_resource(Resource::kLinks, /*limits_servers=*/true); }

// One resource becomes so slow, on all servers or on the new clients, that a burst queues up to 40 s of work for it.
void FaultInjector::overload_resource(Resource resource, bool limits_servers) {
  if (std::exchange(has_begun_burst_, true)) return;
  using enum Resource;
  const uint64_t bandwidth =
      resource == kProcessors ? random_.draw_scaled(kMiB, 4 * kMiB) : random_.draw_scaled(256 * kKiB, kMiB);
  const Duration queue_time = random_.draw_duration(5s, 40s);
  MachineLimits limits = options_.limits;
  if (resource == kDrives) limits.drive_speed = {.bandwidth = bandwidth / options_.drives_per_server};
  if (resource == kLinks) limits.link = draw_link_capacity(random_, bandwidth, 250ms);
  if (resource == kProcessors) limits.cpu_costs = {100us, Duration(1s) * kMiB / bandwidth, 20ms};

  Burst burst{.client_count = random_.draw_scaled(1, 8),
              .files_per_client = random_.draw_scaled(4, 64),
              .client_limits = limits_servers ? options_.limits : limits};
  const uint64_t machine_count = limits_servers ? cluster_.get_server_count() : burst.client_count;
  // Half of the work is parity. The limits keep a run cheap, and leave space for three copies on three servers.
  burst.byte_count =
      std::min<uint64_t>({machine_count * bandwidth * queue_time / 2s, 48 * kMiB, options_.drive_size * 3 / 8});
  record_fault(fmt::format("overload begins: {} clients write {} in {} files each, and the {} have {}",
                           burst.client_count, format_size(burst.byte_count / burst.client_count),
                           burst.files_per_client, limits_servers ? "servers" : "clients", describe_limits(limits)));
  const auto set_server_limits = [=, this](const MachineLimits& new_limits) {
    for (ServerId id = 0; limits_servers && id < cluster_.get_server_count(); ++id) {
      cluster_.set_limits(cluster_.get_server(id), new_limits);
    }
  };
  set_server_limits(limits);
  workload_.begin_burst(burst);
  poll_burst({.start_time = simulator_.get_time()}, std::bind_front(set_server_limits, options_.limits));
}

// Only a small cluster is cheap to fill.
void FaultInjector::fill_cluster() {
  const uint64_t raw_bytes = options_.drive_size * options_.drives_per_server * cluster_.get_server_count();
  if (raw_bytes > 512 * kMiB || std::exchange(has_begun_burst_, true)) return;
  record_fault("clients begin to fill the cluster");
  workload_.begin_burst({.client_count = random_.draw_scaled(1, 4),
                         .files_per_client = 4,
                         .byte_count = raw_bytes,
                         .client_limits = options_.limits,
                         .reads_back = false});
  poll_burst({.start_time = simulator_.get_time(), .may_refuse_writes = true}, [] {});
}

void FaultInjector::poll_burst(history::Outage outage, const std::function<void()>& on_end) {
  outage.end_time = simulator_.get_time();
  if (workload_.is_burst_running() && outage.end_time < outage.start_time + kBurstTimeout) {
    return schedule_action(kBurstPollInterval, [=, this] { poll_burst(outage, on_end); });
  }
  record_fault("the burst ends");
  if (workload_.is_burst_running())
    failures_.push_back(fmt::format("P3: a burst took over {}", format_duration(kBurstTimeout)));
  history_.outages.push_back(outage);
  on_end();
}

}  // namespace dcfs::faults
