#include "storage/storage_service.h"

#include "storage/heartbeat_sender.h"
#include "storage/pieces/drive_survey_service.h"
#include "storage/pieces/inventory_service.h"
#include "storage/pieces/piece_service.h"
#include "storage/rebuild/buffer_preallocation.h"
#include "storage/rebuild/group_task_worker.h"
#include "storage/rebuild/range_service.h"
#include "storage/rebuild/source_connector.h"

namespace dcfs {

// Each member uses only those before it, on whichever thread. So a call to another thread never outlives its target.
struct StorageService::Components {
  Components(ClusterClient& cluster, EndpointGroup& endpoints, StorageOptions storage_options,
             storage::DriveOpeners& openers)
      : options(std::move(storage_options)),
        deletion_confirmer(Executor::get_current(), cluster),
        threads{.directory{options.server.id(), options.drives.size(), endpoints.get_thread_count()}},
        budget(options.drives.size()) {
    const auto on_state_change = [this] { drive_state_change.send(std::mem_fn(&Condition::notify_all)); };
    for (size_t index = 0; index < endpoints.get_thread_count(); ++index) {
      threads.capacities.emplace_back();
      threads.members.emplace_back(endpoints.get_executor(index), cluster, endpoints.get_endpoint(index), options,
                                   threads.directory, threads.source_loads, deletion_confirmer, openers[index],
                                   on_state_change);
    }
    for (size_t index = 0; index < endpoints.get_thread_count(); ++index) {
      piece_services.emplace_back(endpoints.get_executor(index), threads, index, budget);
      range_services.emplace_back(endpoints.get_executor(index), threads, index);
    }
    worker.emplace(cluster, threads);
    source_connector.emplace(cluster, threads);
    inventory_service.emplace(cluster, threads);
    survey_service.emplace(cluster.get_endpoint(), threads);
    heartbeat_sender.emplace(cluster, options, threads, drive_state_change.get_local(), *worker);
    scope.spawn(storage::preallocate_rebuild_buffers(cluster, options.drives.size()));
  }

  StorageOptions options;
  ThreadBound<Condition> drive_state_change{Executor::get_current()};
  ThreadBound<storage::DeletionConfirmer> deletion_confirmer;
  storage::DriveThreads threads;
  storage::DriveBudget budget;
  std::deque<ThreadBound<storage::PieceService>> piece_services;
  std::deque<ThreadBound<storage::RangeService>> range_services;
  // These run on the main thread, which has all control connections.
  std::optional<storage::GroupTaskWorker> worker;
  std::optional<storage::SourceConnector> source_connector;
  std::optional<storage::InventoryService> inventory_service;
  std::optional<storage::DriveSurveyService> survey_service;
  std::optional<storage::HeartbeatSender> heartbeat_sender;
  TaskScope scope;
};

Task<Result<std::unique_ptr<StorageService>>> StorageService::start(ClusterClient& cluster, EndpointGroup& endpoints,
                                                                    StorageOptions options) {
  DCFS_CHECK(endpoints.get_thread_count() <= options.drives.size());
  storage::DriveOpeners openers;
  for (size_t index = 0; index < endpoints.get_thread_count(); ++index) {
    openers.emplace_back(endpoints.get_executor(index), options);
  }
  DCFS_CO_RETURN_IF_ERROR(co_await storage::open_drives(cluster, options, openers));
  co_return std::unique_ptr<StorageService>(
      new StorageService(std::make_unique<Components>(cluster, endpoints, options, openers)));
}

StorageService::StorageService(std::unique_ptr<Components> components) : components_(std::move(components)) {}

StorageService::~StorageService() = default;

void StorageService::set_drive_bandwidth(uint64_t bandwidth) {
  for (ThreadBound<storage::DriveThread>& member : components_->threads.members) {
    member.send([bandwidth](storage::DriveThread& thread) {
      thread.options.drive_bandwidth = bandwidth;
      for (const auto& [index, state] : thread.drives.get_states()) {
        if (state.drive) state.drive->get_store().set_bandwidth(bandwidth);
      }
    });
  }
}

}  // namespace dcfs
