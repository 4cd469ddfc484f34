#pragma once

#include <map>
#include <memory>
#include <set>

#include "cluster/map/cluster_map.h"
#include "drive/piece_store.h"
#include "proto/manager.pb.h"
#include "proto/metadata.pb.h"
#include "runtime/rpc/rpc.h"

namespace dcfs::storage {

// Stands in for the manager and for shard 0. It registers servers and drives; a test makes every other decision.
class FakeControlPlane {
 public:
  static constexpr const char* kHost = "control";

  FakeControlPlane(Transport& transport, uint32_t server_count);

  // Each server has its own source of the map, and so has the test's client at `server_count`.
  static Address get_map_address(ServerId server) { return fmt::format("{}:{}", kHost, 8000 + server); }

  const ClusterMap& get_map() const { return map_; }
  // Stores the records of `delta` under a new epoch.
  void publish(proto::MapDelta delta);

  std::set<ServerId> frozen_maps;  // These servers get no further changes.
  bool answers_heartbeats = true;
  uint64_t report_id = 1;
  Duration routine_report_delay{};
  std::set<uint64_t> reformat_format_ids;
  std::set<uint32_t> reformat_unreadable_indexes;
  std::map<ServerId, std::vector<ServerId>> assistants;  // By worker.
  std::map<ServerId, proto::Heartbeat::Request> last_heartbeats;
  std::map<ServerId, proto::ReportSlots::Request> last_reports;
  std::map<std::pair<ServerId, SlotKey>, proto::SlotUsage> slot_usage;
  std::map<GroupId, proto::GroupTaskResult> results;

  bool answers_resolutions = true;
  std::map<StripeId, proto::ResolveStripes::State> stripe_states;  // UNDECIDED by default.
  std::map<StripeId, int> resolution_counts;

 private:
  struct Port {
    explicit Port(Transport& transport) : endpoint(transport), service(endpoint) {}

    RpcEndpoint endpoint;
    RpcService service;
  };

  RpcService& add_port(Transport& transport, const Address& address);
  Task<Result<proto::WatchMap::Response>> watch_map(ServerId server, proto::WatchMap::Request request);
  Result<proto::Heartbeat::Response> receive_heartbeat(const proto::Heartbeat::Request& request);
  Result<proto::ReportSlots::Response> receive_report(const proto::ReportSlots::Request& request);
  Result<proto::ResolveStripes::Response> resolve_stripes(const proto::ResolveStripes::Request& request);

  ClusterMap map_;
  std::set<uint64_t> known_format_ids_;
  Condition map_changed_;
  std::vector<std::unique_ptr<Port>> ports_;
};

}  // namespace dcfs::storage
