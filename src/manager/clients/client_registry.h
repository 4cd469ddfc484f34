#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "cluster/access/client_identity.h"
#include "common/units.h"
#include "manager/clients/load_ranking.h"

namespace dcfs::manager {

struct ClientRegistryOptions {
  // All busy clients together send one report in this time, and all idle ones another.
  Duration report_spacing = 4ms;
  Duration min_busy_delay = 1s;  // The client's own minimum.
  Duration min_idle_delay = 2s;
  Duration silence_timeout = 8s;  // A client whose report is this late leaves the list.
  Duration rate_time_constant = 5s;
  Duration rate_lifetime = 20s;  // After the next report was due.
  Duration ranking_lifetime = 500ms;
  // The shards that miss one client report it within this time.
  Duration loss_deduplication_period = 30s;
  size_t max_client_count = 100'000;
  int page_size = 1000;
};

// The clients that report to this leader, and their recent load. It is not replicated (journal/client-visibility.md).
class ClientRegistry {
 public:
  using Report = proto::ReportClientStatistics;

  explicit ClientRegistry(TimePoint start_time, ClientRegistryOptions options = {})
      : options_(options), start_time_(start_time) {}

  // The load of a report that `is_repeated` is not counted again.
  Report::Response record_report(const Report::Request& report, bool is_repeated, TimePoint now);
  // Returns the client's identity as far as it is known.
  proto::ClientIdentity record_eviction(ClientId id, TimePoint now);
  // Returns false if another shard has just reported the same client.
  bool try_record_lost_writer(const proto::ClientIdentity& client, TimePoint now);

  // By then, all clients of a small cluster have reported.
  TimePoint get_warm_up_time() const { return start_time_ + options_.min_idle_delay + 2 * options_.min_busy_delay; }
  proto::ListClients::Response list_clients(ClientId after_id, TimePoint now) const;
  const proto::GetBusiestClients::Response& rank_clients(TimePoint now);

 private:
  struct Client {
    proto::ClientIdentity identity;
    TimePoint listing_end_time;
    bool has_ended = false;
    bool is_evicted = false;
    // Exponentially weighted rates, as of `load_time`. They decay from `load_due_time` on.
    Load load;
    std::map<uint64_t, Load> volume_loads;
    TimePoint load_time;
    TimePoint load_due_time;

    bool is_listed(TimePoint now) const { return !has_ended && !is_evicted && now < listing_end_time; }
  };
  using LostWriter = std::pair<ClientId, std::string>;

  // Returns the delay until the slot that it takes from `budget_time`.
  Duration reserve_report(TimePoint& budget_time, TimePoint now) const;
  double compute_decay(Duration age) const;
  void add_load(Client& client, const Report::Request& report, TimePoint now) const;
  void remove_expired_clients(TimePoint now);

  const ClientRegistryOptions options_;
  const TimePoint start_time_;
  std::map<ClientId, Client> clients_;
  TimePoint busy_budget_time_ = start_time_;
  TimePoint idle_budget_time_ = start_time_;
  TimePoint next_removal_time_ = start_time_;
  TimePoint next_ranking_time_ = start_time_;
  proto::GetBusiestClients::Response ranking_;
  std::set<LostWriter> lost_writers_;
  std::deque<std::pair<TimePoint, std::set<LostWriter>::iterator>> lost_writer_expiries_;
};

}  // namespace dcfs::manager
