#include "storage/rebuild/source_connector.h"

#include "proto/rebuild.pb.h"

namespace dcfs::storage {

SourceConnector::SourceConnector(ClusterClient& cluster, DriveThreads& threads)
    : cluster_(cluster), threads_(threads), service_(cluster.get_endpoint()) {
  service_.add_method<proto::PrepareRebuild>(
      Role::kServer,
      [this](proto::PrepareRebuild::Request request, CallContext&) -> Task<Result<proto::PrepareRebuild::Response>> {
        for (const ServerId id : request.source_server_ids()) {
          if (cluster_.get_map().get_servers().find(id) != nullptr) pending_sources_.insert(id);
        }
        source_added_.notify_all();
        co_return proto::PrepareRebuild::Response();
      });
  scope_.spawn(connect_to_sources());
}

Task<> SourceConnector::connect_to_sources() {
  while (true) {
    while (pending_sources_.empty()) co_await source_added_.wait();
    // In the order of the ids, all workers would reach one source together.
    const auto position = std::next(pending_sources_.begin(), get_random()() % pending_sources_.size());
    const ServerId id = pending_sources_.extract(position).value();
    co_await open_connection(cluster_, id, {TrafficClass::kControl});
    for (ThreadBound<DriveThread>& member : threads_.members) {
      co_await member.call(
          [id](DriveThread& thread) { return open_connection(thread.cluster, id, {TrafficClass::kGentleRebuild}); });
    }
  }
}

}  // namespace dcfs::storage
