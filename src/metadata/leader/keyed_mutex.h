#pragma once

#include <memory>
#include <string>
#include <unordered_map>

#include "runtime/synchronization.h"

namespace dcfs::metadata {

// A first-in, first-out mutex for each string. Only those in use take memory.
class KeyedMutex {
 public:
  // Must not outlive the KeyedMutex.
  struct Guard {
    std::shared_ptr<Semaphore> semaphore;
    Semaphore::Permit permit;
  };

  Task<Guard> lock(std::string key) {
    std::shared_ptr<Semaphore> semaphore = semaphores_[key].lock();
    if (!semaphore) {
      semaphore.reset(new Semaphore(1), [this, key](Semaphore* unused) {
        semaphores_.erase(key);
        delete unused;
      });
      semaphores_[key] = semaphore;
    }
    Semaphore::Permit permit = co_await semaphore->acquire();
    co_return Guard{std::move(semaphore), std::move(permit)};
  }

 private:
  std::unordered_map<std::string, std::weak_ptr<Semaphore>> semaphores_;
};

}  // namespace dcfs::metadata
