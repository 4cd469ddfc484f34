#include "manager/clients/client_registry.h"

#include <cmath>

#include "cluster/client_statistics.h"

namespace dcfs::manager {
namespace {

constexpr size_t kMaxNameLength = 255;
constexpr size_t kMaxMountPointLength = 1024;
constexpr size_t kMaxVolumesPerClient = 16;

// It also omits unknown fields, whose size has no limit.
proto::ClientIdentity truncate_identity(const proto::ClientIdentity& reported) {
  proto::ClientIdentity identity;
  identity.set_id(reported.id());
  identity.set_process_id(reported.process_id());
  identity.set_user_id(reported.user_id());
  identity.set_host(reported.host().substr(0, kMaxNameLength));
  identity.set_version(reported.version().substr(0, kMaxNameLength));
  identity.set_job_id(reported.job_id().substr(0, kMaxNameLength));
  identity.set_program(reported.program().substr(0, kMaxNameLength));
  identity.set_mount_point(reported.mount_point().substr(0, kMaxMountPointLength));
  return identity;
}

// One NaN or infinity would spoil every sum.
double validate_amount(double amount) { return amount >= 0 && amount <= 0x1p64 ? amount : 0; }

// Orders the volumes of one client, for which a metadata call counts like a block.
double compute_weight(const std::pair<const uint64_t, Load>& volume) {
  return volume.second.read_bytes + volume.second.written_bytes + volume.second.metadata_calls * kBlockSize;
}

}  // namespace

ClientRegistry::Report::Response ClientRegistry::record_report(const Report::Request& report, bool is_repeated,
                                                               TimePoint now) {
  remove_expired_clients(now);
  const ClientId id = report.identity().id();
  const bool is_idle = id != 0 && !report.has_statistics() && report.slow_drive_ids().empty();
  Duration delay{};
  Duration idle_delay{};
  if (!report.is_final()) {
    if (!is_idle) delay = reserve_report(busy_budget_time_, now);
    idle_delay = std::max(options_.min_idle_delay, is_idle ? reserve_report(idle_budget_time_, now) : delay);
  }
  Report::Response response;
  response.set_delay_us(delay / 1us);
  response.set_idle_delay_us(idle_delay / 1us);
  if (id == 0 || (clients_.size() >= options_.max_client_count && !clients_.contains(id))) return response;

  Client& client = clients_[id];
  client.identity = truncate_identity(report.identity());
  client.listing_end_time =
      std::max(is_repeated ? client.listing_end_time : now, now + idle_delay + options_.silence_timeout);
  client.has_ended |= report.is_final();
  response.set_is_evicted(client.is_evicted);
  if (report.has_statistics() && !is_repeated) {
    add_load(client, report, now);
    client.load_due_time = now + std::max(delay, options_.min_busy_delay);
  }
  return response;
}

Duration ClientRegistry::reserve_report(TimePoint& budget_time, TimePoint now) const {
  budget_time = std::max(budget_time, now) + options_.report_spacing;
  return budget_time - now;
}

double ClientRegistry::compute_decay(Duration age) const {
  return age <= 0s ? 1 : std::exp(-to_seconds(age) / to_seconds(options_.rate_time_constant));
}

void ClientRegistry::add_load(Client& client, const Report::Request& report, TimePoint now) const {
  const double decay = compute_decay(now - std::exchange(client.load_time, now));
  const Duration interval = std::clamp<uint64_t>(report.interval_us(), 1, 24h / 1us) * 1us;
  const double weight = (1 - compute_decay(interval)) / to_seconds(interval);
  Load amounts{static_cast<double>(report.statistics().reads().transferred_bytes()),
               static_cast<double>(report.statistics().writes().transferred_bytes())};
  for (const auto& [operation, calls] : report.statistics().metadata_calls())
    amounts.metadata_calls += count_operations(calls);
  client.load = client.load * decay;
  client.load += amounts * weight;
  for (auto& [volume_id, load] : client.volume_loads) load = load * decay;
  for (const auto& [volume_id, load] : report.volume_loads()) {
    client.volume_loads[volume_id] += Load{validate_amount(load.read_bytes()), validate_amount(load.written_bytes()),
                                           validate_amount(load.metadata_calls())} *
                                      weight;
    if (client.volume_loads.size() > kMaxVolumesPerClient)
      client.volume_loads.erase(std::ranges::min_element(client.volume_loads, {}, compute_weight));
  }
}

void ClientRegistry::remove_expired_clients(TimePoint now) {
  if (now < next_removal_time_) return;
  next_removal_time_ = now + options_.silence_timeout;
  std::erase_if(clients_,
                [&](const auto& entry) { return entry.second.listing_end_time + options_.rate_lifetime < now; });
}

proto::ClientIdentity ClientRegistry::record_eviction(ClientId id, TimePoint now) {
  Client& client = clients_[id];
  client.identity.set_id(id);
  client.is_evicted = true;
  client.listing_end_time = std::max(client.listing_end_time, now);
  return client.identity;
}

bool ClientRegistry::try_record_lost_writer(const proto::ClientIdentity& client, TimePoint now) {
  for (; !lost_writer_expiries_.empty() && lost_writer_expiries_.front().first <= now;
       lost_writer_expiries_.pop_front())
    lost_writers_.erase(lost_writer_expiries_.front().second);
  const auto [entry, is_new] = lost_writers_.emplace(client.id(), client.host());
  if (is_new) lost_writer_expiries_.emplace_back(now + options_.loss_deduplication_period, entry);
  return is_new;
}

proto::ListClients::Response ClientRegistry::list_clients(ClientId after_id, TimePoint now) const {
  proto::ListClients::Response response;
  for (auto entry = clients_.upper_bound(after_id);
       entry != clients_.end() && response.clients_size() < options_.page_size; ++entry) {
    if (entry->second.is_listed(now)) *response.add_clients() = entry->second.identity;
  }
  // Until all have arrived, the previous leader's schedule adds at least one client in each `report_spacing`.
  response.set_is_incomplete(now < start_time_ + 2 * std::ssize(clients_) * options_.report_spacing);
  return response;
}

const proto::GetBusiestClients::Response& ClientRegistry::rank_clients(TimePoint now) {
  if (now < next_ranking_time_) return ranking_;
  next_ranking_time_ = now + options_.ranking_lifetime;
  LoadRanking<ClientId> clients;
  LoadRanking<std::string_view> hosts;
  LoadRanking<std::string_view> jobs;
  LoadRanking<uint64_t> volumes;
  Load total;
  uint32_t listed_count = 0;
  for (const auto& [id, client] : clients_) {
    if (client.is_listed(now)) ++listed_count;
    if (client.load_due_time == TimePoint() || now > client.load_due_time + options_.rate_lifetime) continue;
    const double decay = compute_decay(now - client.load_due_time);
    const Load load = client.load * decay;
    total += load;
    clients.add_client(id, load);
    hosts.add_client(client.identity.host(), load);
    if (!client.identity.job_id().empty()) jobs.add_client(client.identity.job_id(), load);
    for (const auto& [volume_id, volume_load] : client.volume_loads) volumes.add_client(volume_id, volume_load * decay);
  }
  ranking_.Clear();
  ranking_.set_client_count(listed_count);
  *ranking_.mutable_total() = total.to_proto();
  const auto set_name = [](auto& row, std::string_view name) { row.set_name(std::string(name)); };
  clients.select_rows(*ranking_.mutable_clients(),
                      [this](auto& row, ClientId id) { *row.mutable_client() = clients_.at(id).identity; });
  hosts.select_rows(*ranking_.mutable_hosts(), set_name);
  jobs.select_rows(*ranking_.mutable_jobs(), set_name);
  volumes.select_rows(*ranking_.mutable_volumes(), [](auto& row, uint64_t id) { row.set_volume_id(id); });
  return ranking_;
}

}  // namespace dcfs::manager
