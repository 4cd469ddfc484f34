#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/cluster_client.h"
#include "cluster/routing/data_router.h"
#include "metadata/leader/tables/claim_table.h"
#include "metadata/leader/tables/inode_placer.h"
#include "metadata/leader/tables/keyed_mutex.h"
#include "metadata/leader/tables/namespace_audit_table.h"
#include "metadata/leader/tables/read_lease_table.h"
#include "metadata/leader/tables/size_watch_table.h"
#include "metadata/leader/tables/store_loss_table.h"
#include "metadata/leader/tables/stripe_history.h"
#include "metadata/leader/tables/write_lease_table.h"
#include "metadata/leader/volumes/quota_coordinator.h"
#include "metadata/state/schema.h"
#include "raft/host/replica.h"
#include "runtime/async/task_scope.h"

namespace dcfs::metadata {

class LockWaiter;

// Of a request for a lock that has just expired.
struct KeptQueuePosition {
  std::shared_ptr<LockWaiter> waiter;
  TimePoint expiry_time;
};

struct StripeRangeGrant {
  StripeId first_id = 0;
  SessionId session_id = 0;
  TimePoint time;
};

struct AllocationCount {
  uint64_t version = 0;
  uint64_t byte_count = 0;
};

// What a shard's leader keeps in memory for one term. Every request and background task runs in `scope`, so it is
// cancelled only when the whole leadership ends, and a claim always outlasts the proposal that it protects.
struct Leadership {
  // Loads the tables that mirror the store.
  Leadership(Replica& replica, ClusterClient& cluster, const LateSessions& late_sessions);

  // Keeps the tables equal to the applied state. Called for every write to the store.
  void mirror_write(std::string_view key, std::optional<std::string_view> value);

  const KeyValueReader& get_state() const { return replica.get_state(); }
  // Returns the level at which propose() logs commands. It never falls.
  FeatureLevel get_feature_level() const {
    return std::max(logged_feature_level, cluster.get_map().get_feature_level());
  }
  bool has_feature(Feature feature) const { return get_feature_level().has_feature(feature); }
  // Returns once the command is applied, with its error if it failed. A change with a deadline may wait for its client.
  Task<Result<proto::Outcome>> propose(proto::ShardCommand command);
  // Returns kIoError if the client has abandoned the request, and kUnavailable if it has no deadline in the future.
  Status check_deadline(const proto::RequestHeader& header) const;
  // Waits until the commands that were proposed so far are applied or have failed.
  Task<> wait_for_proposals();
  // Makes later reads of the state linearizable, and refuses a closed session.
  Task<Status> wait_for_read_barrier(const proto::RequestHeader& header);
  // Returns once the session is not dormant.
  Task<Status> resume_session(SessionId session_id);
  // Returns once the next leader does not take the session for late, and has no list of its exposures from that time.
  Task<Status> resume_late_session(Session& session);

  // Returns `attributes`, which must be current, with a read lease if the session may have one.
  proto::LeasedAttributes lease_attributes(const proto::Attributes& attributes, SessionId session_id);

  // Returns `attributes` without a read lease.
  proto::LeasedAttributes expose_attributes(const proto::Attributes& attributes, SessionId session_id);

  // Calls the leader of `target_shard_id`, with a header that it fills in.
  template <typename Method>
  Task<Result<typename Method::Response>> call_shard(ShardId target_shard_id, Method::Request request,
                                                     Duration timeout) {
    request.mutable_header()->set_shard_id(target_shard_id);
    auto response =
        co_await cluster.call_leader<Method>(get_raft_group_of_shard(target_shard_id), std::move(request), timeout);
    if (response.get_code() == ErrorCode::kTimeout) last_shard_timeout_time = get_time();
    co_return response;
  }

  Replica& replica;
  ClusterClient& cluster;
  const ShardId shard_id;
  const uint64_t term;
  DataRouter data_router{cluster.get_endpoint(), cluster.get_map()};
  bool is_initialized = false;                            // The store has a shard record, and on shard 0 the root.
  FeatureLevel logged_feature_level = kBaseFeatureLevel;  // The highest of the store and of this term's proposals.

  SessionTable sessions{term, cluster};
  InodeSignals signals;
  ReadLeaseTable read_leases{sessions, signals};
  WriteLeaseTable write_leases{sessions, signals};
  SizeWatchTable size_watches{sessions, signals, read_leases};
  ClaimTable claims;
  StoreLossTable store_losses;
  // By store key, and taken before any claim: entry keys in ascending order, then one outcome or transaction key.
  KeyedMutex key_mutex;
  std::map<std::string, KeptQueuePosition> kept_queue_positions;  // By lock queue, session and owner.

  std::map<InodeId, proto::OrphanRecord> orphans;
  std::set<InodeId> new_orphan_ids;  // log_orphan_holders() has not processed these.
  Condition orphan_added;
  std::map<InodeId, std::set<SessionId>> orphan_holders;  // The lists that are stored or proposed.
  // By the dormant session whose record has the list, or will have it.
  std::map<SessionId, proto::OpenOrphans> stored_open_orphans;
  std::map<SessionId, proto::OpenOrphans> proposed_open_orphans;
  std::set<InodeId> discarding_inode_ids;
  std::map<InodeId, AllocationCount> allocation_counts;      // Of some of these.
  std::map<StripeId, StripeRangeGrant> stripe_range_grants;  // By the last id of the range.
  StripeHistory stripe_history;
  TimePoint next_lookup_time;  // For the pacing of garbage checks.
  Condition deletion_queued;
  bool is_compaction_expedited = false;  // Applies to the next scan of the compaction queue.

  std::map<uint64_t, Future<Result<uint32_t>>> recounts;  // By id, until the caller has the result.
  NamespaceAuditTable namespace_audits;

  uint64_t proposal_count = 0;
  std::set<uint64_t> pending_proposal_numbers;
  Condition proposal_finished;
  TimePoint last_log_progress_time;                      // While proposals are pending.
  TimePoint last_shard_timeout_time = TimePoint::min();  // Of a call to another shard.

  // By the client's host name. They are not in the manager's events yet.
  std::map<std::string, std::vector<RevocationKey>> unreported_revocations;
  std::set<uint64_t> evicted_client_ids;

  std::set<Order> running_transactions;                    // Those that this shard coordinates.
  std::map<uint64_t, std::vector<Claim>> prepared_claims;  // By prepare index.
  VolumeTable volumes;
  QuotaCoordinator quota_coordinator{cluster, volumes};  // Only the root's shard uses it.
  InodePlacer inode_placer{shard_id, cluster.get_map(), write_leases};

  TaskScope scope;
};

}  // namespace dcfs::metadata
