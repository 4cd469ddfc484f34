#pragma once

#include "admin/status/loss_report.h"
#include "simulation/system/support/space_budget_fixture.h"

namespace dcfs {

// For clusters with placement racks. Server i starts in rack i % placement_rack_count.
class RackFixture : public SpaceBudgetFixture {
 public:
  using SpaceBudgetFixture::SpaceBudgetFixture;

  std::vector<ServerId> list_rack_of(ServerId server) {
    std::vector<ServerId> ids;
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
      if (cluster.get_server(id).record.placement_rack() == cluster.get_server(server).record.placement_rack())
        ids.push_back(id);
    }
    return ids;
  }

  void restart_in_rack(ServerId id, uint32_t rack) {
    cluster.crash_server(id);
    cluster.get_server(id).record.clear_rack();
    cluster.get_server(id).record.set_placement_rack(rack);
    cluster.start_server(id);
    run_for(1s);
  }

  void wait_until_survives(std::string_view losses) {
    const auto is_promised = [&](const ClusterStatus& status) {
      return status.health() == proto::GetClusterStatus::HEALTHY && describe_survivable_losses(status) == losses &&
             list_rack_warnings(status).empty();
    };
    ASSERT_TRUE(cluster.wait_for_status(is_promised, 3min)) << format_status(*cluster.get_status());
  }

  void overwrite_checkpoint_for(Duration duration) {
    if (!handles.contains("checkpoint")) create_file("checkpoint", kMiB);
    for (const TimePoint end_time = get_time() + duration; get_time() < end_time; run_for(1s))
      ASSERT_NO_FATAL_FAILURE(write_and_sync("checkpoint", 0, kMiB));
  }

  // The servers have no time to be rebuilt before the reads begin.
  void expect_contents_without(const std::vector<ServerId>& ids) {
    for (const ServerId id : ids) cluster.wipe_server(id);
    expect_contents();
    overwrite_checkpoint_for(3s);
  }

  std::set<ReplicaId> list_replica_ids() {
    std::set<ReplicaId> ids;
    for (const auto& [id, group] : get_map().get_raft_groups().get_records()) {
      for (const proto::RaftMember& member : group.members()) ids.insert(member.replica_id());
    }
    return ids;
  }

  std::vector<ServerId> add_rack(uint32_t rack, uint32_t server_count) {
    std::vector<ServerId> ids;
    while (ids.size() < server_count) ids.push_back(cluster.add_server_to_placement_rack(rack));
    return ids;
  }

  // Returns the largest number of members in one rack, over the groups of the file's stripes.
  uint32_t get_max_members_per_rack(const std::string& name) {
    uint32_t max_count = 0;
    for (const proto::Extent& extent : list_extents(name)) {
      std::map<uint32_t, uint32_t> counts;
      for (const DriveId drive : get_map().get_groups().find(extent.stripe().group_id())->drive_ids())
        max_count = std::max(max_count, ++counts[get_map().find_server_of_drive(drive)->placement_rack()]);
    }
    return max_count;
  }

  // Like add_file(), and checks the placement as soon as the file is closed.
  Status add_file_within_rack_limit() {
    const std::string name = std::to_string(contents.size());
    Status status = add_file();
    EXPECT_LE(get_max_members_per_rack(name), get_map().get_settings().max_pieces_per_rack) << name;
    return status;
  }

  const ClusterMap& get_map() { return cluster.get_administrator().cluster->get_map(); }
};

}  // namespace dcfs
