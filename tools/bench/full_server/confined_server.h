#pragma once

#include <filesystem>
#include <memory>
#include <thread>
#include <vector>

#include "admin/local/background_process.h"
#include "bench/full_server/scenario.h"

namespace dcfs::bench::full_server {

using CoreList = std::vector<int>;

// Returns the cores on which the calling thread may run.
CoreList list_available_cores();
// `thread` 0 is the calling one. Threads and processes that it starts later inherit the cores.
Status set_thread_cores(pid_t thread, const CoreList& cores);

// A server process on its own cores. Destruction kills it.
//
// With drive files in memory, io_uring's kernel workers copy the bytes that a flash drive transfers by DMA. They and
// the threads of model drives stand for the drives, so they run on `device_cores`, and their time is reported
// separately.
class ConfinedServer {
 public:
  struct Usage {
    double cpu_seconds = 0;
    double device_cpu_seconds = 0;
    uint64_t max_resident_size = 0;  // Without model drives.
    uint64_t descriptor_count = 0;
  };

  // `directory` has the credentials, and gets the drives and server.log.
  static Result<std::unique_ptr<ConfinedServer>> start(const Scenario& scenario, const std::filesystem::path& directory,
                                                       uint64_t drive_size, const CoreList& server_cores,
                                                       const CoreList& device_cores);
  ~ConfinedServer();

  Usage read_usage() const;

 private:
  explicit ConfinedServer(ProcessIdentity process) : process_(process) {}

  ProcessIdentity process_;
  uint64_t model_drive_bytes_ = 0;
  std::jthread worker_mover_;
};

}  // namespace dcfs::bench::full_server
