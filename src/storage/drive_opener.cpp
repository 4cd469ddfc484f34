#include "storage/drive_opener.h"

#include <algorithm>
#include <set>

#include "drive/blank_device.h"
#include "storage/map_queries.h"

namespace dcfs::storage {
namespace {

// Covers the election of a manager after a restart of the whole cluster.
constexpr Duration kFirstMapTimeout = 10s;
// The kernel can release the drives of a killed process a moment after it has ended.
constexpr Duration kDriveLockTimeout = 3s;
constexpr Duration kDriveLockRetryDelay = 20ms;

// What a device holds, before anything is written to it.
struct Probe {
  std::unique_ptr<BlockDevice> device;  // Null if it could not be opened.
  Result<DriveIdentity> identity;

  bool is_blank() const { return device && identity.get_code() == ErrorCode::kNotFound; }
  bool has_foreign_data() const { return device && identity.get_code() == ErrorCode::kAlreadyExists; }
  bool is_in_use() const { return !device && identity.get_code() == ErrorCode::kUnavailable; }
};

Task<Probe> probe_drive(const DriveSource& source) {
  auto device = source.open_device();
  if (!device.is_ok()) co_return Probe{nullptr, device.get_status()};
  auto identity = co_await PieceStore::read_identity(**device);
  if (identity.get_code() == ErrorCode::kNotFound && !(*device)->is_dedicated()) {
    if (Status status = co_await check_device_is_blank(**device); !status.is_ok()) identity = std::move(status);
  }
  if (identity.get_code() == ErrorCode::kAlreadyExists) {
    identity = make_error(ErrorCode::kAlreadyExists, "{}; to destroy it, run `dcfs erase-drive --yes {}`",
                          identity.get_status().get_message(), source.name);
  }
  co_return Probe{*std::move(device), std::move(identity)};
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
Status check_ownership(const Probe& probe, const StorageOptions& options) {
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
                                   const std::vector<Probe>& probes) {
  const ClusterMap& map = cluster.get_map();
  const bool has_own_drive = std::ranges::any_of(probes, [](const Probe& probe) { return probe.identity.is_ok(); });
  const TimePoint deadline = get_time() + kFirstMapTimeout;
  for (uint32_t index = 0; index < probes.size(); ++index) {
    if (probes[index].device && !probes[index].has_foreign_data()) continue;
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
  if (Status status = co_await PieceStore::format(*device, identity); !status.is_ok()) {
    co_return DriveState{nullptr, 0, std::move(status)};
  }
  co_return co_await load_drive(std::move(device), identity.format_id, options);
}

Task<DriveState> open_drive(Probe probe, const StorageOptions& options) {
  if (probe.is_blank()) co_return co_await format_drive(std::move(probe.device), options);
  if (!probe.identity.is_ok()) co_return DriveState{nullptr, 0, probe.identity.get_status()};
  co_return co_await load_drive(std::move(probe.device), probe.identity->format_id, options);
}

// Loads a drive that was not there at the start, unless it is another name for, or a copy of, one in `states`.
Task<Result<DriveState>> adopt_drive(Probe probe, const StorageOptions& options, std::span<const DriveState> states) {
  const uint64_t format_id = probe.identity->format_id;
  if (const auto other = std::ranges::find(states, format_id, &DriveState::format_id); other != states.end()) {
    co_return make_error(ErrorCode::kAlreadyExists, "it has the format id of drive {}",
                         options.drives[other - states.begin()].name);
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

Task<Result<std::vector<DriveState>>> open_drives(ClusterClient& cluster, const StorageOptions& options) {
  std::vector<Probe> probes;
  std::set<uint64_t> format_ids;
  for (const DriveSource& source : options.drives) {
    Probe probe = co_await probe_drive_once_released(source);
    DCFS_CO_RETURN_IF_ERROR(check_ownership(probe, options).add_context("drive " + source.name));
    if (probe.identity.is_ok() && !format_ids.insert(probe.identity->format_id).second) {
      probe.identity = make_error(ErrorCode::kCorruption, "is a copy of another drive, with format id {}",
                                  probe.identity->format_id);
    }
    probes.push_back(std::move(probe));
  }
  DCFS_CO_RETURN_IF_ERROR(co_await check_unusable_drives(cluster, options, probes));

  std::vector<Task<DriveState>> openings;
  openings.reserve(probes.size());
  for (Probe& probe : probes) openings.push_back(open_drive(std::move(probe), options));
  co_return co_await when_all(std::move(openings));
}

Task<Result<DriveState>> reopen_drive(const StorageOptions& options, std::span<const DriveState> states,
                                      uint32_t index) {
  Probe probe = co_await probe_drive(options.drives[index]);
  DCFS_CO_RETURN_IF_ERROR(check_ownership(probe, options));
  DCFS_CO_RETURN_IF_ERROR(probe.identity);
  const uint64_t format_id = states[index].format_id;
  if (format_id == 0) co_return co_await adopt_drive(std::move(probe), options, states);
  if (probe.identity->format_id != format_id) {
    co_return make_error(ErrorCode::kIoError, "the format id is {}, expected {}", probe.identity->format_id, format_id);
  }
  DriveState state = co_await load_drive(std::move(probe.device), format_id, options);
  DCFS_CO_RETURN_IF_ERROR(state.failure);
  co_return state;
}

Task<Result<DriveState>> reformat_drive(const ClusterMap& map, const StorageOptions& options,
                                        std::span<const DriveState> states, uint32_t index) {
  Probe probe = co_await probe_drive(options.drives[index]);
  DCFS_CO_RETURN_IF_ERROR(check_ownership(probe, options));
  if (!probe.identity.is_ok()) {
    if (!may_overwrite(probe, was_used_by_cluster(map, options.server.id(), index))) {
      co_return probe.identity.get_status();
    }
  } else if (!probe.device->is_dedicated() && probe.identity->format_id != states[index].format_id) {
    // The manager has given up the drive that failed, not the one that has its name now.
    co_return co_await adopt_drive(std::move(probe), options, states);
  }
  DriveState state = co_await format_drive(std::move(probe.device), options);
  DCFS_CO_RETURN_IF_ERROR(state.failure);
  co_return state;
}

}  // namespace dcfs::storage
