// Nothing here may allocate. That excludes thread-local variables, whose first use does.
#include "library/heap_exhaustion.h"

#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <new>
#include <string_view>
#include <thread>

#include "common/check.h"
#include "common/files.h"
#include "common/timeouts.h"

namespace dcfs::library {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kAllocationRetryDelay = 10ms;
constexpr size_t kReserveChunkSize = kMiB;
constexpr size_t kReserveChunkCount = 32;

std::atomic<std::new_handler> previous_handler = nullptr;
std::atomic<int> blocking_call_count = 0;
std::atomic<Clock::time_point> stall_start_time;
std::atomic<Clock::time_point> last_sample_time;
std::atomic<Clock::time_point> last_failure_time;
std::atomic<uint64_t> last_application_ticks = 0;
// Mappings that are never touched, so they count against the limits of the process but take no memory.
std::array<std::atomic<void*>, kReserveChunkCount> reserve_chunks;
std::atomic<bool> is_reserve_incomplete = false;

pthread_key_t get_current_call_key() {
  static const pthread_key_t key = [] {
    pthread_key_t created{};
    DCFS_CHECK(pthread_key_create(&created, nullptr) == 0);
    return created;
  }();
  return key;
}

void fill_reserve() {
  for (std::atomic<void*>& chunk : reserve_chunks) {
    if (chunk != nullptr) continue;
    void* const mapping = mmap(nullptr, kReserveChunkSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping == MAP_FAILED) {
      is_reserve_incomplete = true;
      return;
    }
    if (void* const replaced = chunk.exchange(mapping)) munmap(replaced, kReserveChunkSize);
  }
}

bool try_release_reserve_chunk() {
  for (std::atomic<void*>& chunk : reserve_chunks) {
    if (void* const mapping = chunk.exchange(nullptr)) {
      munmap(mapping, kReserveChunkSize);
      is_reserve_incomplete = true;
      return true;
    }
  }
  return false;
}

// Workers inherit the name of their loop.
bool is_client_thread_name(std::string_view name) { return name == "dcfs-client" || name == "dcfs-transfer"; }

bool is_client_thread() {
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  return is_client_thread_name(name.data());
}

// `thread_id` is an entry of `task_directory`. Returns 0 for a client's thread, and after an error.
uint64_t read_thread_ticks(int task_directory, const char* thread_id) {
  std::array<char, 512> buffer{};
  std::snprintf(buffer.data(), buffer.size(), "%s/stat", thread_id);
  const UniqueDescriptor file(openat(task_directory, buffer.data(), O_RDONLY | O_CLOEXEC));
  buffer = {};
  if (read(file.get(), buffer.data(), buffer.size() - 1) <= 0) return 0;
  const std::string_view text = buffer.data();
  const size_t name_begin = text.find('(') + 1;
  const size_t name_end = text.rfind(')');
  if (name_end == std::string_view::npos || is_client_thread_name(text.substr(name_begin, name_end - name_begin)))
    return 0;
  constexpr int kFieldCountBeforeUserTime = 11;
  char* field = buffer.data() + name_end + 2;
  for (int index = 0; index < kFieldCountBeforeUserTime && field != nullptr; ++index)
    field = std::strchr(field + 1, ' ');
  if (field == nullptr) return 0;
  const uint64_t user_ticks = std::strtoull(field, &field, /*base=*/10);
  return user_ticks + std::strtoull(field, nullptr, /*base=*/10);
}

// Returns the processor time of the application's own threads.
uint64_t read_application_ticks() {
  const UniqueDescriptor directory(open("/proc/self/task", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  uint64_t ticks = 0;
  alignas(dirent64) std::array<char, 4096> buffer{};
  for (ssize_t size = 0; (size = getdents64(directory.get(), buffer.data(), buffer.size())) > 0;) {
    for (ssize_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + offset);
      if (entry->d_name[0] != '.') ticks += read_thread_ticks(directory.get(), entry->d_name);
      offset += entry->d_reclen;
    }
  }
  return ticks;
}

// Returns false if the application waits for a call, and none of its threads has run for a whole timeout.
bool may_memory_be_freed() {
  const Clock::time_point now = Clock::now();
  if (last_failure_time.exchange(now) < now - timeouts::kProgressCheckInterval || blocking_call_count == 0) {
    stall_start_time = now;
  } else if (now >= last_sample_time.load() + timeouts::kProgressCheckInterval) {
    last_sample_time = now;
    const uint64_t ticks = read_application_ticks();
    if (last_application_ticks.exchange(ticks) != ticks) stall_start_time = now;
  }
  return now < stall_start_time.load() + timeouts::kNoProgressTimeout;
}

void handle_allocation_failure() {
  const bool is_client = is_client_thread();
  const bool may_use_reserve =
      is_client ? blocking_call_count > 0 : pthread_getspecific(get_current_call_key()) != nullptr;
  if (may_use_reserve && try_release_reserve_chunk()) return;
  if (is_client && may_memory_be_freed()) return std::this_thread::sleep_for(kAllocationRetryDelay);
  const std::new_handler handler = previous_handler;
  if (handler == nullptr) throw std::bad_alloc();
  handler();
}

}  // namespace

BlockingCall::BlockingCall() : outer_call_(pthread_getspecific(get_current_call_key())) {
  pthread_setspecific(get_current_call_key(), this);
  ++blocking_call_count;
}

BlockingCall::~BlockingCall() {
  pthread_setspecific(get_current_call_key(), outer_call_);
  if (--blocking_call_count == 0 && is_reserve_incomplete && is_reserve_incomplete.exchange(false)) fill_reserve();
}

void BlockingCall::forget_all() { blocking_call_count = 0; }

void install_new_handler() {
  fill_reserve();
  previous_handler = std::set_new_handler(handle_allocation_failure);
}

}  // namespace dcfs::library
