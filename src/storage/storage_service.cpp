#include "storage/storage_service.h"

#include <algorithm>

#include "storage/group_task_worker.h"
#include "storage/heartbeat_sender.h"
#include "storage/piece_service.h"
#include "storage/scrubber.h"
#include "storage/slot_cleaner.h"

namespace dcfs {
namespace {

constexpr uint64_t kUnthrottledDriveBandwidth = kGiB;
constexpr uint64_t kMaxWindowSizePerDrive = 64 * kMiB;
constexpr uint64_t kMaxWindowSize = 512 * kMiB;

// Returns the bytes per second that each drive can deliver while all of the server's drives are busy.
uint64_t get_nominal_drive_bandwidth(ClusterClient& cluster, const StorageOptions& options) {
  const uint64_t drive_bandwidth = options.drive_bandwidth == 0 ? kUnthrottledDriveBandwidth : options.drive_bandwidth;
  const uint64_t network_bandwidth = cluster.get_endpoint().get_network_bandwidth();
  if (network_bandwidth == 0 || options.drives.empty()) return drive_bandwidth;
  return std::min(drive_bandwidth, divide_round_up(network_bandwidth, options.drives.size()));
}

// Every server rebuilds, so the reads queued at a drive average up to half a second of its work. A larger window
// lengthens the tail of the rebuild: see journal/rebuild-worker.md.
uint64_t get_rebuild_window_size(ClusterClient& cluster, const StorageOptions& options) {
  const uint64_t size_per_drive = std::min(get_nominal_drive_bandwidth(cluster, options) / 2, kMaxWindowSizePerDrive);
  return std::min(size_per_drive * options.drives.size(), kMaxWindowSize);
}

}  // namespace

// Each member uses only those before it.
struct StorageService::Components {
  Components(ClusterClient& cluster, StorageOptions storage_options, std::vector<storage::DriveState> drive_states)
      : options(std::move(storage_options)),
        drives(cluster, options, std::move(drive_states)),
        loads(get_nominal_drive_bandwidth(cluster, options)),
        garbage_collector(cluster, options.server.id(), drives),
        writer(cluster, drives, garbage_collector),
        repairer(cluster, drives, loads),
        scrubber(cluster, drives, repairer, garbage_collector),
        slot_cleaner(cluster, drives),
        worker(cluster, drives, writer, loads, get_rebuild_window_size(cluster, options)),
        inventory_service(cluster, drives, garbage_collector),
        piece_service(cluster, drives, writer, repairer),
        heartbeat_sender(cluster, options, drives) {}

  const StorageOptions options;
  storage::DriveSet drives;
  storage::SourceLoadTracker loads;
  storage::GarbageCollector garbage_collector;
  storage::PieceWriter writer;
  storage::PieceRepairer repairer;
  storage::Scrubber scrubber;
  storage::SlotCleaner slot_cleaner;
  storage::GroupTaskWorker worker;
  storage::InventoryService inventory_service;
  storage::PieceService piece_service;
  storage::HeartbeatSender heartbeat_sender;
};

Task<Result<std::unique_ptr<StorageService>>> StorageService::start(ClusterClient& cluster, StorageOptions options) {
  DCFS_CO_ASSIGN_OR_RETURN(auto drive_states, co_await storage::open_drives(cluster, options));
  auto components = std::make_unique<Components>(cluster, std::move(options), std::move(drive_states));
  co_return std::unique_ptr<StorageService>(new StorageService(std::move(components)));
}

StorageService::StorageService(std::unique_ptr<Components> components) : components_(std::move(components)) {}

StorageService::~StorageService() = default;

}  // namespace dcfs
