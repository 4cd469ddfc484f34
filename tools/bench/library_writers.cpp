#include "bench/library_writers.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "bench/data_pattern.h"
#include "dcfs/dcfs.h"

namespace dcfs::bench {
namespace {

Status check_call(ssize_t result, std::string_view path) {
  if (result >= 0) return {};
  return make_error(ErrorCode::kIoError, "{}: errno {}: {}", path, -result, dcfs_get_error_message());
}

Status write_file(dcfs_client* client, const FileSet& files, size_t index, std::atomic<uint64_t>& written_bytes) {
  const std::string path = files.get_path("/", index);
  dcfs_file* file = nullptr;
  DCFS_RETURN_IF_ERROR(
      check_call(dcfs_open(client, path.c_str(), O_WRONLY | O_CREAT | O_EXCL, DEFFILEMODE, &file), path));
  std::vector<uint8_t> buffer;
  for (uint64_t offset = 0; offset < files.file_size; offset += buffer.size()) {
    buffer.resize(std::min(kTransferSize, files.file_size - offset));
    fill_pattern(derive_seed(files.seed, index), offset, buffer);
    DCFS_RETURN_IF_ERROR(check_call(dcfs_write(file, buffer.data(), buffer.size()), path));
    written_bytes += buffer.size();
  }
  DCFS_RETURN_IF_ERROR(check_call(dcfs_fsync(file), path));
  return check_call(dcfs_close(file), path);
}

Status verify_file(dcfs_client* client, const FileSet& files, size_t index) {
  const std::string path = files.get_path("/", index);
  dcfs_file* file = nullptr;
  DCFS_RETURN_IF_ERROR(check_call(dcfs_open(client, path.c_str(), O_RDONLY, 0, &file), path));
  std::vector<uint8_t> buffer;
  for (uint64_t offset = 0; offset < files.file_size; offset += buffer.size()) {
    buffer.resize(std::min(kTransferSize, files.file_size - offset));
    const ssize_t count = dcfs_read(file, buffer.data(), buffer.size());
    DCFS_RETURN_IF_ERROR(check_call(count, path));
    if (!std::cmp_equal(count, buffer.size()) || !matches_pattern(derive_seed(files.seed, index), offset, buffer)) {
      return make_error(ErrorCode::kCorruption,
                        "reading {} bytes at offset {} of {} returned {} bytes that differ from those written",
                        buffer.size(), offset, path, count);
    }
  }
  return check_call(dcfs_close(file), path);
}

}  // namespace

struct LibraryWriters::SharedState {
  std::atomic<Operation> operation;
  std::atomic<size_t> checkpoint_index;
  std::atomic<uint64_t> written_bytes;
};

Result<std::unique_ptr<LibraryWriters>> LibraryWriters::create(RunState& run, const std::string& config_path,
                                                               const std::vector<FileSet>& checkpoints) {
  void* memory = ::mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_system_error(errno, "cannot map the shared state of the writers");
  auto* const state = new (memory) SharedState();
  std::unique_ptr<LibraryWriters> writers(new LibraryWriters(run, state));

  // A forked process never returns from this function, so the references stay valid.
  dcfs_client* client = nullptr;
  const auto execute_operation = [&](size_t index) {
    const FileSet& files = checkpoints[state->checkpoint_index];
    if (state->operation == Operation::kConnect)
      return check_call(dcfs_connect(config_path.c_str(), &client), config_path);
    if (state->operation == Operation::kWrite)
      return write_file(client, files.get_staging_set(), index, state->written_bytes);
    return verify_file(client, files, (index + 1) % files.file_count);
  };
  // The sample of a step is its error code, if it has one.
  DCFS_RETURN_IF_ERROR(writers->processes_.fork_workers(checkpoints[0].file_count, [&](size_t index, size_t) {
    const Status status = execute_operation(index);
    if (status.is_ok()) return WorkerProcesses::Samples();
    run.report_progress(fmt::format("writer {}: {}", index, status.get_message()));
    return WorkerProcesses::Samples{static_cast<double>(status.get_code())};
  }));
  return writers;
}

LibraryWriters::~LibraryWriters() { ::munmap(shared_state_, sizeof(SharedState)); }

void LibraryWriters::connect() { run_operation(Operation::kConnect, 0); }

void LibraryWriters::write_checkpoint(size_t checkpoint_index) { run_operation(Operation::kWrite, checkpoint_index); }

void LibraryWriters::verify_checkpoint(size_t checkpoint_index) { run_operation(Operation::kVerify, checkpoint_index); }

uint64_t LibraryWriters::get_written_bytes() const { return shared_state_->written_bytes; }

void LibraryWriters::run_operation(Operation operation, size_t checkpoint_index) {
  shared_state_->operation = operation;
  shared_state_->checkpoint_index = checkpoint_index;
  const Result<WorkerProcesses::Samples> error_codes = processes_.run_step();
  run_.record(error_codes.get_status());
  if (!error_codes.is_ok()) return;
  for (const double code : *error_codes) {
    run_.record({static_cast<ErrorCode>(code), "a writer process has failed, and has printed the cause"});
  }
}

}  // namespace dcfs::bench
