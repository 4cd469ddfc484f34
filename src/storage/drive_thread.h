#pragma once

#include <deque>

#include "cluster/routing/peer_connector.h"
#include "runtime/async/thread_bound.h"
#include "storage/pieces/hot_piece_cache.h"
#include "storage/pieces/slot_cleaner.h"
#include "storage/rebuild/group_task_run.h"
#include "storage/rebuild/scrubber.h"

namespace dcfs::storage {

// One data thread's drives, and everything that works on them. All of it uses this thread's map, so a check of the map
// or of a seal, and the mutation that depends on it, have no other code between them.
//
// Each member uses only those before it.
struct DriveThread {
  // Takes the drives of `opener`, which belongs to the same thread.
  DriveThread(ClusterClient& main_cluster, RpcEndpoint& endpoint, const StorageOptions& storage_options,
              DriveDirectory& directory, SourceLoadTable& source_loads, ThreadBound<DeletionConfirmer>& confirmer,
              ThreadBound<DriveOpener>& opener, std::function<void()> on_state_change);

  StorageOptions options;
  std::unique_ptr<ClusterClient> replica;  // Null on the thread of `main_cluster`.
  ClusterClient& cluster;
  DriveSet drives;
  // Its fraction of the server's drives, and so of each limit that applies to the server.
  const double share = static_cast<double>(drives.get_states().size()) / static_cast<double>(options.drives.size());
  HotPieceCache hot_pieces{share};
  SourceLoadTracker loads;
  GarbageCollector garbage_collector{cluster, options.server.id(), drives, share};
  PieceWriter writer{cluster, drives, garbage_collector};
  PieceRepairer repairer{cluster, drives, loads, share};
  Scrubber scrubber{cluster, drives, repairer, garbage_collector};
  SlotCleaner slot_cleaner{cluster, drives};
  InventoryClient inventories{cluster};
  AssistantPool assistants{cluster, loads, share};
  TransferScheduler scheduler{assistants, options.drives.size(), share};
  InterruptedRuns interrupted_runs;
  const TaskEnvironment task_environment{cluster,     drives,     writer,    loads,
                                         inventories, assistants, scheduler, interrupted_runs};
  PeerConnector peer_connector;
};

// The data threads of a server. Any of them may use it.
struct DriveThreads {
  // `map` is the calling thread's.
  ThreadBound<DriveThread>& find_owner(const ClusterMap& map, DriveId drive) {
    return members[directory.find_thread_index(map, drive)];
  }

  // Awaits a copy of `function` on every thread at once, as ThreadBound::call does. The results are by thread index.
  template <typename Function>
  auto call_all(const Function& function) {
    std::vector<std::invoke_result_t<Function, DriveThread&>> calls;
    calls.reserve(members.size());
    for (ThreadBound<DriveThread>& thread : members) calls.push_back(thread.call(function));
    return when_all(std::move(calls));
  }

  DriveDirectory directory;
  SourceLoadTable source_loads;
  std::deque<ThreadCapacity> capacities;  // By thread index, like `members`.
  std::deque<ThreadBound<DriveThread>> members;
};

}  // namespace dcfs::storage
