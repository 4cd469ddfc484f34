#include "storage/drive_opener.h"

#include <algorithm>
#include <set>

#include "common/timeouts.h"
#include "drive/blank_device.h"
#include "storage/map_queries.h"

namespace dcfs::storage {
namespace {

// The kernel can release the drives of a killed process a moment after it has ended.
constexpr Duration kDriveLockTimeout = 3s;
constexpr Duration kDriveLockRetryDelay = 20ms;

struct Probe : ProbeResult {
  std::unique_ptr<BlockDevice> device;  // Null if it could not be opened.
};

Task<Probe> probe_drive(const DriveSource& source) {
  auto device = source.open_device();
  if (!device.is_ok()) co_return Probe{{.is_open = false, .identity = device.get_status()}, nullptr};
  auto identity = co_await PieceStore::read_identity(**device);
  if (identity.get_code() == ErrorCode::kNotFound && !(*device)->is_dedicated()) {
    if (Status status = co_await check_device_is_blank(**device); !status.is_ok()) identity = std::move(status);
  }
  if (identity.get_code() == ErrorCode::kAlreadyExists) {
    identity = make_error(ErrorCode::kAlreadyExists, "{}; to destroy it, run `dcfs erase-drive --yes {}`",
                          identity.get_status().get_message(), source.name);
  }
  co_return Probe{{.is_open = true, .identity = std::move(identity)}, *std::move(device)};
}

Task<Probe> probe_drive_once_released(const DriveSource& source) {
  const TimePoint deadline = get_time() + kDriveLockTimeout;
  while (true) {
    Probe probe = co_await probe_drive(source);
    if (!probe.is_in_use() || get_time() >= deadline) co_return probe;
    co_await sleep_for(kDriveLockRetryDelay);
  }
}

// Fails if the drive is in use, or was formatted by someone whose data this server must not touch.
Status check_ownership(const ProbeResult& probe, const StorageOptions& options) {
  if (probe.is_in_use() || probe.identity.get_code() == ErrorCode::kUnsupported) return probe.identity.get_status();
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

bool was_used_by_cluster(const ClusterMap& map, ServerId server, uint32_t index) {
  return std::ranges::any_of(map.get_drives().get_records(), [&](const auto& entry) {
    const proto::DriveRecord& drive = entry.second;
    return drive.server_id() == server && drive.index() == index && drive.format_id() != 0;
  });
}

// Only the map can tell a drive that was lost or overwritten from a mistake in the configuration.
Task<Status> check_unusable_drives(ClusterClient& cluster, const StorageOptions& options,
                                   const std::vector<ProbeResult>& probes) {
  const ClusterMap& map = cluster.get_map();
  const bool has_own_drive =
      std::ranges::any_of(probes, [](const ProbeResult& probe) { return probe.identity.is_ok(); });
  const TimePoint deadline = get_time() + timeouts::kLongCallTimeout;
  for (uint32_t index = 0; index < probes.size(); ++index) {
    if (probes[index].is_open && !probes[index].has_foreign_data()) continue;
    if (co_await wait_for_map(cluster, deadline,
                              [&] { return was_used_by_cluster(map, options.server.id(), index); })) {
      continue;
    }
    // The manager may need this server to come back. The drive stays failed, and reformat_drive() checks it again.
    if (map.get_epoch() == 0 && has_own_drive) continue;
    co_return probes[index].identity.get_status().add_context("drive " + options.drives[index].name);
  }
  co_return Status();
}

Task<DriveState> load_drive(std::unique_ptr<BlockDevice> device, uint64_t format_id, const StorageOptions& options) {
  auto store = co_await PieceStore::open(*device, options.drive_bandwidth);
  if (!store.is_ok()) co_return DriveState{nullptr, format_id, store.get_status()};
  co_return DriveState{std::make_shared<LocalDrive>(std::move(device), *std::move(store)), format_id, {}};
}

Task<DriveState> format_drive(std::unique_ptr<BlockDevice> device, const StorageOptions& options) {
  const DriveIdentity identity{options.cluster_id, options.server.id(), std::max<uint64_t>(get_random()(), 1)};
  Status status = device->restore_size();
  if (status.is_ok()) status = co_await PieceStore::format(*device, identity);
  if (!status.is_ok()) co_return DriveState{nullptr, 0, std::move(status)};
  co_return co_await load_drive(std::move(device), identity.format_id, options);
}

Task<DriveState> open_drive(Probe probe, const StorageOptions& options) {
  if (probe.is_blank()) co_return co_await format_drive(std::move(probe.device), options);
  if (!probe.identity.is_ok()) co_return DriveState{nullptr, 0, probe.identity.get_status()};
  co_return co_await load_drive(std::move(probe.device), probe.identity->format_id, options);
}

// Loads a drive that was not there at the start, unless it is another name for, or a copy of, one in `directory`.
Task<Result<DriveState>> adopt_drive(Probe probe, const StorageOptions& options, const DriveDirectory& directory) {
  const uint64_t format_id = probe.identity->format_id;
  if (const std::optional<uint32_t> other_index = directory.find_drive_index(format_id)) {
    co_return make_error(ErrorCode::kAlreadyExists, "it has the format id of drive {}",
                         options.drives[*other_index].name);
  }
  co_return co_await load_drive(std::move(probe.device), format_id, options);
}

// For a device without a readable identity.
bool may_overwrite(const Probe& probe, bool was_used) {
  if (!probe.device) return false;
  if (probe.is_blank()) return true;
  if (probe.device->is_dedicated()) return was_used || !probe.has_foreign_data();
  return was_used && probe.identity.get_code() == ErrorCode::kCorruption;
}

}  // namespace

Task<ProbeResult> DriveOpener::probe_device(uint32_t index) {
  Probe probe = co_await probe_drive_once_released(options_.drives[index]);
  devices_[index] = std::move(probe.device);
  co_return ProbeResult{probe.is_open, std::move(probe.identity)};
}

Task<> DriveOpener::open_device(uint32_t index, ProbeResult result) {
  Probe probe{std::move(result), std::move(devices_.at(index))};
  DriveState state = co_await open_drive(std::move(probe), options_);
  states_[index] = std::move(state);
}

Task<Status> open_drives(ClusterClient& cluster, const StorageOptions& options, DriveOpeners& openers) {
  std::vector<ProbeResult> probes;
  std::set<uint64_t> format_ids;
  for (uint32_t index = 0; index < options.drives.size(); ++index) {
    ProbeResult probe = co_await openers[get_thread_index(index, openers.size())].call(
        [index](DriveOpener& opener) { return opener.probe_device(index); });
    DCFS_CO_RETURN_IF_ERROR(check_ownership(probe, options).add_context("drive " + options.drives[index].name));
    if (probe.identity.is_ok() && !format_ids.insert(probe.identity->format_id).second) {
      probe.identity = make_error(ErrorCode::kCorruption, "is a copy of another drive, with format id {}",
                                  probe.identity->format_id);
    }
    probes.push_back(std::move(probe));
  }
  DCFS_CO_RETURN_IF_ERROR(co_await check_unusable_drives(cluster, options, probes));

  TaskScope openings;
  for (uint32_t index = 0; index < probes.size(); ++index) {
    openings.spawn(openers[get_thread_index(index, openers.size())].call(
        [index, probe = probes[index]](DriveOpener& opener) { return opener.open_device(index, probe); }));
  }
  co_await openings.join();
  co_return Status();
}

Task<Result<DriveState>> reopen_drive(const StorageOptions& options, const DriveDirectory& directory, uint32_t index,
                                      uint64_t format_id) {
  Probe probe = co_await probe_drive(options.drives[index]);
  DCFS_CO_RETURN_IF_ERROR(check_ownership(probe, options));
  DCFS_CO_RETURN_IF_ERROR(probe.identity);
  if (format_id == 0) co_return co_await adopt_drive(std::move(probe), options, directory);
  if (probe.identity->format_id != format_id) {
    co_return make_error(ErrorCode::kIoError, "the format id is {}, expected {}", probe.identity->format_id, format_id);
  }
  DriveState state = co_await load_drive(std::move(probe.device), format_id, options);
  DCFS_CO_RETURN_IF_ERROR(state.failure);
  co_return state;
}

Task<Result<DriveState>> reformat_drive(const ClusterMap& map, const StorageOptions& options,
                                        const DriveDirectory& directory, uint32_t index, uint64_t format_id) {
  Probe probe = co_await probe_drive(options.drives[index]);
  DCFS_CO_RETURN_IF_ERROR(check_ownership(probe, options));
  if (!probe.identity.is_ok()) {
    if (!may_overwrite(probe, was_used_by_cluster(map, options.server.id(), index))) {
      co_return probe.identity.get_status();
    }
  } else if (!probe.device->is_dedicated() && probe.identity->format_id != format_id) {
    // The manager has given up the drive that failed, not the one that has its name now.
    co_return co_await adopt_drive(std::move(probe), options, directory);
  }
  DriveState state = co_await format_drive(std::move(probe.device), options);
  DCFS_CO_RETURN_IF_ERROR(state.failure);
  co_return state;
}

}  // namespace dcfs::storage
