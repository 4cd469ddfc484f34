#include "storage/storage_service.h"

#include <algorithm>

#include "storage/drive_survey_service.h"
#include "storage/group_task_worker.h"
#include "storage/heartbeat_sender.h"
#include "storage/peer_connector.h"
#include "storage/piece_service.h"
#include "storage/scrubber.h"
#include "storage/slot_cleaner.h"

namespace dcfs {

// Each member uses only those before it.
struct StorageService::Components {
  Components(ClusterClient& cluster, StorageOptions storage_options, std::vector<storage::DriveState> drive_states)
      : options(std::move(storage_options)),
        drives(cluster, options, std::move(drive_states)),
        garbage_collector(cluster, options.server.id(), drives),
        writer(cluster, drives, garbage_collector),
        repairer(cluster, drives, loads),
        scrubber(cluster, drives, repairer, garbage_collector),
        slot_cleaner(cluster, drives),
        worker(cluster, drives, writer, loads, options.drives.size()),
        peer_connector(cluster, options.server.id()),
        inventory_service(cluster, drives, garbage_collector),
        piece_service(cluster, drives, writer, repairer),
        survey_service(cluster.get_endpoint(), drives),
        heartbeat_sender(cluster, options, drives) {}

  StorageOptions options;
  storage::DriveSet drives;
  storage::SourceLoadTracker loads;
  storage::GarbageCollector garbage_collector;
  storage::PieceWriter writer;
  storage::PieceRepairer repairer;
  storage::Scrubber scrubber;
  storage::SlotCleaner slot_cleaner;
  storage::GroupTaskWorker worker;
  storage::PeerConnector peer_connector;
  storage::InventoryService inventory_service;
  storage::PieceService piece_service;
  storage::DriveSurveyService survey_service;
  storage::HeartbeatSender heartbeat_sender;
};

Task<Result<std::unique_ptr<StorageService>>> StorageService::start(ClusterClient& cluster, StorageOptions options) {
  DCFS_CO_ASSIGN_OR_RETURN(auto drive_states, co_await storage::open_drives(cluster, options));
  auto components = std::make_unique<Components>(cluster, std::move(options), std::move(drive_states));
  co_return std::unique_ptr<StorageService>(new StorageService(std::move(components)));
}

StorageService::StorageService(std::unique_ptr<Components> components) : components_(std::move(components)) {}

StorageService::~StorageService() = default;

void StorageService::set_drive_bandwidth(uint64_t bandwidth) {
  components_->options.drive_bandwidth = bandwidth;
  for (const storage::DriveState& state : components_->drives.get_states()) {
    if (state.drive) state.drive->get_store().set_bandwidth(bandwidth);
  }
}

}  // namespace dcfs
