#include "metadata/leader/tables/late_session_tracker.h"

#include <algorithm>
#include <utility>

#include "runtime/async/executor.h"

namespace dcfs::metadata {

void LateSessionTracker::observe_command(const proto::ShardCommand& command) {
  if (command.has_resume_session_id()) sessions_.unrenewed.erase(command.resume_session_id());
  if (!command.has_record_late_sessions()) return;
  const proto::ShardCommand::LateSessions& record = command.record_late_sessions();
  if (std::exchange(term_, record.term()) != record.term()) sessions_ = {};
  const LateSessions previous = std::exchange(sessions_, {});
  for (int index = 0; index < record.sessions_size(); ++index) {
    const auto& session = record.sessions(index);
    LateSessions::Unrenewed& late = sessions_.unrenewed[session.id()];
    late = {get_time() + session.remaining_time_ns() * 1ns, session.silence_ns() * 1ns};
    // A leader's last command is applied only after the election.
    if (const auto entry = previous.unrenewed.find(session.id()); entry != previous.unrenewed.end()) {
      late.expiry = std::min(late.expiry, entry->second.expiry);
      late.exposed_inodes = entry->second.exposed_inodes;
    }
    if (index < command.exposed_inodes_size())
      late.exposed_inodes = std::make_shared<proto::ExposedInodes>(command.exposed_inodes(index));
  }
  for (const auto& [session_id, stall_ns] : record.recall_stalls_ns())
    sessions_.recall_stalls[session_id] = stall_ns * 1ns;
}

LateSessions LateSessionTracker::get_late_sessions(uint64_t preceding_term) const {
  return term_ == preceding_term ? sessions_ : LateSessions();
}

}  // namespace dcfs::metadata
