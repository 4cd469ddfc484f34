#pragma once

#include <map>
#include <memory>

#include "bench/full_server/scenario.h"
#include "cluster/map/cluster_map.h"
#include "proto/storage.pb.h"

namespace dcfs::bench::full_server {

// One task can transfer while the other is planned, or verified and deleted.
inline constexpr uint32_t kTasksPerDrive = 2;

// The manager and the one shard of a cluster that has lost a server. It gives the real server rebuild tasks without
// end, and deletes the pieces of each completed task after verifying a sample.
class SyntheticManager {
 public:
  explicit SyntheticManager(const Scenario& scenario);

  Status listen() { return endpoint_.listen(scenario_.get_manager_address()); }
  const RpcEndpoint& get_endpoint() const { return endpoint_; }
  void start_rebuild();
  uint64_t get_verified_task_count() const { return verified_task_count_; }
  // Waits for the next heartbeat, and returns the bytes that the server has rebuilt and stored durably until then.
  Task<Result<uint64_t>> wait_for_heartbeat();

 private:
  struct RunningTask {
    uint64_t completed_stripe_count = 0;
    Future<proto::GroupTaskResult> result;
  };

  // `fill_response` takes the request and the response, and cannot fail.
  template <typename Method>
  void add_method(auto fill_response);
  template <typename Method>
  Task<Result<typename Method::Response>> watch_map(typename Method::Request request, CallContext& context);
  void record_heartbeat(const proto::Heartbeat::Request& heartbeat);
  void record_progress(GroupId group, uint64_t completed_stripe_count);

  // Every server gets drives like those in `heartbeat`.
  void publish_cluster(const proto::Heartbeat::Request& heartbeat);
  void publish_group(proto::GroupRecord group);
  // The other members are random drives of different synthetic servers.
  proto::GroupRecord make_group(const Location& location);
  // Keeps to the option `rebuild_rate`.
  Task<> wait_for_start_time();
  Task<Status> run_task(DriveId destination);

  const Scenario& scenario_;
  std::mt19937_64 random_;
  ClusterMap map_;
  Condition map_changed_;
  Condition heartbeat_received_;
  std::map<GroupId, RunningTask> tasks_;
  TimePoint next_start_time_;
  uint64_t rebuilt_stripe_count_ = 0;
  uint64_t verified_task_count_ = 0;
  std::unique_ptr<Transport> transport_;
  RpcEndpoint endpoint_;
  RpcService service_;
  TaskScope scope_;
};

}  // namespace dcfs::bench::full_server
