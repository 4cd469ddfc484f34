#pragma once

#include <set>

#include "storage/drive_thread.h"

namespace dcfs::storage {

// Serves PrepareRebuild: opens the connections of a gentle rebuild on all data threads, to one source at a time.
class SourceConnector {
 public:
  SourceConnector(ClusterClient& cluster, DriveThreads& threads);

 private:
  Task<> connect_to_sources();

  ClusterClient& cluster_;
  DriveThreads& threads_;
  std::set<ServerId> pending_sources_;
  Condition source_added_;
  TaskScope scope_;
  RpcService service_;
};

}  // namespace dcfs::storage
