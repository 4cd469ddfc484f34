#include "storage/drive_thread.h"

namespace dcfs::storage {
namespace {

// The rebuild of a drive uses 9,000 pairs of a worker and a source at any cluster size, so the larger the cluster, the
// less an idle connection is worth. This many pairs cover 240 servers of one drive, or 1,000 of 24.
constexpr size_t kConnectedPairsPerDrive = 240 * 240;

std::vector<PeerConnector::ConnectionType> list_connection_types(bool is_main_thread) {
  std::vector<PeerConnector::ConnectionType> types{{TrafficClass::kUrgentRebuild}, {TrafficClass::kGentleRebuild}};
  // A rebuild takes inventories in the control class.
  if (is_main_thread) types.insert(types.begin(), {TrafficClass::kControl});
  return types;
}

}  // namespace

DriveThread::DriveThread(ClusterClient& main_cluster, RpcEndpoint& endpoint, const StorageOptions& storage_options,
                         DriveDirectory& directory, SourceLoadTable& source_loads, FetchBalancer& balancer,
                         size_t thread_index, ThreadBound<DeletionConfirmer>& confirmer,
                         ThreadBound<DriveOpener>& opener, std::function<void()> on_state_change)
    : options(storage_options),
      replica(&endpoint == &main_cluster.get_endpoint() ? nullptr
                                                        : std::make_unique<ClusterClient>(endpoint, main_cluster)),
      cluster(replica ? *replica : main_cluster),
      drives(cluster, options, directory, confirmer, opener.get_local().take_states(), std::move(on_state_change)),
      loads(cluster, source_loads),
      task_environment{cluster, drives, writer, loads, inventories, scheduler, balancer, thread_index},
      peer_connector(
          cluster, list_connection_types(replica == nullptr), options.server.id() + 1,
          [this](size_t server_count) { return kConnectedPairsPerDrive * options.drives.size() / server_count; }) {}

Task<Result<FetchedStripe>> DriveThreads::start_fetch(size_t thread_index, bool is_local, FetchRequest request) {
  auto start = [request = std::move(request)](DriveThread& thread) mutable {
    return start_preemptible_fetch(thread.cluster, thread.loads, thread.scheduler, std::move(request));
  };
  // A call would start later, and the choice of the next stripe would not see this one's reads.
  ThreadBound<DriveThread>& member = members[thread_index];
  return is_local ? start(member.get_local()) : member.call(std::move(start));
}

}  // namespace dcfs::storage
