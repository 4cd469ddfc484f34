#include "admin/journal_check.h"

#include "cluster/drive_call.h"
#include "proto/storage.pb.h"

namespace dcfs {
namespace {

constexpr size_t kConcurrentCallCount = 256;
constexpr Duration kVerifyTimeout = 5min;

Task<> verify_queued_journals(ClusterClient& cluster, std::vector<DriveId>& drives, std::vector<Status>& errors) {
  while (!drives.empty()) {
    const DriveId drive = drives.back();
    drives.pop_back();
    proto::VerifyJournal::Request request;
    request.set_drive_id(drive);
    const auto reply = co_await call_drive<proto::VerifyJournal>(cluster, drive, std::move(request), {},
                                                                 {kVerifyTimeout, TrafficClass::kMaintenance});
    // The check of the pieces reports a drive that cannot be reached.
    if (reply.is_ok() || reply.get_code() == ErrorCode::kUnreachable || !cluster.get_map().is_drive_up(drive)) continue;
    errors.push_back(reply.get_status().add_context("the journal of " + describe_drive(cluster.get_map(), drive)));
  }
}

}  // namespace

Task<std::vector<Status>> verify_journals(ClusterClient& cluster) {
  std::vector<DriveId> drives;
  for (const auto& [id, record] : cluster.get_map().get_drives().get_records()) {
    if (record.state() == proto::UP) drives.push_back(id);
  }
  std::vector<Status> errors;
  TaskScope calls;
  for (size_t count = std::min(kConcurrentCallCount, drives.size()); count > 0; --count) {
    calls.spawn(verify_queued_journals(cluster, drives, errors));
  }
  co_await calls.join();
  co_return errors;
}

}  // namespace dcfs
