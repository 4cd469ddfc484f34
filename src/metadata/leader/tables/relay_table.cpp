#include "metadata/leader/tables/relay_table.h"

namespace dcfs::metadata {
namespace {

constexpr size_t kMaxSessionsPerPoll = 4096;

}  // namespace

void RelayTable::add_recalled_session(ServerId relay_id, SessionId session_id) {
  Relay& relay = relays_[relay_id];
  relay.session_ids.insert(session_id);
  relay.changed.notify_all();
}

Task<std::vector<SessionId>> RelayTable::take_recalled_sessions(ServerId relay_id, TimePoint deadline) {
  Relay& relay = relays_[relay_id];
  // The relay has abandoned its earlier polls, which must therefore take no session.
  const uint64_t poll_number = ++relay.poll_count;
  relay.changed.notify_all();
  while (relay.session_ids.empty() && poll_number == relay.poll_count) {
    if (!co_await relay.changed.wait_until(deadline)) break;
  }
  std::vector<SessionId> session_ids;
  while (poll_number == relay.poll_count && !relay.session_ids.empty() && session_ids.size() < kMaxSessionsPerPoll)
    session_ids.push_back(relay.session_ids.extract(relay.session_ids.begin()).value());
  co_return session_ids;
}

}  // namespace dcfs::metadata
