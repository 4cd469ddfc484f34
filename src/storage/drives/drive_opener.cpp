#include "storage/drives/drive_opener.h"

#include <algorithm>
#include <set>

#include "common/timeouts.h"
#include "drive/blank_device.h"
#include "storage/drives/map_queries.h"

namespace dcfs::storage {
namespace {

// The kernel can release the drives of a killed process a moment after it has ended.
constexpr Duration kDriveLockTimeout = 3s;
constexpr Duration kDriveLockRetryDelay = 20ms;
// The start waits for the slowest quarter of the drives twice as long as for the others, and at least this long.
constexpr Duration kMinLoadTimeout = 25s;

struct Probe : ProbeResult {
  std::unique_ptr<BlockDevice> device;  // Null if it could not be opened.
  std::vector<CommitMark> commit_marks;
};

Status add_erase_advice(const Status& status, const DriveSource& source) {
  if (status.get_code() != ErrorCode::kAlreadyExists) return status;
  return make_error(ErrorCode::kAlreadyExists, "{}; to destroy it, run `dcfs erase-drive --yes {}`",
                    status.get_message(), source.name);
}

Task<Probe> probe_drive(const DriveSource& source) {
  auto device = source.open_device();
  if (!device.is_ok()) co_return Probe{{.is_open = false, .identity = device.get_status()}, nullptr};
  std::vector<CommitMark> commit_marks;
  auto identity = co_await PieceStore::read_identity(**device, &commit_marks);
  if (identity.get_code() == ErrorCode::kNotFound && !(*device)->is_dedicated()) {
    if (Status status = co_await check_device_is_blank(**device); !status.is_ok()) identity = std::move(status);
  }
  if (!identity.is_ok()) identity = add_erase_advice(identity.get_status(), source);
  co_return Probe{{.is_open = true, .identity = std::move(identity)}, *std::move(device), std::move(commit_marks)};
}

Task<Probe> probe_drive_once_released(const DriveSource& source) {
  const TimePoint deadline = get_time() + kDriveLockTimeout;
  while (true) {
    Probe probe = co_await probe_drive(source);
    if (!probe.is_in_use() || get_time() >= deadline) co_return probe;
    co_await sleep_for(kDriveLockRetryDelay);
  }
}

// Fails if the drive was formatted by someone whose data this server must not touch.
Status check_ownership(const ProbeResult& probe, const StorageOptions& options) {
  if (probe.identity.get_code() == ErrorCode::kUnsupported) return probe.identity.get_status();
  if (!probe.identity.is_ok()) return {};
  if (probe.identity->cluster_id != options.cluster_id) {
    return make_error(ErrorCode::kAlreadyExists, "belongs to cluster {}, not to cluster {}", probe.identity->cluster_id,
                      options.cluster_id);
  }
  if (probe.identity->server_id != options.server.id()) {
    return make_error(ErrorCode::kAlreadyExists, "belongs to server {}, not to server {}", probe.identity->server_id,
                      options.server.id());
  }
  return {};
}

bool is_unusable(const ProbeResult& probe) { return !probe.is_open || probe.has_foreign_data(); }

// Device names shift when a drive is gone, so an unusable name may stand for any registered drive that was not found.
bool is_lost_drive_plausible(const ClusterMap& map, ServerId server, uint32_t index,
                             const std::vector<ProbeResult>& probes) {
  ptrdiff_t lost_count = 0;
  for (const auto& [id, drive] : map.get_drives().get_records()) {
    if (drive.server_id() != server) continue;
    if (drive.index() == index) return true;
    const bool is_found = std::ranges::any_of(probes, [&](const ProbeResult& probe) {
      return probe.identity.is_ok() && probe.identity->format_id == drive.format_id();
    });
    if (!is_found) ++lost_count;
  }
  return lost_count >= std::ranges::count_if(probes, is_unusable);
}

// Only the map can tell a mistake in the configuration from a drive that was lost or overwritten, or that hangs and so
// is still held by the previous process.
Task<Status> check_unusable_drives(ClusterClient& cluster, const StorageOptions& options,
                                   const std::vector<ProbeResult>& probes) {
  const ClusterMap& map = cluster.get_map();
  const bool has_own_drive =
      std::ranges::any_of(probes, [](const ProbeResult& probe) { return probe.identity.is_ok(); });
  const auto get_error = [&](uint32_t index) {
    return probes[index].identity.get_status().add_context("drive " + options.drives[index].name);
  };
  const TimePoint deadline = get_time() + timeouts::kLongCallTimeout;
  for (uint32_t index = 0; index < probes.size(); ++index) {
    if (!is_unusable(probes[index])) continue;
    // Another process may be running this server.
    if (probes[index].is_in_use() && !has_own_drive) co_return get_error(index);
    if (co_await wait_for_map(cluster, deadline,
                              [&] { return is_lost_drive_plausible(map, options.server.id(), index, probes); })) {
      continue;
    }
    // The manager may need this server to come back. The drive stays failed, and reopen_drive() checks it again.
    if (map.get_epoch() == 0 && has_own_drive) continue;
    co_return get_error(index);
  }
  co_return Status();
}

// Takes `device` only if it succeeds.
Task<DriveState> load_drive(std::unique_ptr<BlockDevice>& device, uint64_t format_id, const StorageOptions& options) {
  auto store = co_await PieceStore::open(*device, options.drive_bandwidth);
  if (!store.is_ok()) co_return DriveState{nullptr, format_id, store.get_status()};
  std::shared_ptr<LocalDrive> drive = co_await LocalDrive::create(std::move(device), *std::move(store));
  co_return DriveState{std::move(drive), format_id, {}};
}

Task<DriveState> format_drive(std::unique_ptr<BlockDevice> device, const StorageOptions& options) {
  const DriveIdentity identity{options.cluster_id, options.server.id(), std::max<uint64_t>(get_random()(), 1)};
  Status status = device->restore_size();
  if (status.is_ok()) status = co_await PieceStore::format(*device, identity);
  if (!status.is_ok()) co_return DriveState{nullptr, 0, std::move(status)};
  co_return co_await load_drive(device, identity.format_id, options);
}

Task<DriveState> open_drive(Probe probe, const StorageOptions& options) {
  if (probe.is_blank()) co_return co_await format_drive(std::move(probe.device), options);
  if (!probe.identity.is_ok()) co_return DriveState{nullptr, 0, probe.identity.get_status()};
  co_return co_await load_drive(probe.device, probe.identity->format_id, options);
}

// Loads a drive unless it is another name for, or a copy of, one in `directory`.
Task<DriveState> claim_and_load_drive(Probe& probe, const StorageOptions& options, DriveDirectory& directory,
                                      uint32_t index) {
  const uint64_t format_id = probe.identity->format_id;
  if (const std::optional<uint32_t> other_index = directory.claim_format_id(index, format_id)) {
    co_return DriveState{nullptr, 0,
                         make_error(ErrorCode::kAlreadyExists, "it is a copy of, or another name for, the drive {}",
                                    options.drives[*other_index].name)};
  }
  DriveState state = co_await load_drive(probe.device, format_id, options);
  if (!state.drive) directory.release_format_id(index);
  co_return state;
}

// An I/O error or a timeout says nothing about the contents.
bool has_unusable_contents(const Probe& probe, const Status& failure) {
  return probe.is_blank() || failure.get_code() == ErrorCode::kCorruption ||
         (probe.has_foreign_data() && probe.device->is_dedicated());
}

// A drive that is left out counts as failed, and its DriveSet loads it in the background.
Task<> open_devices(const std::vector<ProbeResult>& probes, DriveOpeners& openers) {
  const TimePoint start_time = get_time();
  const auto load_count =
      std::ranges::count_if(probes, [](const ProbeResult& probe) { return probe.identity.is_ok(); });
  ptrdiff_t ended_load_count = 0;
  Condition load_ended;
  TaskScope openings;
  for (uint32_t index = 0; index < probes.size(); ++index) {
    openings.spawn([&, index]() -> Task<> {
      co_await openers[get_thread_index(index, openers.size())].call(
          [index, probe = probes[index]](DriveOpener& opener) { return opener.open_device(index, probe); });
      ended_load_count += probes[index].identity.is_ok();
      load_ended.notify_all();
    });
  }
  TaskScope timeout;
  timeout.spawn([&]() -> Task<> {
    while (4 * ended_load_count < 3 * load_count) co_await load_ended.wait();
    co_await sleep_until(start_time + std::max(kMinLoadTimeout, 2 * (get_time() - start_time)));
    for (ThreadBound<DriveOpener>& opener : openers) opener.send(std::mem_fn(&DriveOpener::cancel_loads));
  });
  co_await openings.join();
}

}  // namespace

Task<ProbeResult> DriveOpener::probe_device(uint32_t index) {
  Probe probe = co_await probe_drive_once_released(options_.drives[index]);
  if (probe.identity.is_ok() && check_ownership(probe, options_).is_ok()) {
    for (const CommitMark& mark : probe.commit_marks) options_.commit_marks->advance_mark(mark);
  }
  devices_[index] = std::move(probe.device);
  co_return ProbeResult{probe.is_open, std::move(probe.identity)};
}

Task<> DriveOpener::open_device(uint32_t index, ProbeResult result) {
  const uint64_t format_id = result.identity.is_ok() ? result.identity->format_id : 0;
  std::optional<DriveState> state;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    Probe probe{std::move(result), std::move(devices_.at(index))};
    state = co_await open_drive(std::move(probe), options_);
    opening_ended_.notify_all();
  });
  // A format is never cancelled, because only the manager could permit another one.
  while (!state && !(are_loads_cancelled_ && format_id != 0)) co_await opening_ended_.wait();
  states_[index] = std::move(state).value_or(
      DriveState{nullptr, format_id, {ErrorCode::kTimeout, "it loads far more slowly than the server's other drives"}});
}

void DriveOpener::cancel_loads() {
  are_loads_cancelled_ = true;
  opening_ended_.notify_all();
}

Task<Status> open_drives(ClusterClient& cluster, const StorageOptions& options, DriveOpeners& openers) {
  // Drives that hang share one timeout.
  std::vector<Task<ProbeResult>> probe_tasks;
  probe_tasks.reserve(options.drives.size());
  for (uint32_t index = 0; index < options.drives.size(); ++index) {
    probe_tasks.push_back(openers[get_thread_index(index, openers.size())].call(
        [index](DriveOpener& opener) { return opener.probe_device(index); }));
  }
  std::vector<ProbeResult> probes = co_await when_all(std::move(probe_tasks));
  std::set<uint64_t> format_ids;
  for (uint32_t index = 0; index < probes.size(); ++index) {
    ProbeResult& probe = probes[index];
    DCFS_CO_RETURN_IF_ERROR(check_ownership(probe, options).add_context("drive " + options.drives[index].name));
    if (probe.identity.is_ok() && !format_ids.insert(probe.identity->format_id).second) {
      probe.identity = make_error(ErrorCode::kCorruption, "is a copy of another drive, with format id {}",
                                  probe.identity->format_id);
    }
  }
  options.commit_marks->finish_loading();
  DCFS_CO_RETURN_IF_ERROR(co_await check_unusable_drives(cluster, options, probes));
  co_await open_devices(probes, openers);
  co_return Status();
}

Task<DriveState> reopen_drive(const StorageOptions& options, DriveDirectory& directory, uint32_t index,
                              uint64_t format_id, FormatCheck may_format) {
  Probe probe = co_await probe_drive(options.drives[index]);
  if (Status status = check_ownership(probe, options); !status.is_ok()) {
    co_return DriveState{nullptr, format_id, std::move(status)};
  }
  if (!probe.is_open) {
    const bool is_gone = probe.identity.get_code() == ErrorCode::kNotFound;
    co_return DriveState{nullptr, is_gone ? 0 : format_id, probe.identity.get_status()};
  }
  DriveState state{nullptr, format_id, probe.identity.get_status()};
  if (probe.identity.is_ok()) state = co_await claim_and_load_drive(probe, options, directory, index);
  if (state.drive || state.format_id != format_id || !has_unusable_contents(probe, state.failure) ||
      !may_format(probe)) {
    co_return state;
  }
  if (Status status = co_await PieceStore::check_for_foreign_data(*probe.device, format_id); !status.is_ok()) {
    co_return DriveState{nullptr, format_id, add_erase_advice(status, options.drives[index])};
  }
  if (!may_format(probe)) co_return state;
  state = co_await format_drive(std::move(probe.device), options);
  if (state.drive) directory.claim_format_id(index, state.format_id);
  co_return state;
}

}  // namespace dcfs::storage
