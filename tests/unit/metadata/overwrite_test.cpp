#include <random>

#include "metadata/state/recount.h"
#include "unit/metadata/test_shard.h"

namespace dcfs::metadata {
namespace {

std::optional<proto::ShardCommand::CorrectCounters> find_correction(const KeyValueReader& state, uint64_t log_index) {
  ShardRecount recount(state, log_index);
  while (recount.count_next_page()) {
  }
  return recount.make_correction();
}

// A file of one-byte extents, and for each of its bytes the expected stripe and offset there.
class FragmentedFileTest : public ShardStateTest, public testing::WithParamInterface<int> {
 protected:
  using ByteMap = std::vector<std::pair<StripeId, uint32_t>>;
  static constexpr uint32_t kFileSize = 12 * kMaxDiscardedExtentCount;

  static void overlay_extent(ByteMap& bytes, const proto::Extent& extent) {
    bytes.resize(std::max<size_t>(bytes.size(), Range::from_proto(extent).end));
    for (uint32_t index = 0; index < extent.length(); ++index) {
      bytes[extent.file_offset() + index] = {extent.stripe().id(), extent.stripe_offset() + index};
    }
  }

  // Repeats `command` as the leader does. Every attempt must leave the file entirely old or entirely new.
  void apply_until_done(const proto::ShardCommand& command, const ByteMap& new_model) {
    while (true) {
      store.write_count = 0;
      const Status status = apply(command).get_status();
      if (status.get_code() != ErrorCode::kStaleVersion) {
        ASSERT_TRUE(status.is_ok()) << status.to_string();
        model = new_model;
      }
      ASSERT_NO_FATAL_FAILURE(check_contents());
      if (status.is_ok()) return;
    }
  }

  // Writes `length` bytes at every multiple of `stride` in `range`.
  void commit_extents(Range range, uint32_t length, uint32_t stride) {
    const StripeId stripe_id = allocate_stripe_ids(1);
    std::vector<proto::Extent> extents;
    ByteMap new_model = model;
    for (uint64_t offset = range.begin; offset < range.end; offset += stride) {
      overlay_extent(new_model, extents.emplace_back(make_extent(offset, length, stripe_id, random() % 90)));
    }
    apply_until_done(make_commit(file_id, extents), new_model);
  }

  void discard_random_range() {
    proto::ShardCommand command = make_request();
    proto::SetAttributes::Request& request = *command.mutable_set_attributes();
    request.set_inode_id(file_id);
    const uint64_t offset = random() % kFileSize;
    ByteMap new_model = model;
    if (random() % 3 == 0) {
      request.set_size(offset);
      new_model.resize(offset);
    } else {
      const Range hole{offset, offset + 1 + random() % (kFileSize / 4)};
      *request.mutable_punch_hole() = hole.to_proto();
      for (uint64_t index = offset; index < std::min<uint64_t>(hole.end, model.size()); ++index) new_model[index] = {};
    }
    apply_until_done(command, new_model);
  }

  void continue_discard() {
    proto::ShardCommand command;
    command.set_continue_discard_inode_id(file_id);
    apply_until_done(command, model);
  }

  void check_contents() {
    ByteMap actual(read_inode(store, file_id)->attributes().size());
    uint64_t previous_end = 0;
    for (const proto::Extent& extent : list_extents(file_id)) {
      ASSERT_GE(extent.file_offset(), std::exchange(previous_end, Range::from_proto(extent).end));
      overlay_extent(actual, extent);
    }
    ASSERT_EQ(actual, model);
  }

  void check_live_bytes() {
    std::map<StripeId, uint64_t> expected;
    for (const auto& [stripe_id, offset] : model) {
      if (stripe_id != 0) ++expected[stripe_id];
    }
    std::map<StripeId, uint64_t> actual;
    scan_prefix(store, make_key(Table::kStripes), [&](std::string_view key, std::string_view value) {
      actual[get_key_id(key, 0)] = parse_record<proto::StripeRecord>(value).live_bytes();
    });
    EXPECT_EQ(actual, expected);
    EXPECT_EQ(read_shard_record(store).discard_count(), 0);
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
  InodeId file_id = create_file("file");
  ByteMap model;
};

INSTANTIATE_TEST_SUITE_P(Seeds, FragmentedFileTest, testing::Range(0, 8));

TEST_P(FragmentedFileTest, AnOverwriteIsVisibleAtOnceAndErasesInBoundedSteps) {
  constexpr size_t kMaxWriteCount = 4 * kMaxDiscardedExtentCount;
  commit_extents({0, kFileSize}, 1, 1);
  const uint32_t length = 4000 >> (GetParam() % 6);
  commit_extents({0, kFileSize}, length, length + GetParam() % 2);
  EXPECT_LE(store.write_count, kMaxWriteCount);
  while (count_records(Table::kDiscards) > 0) {
    ASSERT_NO_FATAL_FAILURE(continue_discard());
    ASSERT_LE(store.write_count, kMaxWriteCount);
  }
  check_live_bytes();
  EXPECT_EQ(count_records(Table::kExtents), list_extents(file_id).size());
}

TEST_P(FragmentedFileTest, ChangesDuringUnfinishedOverwritesMatchAByteMap) {
  int pending_step_count = 0;
  for (int step = 0; step < 120 && !HasFatalFailure(); ++step) {
    const uint64_t offset = random() % kFileSize;
    const uint32_t length = 1 + random() % (4000 >> random() % 10);
    const uint64_t choice = random() % 8;
    if (step % 8 == 0) {
      commit_extents({0, kFileSize}, 1, 1 + step % 3);
    } else if (choice < 5) {
      commit_extents({offset / 2, offset + 1 + random() % (kFileSize / 2)}, length, length + random() % 3);
    } else if (choice < 7) {
      discard_random_range();
    } else {
      continue_discard();
    }
    if (step % 4 == 1) ASSERT_FALSE(find_correction(store, log_index));
    pending_step_count += !read_inode(store, file_id)->pending_extents().empty();
  }
  EXPECT_GT(pending_step_count, 0);
  while (count_records(Table::kDiscards) > 0) ASSERT_NO_FATAL_FAILURE(continue_discard());
  check_live_bytes();
}

TEST_P(FragmentedFileTest, APurgeReleasesAnUnfinishedOverwrite) {
  commit_extents({0, kFileSize}, 1, 1);
  commit_extents({0, kFileSize}, 4000 >> GetParam(), 4000 >> GetParam());
  unlink_and_purge("file", file_id);
  proto::ShardCommand command;
  command.set_continue_discard_inode_id(file_id);
  while (count_records(Table::kDiscards) > 0) ASSERT_TRUE(apply(command).is_ok());
  model.clear();
  check_live_bytes();
  EXPECT_EQ(count_records(Table::kExtents), 0);
  EXPECT_EQ(count_records(Table::kInodes), 1);
  EXPECT_EQ(read_shard_record(store).file_bytes(), 0);
}

TEST_P(FragmentedFileTest, AVersion1OverwriteStillErasesEverythingAtOnce) {
  format_version = 1;
  commit_extents({0, kFileSize}, 1, 1);
  commit_extents({0, kFileSize}, 4000, 4000);
  check_live_bytes();
}

TEST_F(ShardStateTest, ASessionWithManyLeasesIsClosedInBoundedSteps) {
  for (int index = 0; index < 3000; ++index) {
    const InodeId file_id = create_file(std::to_string(index));
    proto::ShardCommand lock = make_request();
    lock.mutable_set_lock()->set_inode_id(file_id);
    lock.mutable_set_lock()->mutable_lock()->set_is_flock(true);
    lock.mutable_set_lock()->mutable_lock()->set_type(proto::FileLock::EXCLUSIVE);
    ASSERT_TRUE(apply(lock).is_ok());
  }
  proto::ShardCommand close;
  close.set_close_session_id(kSession);
  while (count_records(Table::kSessions) == 2) {
    store.write_count = 0;
    ASSERT_TRUE(apply(close).is_ok());
    ASSERT_LT(store.write_count, 2100);
    EXPECT_EQ(apply(make_create("late")).get_code(), ErrorCode::kSessionClosed);
  }
  for (const Table table : {Table::kLocks, Table::kSessionLocks, Table::kWriteLeases})
    EXPECT_EQ(count_records(table), 0);
}

class DamagedFileTest : public ShardStateTest {
 protected:
  proto::ShardCommand make_correction() {
    proto::ShardCommand command;
    if (const auto correction = find_correction(store, log_index)) *command.mutable_correct_counters() = *correction;
    return command;
  }

  // Replaces a pending extent that covers `extent_count` others, as a leader of 0.2.1 did, and deletes the file.
  void damage_and_delete_file(uint32_t extent_count, bool has_backup = false) {
    const InodeId file_id = create_file("file");
    const StripeId first_id = allocate_stripe_ids(2);
    std::vector<proto::Extent> extents;
    extents.reserve(extent_count);
    for (uint32_t offset = 0; offset < extent_count; ++offset) extents.push_back(make_extent(offset, 1, first_id));
    ASSERT_TRUE(apply(make_commit(file_id, extents)).is_ok());
    ASSERT_TRUE(apply(make_commit(file_id, {make_extent(0, extent_count, first_id + 1)})).is_ok());
    ASSERT_EQ(read_inode(store, file_id)->pending_extents_size(), 1);
    proto::ShardCommand command;
    command.set_protect_backup_log_index(log_index);
    if (has_backup) ASSERT_TRUE(apply(command).is_ok());
    command.mutable_replace_extents()->set_inode_id(file_id);
    command.mutable_replace_extents()->add_source_stripe_ids(first_id + 1);
    proto::ShardCommand allocation;
    allocation.set_allocate_stripe_id_count(1);
    const StripeId copy_id = apply(allocation)->stripe_ids().first_id();
    *command.mutable_replace_extents()->add_copies() = make_extent(0, extent_count, copy_id);
    ASSERT_TRUE(apply(command).is_ok());
    unlink_and_purge("file", file_id);
    command.set_continue_discard_inode_id(file_id);
    while (count_records(Table::kDiscards) > 0) ASSERT_TRUE(apply(command).is_ok());
  }
};

// The deletion subtracts both the pending extent and its stored copy.
TEST_F(DamagedFileTest, ARecountAfterItsDeletionLeavesNoFileBytes) {
  damage_and_delete_file(2 * kMaxDiscardedExtentCount);
  ASSERT_NE(read_shard_record(store).file_bytes(), 0);
  ASSERT_TRUE(apply(make_correction()).is_ok());
  EXPECT_EQ(read_shard_record(store).file_bytes(), 0);
}

// The copy was pending in a record that was not stored, so no extent refers to its stripe.
TEST_F(DamagedFileTest, ARecountAfterItsDeletionLeavesNoStripe) {
  damage_and_delete_file(3 * kMaxDiscardedExtentCount);
  ASSERT_NE(count_records(Table::kStripes), 0);
  ASSERT_TRUE(apply(make_correction()).is_ok());
  EXPECT_EQ(count_records(Table::kStripes), 0);
  EXPECT_EQ(read_shard_record(store).stripe_count(), 0);
  EXPECT_EQ(read_shard_record(store).file_bytes(), 0);
}

TEST_F(DamagedFileTest, ACorrectionAppliesOnceAndKeepsOtherFiles) {
  const auto write_file = [&](const std::string& name) {
    ASSERT_TRUE(apply(make_commit(create_file(name), {make_extent(0, 100, allocate_stripe_ids(1))})).is_ok());
  };
  for (int index = 0; index < 600; ++index) write_file(std::to_string(index));
  EXPECT_FALSE(make_correction().has_correct_counters());
  damage_and_delete_file(3 * kMaxDiscardedExtentCount);
  const proto::ShardCommand correction = make_correction();
  write_file("after the snapshot");
  EXPECT_TRUE(apply(correction).is_ok());
  EXPECT_EQ(apply(correction).get_code(), ErrorCode::kStaleVersion);
  EXPECT_EQ(read_shard_record(store).file_bytes(), 601 * 100);
  EXPECT_EQ(count_records(Table::kStripes), 601);
  EXPECT_FALSE(make_correction().has_correct_counters());
}

TEST_F(DamagedFileTest, ItsDeletionDoesNotReleaseAPinnedStripeAgain) {
  damage_and_delete_file(2 * kMaxDiscardedExtentCount, /*has_backup=*/true);
  EXPECT_EQ(read_shard_record(store).stripe_count(), 0);
  EXPECT_EQ(count_records(Table::kBackupPins), count_records(Table::kStripes));
}

TEST_F(DamagedFileTest, ARecountRestoresTheStripeCountsThatASecondReleaseHasLowered) {
  format_version = kBaseFeatureLevel.number;
  ASSERT_TRUE(apply(make_commit(create_file("other"), {make_extent(0, 100, allocate_stripe_ids(1))})).is_ok());
  damage_and_delete_file(2 * kMaxDiscardedExtentCount, /*has_backup=*/true);
  ASSERT_EQ(read_shard_record(store).stripe_count(), 0);
  ASSERT_EQ(read_shard_record(store).stripe_shapes_size(), 0);
  format_version = kSchemaVersion;
  ASSERT_TRUE(apply(make_correction()).is_ok());
  const proto::ShardRecord shard = read_shard_record(store);
  EXPECT_EQ(shard.stripe_count(), 1);
  ASSERT_EQ(shard.stripe_shapes_size(), 1);
  EXPECT_EQ(shard.stripe_shapes(0).stripe_count(), 1);
}

}  // namespace
}  // namespace dcfs::metadata
