#pragma once

#include <memory>
#include <string>
#include <unordered_map>

#include "runtime/async/synchronization.h"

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
    std::shared_ptr<Semaphore> semaphore = get_semaphore(key);
    Semaphore::Permit permit = co_await semaphore->acquire();
    co_return Guard{std::move(semaphore), std::move(permit)};
  }

  // Returns nothing if `key` is locked.
  std::optional<Guard> try_lock(const std::string& key) {
    std::shared_ptr<Semaphore> semaphore = get_semaphore(key);
    std::optional<Semaphore::Permit> permit = semaphore->try_acquire();
    if (!permit) return std::nullopt;
    return Guard{std::move(semaphore), *std::move(permit)};
  }

 private:
  std::shared_ptr<Semaphore> get_semaphore(const std::string& key) {
    std::shared_ptr<Semaphore> semaphore = semaphores_[key].lock();
    if (!semaphore) {
      semaphore.reset(new Semaphore(1), [this, key](Semaphore* unused) {
        semaphores_.erase(key);
        delete unused;
      });
      semaphores_[key] = semaphore;
    }
    return semaphore;
  }

  std::unordered_map<std::string, std::weak_ptr<Semaphore>> semaphores_;
};

}  // namespace dcfs::metadata
