#include "admin/check/journal_check.h"

#include <algorithm>

#include "cluster/routing/drive_call.h"
#include "common/timeouts.h"
#include "proto/storage.pb.h"

namespace dcfs {
namespace {

constexpr size_t kConcurrentCallCount = 256;
constexpr Duration kVerifyTimeout = 5min;

// The check of the pieces reports a drive that is down. After the timeout, a drive answers again or is down, unless
// only this machine cannot reach it.
Task<Status> verify_journal(ClusterClient& cluster, DriveId drive) {
  proto::VerifyJournal::Request request;
  request.set_drive_id(drive);
  for (TimePoint deadline = TimePoint::max();; co_await sleep_for(timeouts::kRetryDelay)) {
    const auto reply = co_await call_drive<proto::VerifyJournal>(cluster, drive, request, {},
                                                                 {kVerifyTimeout, TrafficClass::kMaintenance});
    if (reply.is_ok() || !cluster.get_map().is_drive_up(drive)) co_return Status();
    const bool is_restarting = reply.get_code() == ErrorCode::kUnavailable && deadline != TimePoint::max();
    if (reply.get_code() != ErrorCode::kUnreachable && reply.get_code() != ErrorCode::kTimeout && !is_restarting)
      co_return reply.get_status();
    deadline = std::min(deadline, get_time() + cluster.get_map().get_settings().down_timeout + timeouts::kCallTimeout);
    if (get_time() >= deadline || reply.get_code() == ErrorCode::kTimeout)
      co_return reply.get_status().add_context("the drive is up, but did not answer");
  }
}

Task<> verify_queued_journals(ClusterClient& cluster, std::vector<DriveId>& drives, std::vector<Status>& errors) {
  while (!drives.empty()) {
    const DriveId drive = drives.back();
    drives.pop_back();
    const Status status = co_await verify_journal(cluster, drive);
    if (!status.is_ok())
      errors.push_back(status.add_context("the journal of " + describe_drive(cluster.get_map(), drive)));
  }
}

}  // namespace

Task<std::vector<Status>> verify_journals(ClusterClient& cluster) {
  std::vector<DriveId> drives;
  for (const auto& [id, record] : cluster.get_map().get_drives().get_records()) {
    if (record.state() == proto::UP) drives.push_back(id);
  }
  // Consecutive ids belong to one server, whose processors would limit the calls.
  std::ranges::sort(drives, {}, [&](DriveId id) { return cluster.get_map().get_drives().find(id)->index(); });
  std::vector<Status> errors;
  TaskScope calls;
  for (size_t count = std::min(kConcurrentCallCount, drives.size()); count > 0; --count) {
    calls.spawn(verify_queued_journals(cluster, drives, errors));
  }
  co_await calls.join();
  co_return errors;
}

}  // namespace dcfs
