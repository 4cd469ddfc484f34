#include "fuse/supervisor/supervisor.h"

#include <linux/fuse.h>
#include <poll.h>
#include <spawn.h>

#include <algorithm>
#include <csignal>
#include <future>

#include "common/pointer_array.h"
#include "common/timeouts.h"
#include "fuse/coherence/parallel_invalidation.h"
#include "fuse/procfs/descriptor_table.h"

namespace dcfs::fuse {
namespace {

// The kernel requires a buffer for the largest request.
constexpr size_t kRequestBufferSize = 2 * kMiB;

// Returns false if the pipe still has a writer after `timeout`.
bool wait_for_hang_up(int pipe, Duration timeout) {
  pollfd entry{.fd = pipe};
  return ::poll(&entry, 1, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count())) > 0;
}

// Fails each request on `device` until the pipe `end_pipe` hangs up or the connection ends.
void fail_requests(int device, int end_pipe) {
  std::vector<fuse_in_header> request(kRequestBufferSize / sizeof(fuse_in_header));
  std::array<pollfd, 2> entries{{{.fd = end_pipe}, {.fd = device, .events = POLLIN}}};
  while (::poll(entries.data(), entries.size(), -1) >= 0 && entries[0].revents == 0) {
    if (::read(device, request.data(), std::span(request).size_bytes()) > 0) {
      const fuse_out_header reply{.len = sizeof(reply), .error = -ENOTCONN, .unique = request.front().unique};
      std::ignore = ::write(device, &reply, sizeof(reply));  // Some requests take no reply.
    } else if (errno != EAGAIN) {
      return;
    }
  }
}

// Invalidates the recorded pages whenever their deadline has passed, and for a last time when `lifetime` hangs up. The
// pages of a closed file are accessible only after an OPEN request.
Status enforce_deadlines(int device, int lifetime, SupervisorMemory& memory) {
  const auto read_state = [&memory] {
    return std::pair(memory.get_header().invalidation_deadline.load(), memory.get_header().change_count.load());
  };
  const auto invalidate_pages = [&](const std::function<bool()>& is_cancelled) -> Status {
    DCFS_RETURN_IF_ERROR(memory.update_mapping());
    invalidate_in_parallel(device, list_pages_of_open_files(memory), is_cancelled);
    return {};
  };
  std::pair<TimePoint, uint64_t> enforced_state;
  for (Duration delay{}; !wait_for_hang_up(lifetime, delay);) {
    const auto state = read_state();
    const TimePoint now = std::chrono::steady_clock::now();
    if (now < state.first) {
      delay = std::min(state.first - now, timeouts::kMountStallTimeout);
    } else if (std::exchange(enforced_state, state) == state) {
      delay = timeouts::kMountStallTimeout;
    } else {
      DCFS_RETURN_IF_ERROR(invalidate_pages([&] { return read_state() != state; }));
      delay = 0s;
    }
  }
  return invalidate_pages([] { return false; });
}

}  // namespace

Result<pid_t> spawn_supervisor(const SupervisorDescriptors& descriptors) {
  std::vector<std::string> arguments{"dcfs", kSupervisorCommand};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int descriptor : descriptors) {
    posix_spawn_file_actions_adddup2(&actions, descriptor, descriptor);
    arguments.push_back(std::to_string(descriptor));
  }
  const std::vector<char*> pointers = make_pointer_array(arguments);
  sigset_t all_signals;
  sigfillset(&all_signals);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &all_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSID);
  pid_t process_id = 0;
  const int error = posix_spawn(&process_id, "/proc/self/exe", &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return make_system_error(error, "cannot run /proc/self/exe");
  return process_id;
}

Status run_supervisor(const SupervisorDescriptors& descriptors) {
  const auto [device, lifetime, completions, memory_file] = descriptors;
  keep_only_descriptors({descriptors.begin(), descriptors.end()});
  DCFS_ASSIGN_OR_RETURN(const auto memory, SupervisorMemory::attach(UniqueDescriptor(memory_file)));
  UniqueDescriptor invalidation_reader;
  UniqueDescriptor invalidation_writer;
  DCFS_RETURN_IF_ERROR(create_pipe(invalidation_reader, invalidation_writer));
  std::future<Status> invalidation = std::async(std::launch::async, [&] {
    const UniqueDescriptor writer = std::move(invalidation_writer);
    return enforce_deadlines(device, lifetime, *memory);
  });
  pollfd mount{.fd = lifetime};
  while (::poll(&mount, 1, -1) < 0) DCFS_CHECK(errno == EINTR);
  for (const int end_pipe : {invalidation_reader.get(), completions}) fail_requests(device, end_pipe);
  return invalidation.get();
}

}  // namespace dcfs::fuse
