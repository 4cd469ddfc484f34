#include "metadata/leader/maintenance.h"

#include <unordered_set>

#include "metadata/leader/recall.h"
#include "proto/storage.pb.h"

namespace dcfs::metadata {
namespace {

constexpr Duration kMaintenanceInterval = 250ms;
constexpr Duration kSessionCheckInterval = 1s;
constexpr Duration kMaxSessionAbsence = 5min;
constexpr Duration kStripeRangeLifetime = 20s;
constexpr int kMaxIdsPerCommand = 512;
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

Task<> maintain_sessions(Leadership& leadership) {
  while (true) {
    co_await sleep_for(kSessionCheckInterval);
    close_absent_sessions(leadership);
    leadership.read_leases.trim();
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

// Best effort: a server that misses the message finds the pieces later through ResolveStripes.
Task<> send_deletions(Leadership& leadership, uint64_t begin_index, uint64_t end_index) {
  std::map<Address, proto::DeleteStripes::Request> requests;
  leadership.get_state().scan(
      make_key(Table::kDeletions, begin_index), make_key(Table::kDeletions, end_index),
      [&](std::string_view, std::string_view value) {
        const auto stripe = parse_record<proto::Stripe>(value);
        for (const Address& address : list_group_servers(leadership.cluster.get_map(), stripe.group_id())) {
          *requests[address].add_stripes() = stripe;
        }
        return true;
      });
  std::vector<Task<Result<proto::DeleteStripes::Response>>> calls;
  calls.reserve(requests.size());
  for (auto& [address, request] : requests) {
    calls.push_back(leadership.cluster.get_endpoint().call<proto::DeleteStripes>(address, std::move(request),
                                                                                 {.timeout = kDeletionTimeout}));
  }
  co_await when_all(std::move(calls));
}

Task<> drain_deletion_queue(Leadership& leadership) {
  while (!co_await leadership.cluster.wait_for_epoch(1, get_time() + 1min)) {
  }
  while (true) {
    const proto::ShardRecord shard = read_shard_record(leadership.get_state());
    if (shard.deletion_head() == shard.deletion_tail()) {
      co_await leadership.deletion_queued.wait();
      co_await sleep_for(kDeletionDelay);
      continue;
    }
    proto::ShardCommand command;
    command.set_new_deletion_head(std::min(shard.deletion_tail(), shard.deletion_head() + kDeletionBatchSize));
    co_await send_deletions(leadership, shard.deletion_head(), command.new_deletion_head());
    const bool is_applied = (co_await leadership.propose(std::move(command))).is_ok();
    if (!is_applied || shard.deletion_tail() - shard.deletion_head() < kDeletionBatchSize)
      co_await sleep_for(kDeletionDelay);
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
