#include "bench/metadata/worker_processes.h"

#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

namespace dcfs::bench {
namespace {

bool send_bytes(int socket, const void* data, size_t size) {
  return std::cmp_equal(::send(socket, data, size, MSG_NOSIGNAL), size);
}

bool receive_bytes(int socket, void* data, size_t size) {
  return size == 0 || std::cmp_equal(::recv(socket, data, size, MSG_WAITALL), size);
}

[[noreturn]] void run_worker(int socket, size_t worker_index, const WorkerProcesses::StepFunction& function) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::setsid();  // Each server has a scheduling group of its own, and so does each worker.
  char request = 0;
  for (size_t step = 0; receive_bytes(socket, &request, sizeof(request)); ++step) {
    const auto samples = function(worker_index, step);
    if (!samples.is_ok()) {
      fmt::print(stderr, "worker {}: {}\n", worker_index, samples.get_status().to_string());
      break;
    }
    const size_t count = samples->size();
    if (!send_bytes(socket, &count, sizeof(count)) || !send_bytes(socket, samples->data(), count * sizeof(double)))
      break;
  }
  ::_exit(EXIT_FAILURE);
}

}  // namespace

Status WorkerProcesses::fork_workers(size_t count, const StepFunction& function) {
  while (workers_.size() < count) {
    std::array<int, 2> sockets{};
    if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0)
      return make_system_error(errno, "cannot create the socket of a worker");
    UniqueDescriptor parent_socket(sockets[0]);
    const UniqueDescriptor worker_socket(sockets[1]);
    const pid_t process_id = ::fork();
    if (process_id < 0) return make_system_error(errno, "cannot fork a worker");
    if (process_id == 0) run_worker(worker_socket.get(), workers_.size(), function);
    workers_.push_back({process_id, std::move(parent_socket)});
  }
  return {};
}

Result<WorkerProcesses::Samples> WorkerProcesses::run_step(bool is_concurrent) {
  // The missing response reports a failure of the request too.
  const auto request_step = [](const Worker& worker) { send_bytes(worker.socket.get(), "", 1); };
  if (is_concurrent) std::ranges::for_each(workers_, request_step);
  Samples samples;
  for (const Worker& worker : workers_) {
    if (!is_concurrent) request_step(worker);
    size_t count = 0;
    const bool has_count = receive_bytes(worker.socket.get(), &count, sizeof(count));
    samples.resize(samples.size() + count);
    if (!has_count ||
        !receive_bytes(worker.socket.get(), samples.data() + samples.size() - count, count * sizeof(double)))
      return make_error(ErrorCode::kIoError, "worker process {} has failed", worker.process_id);
  }
  return samples;
}

void WorkerProcesses::kill_workers() {
  for (const Worker& worker : workers_) ::kill(worker.process_id, SIGKILL);
  for (const Worker& worker : std::exchange(workers_, {})) ::waitpid(worker.process_id, nullptr, 0);
}

}  // namespace dcfs::bench
