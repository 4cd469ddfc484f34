#pragma once

#include <pthread.h>
#include <unistd.h>

#include <cstdint>
#include <new>

namespace dcfs::python {

// Returns a number that differs from those of all ancestors of this process. The process id alone does not: a new PID
// namespace can repeat it, and so can the kernel once the ancestor has exited.
inline uint64_t get_process_key() {
  static uint64_t fork_count = 0;
  [[maybe_unused]] static const bool is_counting = [] {
    if (pthread_atfork(nullptr, nullptr, [] { ++fork_count; }) != 0) throw std::bad_alloc();
    return true;
  }();
  return fork_count << 32U | static_cast<uint32_t>(getpid());
}

}  // namespace dcfs::python
