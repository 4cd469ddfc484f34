#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace dcfs::projection {

struct ProjectionOptions;
struct Code;

// The clients, and the processor time that their traffic costs. The costs are measurements: see docs/scaling.md.
struct ClientOptions {
  uint32_t client_count = 2000;
  double cores_per_client = 4;
  uint64_t client_network_bandwidth = 12'500'000'000;
  uint32_t writer_count = 4096;
  // A file is on the shard of its directory, so this many shards share the commits of a checkpoint.
  uint32_t checkpoint_directory_count = 40;
  double piece_threads_per_server = 1;  // One for each `dcfs server` process on the machine.

  // CPU seconds per GB of file data.
  double client_read_cost = 1.0;
  double client_write_cost = 2.1;
  double server_read_cost = 0.56;
  double server_write_cost = 1.44;
  // CPU seconds in the thread of a shard's leader.
  double stripe_commit_cost = 59e-6;
  double stripe_lookup_cost = 12e-6;
  double file_cost = 130e-6;     // To create or open a file.
  double session_cost = 236e-6;  // Per second, for each client.
};

// The share of one resource that each kind of traffic needs.
struct ResourceLoad {
  std::string name;
  double stream_utilization = 0;  // By the steady reads and the sessions.
  // The time that a checkpoint needs in what those leave. It is infinite if they leave nothing.
  double save_seconds = 0;
  double restore_seconds = 0;
};

// Returns the load on every resource, assuming even placement and no queueing. A rebuild yields the drives and the
// network to clients, but the processor has no priorities, so it is assumed to take half of each server's.
std::vector<ResourceLoad> project_client_load(const ProjectionOptions& options, const Code& code, bool is_rebuilding);

}  // namespace dcfs::projection
