#include "cluster/map/cluster_map.h"

#include <gtest/gtest.h>

#include <random>

namespace dcfs {
namespace {

void add_group(proto::MapDelta& delta, GroupId id, uint64_t epoch) {
  proto::GroupRecord& record = *delta.add_groups();
  record.set_id(id);
  record.set_epoch(epoch);
  record.set_version(epoch);
  for (DriveId drive = 1; drive <= 10; ++drive) record.add_drive_ids(id + drive);
  delta.set_epoch(std::max(delta.epoch(), epoch));
}

// Returns the number of pages.
int copy_changes(const ClusterMap& source, ClusterMap& mirror) {
  int page_count = 0;
  for (; mirror.get_epoch() < source.get_epoch(); ++page_count) {
    const proto::MapDelta page = source.make_delta(mirror.get_epoch());
    EXPECT_TRUE(GroupMirror::validate(page.packed_groups()).is_ok());
    mirror.apply(page);
  }
  return page_count;
}

void follow_random_changes(const std::function<void(const ClusterMap&, ClusterMap&)>& update_mirror) {
  constexpr GroupId kGroupCount = 200;
  std::mt19937_64 random(1);
  ClusterMap source;
  ClusterMap mirror;
  std::map<GroupId, uint64_t> expected_versions;
  std::map<GroupId, const proto::GroupRecord*> pointers;
  for (uint64_t epoch = 1; epoch <= 2000; ++epoch) {
    proto::MapDelta delta;
    const GroupId id = 1 + random() % kGroupCount;
    add_group(delta, id, epoch);
    source.apply(delta);
    expected_versions[id] = epoch;
    if (random() % 20 != 0) continue;
    update_mirror(source, mirror);
    ASSERT_EQ(mirror.get_epoch(), epoch);
    ASSERT_EQ(mirror.get_groups().get_group_count(), expected_versions.size());
    pointers.try_emplace(id, mirror.get_groups().find(id));
    for (const auto& [group, pointer] : pointers) ASSERT_EQ(pointer->version(), expected_versions[group]);
    std::map<GroupId, uint64_t> versions;
    mirror.get_groups().visit_changes(0, [&](const proto::GroupRecord& record) {
      EXPECT_TRUE(versions.emplace(record.id(), record.version()).second);
      return true;
    });
    ASSERT_EQ(versions, expected_versions);
  }
  EXPECT_EQ(mirror.get_groups().find(kGroupCount + 1), nullptr);
}

TEST(ClusterMapTest, MirrorFollowsRandomChanges) { follow_random_changes(copy_changes); }

TEST(ClusterMapTest, ReplicaKeepsItsStateUntilItsNextUpdate) {
  std::string expected_state = ClusterMap().make_delta(0).SerializeAsString();
  follow_random_changes([&](const ClusterMap& source, ClusterMap& replica) {
    EXPECT_EQ(replica.make_delta(0).SerializeAsString(), expected_state);
    replica.apply(source.make_replica_update(replica.get_epoch()));
    expected_state = source.make_delta(0).SerializeAsString();
  });
}

TEST(ClusterMapTest, TableThatWasLoadedByIdIsSplitAtEpochBoundaries) {
  constexpr GroupId kGroupCount = 50'000;
  proto::MapDelta delta;
  for (GroupId id = 1; id <= kGroupCount; ++id) add_group(delta, id, 1 + id % 7);
  ClusterMap source;
  source.apply(delta);
  ClusterMap mirror;
  EXPECT_EQ(copy_changes(source, mirror), 3);
  EXPECT_EQ(mirror.get_groups().get_records().size(), kGroupCount);
}

TEST(ClusterMapTest, MalformedPackedGroupsAreRefused) {
  proto::MapDelta delta;
  add_group(delta, 1, 1);
  ClusterMap source;
  source.apply(delta);
  const std::string packed_groups = source.make_delta(0).packed_groups();
  for (size_t size = 1; size < packed_groups.size(); ++size) {
    EXPECT_EQ(GroupMirror::validate(packed_groups.substr(0, size)).get_code(), ErrorCode::kCorruption);
  }
}

}  // namespace
}  // namespace dcfs
