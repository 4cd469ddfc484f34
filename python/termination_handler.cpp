#include "termination_handler.h"

#include <semaphore.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "library/internal_api.h"
#include "process_key.h"

namespace dcfs::python {
namespace {

sem_t termination_request;
// Of the process that has the committing thread. A forked child inherits the handler, but not that thread.
std::atomic<uint64_t> committing_process_key = 0;
std::atomic<bool> is_terminating = false;  // Applies only to the process with `committing_process_key`.

void terminate_process() {
  std::signal(SIGTERM, SIG_DFL);
  kill(getpid(), SIGTERM);
}

// The interrupted thread can hold any lock, so another one commits.
void handle_termination_signal(int /*signal_number*/) {
  if (committing_process_key != get_process_key()) return terminate_process();
  is_terminating = true;
  sem_post(&termination_request);
}

void commit_and_terminate() {
  sigset_t all_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, nullptr);
  while (sem_wait(&termination_request) != 0) {
  }
  dcfs_internal_disconnect_all();
  // The threads in block_if_terminating() may have blocked the signal.
  sigdelset(&all_signals, SIGTERM);
  pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
  terminate_process();
}

}  // namespace

void block_if_terminating() {
  while (is_terminating && committing_process_key == get_process_key()) pause();
}

void install_termination_handler() {
  struct sigaction action{};
  sigaction(SIGTERM, nullptr, &action);
  // The default action does not end the first process of a PID namespace.
  if ((action.sa_handler != SIG_DFL && action.sa_handler != handle_termination_signal) || getpid() == 1) return;
  if (committing_process_key != get_process_key()) {
    is_terminating = false;
    sem_init(&termination_request, 0, 0);
    std::thread(commit_and_terminate).detach();
    committing_process_key = get_process_key();
  }
  action.sa_handler = handle_termination_signal;
  action.sa_flags = SA_RESTART;
  sigaction(SIGTERM, &action, nullptr);
}

}  // namespace dcfs::python
