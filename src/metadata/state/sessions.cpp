#include "metadata/state/sessions.h"

#include <limits>

#include "metadata/state/locks.h"

namespace dcfs::metadata {
namespace {

// Request ids are normally consecutive, and erasing a key blindly costs much less than a scan.
constexpr uint64_t kMaxBlindErasureCount = 4096;
// Of locks, write leases and revocations, in one command. The locks on one inode are released together.
constexpr size_t kMaxErasureCountPerClosure = 1024;

std::vector<std::string> list_session_keys(const Update& update, Table table, SessionId session_id, size_t max_count) {
  const std::string prefix = make_key(table, session_id);
  std::vector<std::string> keys;
  update.get_state().scan(prefix, make_prefix_end(prefix), [&](std::string_view key, std::string_view) {
    if (keys.size() < max_count) keys.emplace_back(key);
    return keys.size() < max_count;
  });
  return keys;
}

void erase_outcomes(Update& update, SessionId session_id, uint64_t begin_id, uint64_t end_id) {
  if (end_id - begin_id > kMaxBlindErasureCount) {
    update.erase_range(make_key(Table::kOutcomes, session_id, begin_id),
                       make_key(Table::kOutcomes, session_id, end_id));
    return;
  }
  for (uint64_t id = begin_id; id < end_id; ++id) update.erase(make_key(Table::kOutcomes, session_id, id));
}

}  // namespace

void open_session(Update& update, SessionId session_id, const proto::SessionRecord& session) {
  const std::string key = make_key(Table::kSessions, session_id);
  if (!update.get_state().get(key)) update.put(key, session);
}

void close_session(Update& update, SessionId session_id) {
  const std::string key = make_key(Table::kSessions, session_id);
  auto session = read_record<proto::SessionRecord>(update.get_state(), key);
  if (!session) return;
  size_t budget = update.get_format_version() == 1 ? std::numeric_limits<size_t>::max() : kMaxErasureCountPerClosure;
  for (const std::string& index_key : list_session_keys(update, Table::kSessionLocks, session_id, budget)) {
    if (budget == 0) break;
    budget -= std::clamp<size_t>(release_inode_locks(update, session_id, get_key_id(index_key, 1)), 1, budget);
  }
  for (const Table table : {Table::kWriteLeases, Table::kRevocations}) {
    const std::vector<std::string> keys = list_session_keys(update, table, session_id, budget);
    for (const std::string& erased_key : keys) update.erase(erased_key);
    budget -= keys.size();
  }
  if (budget == 0) {  // The leader proposes the command again.
    session->set_is_closing(true);
    return update.put(key, *session);
  }
  update.erase_range(make_key(Table::kOutcomes, session_id, session->lowest_pending_request_id()),
                     make_prefix_end(make_key(Table::kOutcomes, session_id)));
  update.erase(key);
}

void set_session_dormancy(Update& update, SessionId session_id, bool is_dormant,
                          const proto::ExposedInodes* exposed_inodes) {
  const std::string key = make_key(Table::kSessions, session_id);
  auto session = read_record<proto::SessionRecord>(update.get_state(), key);
  if (!session) return;
  session->set_is_dormant(is_dormant);
  session->clear_exposed_inodes();
  if (exposed_inodes != nullptr) *session->mutable_exposed_inodes() = *exposed_inodes;
  update.put(key, *session);
}

void set_orphan_holders(Update& update, const proto::ShardCommand::SetOrphanHolders& command) {
  for (const auto& entry : command.orphans()) {
    const std::string key = make_key(Table::kOrphans, entry.inode_id());
    auto orphan = read_record<proto::OrphanRecord>(update.get_state(), key);
    if (!orphan) continue;
    orphan->clear_holders();
    if (entry.has_holders()) *orphan->mutable_holders() = entry.holders();
    update.put(key, *orphan);
  }
}

void raise_page_invalidation_time(Update& update, uint32_t seconds) {
  const std::string key = make_key(Table::kSessions, update.get_session_id());
  auto session = read_record<proto::SessionRecord>(update.get_state(), key);
  if (!session || seconds <= session->max_page_invalidation_seconds()) return;
  session->set_max_page_invalidation_seconds(seconds);
  update.put(key, *session);
}

void set_session_pausing(Update& update, bool is_pausing) {
  const std::string key = make_key(Table::kSessions, update.get_session_id());
  auto session = read_record<proto::SessionRecord>(update.get_state(), key);
  if (!session) return;
  session->set_is_pausing(is_pausing);
  update.put(key, *session);
}

void apply_revocation(Update& update, SessionId session_id, proto::Revocation revocation) {
  const InodeId inode_id = revocation.inode_id();
  const bool revokes_locks = revocation.kind() == proto::Revocation::LOCKS;
  const std::string key = make_key(revokes_locks ? Table::kSessionLocks : Table::kWriteLeases, session_id, inode_id);
  if (!update.get_state().get(key)) return;
  if (revokes_locks) {
    release_inode_locks(update, session_id, inode_id);
  } else {
    update.erase(key);
  }
  revocation.set_log_index(update.get_log_index());
  update.put(make_key(Table::kRevocations, session_id, inode_id, static_cast<int>(revocation.kind())), revocation);
}

void erase_revocations(Update& update, uint64_t last_log_index) {
  std::vector<std::string> keys;
  scan_prefix(update.get_state(), make_key(Table::kRevocations, update.get_session_id()),
              [&](std::string_view key, std::string_view value) {
                if (parse_record<proto::Revocation>(value).log_index() <= last_log_index) keys.emplace_back(key);
              });
  for (const std::string& key : keys) update.erase(key);
}

Status check_not_revoked(const KeyValueReader& state, const proto::RequestHeader& header, InodeId inode_id) {
  const auto revocation = read_record<proto::Revocation>(
      state, make_key(Table::kRevocations, header.session_id(), inode_id, int{proto::Revocation::WRITE_LEASES}));
  if (!revocation || revocation->log_index() <= header.revocation_index()) return {};
  return make_error(ErrorCode::kIoError, "the write leases on inode {} were revoked", inode_id);
}

Status admit_request(Update& update, const proto::RequestHeader& header) {
  const SessionId session_id = header.session_id();
  const std::string key = make_key(Table::kSessions, session_id);
  auto session = read_record<proto::SessionRecord>(update.get_state(), key);
  if (!session || session->is_closing()) return make_session_closed_error(session_id);
  if (header.request_id() == 0) return {};

  const uint64_t old_lowest_id = session->lowest_pending_request_id();
  if (header.request_id() < old_lowest_id) {
    return make_error(ErrorCode::kInvalidArgument, "request_id {} is below lowest_pending_request_id {}",
                      header.request_id(), old_lowest_id);
  }
  const uint64_t new_lowest_id = std::min(header.lowest_pending_request_id(), header.request_id());
  if (new_lowest_id > old_lowest_id) {
    erase_outcomes(update, session_id, old_lowest_id, new_lowest_id);
    session->set_lowest_pending_request_id(new_lowest_id);
    update.put(key, *session);
  }
  return {};
}

Status make_session_closed_error(SessionId session_id) {
  return make_error(ErrorCode::kSessionClosed, "session {} is closed", session_id);
}

std::string make_outcome_key(const proto::RequestHeader& header) {
  return make_key(Table::kOutcomes, header.session_id(), header.request_id());
}

std::optional<proto::Outcome> read_outcome(const KeyValueReader& state, const proto::RequestHeader& header) {
  return read_record<proto::Outcome>(state, make_outcome_key(header));
}

}  // namespace dcfs::metadata
