#include "drive/io_ring.h"

namespace dcfs::drive {

namespace {

// Also bounds the operations in flight, so neither the submission queue nor the completion queue can overflow.
constexpr unsigned kQueueDepth = 256;
constexpr Duration kSubmissionRetryDelay = 1ms;
constexpr Duration kBlockingPollInterval = 10ms;

void prepare_entry(io_uring_sqe* entry, const FileOperation& operation) {
  switch (operation.kind) {
    case FileOperation::Kind::kRead:
      io_uring_prep_readv(entry, operation.descriptor, operation.vectors.data(), operation.vectors.size(),
                          operation.offset);
      break;
    case FileOperation::Kind::kWrite:
      io_uring_prep_writev(entry, operation.descriptor, operation.vectors.data(), operation.vectors.size(),
                           operation.offset);
      break;
    case FileOperation::Kind::kSync:
      io_uring_prep_fsync(entry, operation.descriptor, IORING_FSYNC_DATASYNC);
      break;
  }
}

}  // namespace

Result<std::shared_ptr<IoRing>> IoRing::get_for_current_thread() {
  thread_local std::weak_ptr<IoRing> thread_ring;
  if (std::shared_ptr<IoRing> existing = thread_ring.lock()) return existing;
  io_uring ring{};
  if (const int result = io_uring_queue_init(kQueueDepth, &ring, 0); result < 0) {
    return make_system_error(-result, "cannot create an io_uring (check the sysctl kernel.io_uring_disabled)");
  }
  auto created = std::make_shared<IoRing>(ring);
  thread_ring = created;
  return created;
}

IoRing::IoRing(const io_uring& ring) : ring_(ring), queue_slots_(kQueueDepth), watcher_(ring.ring_fd) {
  loops_.spawn(run_submission_loop());
  loops_.spawn(run_completion_loop());
}

IoRing::~IoRing() {
  loops_.cancel();
  watcher_.reset();
  while (!in_flight_.empty()) block_for_completions();
  io_uring_queue_exit(&ring_);
}

Task<> IoRing::start_operation(std::shared_ptr<FileOperation> operation) {
  Semaphore::Permit permit = co_await queue_slots_.acquire();
  io_uring_sqe* entry = io_uring_get_sqe(&ring_);
  DCFS_CHECK(entry != nullptr);
  prepare_entry(entry, *operation);
  io_uring_sqe_set_data64(entry, next_operation_id_);
  in_flight_.emplace(next_operation_id_++, InFlightOperation{std::move(operation), std::move(permit)});
  operation_queued_.notify_all();
}

bool IoRing::block_until_complete(const FileOperation& operation, TimePoint deadline) {
  while (!operation.result.is_ready() && std::chrono::steady_clock::now() < deadline) block_for_completions();
  return operation.result.is_ready();
}

Task<> IoRing::run_submission_loop() {
  while (true) {
    while (io_uring_sq_ready(&ring_) == 0) co_await operation_queued_.wait();
    // Entries that the kernel does not accept, for lack of memory, stay queued.
    const bool has_progressed = io_uring_submit(&ring_) > 0;
    reap_completions();
    if (!has_progressed) co_await sleep_for(kSubmissionRetryDelay);
  }
}

Task<> IoRing::run_completion_loop() {
  while (true) {
    reap_completions();
    co_await watcher_->wait_readable();
  }
}

void IoRing::block_for_completions() {
  io_uring_submit(&ring_);
  __kernel_timespec timeout{0, kBlockingPollInterval.count()};
  io_uring_cqe* completion = nullptr;
  io_uring_wait_cqe_timeout(&ring_, &completion, &timeout);
  reap_completions();
}

void IoRing::reap_completions() {
  io_uring_cqe* completion = nullptr;
  while (io_uring_peek_cqe(&ring_, &completion) == 0) {
    const auto node = in_flight_.extract(io_uring_cqe_get_data64(completion));
    node.mapped().operation->result.set(completion->res);
    io_uring_cqe_seen(&ring_, completion);
  }
}

}  // namespace dcfs::drive
