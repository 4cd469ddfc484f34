#pragma once

#include <cerrno>
#include <new>

namespace dcfs {

// Call it after a C function has failed with ENOMEM. Returns false if there is no new-handler, which may free memory.
inline bool try_call_new_handler() {
  const std::new_handler handler = std::get_new_handler();
  if (handler != nullptr) handler();
  return handler != nullptr;
}

// Repeats `attempt`, which returns true on success, as operator new does. Returns false if it fails for another reason
// than ENOMEM, or there is no new-handler.
bool retry_allocation(auto attempt) {
  do {
    errno = 0;
    if (attempt()) return true;
  } while (errno == ENOMEM && try_call_new_handler());
  return false;
}

}  // namespace dcfs
