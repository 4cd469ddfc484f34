#include "metadata/leader/orphan_holders.h"

namespace dcfs::metadata {
namespace {

// Smaller files get no list, so that the deletion of a tree needs no further log entries.
constexpr uint64_t kMinListedFileBytes = kMiB;
constexpr size_t kMaxHolderCount = 64;
constexpr size_t kMaxOrphansPerCommand = 512;
// A batch scans all sessions. The next one starts after this multiple of the processor time of that scan.
constexpr int kBatchIntervalFactor = 20;

using HoldersByInode = std::map<InodeId, std::set<SessionId>>;

// Returns the large files among the next new orphans, each with the holders of its leases.
HoldersByInode take_new_orphans(Leadership& leadership) {
  HoldersByInode batch;
  std::set<InodeId>& new_ids = leadership.new_orphan_ids;
  for (size_t count = 0; count < kMaxOrphansPerCommand && !new_ids.empty(); ++count) {
    const InodeId inode_id = new_ids.extract(new_ids.begin()).value();
    const auto inode = read_inode(leadership.get_state(), inode_id);
    if (!inode.is_ok() || inode->extent_bytes() < kMinListedFileBytes) continue;
    batch[inode_id] = leadership.read_leases.list_holders(inode_id);
    batch[inode_id].merge(leadership.write_leases.list_holders(inode_id));
  }
  return batch;
}

void add_holders_without_leases(const Leadership& leadership, HoldersByInode& batch) {
  for (const auto& [session_id, session] : leadership.sessions.get_sessions()) {
    const auto add_holder = [&](InodeId inode_id) {
      const auto entry = batch.find(inode_id);
      if (entry != batch.end() && entry->second.size() <= kMaxHolderCount) entry->second.insert(session_id);
    };
    for (const InodeId inode_id : session->open_inode_ids) add_holder(inode_id);
    for (const auto& [inode_id, mark] : session->exposures) add_holder(inode_id);
    for (const auto& [inode_id, holder_ids] : batch) {
      if (inode_id > session->last_untracked_inode_id) break;
      if (session->may_have_opened(inode_id, leadership.orphans.at(inode_id))) add_holder(inode_id);
    }
  }
}

// Returns a command without an operation if no orphan of the batch gets a list.
proto::ShardCommand list_next_batch(Leadership& leadership) {
  HoldersByInode batch = take_new_orphans(leadership);
  if (!batch.empty()) add_holders_without_leases(leadership, batch);
  proto::ShardCommand command;
  for (auto& [inode_id, holder_ids] : batch) {
    if (holder_ids.size() > kMaxHolderCount) continue;
    auto& orphan = *command.mutable_set_orphan_holders()->add_orphans();
    orphan.set_inode_id(inode_id);
    orphan.mutable_holders()->mutable_session_ids()->Add(holder_ids.begin(), holder_ids.end());
    leadership.orphan_holders[inode_id] = std::move(holder_ids);
  }
  return command;
}

}  // namespace

Task<> log_orphan_holders(Leadership& leadership) {
  const Executor& executor = Executor::get_current();
  while (true) {
    while (leadership.new_orphan_ids.empty()) co_await leadership.orphan_added.wait();
    const Duration start_cpu_time = executor.get_cpu_time();
    proto::ShardCommand command = list_next_batch(leadership);
    const TimePoint next_time = get_time() + kBatchIntervalFactor * (executor.get_cpu_time() - start_cpu_time);
    // After an error the files have no list, which only makes the next leader keep them longer.
    if (command.has_set_orphan_holders()) std::ignore = co_await leadership.propose(std::move(command));
    if (get_time() < next_time) co_await sleep_until(next_time);
  }
}

bool record_inode_access(Leadership& leadership, SessionId session_id, InodeId inode_id) {
  const auto entry = leadership.orphan_holders.find(inode_id);
  if (entry == leadership.orphan_holders.end() || entry->second.contains(session_id)) return false;
  const std::shared_ptr<Session> session = leadership.sessions.find(session_id);
  if (session) session->unlisted_orphan_ids.insert(inode_id);
  return session != nullptr;
}

// A leader proposes at most one list for an inode, and has done so before this, so the erasure follows it in the log.
Task<Status> erase_incomplete_holder_lists(Leadership& leadership, SessionId session_id) {
  const std::shared_ptr<Session> session = leadership.sessions.find(session_id);
  if (!session || session->unlisted_orphan_ids.empty()) co_return Status();
  const std::set<InodeId> inode_ids = session->unlisted_orphan_ids;
  proto::ShardCommand command;
  for (const InodeId inode_id : inode_ids) command.mutable_set_orphan_holders()->add_orphans()->set_inode_id(inode_id);
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  for (const InodeId inode_id : inode_ids) {
    session->unlisted_orphan_ids.erase(inode_id);
    leadership.orphan_holders.erase(inode_id);
  }
  co_return Status();
}

SessionId find_incomplete_orphan_list(const Leadership& leadership, SessionId session_id,
                                      const google::protobuf::RepeatedField<uint64_t>& open_inode_ids) {
  if (leadership.stored_open_orphans.empty() && leadership.proposed_open_orphans.empty()) return 0;
  for (const InodeId inode_id : open_inode_ids) {
    const auto orphan = leadership.orphans.find(inode_id);
    if (orphan == leadership.orphans.end()) continue;
    for (const auto* lists : {&leadership.stored_open_orphans, &leadership.proposed_open_orphans}) {
      for (const auto& [dormant_id, list] : *lists) {
        if (orphan->second.log_index() <= list.mark() && std::ranges::binary_search(list.session_ids(), session_id) &&
            !std::ranges::binary_search(list.inode_ids(), inode_id)) {
          return dormant_id;
        }
      }
    }
  }
  return 0;
}

}  // namespace dcfs::metadata
