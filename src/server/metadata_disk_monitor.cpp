#include "server/metadata_disk_monitor.h"

#include <algorithm>

#include "common/log.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

constexpr Duration kCheckInterval = 1s;

}  // namespace

Task<> MetadataDiskMonitor::run() {
  for (;; co_await sleep_for(kCheckInterval)) {
    const Result<DiskSpace> space = co_await engine_.check_disk();
    const bool is_writable = space.is_ok() && (co_await generations_.synchronize_store()).is_ok();
    if (!space.is_ok()) {
      set_fault(fmt::format("its `directory` cannot be written: {}", space.get_status().get_message()));
    } else if (space->is_low()) {
      set_fault(fmt::format("the disk of its `directory` has only {} of {} free", format_size(space->available_bytes),
                            format_size(space->capacity_bytes)));
    } else {
      set_fault("");
    }
    for (const RaftHost::HostedReplica& replica : raft_.collect_stopped_replicas()) {
      if (const auto leader = co_await confirm_replacement(replica)) {
        co_await raft_.delete_stopped_replica(replica, leader->term_gaps());
      } else if (is_writable) {
        co_await raft_.reopen_replica(replica);
      }
    }
  }
}

std::string MetadataDiskMonitor::get_fault() const {
  const std::scoped_lock lock(fault_mutex_);
  return fault_;
}

void MetadataDiskMonitor::set_fault(const std::string& fault) {
  if (!fault.empty() && get_fault().empty()) DCFS_LOG_WARNING("this server takes no new metadata replicas: {}", fault);
  const std::scoped_lock lock(fault_mutex_);
  fault_ = fault;
}

// The manager deletes only replicas that run, and a stopped one may be what fills the disk.
Task<std::optional<proto::GetRaftStatus::Response>> MetadataDiskMonitor::confirm_replacement(
    RaftHost::HostedReplica replica) {
  const auto lists_replica = [&](const auto& group) {
    return std::ranges::count(group.members(), replica.replica_id, &proto::RaftMember::replica_id) > 0;
  };
  const proto::RaftGroupRecord* record = cluster_.get_map().get_raft_groups().find(replica.raft_group_id);
  if (record == nullptr || lists_replica(*record)) co_return std::nullopt;
  proto::GetRaftStatus::Request request;
  request.set_raft_group_id(replica.raft_group_id);
  request.set_includes_term_gaps(true);
  const auto status =
      co_await cluster_.call_leader<proto::GetRaftStatus>(replica.raft_group_id, request, timeouts::kFailoverTime);
  const bool is_replaced =
      status.is_ok() && status->term() >= replica.term && status->is_membership_committed() && !lists_replica(*status);
  co_return is_replaced ? std::optional(*status) : std::nullopt;
}

}  // namespace dcfs
