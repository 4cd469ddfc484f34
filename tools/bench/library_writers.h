#pragma once

#include <memory>

#include "bench/file_set.h"
#include "bench/metadata/worker_processes.h"

namespace dcfs::bench {

// The ranks of a training job: one process for each file of a checkpoint, each with its own libdcfs client.
class LibraryWriters {
 public:
  // Forks the processes, so the caller must have no other thread. All `checkpoints` have the same file count.
  static Result<std::unique_ptr<LibraryWriters>> create(RunState& run, const std::string& config_path,
                                                        const std::vector<FileSet>& checkpoints);
  ~LibraryWriters();

  void connect();
  // Writes and syncs the files of the checkpoint in its staging directory, which must exist.
  void write_checkpoint(size_t checkpoint_index);
  // Each process verifies the file of another.
  void verify_checkpoint(size_t checkpoint_index);
  uint64_t get_written_bytes() const;

 private:
  enum class Operation { kConnect, kWrite, kVerify };
  struct SharedState;

  LibraryWriters(RunState& run, SharedState* shared_state) : run_(run), shared_state_(shared_state) {}
  void run_operation(Operation operation, size_t checkpoint_index);

  RunState& run_;
  SharedState* const shared_state_;  // Mapped in all processes.
  WorkerProcesses processes_;
};

}  // namespace dcfs::bench
