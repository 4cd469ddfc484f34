#pragma once

#include <functional>
#include <memory>

#include "runtime/async/task.h"

namespace boost::asio {
class thread_pool;
}

namespace dcfs::tcp {

// Threads for the handshakes of one executor. They are not its workers, so that a burst delays no write of a store.
class HandshakeWorkers {
 public:
  HandshakeWorkers();
  ~HandshakeWorkers();

  // Starts the threads if necessary. Returns false at the process's limit of threads.
  bool try_start();
  bool is_busy() const { return pending_count_ > 0; }
  // Requires try_start(). A cancellation blocks while `function` runs, so it may refer to the caller's objects.
  Task<> run_function(std::function<void()> function);

 private:
  size_t pending_count_ = 0;
  std::unique_ptr<boost::asio::thread_pool> threads_;
};

}  // namespace dcfs::tcp
