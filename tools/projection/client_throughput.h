#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace dcfs::projection {

struct ProjectionOptions;
struct Code;

// The clients, and the processor time that their traffic costs. The costs are measurements: see
// docs/user/performance.md.
struct ClientOptions {
  uint32_t client_count = 2000;
  double cores_per_client = 4;
  uint64_t client_network_bandwidth = 12'500'000'000;
  uint32_t writer_count = 4096;
  // The files of a directory spread over all shards, but this many shards share the creation of their names.
  uint32_t checkpoint_directory_count = 1;
  double data_threads_per_server = 10;  // Each has a core. A server uses at most one for each drive.
  // The part of their time that is usable. Beyond it, a rebuild yields to keep the readers' latency.
  double data_thread_utilization = 0.66;

  // CPU seconds per GB of file data.
  double client_read_cost = 1.0;
  double client_write_cost = 2.1;
  double server_read_cost = 1.4;
  double server_write_cost = 1.1;
  // CPU seconds per GB in a rebuild: to supply a source's bytes, to receive and decode them, and to store the result.
  double rebuild_read_cost = 0.6;
  double rebuild_decode_cost = 0.87;
  double rebuild_store_cost = 0.9;
  // CPU seconds in the thread of a shard's leader.
  double stripe_commit_cost = 85e-6;
  double stripe_lookup_cost = 12e-6;
  double file_cost = 180e-6;     // To create or open a file.
  double session_cost = 135e-6;  // Per second, for each client.
  // CPU seconds in the thread of the manager's leader.
  double manager_client_cost = 275e-6;  // Per second, for each client, with its share of the servers' reports.
  double manager_task_cost = 275e-6;    // To plan, start and complete one group task.
};

// Returns the cores that one server's data threads can use together.
double get_data_core_count(const ProjectionOptions& options);
// Returns how many of them a rebuild gets however much the clients demand.
double get_guaranteed_rebuild_cores(const ProjectionOptions& options);

// The share of one resource that each kind of traffic needs.
struct ResourceLoad {
  std::string name;
  double stream_utilization = 0;  // By the steady reads and the sessions.
  // The time that a checkpoint needs in what those leave. It is infinite if they leave nothing.
  double save_seconds = 0;
  double restore_seconds = 0;
};

// Returns the load on every resource, assuming even placement and no queueing. A rebuild leaves clients all of
// the data threads but its guaranteed share.
std::vector<ResourceLoad> project_client_load(const ProjectionOptions& options, const Code& code, bool is_rebuilding);

}  // namespace dcfs::projection
