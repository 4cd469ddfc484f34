#pragma once

#include <optional>
#include <vector>

#include "bench/full_server/confined_server.h"
#include "bench/open_loop_readers.h"

namespace dcfs::bench::full_server {

// Totals since the start of the run.
struct Counters {
  double seconds = 0;
  uint64_t rebuilt_bytes = 0;
  ConfinedServer::Usage server;
  double load_cpu_seconds = 0;    // Of the synthetic manager, servers and clients.
  double reader_cpu_seconds = 0;  // The part of `load_cpu_seconds` on the readers' cores.
};

struct Phase {
  Counters start;
  Counters end;
};

// The reads run in all phases, and the rebuild continues during the checkpoint.
struct Record {
  Phase healthy;
  Phase rebuild;
  std::optional<Phase> checkpoint;
  std::vector<ReadSample> reads;
  std::vector<ReadSample> writes;
  uint64_t verified_task_count = 0;
  size_t reader_core_count = 0;
  size_t peer_core_count = 0;  // For the rest of the load, and for the device workers.
};

nlohmann::ordered_json analyze_record(const FullServerOptions& options, const Record& record);

}  // namespace dcfs::bench::full_server
