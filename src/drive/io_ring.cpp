#include "drive/io_ring.h"

#include <fcntl.h>
#include <liburing.h>
#include <sys/file.h>

#include <array>
#include <climits>
#include <map>
#include <thread>

namespace dcfs::drive {

namespace {

// The queues are small, because they count against RLIMIT_MEMLOCK. The kernel keeps completions that overflow.
constexpr unsigned kSubmissionQueueSize = 32;
constexpr unsigned kCompletionQueueSize = 128;
// Closing blocks the thread only for operations that are younger than this. A drive is closed for hanging only
// when its oldest operation is far older, so that never blocks.
constexpr Duration kCloseTimeout = 1s;

void prepare_entry(io_uring_sqe* entry, int descriptor, const FileOperation& operation) {
  switch (operation.kind) {
    case FileOperation::Kind::kRead:
      io_uring_prep_readv(entry, descriptor, operation.vectors.data(), operation.vectors.size(), operation.offset);
      break;
    case FileOperation::Kind::kWrite:
      io_uring_prep_writev(entry, descriptor, operation.vectors.data(), operation.vectors.size(), operation.offset);
      break;
    case FileOperation::Kind::kSync:
      io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC);
      break;
    case FileOperation::Kind::kAllocate:
    case FileOperation::Kind::kDiscard:
      io_uring_prep_fallocate(
          entry, descriptor,
          FALLOC_FL_KEEP_SIZE | (operation.kind == FileOperation::Kind::kDiscard ? FALLOC_FL_PUNCH_HOLE : 0),
          static_cast<off_t>(operation.offset), static_cast<off_t>(operation.length));
      break;
  }
  if (operation.is_retry) io_uring_sqe_set_flags(entry, IOSQE_ASYNC);
}

Result<io_uring> create_ring() {
  io_uring ring{};
  const auto initialize_ring = [&](unsigned flags) {
    io_uring_params parameters{.cq_entries = kCompletionQueueSize, .flags = IORING_SETUP_CQSIZE | flags};
    return io_uring_queue_init_params(kSubmissionQueueSize, &ring, &parameters);
  };
  // A completion need not interrupt the thread, which polls after every turn. Linux before 5.19 lacks the flag.
  int result = initialize_ring(IORING_SETUP_COOP_TASKRUN);
  if (result == -EINVAL) result = initialize_ring(0);
  if (result == 0) return ring;
  return make_system_error(-result,
                           "cannot create an io_uring, which all drive I/O requires (check the sysctl "
                           "kernel.io_uring_disabled, the seccomp profile and ulimit -l)");
}

}  // namespace

Status check_io_uring_support() {
  DCFS_ASSIGN_OR_RETURN(io_uring ring, create_ring());
  io_uring_queue_exit(&ring);
  return {};
}

// What must exist for as long as the kernel has an operation.
struct IoRing::KernelState {
  ~KernelState() {
    io_uring_queue_exit(&ring);
    // The kernel may drop its references to the file only later, which would make an immediate reopening fail.
    flock(file.get(), LOCK_UN);
  }

  void reap_completions() {
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(&ring, &completion) == 0) {
      operations.extract(io_uring_cqe_get_data64(completion)).mapped()->result.set(completion->res);
      io_uring_cqe_seen(&ring, completion);
    }
  }

  void block_for_completions(Duration timeout) {
    __kernel_timespec kernel_timeout{timeout / 1s, (timeout % 1s).count()};
    io_uring_cqe* completion = nullptr;
    io_uring_submit_and_wait_timeout(&ring, &completion, 1, &kernel_timeout, nullptr);
    reap_completions();
  }

  UniqueDescriptor file;
  io_uring ring;
  std::map<uint64_t, std::shared_ptr<FileOperation>> operations;  // By id, so the oldest is first.
};

Result<std::unique_ptr<IoRing>> IoRing::create(UniqueDescriptor file) {
  DCFS_ASSIGN_OR_RETURN(io_uring ring, create_ring());
  // All rings of a thread share the kernel's workers for calls that block. Under the default limit on their number,
  // the calls of one hung file could occupy them all.
  std::array<unsigned, 2> worker_limits{INT_MAX, 0};
  io_uring_register_iowq_max_workers(&ring, worker_limits.data());
  return std::unique_ptr<IoRing>(new IoRing(std::make_unique<KernelState>(std::move(file), ring)));
}

IoRing::IoRing(std::unique_ptr<KernelState> kernel) : kernel_(std::move(kernel)), watcher_(kernel_->ring.ring_fd) {
  loops_.spawn(run_submission_loop());
  loops_.spawn(run_completion_loop());
}

IoRing::~IoRing() {
  loops_.cancel();
  watcher_.reset();
  while (!kernel_->operations.empty()) {
    const Duration timeout = kernel_->operations.begin()->second->start_time + kCloseTimeout - get_time();
    if (timeout <= Duration::zero()) break;
    kernel_->block_for_completions(timeout);
  }
  if (kernel_->operations.empty()) return;
  std::thread([kernel = std::move(kernel_)] {
    while (!kernel->operations.empty()) kernel->block_for_completions(kCloseTimeout);
  }).detach();
}

int IoRing::get_descriptor() const { return kernel_->file.get(); }

void IoRing::start_operation(std::shared_ptr<FileOperation> operation) {
  unsubmitted_operations_.push_back(std::move(operation));
  operation_started_.notify_all();
}

Task<> IoRing::run_submission_loop() {
  io_uring* const ring = &kernel_->ring;
  while (true) {
    while (unsubmitted_operations_.empty() && io_uring_sq_ready(ring) == 0) co_await operation_started_.wait();
    for (; !unsubmitted_operations_.empty() && io_uring_sq_space_left(ring) > 0; unsubmitted_operations_.pop_front()) {
      io_uring_sqe* entry = io_uring_get_sqe(ring);
      prepare_entry(entry, get_descriptor(), *unsubmitted_operations_.front());
      io_uring_sqe_set_data64(entry, next_operation_id_);
      kernel_->operations.emplace(next_operation_id_++, std::move(unsubmitted_operations_.front()));
    }
    // Entries that the kernel does not accept, for lack of memory, stay queued.
    const bool has_progressed = io_uring_submit(ring) > 0;
    kernel_->reap_completions();
    if (!has_progressed) co_await sleep_for(kRetryDelay);
  }
}

Task<> IoRing::run_completion_loop() {
  while (true) {
    kernel_->reap_completions();
    co_await watcher_->wait_for_new_input();
  }
}

}  // namespace dcfs::drive
