#include "fuse/supervisor/supervisor.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <spawn.h>

#include <algorithm>
#include <csignal>
#include <future>

#include "common/log.h"
#include "common/pointer_array.h"
#include "common/timeouts.h"
#include "fuse/coherence/pages/parallel_invalidation.h"
#include "fuse/coherence/sizes/raised_sizes.h"
#include "fuse/procfs/descriptor_table.h"
#include "fuse/supervisor/unmount_probe.h"
#include "fuse/transport/notifications.h"
#include "fuse/transport/superblock_error.h"
#include "fuse/upgrade/inherited_mount.h"

namespace dcfs::fuse {
namespace {

// The kernel requires a buffer for the largest request.
constexpr size_t kRequestBufferSize = 2 * kMiB;
constexpr Duration kRestartLimitPeriod = 1min;

// Returns false if the pipe still has a writer after `timeout`.
bool wait_for_hang_up(int pipe, Duration timeout) {
  pollfd entry{.fd = pipe};
  return ::poll(&entry, 1, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count())) > 0;
}

// Returns false if the kernel expects no reply to `request_id` on `device`.
bool try_fail_request(int device, uint64_t request_id) {
  const fuse_out_header reply{.len = sizeof(reply), .error = -ENOTCONN, .unique = request_id};
  return ::write(device, &reply, sizeof(reply)) > 0;
}

// Returns the errno of the read from `device`, or 0.
int fail_next_request(int device, std::span<fuse_in_header> buffer) {
  if (::read(device, buffer.data(), buffer.size_bytes()) <= 0) return errno;
  if (const std::optional<std::string> reply = make_standalone_reply(buffer.front())) {
    std::ignore = ::write(device, reply->data(), reply->size());
  } else {
    try_fail_request(device, buffer.front().unique);  // Some requests take no reply.
  }
  return 0;
}

// Fails each request on `device` until the pipe `end_pipe` hangs up or the connection ends.
void fail_requests(int device, int end_pipe) {
  std::vector<fuse_in_header> buffer(kRequestBufferSize / sizeof(fuse_in_header));
  std::array<pollfd, 2> entries{{{.fd = end_pipe}, {.fd = device, .events = POLLIN}}};
  while (::poll(entries.data(), entries.size(), -1) >= 0 && entries[0].revents == 0) {
    if (const int error_number = fail_next_request(device, buffer); error_number != 0 && error_number != EAGAIN) return;
  }
}

// A read-ahead does not keep the file system mounted. So an unmount can wait for a notification that waits for the page
// of a READ, whose reply needs a later notification. Nobody can use those pages any more.
void unblock_unmount(int device, int connection, const RestartMemory& memory) {
  bool has_failed_read = false;
  bool has_write_back = false;
  for (const fuse_in_header& request : memory.list_request_headers()) {
    if (request.opcode == FUSE_READ) has_failed_read |= try_fail_request(connection, request.unique);
    has_write_back |= request.opcode == FUSE_WRITE;
  }
  // The READ can also be queued, because the mount's event loop is blocked. So can further write-backs.
  if (has_failed_read || has_write_back) return;
  std::vector<fuse_in_header> buffer(kRequestBufferSize / sizeof(fuse_in_header));
  while (fail_next_request(device, buffer) == 0) {
  }
}

// Call it before the pending write of the SyncDevice fails, which only one of the concurrent calls would see.
Status fail_all_syncfs_calls(int device, const RestartMemory::Header& header) {
  if (header.mount_device == 0 || wait_for_hang_up(device, 0s)) return {};
  UniqueDescriptor end_reader;
  UniqueDescriptor end_writer;
  DCFS_RETURN_IF_ERROR(create_pipe(end_reader, end_writer));
  std::future<Status> result = std::async(std::launch::async, [&] {
    const UniqueDescriptor writer = std::move(end_writer);
    return record_superblock_error(MountPoint(header.mount_path.data(), header.mount_device));
  });
  fail_requests(device, end_reader.get());
  return result.get();
}

// Invalidates the recorded pages whenever their deadline has passed, and for a last time when `lifetime` hangs up. The
// pages of a closed file are accessible only after an OPEN request.
Status enforce_deadlines(int device, int lifetime, SupervisorMemory& memory, const std::atomic<bool>& is_responsible,
                         const std::function<void(const std::function<bool()>& is_cancelled)>& raise_sizes) {
  const auto read_state = [&memory] {
    return std::pair(memory.get_header().invalidation_deadline.load(), memory.get_header().change_count.load());
  };
  const auto invalidate_pages = [&](const std::function<bool()>& is_cancelled) -> Status {
    DCFS_RETURN_IF_ERROR(memory.update_mapping());
    for (const SupervisorMemory::Record& record : memory.get_records()) {
      if (record.kind == SupervisorMemory::RecordKind::kDirectory) invalidate_attributes(device, record.node_id);
    }
    invalidate_in_parallel(device, list_pages_of_open_files(memory), is_cancelled);
    raise_sizes(is_cancelled);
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
  return is_responsible ? invalidate_pages([] { return false; }) : Status();
}

// A request that crashes each successor must not make its callers wait forever.
Status restart_mount(const RestartMemory& memory, int lifetime, int page_records) {
  auto& restart_times = memory.get_header().restart_times;
  const TimePoint now = std::chrono::steady_clock::now();
  if (restart_times.front() != TimePoint() && now < restart_times.front() + kRestartLimitPeriod) {
    return make_error(ErrorCode::kIoError, "it was restarted {} times within {}", restart_times.size(),
                      format_duration(kRestartLimitPeriod));
  }
  std::shift_left(restart_times.begin(), restart_times.end(), 1);
  restart_times.back() = now;
  return spawn_successor(memory, lifetime, page_records);
}

// Returns once `lifetime` has hung up and no successor follows. Returns false if another supervisor is responsible.
bool restart_after_each_crash(int device, int lifetime, int page_records, const RestartMemory& memory,
                              const std::function<void()>& check_unmount) {
  while (true) {
    while (!wait_for_hang_up(lifetime, UnmountProbe::kInterval)) check_unmount();
    if (!memory.is_responsible_supervisor(lifetime)) return false;
    if (!memory.get_header().is_restartable || wait_for_hang_up(device, 0s)) return true;
    if (const Status status = restart_mount(memory, lifetime, page_records); !status.is_ok()) {
      DCFS_LOG_ERROR("cannot restart the crashed mount: {}", status.get_message());
      return true;
    }
  }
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
  const auto [device, lifetime, completions, memory_file, restart_file] =
      std::tuple(descriptors.at(0), descriptors.at(1), descriptors.at(2), descriptors.at(3), descriptors.at(4));
  // A successor inherits the standard streams.
  std::set kept_descriptors{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO};
  kept_descriptors.insert(descriptors.begin(), descriptors.end());
  keep_only_descriptors(kept_descriptors);
  for (const int descriptor : descriptors) ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  DCFS_ASSIGN_OR_RETURN(const RestartMemory restart_memory, RestartMemory::attach(UniqueDescriptor(restart_file)));
  UniqueDescriptor end_reader;
  UniqueDescriptor end_writer;
  DCFS_RETURN_IF_ERROR(create_pipe(end_reader, end_writer));
  DCFS_ASSIGN_OR_RETURN(const auto memory, SupervisorMemory::attach(UniqueDescriptor(memory_file)));
  UniqueDescriptor invalidation_reader;
  UniqueDescriptor invalidation_writer;
  DCFS_RETURN_IF_ERROR(create_pipe(invalidation_reader, invalidation_writer));
  std::atomic<bool> is_responsible = true;
  std::future<Status> invalidation = std::async(std::launch::async, [&] {
    const UniqueDescriptor writer = std::move(invalidation_writer);
    return enforce_deadlines(device, end_reader.get(), *memory, is_responsible, [&](const auto& is_cancelled) {
      raise_sizes_of_read_only_files(device, *memory, restart_memory, [&] {
        return is_cancelled() || !restart_memory.is_responsible_supervisor(lifetime);
      });
    });
  });
  const UnmountProbe probe(device, end_reader.get());
  is_responsible = restart_after_each_crash(device, lifetime, memory_file, restart_memory, [&] {
    if (probe.is_unmount_blocked()) unblock_unmount(device, descriptors.at(5), restart_memory);
  });
  end_writer = UniqueDescriptor();
  // This fails the requests that the mount has read, unless another supervisor has the same descriptors.
  ::close(descriptors.at(5));
  // It fails if the mount has stopped and no process has a descriptor of it.
  if (is_responsible) std::ignore = fail_all_syncfs_calls(device, restart_memory.get_header());
  for (const int descriptor : std::span(descriptors).subspan(6)) ::close(descriptor);
  if (!is_responsible) return invalidation.get();
  for (const int end_pipe : {invalidation_reader.get(), completions}) fail_requests(device, end_pipe);
  return invalidation.get();
}

}  // namespace dcfs::fuse
