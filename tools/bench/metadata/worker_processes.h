#pragma once

#include <sys/types.h>

#include <functional>
#include <vector>

#include "common/files.h"

namespace dcfs::bench {

// Forked processes that run steps on request, and return measurements. Destruction sends them SIGKILL.
class WorkerProcesses {
 public:
  using Samples = std::vector<double>;
  // Runs in a worker, and keeps its state between calls. `step` counts the calls from 0.
  using StepFunction = std::function<Result<Samples>(size_t worker_index, size_t step)>;

  WorkerProcesses() = default;
  WorkerProcesses(const WorkerProcesses&) = delete;
  WorkerProcesses& operator=(const WorkerProcesses&) = delete;
  ~WorkerProcesses() { kill_workers(); }

  // The calling process must have no other thread.
  Status fork_workers(size_t count, const StepFunction& function);
  // Runs the next step in all workers at once, or in one after another, and concatenates their samples.
  Result<Samples> run_step(bool is_concurrent = true);
  void kill_workers();

 private:
  struct Worker {
    pid_t process_id = 0;
    UniqueDescriptor socket;
  };

  std::vector<Worker> workers_;
};

}  // namespace dcfs::bench
