#include "admin/recovery/drive_marks.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/recovery/lineage.h"
#include "cluster/recovery/witness_set.h"
#include "common/timeouts.h"

namespace dcfs::recovery {
namespace {

// The servers that are up take the entries of `variants` in turn. Returns those that have stored theirs, or an error if
// none has.
Task<Result<std::set<ServerId>>> store_marks(ClusterClient& cluster, std::vector<proto::RestoreMarks> variants) {
  const std::set<ServerId> server_ids = list_up_server_ids(cluster.get_map());
  std::vector<Task<Result<proto::StoreFloors::Response>>> calls;
  for (const ServerId id : server_ids) {
    proto::StoreFloors::Request request;
    *request.mutable_restore_marks() = variants[calls.size() % variants.size()];
    calls.push_back(cluster.get_endpoint().call<proto::StoreFloors>(
        cluster.get_map().get_servers().find(id)->data_address(), std::move(request), {timeouts::kPeerCallTimeout}));
  }
  const auto responses = co_await when_all(std::move(calls));
  Status failure(ErrorCode::kUnavailable, "no server is up");
  std::set<ServerId> marked_ids;
  for (auto response = responses.begin(); const ServerId id : server_ids) {
    if (response->is_ok()) {
      marked_ids.insert(id);
    } else {
      failure = response->get_status();
    }
    ++response;
  }
  if (marked_ids.empty()) co_return failure;
  co_return marked_ids;
}

// A recovery surveys a member of every quorum, or else suspends all credentials.
Task<Status> store_marks_on_quorum(ClusterClient& cluster, proto::RestoreMarks marks) {
  DCFS_CO_ASSIGN_OR_RETURN(const std::set<ServerId> marked_ids, co_await store_marks(cluster, {std::move(marks)}));
  const proto::WitnessSet& set = get_witness_set(cluster.get_map());
  if (set.witnesses().empty() || is_quorum(set, marked_ids)) co_return Status();
  co_return make_error(ErrorCode::kUnavailable,
                       "the drives of servers {} have not recorded it, and the others are no quorum of witnesses",
                       fmt::join(list_other_witness_ids(set, marked_ids), ", "));
}

}  // namespace

Task<Status> mark_credentials(ClusterClient& cluster, uint64_t map_epoch) {
  if (!co_await cluster.wait_for_epoch(map_epoch, get_time() + timeouts::kLongCallTimeout))
    co_return make_error(ErrorCode::kUnavailable, "no server has map epoch {}", map_epoch);
  co_return co_await store_marks_on_quorum(cluster, make_credential_marks(cluster.get_map()));
}

Task<Status> mark_eviction(ClusterClient& cluster, uint64_t client_id) {
  proto::RestoreMarks marks = make_restore_marks(cluster.get_map());
  marks.add_evicted_client_ids(client_id);
  return store_marks_on_quorum(cluster, std::move(marks));
}

Task<Status> mark_backup(ClusterClient& cluster, std::span<const RemoteExport> exports, uint64_t map_epoch) {
  std::vector<proto::RestoreMarks> variants;
  for (const RemoteExport& source : exports.subspan(1)) {
    const ShardId shard = get_shard_of_raft_group(source.raft_group);
    if (shard % kMaxMarkedShardCount == 0) {
      variants.push_back(make_restore_marks(cluster.get_map()));
      variants.back().mutable_backup()->set_map_epoch(map_epoch);
      variants.back().mutable_backup()->set_first_shard_id(shard);
    }
    variants.back().mutable_backup()->add_terms(source.position.term());
    variants.back().mutable_backup()->add_indexes(source.position.index());
  }
  if (variants.empty()) co_return Status();
  co_return (co_await store_marks(cluster, std::move(variants))).get_status();
}

SurveyedMarks collect_marks(const DriveSurveys& drives, const ClusterMap& map) {
  SurveyedMarks surveyed{.are_drives_blank = !drives.empty(), .credentials = make_restore_marks(map)};
  uint64_t named_epoch = map.get_epoch();
  std::set<uint64_t> format_ids;
  for (const auto& [id, drive] : map.get_drives().get_records()) format_ids.insert(drive.format_id());
  for (const auto& [server, survey] : drives) {
    for (const proto::SurveyDrives::Drive& drive : survey.drives()) {
      const proto::RestoreMarks& marks = drive.restore_marks();
      if (format_ids.contains(drive.format_id()) ||
          (drive.lineage_id() != 0 && shares_lineage(map, drive.lineage_id())))
        surveyed.are_drives_blank = false;
      if (!drive.has_restore_marks() || marks.init_id() != surveyed.credentials.init_id()) continue;
      surveyed.has_marks = true;
      if (marks.credential_epoch() > named_epoch && names_all_revocations(marks, map))
        named_epoch = marks.credential_epoch();
      merge_restore_marks(marks, surveyed.credentials);
      surveyed.evicted_client_ids.insert(marks.evicted_client_ids().begin(), marks.evicted_client_ids().end());
      surveyed.may_omit_evictions |= marks.evicted_client_ids_size() >= kMaxMarkedEvictionCount;
      surveyed.backup_map_epoch = std::max(surveyed.backup_map_epoch, marks.backup().map_epoch());
      for (ShardId shard = marks.backup().first_shard_id(); const auto position = find_backup_position(marks, shard);
           ++shard) {
        proto::LogPosition& latest = surveyed.backup_positions[shard];
        latest = std::max(latest, *position, is_before);
      }
    }
  }
  surveyed.may_omit_revocations = named_epoch < surveyed.credentials.credential_epoch();
  return surveyed;
}

}  // namespace dcfs::recovery
