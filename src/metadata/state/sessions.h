#pragma once

#include "metadata/state/update.h"

namespace dcfs::metadata {

void open_session(Update& update, SessionId session_id, const proto::SessionRecord& session);
// Releases the session's write leases and locks. Its stripe id ranges count as closed from now on.
void close_session(Update& update, SessionId session_id);
// Does nothing if the session is closed.
void set_session_dormancy(Update& update, SessionId session_id, bool is_dormant,
                          const proto::ExposedInodes* exposed_inodes = nullptr);
void set_orphan_holders(Update& update, const proto::ShardCommand::SetOrphanHolders& command);
// Both are for the session of the command.
void raise_page_invalidation_time(Update& update, uint32_t seconds);
void set_session_pausing(Update& update, bool is_pausing);

// Takes what `revocation` names from the session, and records that for its client. Does nothing if it holds none.
void apply_revocation(Update& update, SessionId session_id, proto::Revocation revocation);
// Erases the revocations of the command's session up to `last_log_index`.
void erase_revocations(Update& update, uint64_t last_log_index);
// Refuses a commit that its client built before it knew of a revocation, even if it has new leases by now.
Status check_not_revoked(const KeyValueReader& state, const proto::RequestHeader& header, InodeId inode_id);

// Refuses a request of a closed session or one that the client no longer waits for, and forgets the outcomes that
// `header` acknowledges.
Status admit_request(Update& update, const proto::RequestHeader& header);

Status make_session_closed_error(SessionId session_id);
std::string make_outcome_key(const proto::RequestHeader& header);
std::optional<proto::Outcome> read_outcome(const KeyValueReader& state, const proto::RequestHeader& header);

}  // namespace dcfs::metadata
