#include "metadata/leader/maintenance.h"

#include <unordered_set>

#include "cluster/generation.h"
#include "metadata/leader/recall.h"
#include "proto/storage.pb.h"

namespace dcfs::metadata {
namespace {

constexpr Duration kMaintenanceInterval = 250ms;
constexpr Duration kSessionCheckInterval = 1s;
constexpr Duration kMaxSessionAbsence = 5min;
constexpr Duration kStripeRangeLifetime = 20s;
constexpr int kMaxIdsPerCommand = 512;
constexpr size_t kMaxSuspendedSessionsPerCommand = 4096;
constexpr uint64_t kDeletionBatchSize = 8192;
// Lets a batch fill, so that a stream of overwrites does not send a message to ten servers for each stripe.
constexpr Duration kDeletionDelay = 100ms;
constexpr Duration kDeletionTimeout = 1s;

void close_absent_sessions(Leadership& leadership) {
  for (const auto& [session_id, session] : leadership.sessions.get_sessions()) {
    if (get_time() - session->expiry > kMaxSessionAbsence || session->has_overdue_recall()) {
      fence_if_expired(leadership, session_id);
    }
  }
}

// The functions that return a command return one without an operation if there is nothing to do.
proto::ShardCommand make_range_closure(const Leadership& leadership) {
  proto::ShardCommand command;
  for (const auto& [last_id, grant_time] : leadership.stripe_range_grant_times) {
    if (get_time() - grant_time < kStripeRangeLifetime ||
        command.close_stripe_ranges().ids_size() == kMaxIdsPerCommand) {
      break;
    }
    command.mutable_close_stripe_ranges()->add_ids(last_id);
  }
  return command;
}

proto::ShardCommand make_purge(const Leadership& leadership) {
  proto::ShardCommand command;
  if (leadership.orphan_log_indexes.empty()) return command;
  uint64_t lowest_mark = std::numeric_limits<uint64_t>::max();
  std::unordered_set<InodeId> open_inode_ids;
  for (const auto& [session_id, session] : leadership.sessions.get_sessions()) {
    if (!session->is_expired()) lowest_mark = std::min(lowest_mark, session->orphan_mark);
    open_inode_ids.insert(session->open_inode_ids.begin(), session->open_inode_ids.end());
  }
  for (const auto& [inode_id, log_index] : leadership.orphan_log_indexes) {
    if (log_index > lowest_mark || open_inode_ids.contains(inode_id)) continue;
    command.mutable_purge_orphans()->add_ids(inode_id);
    if (command.purge_orphans().ids_size() == kMaxIdsPerCommand) break;
  }
  return command;
}

proto::ShardCommand make_discard(const Leadership& leadership) {
  proto::ShardCommand command;
  if (!leadership.discarding_inode_ids.empty()) {
    command.set_continue_discard_inode_id(*leadership.discarding_inode_ids.begin());
  }
  return command;
}

// Proposes one command at a time, so that clients' commands interleave with a backlog.
Task<> propose_periodically(Leadership& leadership, proto::ShardCommand (*make_next_command)(const Leadership&)) {
  while (true) {
    proto::ShardCommand command = make_next_command(leadership);
    if (command.operation_case() == proto::ShardCommand::OPERATION_NOT_SET ||
        !(co_await leadership.propose(std::move(command))).is_ok()) {
      co_await sleep_for(kMaintenanceInterval);
    }
  }
}

// Records which sessions have expired, so that a crashed client does not delay every later failover.
Task<> suspend_expired_sessions(Leadership& leadership) {
  proto::ShardCommand command;
  std::vector<std::shared_ptr<Session>> sessions;
  for (const auto& [session_id, session] : leadership.sessions.get_sessions()) {
    if (!session->is_expired() || session->is_dormant) continue;
    session->is_becoming_dormant = true;
    sessions.push_back(session);
    command.mutable_suspend_sessions()->add_ids(session_id);
    if (sessions.size() == kMaxSuspendedSessionsPerCommand) break;
  }
  if (sessions.empty()) co_return;
  // After an error, either nothing was appended or this leadership is over.
  std::ignore = co_await leadership.propose(std::move(command));
  for (const std::shared_ptr<Session>& session : sessions) session->is_becoming_dormant = false;
}

Task<> maintain_sessions(Leadership& leadership) {
  while (true) {
    co_await sleep_for(kSessionCheckInterval);
    close_absent_sessions(leadership);
    leadership.read_leases.trim();
    co_await suspend_expired_sessions(leadership);
  }
}

// Returns the data addresses of the reachable servers that may hold pieces in a group.
std::set<Address> list_group_servers(const ClusterMap& map, GroupId group_id) {
  std::set<Address> addresses;
  const proto::GroupRecord* group = map.get_groups().find(group_id);
  if (group == nullptr) return addresses;
  std::vector<DriveId> drive_ids(group->drive_ids().begin(), group->drive_ids().end());
  for (const proto::SlotAssignment& destination : group->task_destinations())
    drive_ids.push_back(destination.drive_id());
  for (const DriveId drive_id : drive_ids) {
    const proto::ServerRecord* server = map.find_server_of_drive(drive_id);
    if (server != nullptr && map.is_drive_up(drive_id)) addresses.insert(server->data_address());
  }
  return addresses;
}

// Sends a range of the deletion queue to the servers that are up, or only to those among `recipients`. Returns the ones
// that did not answer. A server that is down finds its garbage through ResolveStripes when it returns.
Task<std::set<Address>> send_deletions(Leadership& leadership, uint64_t begin_index, uint64_t end_index,
                                       const std::set<Address>* recipients) {
  std::map<Address, proto::DeleteStripes::Request> requests;
  leadership.get_state().scan(
      make_key(Table::kDeletions, begin_index), make_key(Table::kDeletions, end_index),
      [&](std::string_view, std::string_view value) {
        const auto stripe = parse_record<proto::Stripe>(value);
        for (const Address& address : list_group_servers(leadership.cluster.get_map(), stripe.group_id())) {
          if (recipients == nullptr || recipients->contains(address)) *requests[address].add_stripes() = stripe;
        }
        return true;
      });
  std::set<Address> failed_servers;
  TaskScope calls;
  for (auto& [address, request] : requests) {
    request.set_term(leadership.term);
    calls.spawn([&]() -> Task<> {
      const auto response = co_await leadership.cluster.get_endpoint().call<proto::DeleteStripes>(
          address, std::move(request), {.timeout = kDeletionTimeout});
      if (!response.is_ok()) failed_servers.insert(address);
    });
  }
  co_await calls.join();
  co_return failed_servers;
}

// A server that misses a message keeps the head of the queue from advancing, but does not delay the other servers.
Task<> drain_deletion_queue(Leadership& leadership) {
  while (!co_await leadership.cluster.wait_for_epoch(1, get_time() + 1min)) {
  }
  uint64_t sent_index = 0;
  std::set<Address> lagging_servers;  // They may have missed entries before `sent_index`.
  while (true) {
    while (is_garbage_collection_off(leadership.cluster.get_map())) co_await sleep_for(kMaintenanceInterval);
    const proto::ShardRecord shard = read_shard_record(leadership.get_state());
    if (shard.deletion_head() == shard.deletion_tail()) {
      co_await leadership.deletion_queued.wait();
      co_await sleep_for(kDeletionDelay);
      continue;
    }
    const uint64_t begin_index = std::max(sent_index, shard.deletion_head());
    sent_index = std::min(shard.deletion_tail(), begin_index + kDeletionBatchSize);
    lagging_servers.merge(co_await send_deletions(leadership, begin_index, sent_index, nullptr));

    uint64_t head = sent_index;
    if (!lagging_servers.empty()) {
      head = std::min(sent_index, shard.deletion_head() + kDeletionBatchSize);
      const auto failed_servers = co_await send_deletions(leadership, shard.deletion_head(), head, &lagging_servers);
      if (head == sent_index) lagging_servers = failed_servers;
      if (!failed_servers.empty()) head = shard.deletion_head();
    }
    proto::ShardCommand command;
    command.set_new_deletion_head(head);
    const bool has_advanced = head > shard.deletion_head() && (co_await leadership.propose(std::move(command))).is_ok();
    if (!has_advanced || shard.deletion_tail() - shard.deletion_head() < kDeletionBatchSize) {
      co_await sleep_for(kDeletionDelay);
    }
  }
}

}  // namespace

void start_maintenance(Leadership& leadership) {
  leadership.scope.spawn(maintain_sessions(leadership));
  for (const auto make_next_command : {make_range_closure, make_purge, make_discard}) {
    leadership.scope.spawn(propose_periodically(leadership, make_next_command));
  }
  leadership.scope.spawn(drain_deletion_queue(leadership));
}

}  // namespace dcfs::metadata
