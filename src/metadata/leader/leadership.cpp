#include "metadata/leader/leadership.h"

#include <sys/stat.h>

#include "cluster/command_fields.h"
#include "metadata/leader/call_confirmation.h"
#include "metadata/leader/orphan_holders.h"
#include "metadata/leader/recovery_rules.h"
#include "metadata/state/sessions.h"

namespace dcfs::metadata {
namespace {

// A placeholder session keeps only the files that are unlinked already.
void expose_orphans(const Leadership& leadership, Session& placeholder) {
  for (const auto& [inode_id, orphan] : leadership.orphans) placeholder.exposures.emplace(inode_id, 0);
}

void inherit_exposures(Session& session, uint64_t orphan_mark,
                       const google::protobuf::RepeatedField<uint64_t>& inode_ids) {
  session.inherited_orphan_mark = orphan_mark;
  session.exposures.clear();
  for (const InodeId inode_id : inode_ids) session.exposures.emplace(inode_id, session.last_sent_mark);
}

void mirror_open_orphans(Leadership& leadership, SessionId session_id, const proto::SessionRecord& record) {
  leadership.stored_open_orphans.erase(session_id);
  if (record.exposed_inodes().has_other_sessions())
    leadership.stored_open_orphans[session_id] = record.exposed_inodes().other_sessions();
}

void mirror_orphan(Leadership& leadership, InodeId inode_id, std::optional<std::string_view> value) {
  if (!value) {
    leadership.orphans.erase(inode_id);
    leadership.new_orphan_ids.erase(inode_id);
    leadership.orphan_holders.erase(inode_id);
    return;
  }
  const auto [entry, is_new] = leadership.orphans.insert_or_assign(inode_id, parse_record<proto::OrphanRecord>(*value));
  if (!is_new) return;
  if (entry->second.has_holders()) {
    const auto& session_ids = entry->second.holders().session_ids();
    leadership.orphan_holders[inode_id] = {session_ids.begin(), session_ids.end()};
  } else if (leadership.has_feature(features::kOrphanHolders)) {
    leadership.new_orphan_ids.insert(inode_id);
    leadership.orphan_added.notify_all();
  }
}

}  // namespace

Leadership::Leadership(Replica& replica, ClusterClient& cluster, const LateSessions& late_sessions)
    : replica(replica),
      cluster(cluster),
      shard_id(get_shard_of_raft_group(replica.get_raft_group_id())),
      term(replica.get_term()) {
  std::set<SessionId> placeholder_ids;
  std::map<SessionId, proto::ExposedInodes> exposed_inodes;
  scan_prefix(get_state(), make_key(Table::kSessions), [&](std::string_view key, std::string_view value) {
    const auto record = parse_record<proto::SessionRecord>(value);
    sessions.inherit(get_key_id(key, 0), record, late_sessions);
    if (record.is_placeholder()) placeholder_ids.insert(get_key_id(key, 0));
    if (record.has_exposed_inodes()) exposed_inodes[get_key_id(key, 0)] = record.exposed_inodes();
    mirror_open_orphans(*this, get_key_id(key, 0), record);
  });
  for (const auto& [session_id, late] : late_sessions.unrenewed) {
    if (late.exposed_inodes) exposed_inodes.try_emplace(session_id, *late.exposed_inodes);
  }
  for (const Table table : {Table::kShard, Table::kWriteLeases, Table::kRevocations, Table::kOrphans, Table::kDiscards,
                            Table::kStripeRanges, Table::kUsage, Table::kVolumes, Table::kEvictedClients}) {
    scan_prefix(get_state(), make_key(table),
                [&](std::string_view key, std::string_view value) { mirror_write(key, value); });
  }
  volumes.trash.start_clock(read_shard_record(get_state()).retention_clock());
  scan_prefix(get_state(), make_key(Table::kEntries, kTrashInode),
              [&](std::string_view key, std::string_view value) { mirror_write(key, value); });
  // What the earlier leaders knew of open inodes is lost, unless they logged it for a late session. Their marks are
  // below the first entry of this term.
  const InodeId last_inode_id = make_sharded_id(shard_id, read_shard_record(get_state()).last_inode_counter());
  for (const auto& [session_id, session] : sessions.get_sessions()) {
    if (placeholder_ids.contains(session_id)) {
      expose_orphans(*this, *session);
      continue;
    }
    session->last_untracked_inode_id = last_inode_id;
    session->last_sent_mark = session->untracked_mark = std::max<uint64_t>(replica.get_applied_index(), 1) - 1;
    if (const auto entry = exposed_inodes.find(session_id); entry != exposed_inodes.end()) {
      session->last_untracked_inode_id = entry->second.last_untracked_id();
      inherit_exposures(*session, entry->second.orphan_mark(), entry->second.ids());
    }
  }
  for (const auto& [dormant_id, inodes] : exposed_inodes) {
    const proto::OpenOrphans& others = inodes.other_sessions();
    for (const SessionId session_id : others.session_ids()) {
      const std::shared_ptr<Session> session = sessions.find(session_id);
      if (session && !exposed_inodes.contains(session_id) && others.mark() > session->inherited_orphan_mark) {
        inherit_exposures(*session, others.mark(), others.inode_ids());
      }
    }
  }
}

void Leadership::mirror_write(std::string_view key, std::optional<std::string_view> value) {
  const uint64_t id = get_key_id(key, 0);
  switch (get_key_table(key)) {
    case Table::kShard:
      is_initialized = true;
      if (value && logged_feature_level < kMaxFeatureLevel) {
        logged_feature_level =
            std::max(logged_feature_level, FeatureLevel{parse_record<proto::ShardRecord>(*value).schema_version()});
      }
      break;
    case Table::kSessions:
      if (value) {
        const auto record = parse_record<proto::SessionRecord>(*value);
        const bool is_new = !sessions.get_sessions().contains(id);
        sessions.mirror(id, record);
        mirror_open_orphans(*this, id, record);
        if (is_new && record.is_placeholder()) expose_orphans(*this, sessions.get(id));
      } else {
        read_leases.revoke_all(id);
        size_watches.remove_all(id);
        sessions.remove(id);
        stored_open_orphans.erase(id);
      }
      break;
    case Table::kEvictedClients:
      evicted_client_ids.insert(id);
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
      mirror_orphan(*this, id, value);
      break;
    case Table::kDiscards:
      discarding_inode_ids.erase(id);
      allocation_counts.erase(id);
      if (value) {
        discarding_inode_ids.insert(id);
        read_leases.recall(id, /*requester_id=*/0);
      }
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
    case Table::kEntries:
      if (id != kTrashInode) break;
      volumes.trash.set_entry(std::string(get_key_name(key)), parse_record<proto::EntryRecord>(value.value_or("")));
      break;
    case Table::kUsage:
      volumes.set_usage(parse_usage_key(key), parse_record<proto::Usage>(value.value_or("")));
      break;
    case Table::kVolumes:
      volumes.records.erase(id);
      if (value) volumes.records.emplace(id, parse_record<proto::VolumeRecord>(*value));
      break;
    case Table::kLocks:
      signals.notify(id);
      break;
    default:
      break;
  }
}

Task<Result<proto::Outcome>> Leadership::propose(proto::ShardCommand command) {
  // A lock of a dead client harms nobody, and a waiter must not lose its turn.
  if (command.header().has_deadline() && !command.has_record_failure() && !command.has_set_lock()) {
    co_await confirm_call(*this, command.header());
  }
  // run_mutation() checks the deadline again before it repeats the attempt.
  if (const Status status = check_deadline(command.header()); !status.is_ok() && !command.has_record_failure()) {
    co_return Status(ErrorCode::kStaleVersion, status.get_message());
  }
  logged_feature_level = get_feature_level();
  command.set_format_version(logged_feature_level.number);
  command.set_time_ns(Executor::get_current().get_wall_time());
  DCFS_CO_RETURN_IF_ERROR(apply_recovery_rules(*this, command));
  command.DiscardUnknownFields();
  DCFS_CO_RETURN_IF_ERROR(check_field_levels(command, logged_feature_level));
  if (pending_proposal_numbers.empty()) last_log_progress_time = get_time();
  const auto number = pending_proposal_numbers.insert(pending_proposal_numbers.end(), ++proposal_count);
  const Result<std::string> outcome = co_await replica.propose(command.SerializeAsString());
  pending_proposal_numbers.erase(number);
  proposal_finished.notify_all();
  DCFS_CO_RETURN_IF_ERROR(outcome);
  last_log_progress_time = get_time();
  co_return to_result(parse_record<proto::Outcome>(*outcome));
}

Status Leadership::check_deadline(const proto::RequestHeader& header) const {
  const std::shared_ptr<Session> session = sessions.find(header.session_id());
  // The state machine refuses the requests of a closed session.
  if (!header.has_deadline() || !session) return {};
  const auto entry = session->request_deadlines.find(header.request_id());
  const proto::RequestDeadline& renewed = entry == session->request_deadlines.end() ? header.deadline() : entry->second;
  if (header.deadline().is_abandoned() || renewed.is_abandoned()) {
    return make_error(ErrorCode::kIoError, "the client has abandoned request {}", header.request_id());
  }
  if (session->cancelled_request_ids.contains(header.request_id())) {
    return make_error(ErrorCode::kUnavailable, "the call of request {} was cancelled", header.request_id());
  }
  // One slow renewal makes the deadline long, and the request's claims must not outlast the session's leases. A client
  // whose renewals are all that late needs the whole time.
  if (sessions.is_silent(*session) && !session->was_silent_before_renewal) {
    return make_error(ErrorCode::kUnavailable, "the session of request {} is silent", header.request_id());
  }
  for (const proto::RequestDeadline* deadline : {&header.deadline(), &renewed}) {
    if (deadline->term() == term && get_time().time_since_epoch() / 1ns < deadline->time_ns()) return {};
  }
  return make_error(ErrorCode::kUnavailable, "request {} has no current deadline in term {}", header.request_id(),
                    term);
}

Task<> Leadership::wait_for_proposals() {
  const uint64_t last_number = proposal_count;
  while (!pending_proposal_numbers.empty() && *pending_proposal_numbers.begin() <= last_number) {
    co_await proposal_finished.wait();
  }
}

Task<Status> Leadership::wait_for_read_barrier(const proto::RequestHeader& header) {
  if (is_initialized) {
    DCFS_CO_RETURN_IF_ERROR(co_await replica.confirm_leadership());
  } else {
    DCFS_CO_RETURN_IF_ERROR(co_await propose({}));
  }
  const SessionId session_id = header.session_id();
  co_return session_id == 0 || sessions.find(session_id) ? Status() : make_session_closed_error(session_id);
}

Task<Status> Leadership::resume_session(SessionId session_id) {
  for (auto session = sessions.find(session_id); session && (session->is_dormant || session->is_becoming_dormant);
       session = sessions.find(session_id)) {
    proto::ShardCommand command;
    command.set_resume_session_id(session_id);
    DCFS_CO_RETURN_IF_ERROR(co_await propose(std::move(command)));
  }
  co_return Status();
}

// The session is not recorded again meanwhile, because it is not silent while a renewal runs.
Task<Status> Leadership::resume_late_session(Session& session) {
  proto::ShardCommand command;
  command.set_resume_session_id(session.id);
  ++session.running_renewal_count;
  const Status status = (co_await propose(std::move(command))).get_status();
  --session.running_renewal_count;
  if (status.is_ok()) session.is_recorded_as_late = session.has_logged_late_exposures = false;
  co_return status;
}

proto::LeasedAttributes Leadership::lease_attributes(const proto::Attributes& attributes, SessionId session_id) {
  const InodeId inode_id = attributes.inode_id();
  // The erasure of discarded extents lowers `allocated_bytes` without a new version.
  const bool is_changing = claims.has_pending_change(inode_id) || discarding_inode_ids.contains(inode_id) ||
                           write_leases.has_other_holder(inode_id, session_id);
  auto order = is_changing
                   ? std::nullopt
                   : read_leases.grant(inode_id, session_id, /*ignores_contention=*/false, S_ISDIR(attributes.mode()));
  if (!order) return expose_attributes(attributes, session_id);
  record_inode_access(*this, session_id, inode_id);
  proto::LeasedAttributes result;
  *result.mutable_attributes() = attributes;
  *result.mutable_read_lease() = *std::move(order);
  return result;
}

proto::LeasedAttributes Leadership::expose_attributes(const proto::Attributes& attributes, SessionId session_id) {
  if (const auto session = sessions.find(session_id); session && S_ISREG(attributes.mode())) {
    session->record_exposure(attributes.inode_id());
    record_inode_access(*this, session_id, attributes.inode_id());
  }
  proto::LeasedAttributes result;
  *result.mutable_attributes() = attributes;
  return result;
}

}  // namespace dcfs::metadata
