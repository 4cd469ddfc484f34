#pragma once

#include <csignal>
#include <functional>

#include "common/log.h"

namespace dcfs {

// Blocks SIGHUP, SIGINT and SIGTERM. Construct it before any thread starts, so that all of them inherit the mask.
class StopSignals {
 public:
  StopSignals() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGHUP);
    sigaddset(&signals_, SIGINT);
    sigaddset(&signals_, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  // SIGHUP calls `reload` if there is one, and otherwise ends the wait like the others.
  void wait(const std::function<void()>& reload = {}) const {
    int signal_number = 0;
    while (sigwait(&signals_, &signal_number) == 0 && signal_number == SIGHUP && reload) reload();
    DCFS_LOG_INFO("stopping on signal {}", signal_number);
  }

 private:
  sigset_t signals_{};
};

}  // namespace dcfs
