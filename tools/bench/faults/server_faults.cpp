#include "bench/faults/server_faults.h"

#include <csignal>
#include <numeric>

#include "bench/faults/file_damage.h"
#include "bench/file_set.h"

namespace dcfs::bench {
namespace {

namespace fs = std::filesystem;
using ServerIds = std::span<const ServerId>;

// Outages range from less than a heartbeat to more than the benchmark's grace period.
constexpr double kMinOutageSeconds = 0.2;
constexpr double kMaxOutageSeconds = 15;
constexpr double kMaxFlapSeconds = 4;

void sleep_randomly(ServerControl& control, RandomSource& random, double max_seconds = kMaxOutageSeconds) {
  control.sleep_for(random.draw_log_uniform(kMinOutageSeconds, max_seconds));
}

void pause_servers(ServerControl& control, ServerIds ids, RandomSource& random, double max_seconds) {
  control.signal_servers(ids, SIGSTOP);
  sleep_randomly(control, random, max_seconds);
  control.signal_servers(ids, SIGCONT);
}

// Kills the servers, calls `change_files` with each of their ids, and starts them again.
Status restart_servers(ServerControl& control, ServerIds ids, RandomSource& random, const auto& change_files) {
  DCFS_RETURN_IF_ERROR(control.kill_servers(ids));
  for (const ServerId id : ids) DCFS_RETURN_IF_ERROR(change_files(id));
  sleep_randomly(control, random, kMaxFlapSeconds);
  return control.start_servers(ids);
}

Status keep_files(ServerId /*id*/) { return {}; }

fs::path draw_drive(ServerControl& control, ServerIds ids, RandomSource& random) {
  return random.draw_element(control.get_cluster().list_drives(random.draw_element(ids)));
}

Status inject_kill(ServerControl& control, ServerIds ids, RandomSource& random) {
  DCFS_RETURN_IF_ERROR(control.kill_servers(ids));
  sleep_randomly(control, random);
  return control.start_servers(ids);
}

Status inject_pause(ServerControl& control, ServerIds ids, RandomSource& random) {
  pause_servers(control, ids, random, kMaxOutageSeconds);
  return {};
}

Status inject_flapping(ServerControl& control, ServerIds ids, RandomSource& random) {
  for (uint64_t count = random.draw_integer(3, 6); count > 0; --count) {
    if (random.draw_boolean(0.5)) {
      pause_servers(control, ids, random, kMaxFlapSeconds);
    } else {
      DCFS_RETURN_IF_ERROR(restart_servers(control, ids, random, keep_files));
    }
    sleep_randomly(control, random, kMaxFlapSeconds / 2);
  }
  return {};
}

Status inject_empty_directory(ServerControl& control, ServerIds ids, RandomSource& random) {
  return restart_servers(control, ids, random,
                         [&](ServerId id) { return delete_tree(control.get_cluster().get_server_directory(id)); });
}

// Some copies are kept for a later fault, which then rolls the server back by minutes.
Status inject_old_directory(ServerControl& control, ServerIds ids, RandomSource& random) {
  const auto get_directory = [&](ServerId id) { return control.get_cluster().get_server_directory(id); };
  const auto get_copy = [&](ServerId id) { return get_directory(id).concat(".old"); };
  for (const ServerId& id : ids) {
    if (fs::exists(get_copy(id))) continue;
    control.signal_servers({&id, 1}, SIGSTOP);
    control.sleep_for(kMinOutageSeconds);  // System calls that are in progress finish.
    const Status status = copy_sparse_tree(get_directory(id), get_copy(id));
    control.signal_servers({&id, 1}, SIGCONT);
    DCFS_RETURN_IF_ERROR(status);
  }
  sleep_randomly(control, random);
  return restart_servers(control, ids, random, [&](ServerId id) -> Status {
    DCFS_RETURN_IF_ERROR(copy_sparse_tree(get_copy(id), get_directory(id)));
    return random.draw_boolean(0.5) ? delete_tree(get_copy(id)) : Status();
  });
}

Status inject_removed_drive(ServerControl& control, ServerIds ids, RandomSource& random) {
  DCFS_RETURN_IF_ERROR(delete_tree(draw_drive(control, ids, random)));
  sleep_randomly(control, random);
  return restart_servers(control, ids, random, keep_files);
}

Status inject_truncated_drive(ServerControl& control, ServerIds ids, RandomSource& random) {
  const fs::path drive = draw_drive(control, ids, random);
  const uint64_t size = random.draw_boolean(0.3) ? 0 : random.draw_index(control.get_cluster().get_shape().drive_size);
  if (::truncate(drive.c_str(), static_cast<off_t>(size)) != 0) {
    return make_system_error(errno, fmt::format("cannot truncate {}", drive.string()));
  }
  sleep_randomly(control, random);
  return restart_servers(control, ids, random, keep_files);
}

// The restart makes the server read the drive's own structures, so that no damage lasts into a later fault.
Status inject_corrupt_drive(ServerControl& control, ServerIds ids, RandomSource& random) {
  const auto block_count = static_cast<size_t>(random.draw_log_uniform(1, 2000));
  DCFS_RETURN_IF_ERROR(corrupt_file(draw_drive(control, ids, random), block_count, random));
  sleep_randomly(control, random);
  return restart_servers(control, ids, random, keep_files);
}

Status inject_corrupt_raft_files(ServerControl& control, ServerIds ids, RandomSource& random) {
  return restart_servers(control, ids, random, [&](ServerId id) -> Status {
    const double probability = random.draw_log_uniform(0.1, 1);
    for (const auto& entry :
         fs::recursive_directory_iterator(control.get_cluster().get_server_directory(id) / "raft")) {
      if (!entry.is_regular_file() || !random.draw_boolean(probability)) continue;
      DCFS_RETURN_IF_ERROR(corrupt_file(entry.path(), random.draw_integer(1, 3), random));
    }
    return {};
  });
}

constexpr auto kServerFaults = std::to_array<ServerFault>({
    {"kill", inject_kill},
    {"pause", inject_pause},
    {"flap", inject_flapping},
    {"empty_directory", inject_empty_directory},
    {"old_directory", inject_old_directory},
    {"remove_drive", inject_removed_drive},
    {"truncate_drive", inject_truncated_drive},
    {"corrupt_drive", inject_corrupt_drive, true},
    {"corrupt_raft_files", inject_corrupt_raft_files},
});

}  // namespace

std::span<const ServerFault> list_server_faults() { return kServerFaults; }

std::vector<ServerId> ServerControl::list_servers() const {
  std::vector<ServerId> ids(cluster_.get_shape().server_count);
  std::iota(ids.begin(), ids.end(), 0);
  return ids;
}

std::vector<ServerId> ServerControl::list_domain(ServerId id) const {
  return cluster_.get_shape().has_placement_racks ? std::vector{id} : list_rack(id);
}

std::vector<ServerId> ServerControl::list_rack(ServerId id) const {
  const uint32_t rack_count = cluster_.get_shape().rack_count;
  std::vector<ServerId> ids = list_servers();
  std::erase_if(ids,
                [&](ServerId other) { return rack_count > 0 ? other % rack_count != id % rack_count : other != id; });
  return ids;
}

void ServerControl::signal_servers(ServerIds ids, int signal_number) {
  for (const ServerId id : ids) send_signal(get_process(id), signal_number);
}

Status ServerControl::kill_servers(ServerIds ids) {
  DCFS_RETURN_IF_ERROR(check_running(ids));
  std::vector<ProcessIdentity> processes;
  for (const ServerId id : ids) processes.push_back(get_process(id));
  stop_processes(processes, SIGKILL);
  return {};
}

Status ServerControl::start_servers(ServerIds ids) {
  const std::lock_guard lock(mutex_);
  return cluster_.start_servers({ids.begin(), ids.end()});
}

Status ServerControl::check_running(ServerIds ids) {
  for (const ServerId id : ids) {
    if (!is_process_running(get_process(id))) return make_error(ErrorCode::kInternal, "server {} ended by itself", id);
  }
  return {};
}

void ServerControl::sleep_for(double seconds) const {
  run_.wait_until([] { return false; }, run_.get_seconds() + seconds);
}

ProcessIdentity ServerControl::get_process(ServerId id) {
  const std::lock_guard lock(mutex_);
  return cluster_.get_process(id);
}

}  // namespace dcfs::bench
