#include "metadata/leader/leadership.h"

#include "metadata/state/sessions.h"

namespace dcfs::metadata {

Leadership::Leadership(Replica& replica, ClusterClient& cluster)
    : replica(replica),
      cluster(cluster),
      shard_id(get_shard_of_raft_group(replica.get_raft_group_id())),
      term(replica.get_term()) {
  scan_prefix(get_state(), make_key(Table::kSessions), [&](std::string_view key, std::string_view value) {
    sessions.mirror(get_key_id(key, 0), parse_record<proto::SessionRecord>(value), true);
  });
  for (const Table table : {Table::kShard, Table::kWriteLeases, Table::kRevocations, Table::kOrphans, Table::kDiscards,
                            Table::kStripeRanges}) {
    scan_prefix(get_state(), make_key(table),
                [&](std::string_view key, std::string_view value) { mirror_write(key, value); });
  }
  for (const auto& [inode_id, orphan] : orphans) {
    for (const SessionId session_id : orphan.session_ids()) {
      if (const auto session = sessions.find(session_id)) session->unlisted_open_inodes[inode_id] = orphan.log_index();
    }
  }
}

void Leadership::mirror_write(std::string_view key, std::optional<std::string_view> value) {
  const uint64_t id = get_key_id(key, 0);
  switch (get_key_table(key)) {
    case Table::kShard:
      is_initialized = true;
      break;
    case Table::kSessions:
      if (value) {
        sessions.mirror(id, parse_record<proto::SessionRecord>(*value), false);
      } else {
        read_leases.revoke_all(id);
        size_watches.remove_all(id);
        sessions.remove(id);
      }
      break;
    case Table::kWriteLeases:
      write_leases.set_leases(id, get_key_id(key, 1), parse_record<proto::WriteLeaseList>(value.value_or("")));
      break;
    case Table::kRevocations: {
      const RevocationKey revocation_key{get_key_id(key, 1), static_cast<proto::Revocation::Kind>(get_key_id(key, 2))};
      auto& revocations = sessions.get(id).revocations;
      revocations.erase(revocation_key);
      if (value) revocations.emplace(revocation_key, parse_record<proto::Revocation>(*value));
      break;
    }
    case Table::kOrphans:
      orphans.erase(id);
      if (value) orphans.emplace(id, parse_record<proto::OrphanRecord>(*value));
      break;
    case Table::kDiscards:
      discarding_inode_ids.erase(id);
      if (value) discarding_inode_ids.insert(id);
      break;
    case Table::kStripeRanges:
      stripe_range_grants.erase(id);
      if (value) {
        const auto range = parse_record<proto::StripeRangeRecord>(*value);
        stripe_range_grants[id] = {range.first_id(), range.session_id(), get_time()};
      }
      break;
    case Table::kStripes:
      if (value) {
        stripe_history.record_commit(id);
      } else {
        stripe_history.record_removal(id);
      }
      break;
    case Table::kDeletions:
      if (value) {
        stripe_history.record_removal(parse_record<proto::Stripe>(*value).id());
        deletion_queued.notify_all();
      }
      break;
    case Table::kLocks:
      signals.notify(id);
      break;
    default:
      break;
  }
}

Task<Result<proto::Outcome>> Leadership::propose(proto::ShardCommand command) {
  command.set_format_version(kSchemaVersion);
  command.set_time_ns(Executor::get_current().get_wall_time());
  if (pending_proposal_numbers.empty()) last_log_progress_time = get_time();
  const auto number = pending_proposal_numbers.insert(pending_proposal_numbers.end(), ++proposal_count);
  const Result<std::string> outcome = co_await replica.propose(command.SerializeAsString());
  pending_proposal_numbers.erase(number);
  proposal_finished.notify_all();
  DCFS_CO_RETURN_IF_ERROR(outcome);
  last_log_progress_time = get_time();
  co_return to_result(parse_record<proto::Outcome>(*outcome));
}

Task<> Leadership::wait_for_proposals() {
  const uint64_t last_number = proposal_count;
  while (!pending_proposal_numbers.empty() && *pending_proposal_numbers.begin() <= last_number) {
    co_await proposal_finished.wait();
  }
}

Task<Status> Leadership::confirm(const proto::RequestHeader& header) {
  if (is_initialized) {
    DCFS_CO_RETURN_IF_ERROR(co_await replica.confirm_leadership());
  } else {
    DCFS_CO_RETURN_IF_ERROR(co_await propose({}));
  }
  const SessionId session_id = header.session_id();
  co_return session_id == 0 || sessions.find(session_id) ? Status() : make_session_closed_error(session_id);
}

proto::LeasedAttributes Leadership::lease_attributes(const proto::Attributes& attributes, SessionId session_id) {
  proto::LeasedAttributes result;
  *result.mutable_attributes() = attributes;
  const InodeId inode_id = attributes.inode_id();
  if (claims.has_pending_change(inode_id) || write_leases.has_other_holder(inode_id, session_id)) return result;
  if (auto order = read_leases.grant(inode_id, session_id)) *result.mutable_read_lease() = *std::move(order);
  return result;
}

}  // namespace dcfs::metadata
