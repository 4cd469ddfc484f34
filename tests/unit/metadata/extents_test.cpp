#include <random>
#include <set>

#include "unit/metadata/test_shard.h"

namespace dcfs::metadata {
namespace {

// For each byte of a file: its stripe and its offset there, or (0, 0) in a hole.
using ByteMap = std::vector<std::pair<StripeId, uint32_t>>;

void overlay_extent(ByteMap& bytes, const proto::Extent& extent) {
  bytes.resize(std::max<size_t>(bytes.size(), Range::from_proto(extent).end));
  for (uint32_t index = 0; index < extent.length(); ++index) {
    bytes[extent.file_offset() + index] = {extent.stripe().id(), extent.stripe_offset() + index};
  }
}

class ExtentModelTest : public ShardStateTest, public testing::WithParamInterface<int> {
 protected:
  void change_file_randomly() {
    const uint64_t choice = random() % 8;
    if (choice < 6) return commit_random_extents();
    proto::ShardCommand command = make_request();
    proto::SetAttributes::Request& request = *command.mutable_set_attributes();
    request.set_inode_id(file_id);
    const uint64_t offset = random() % max_offset;
    if (choice == 6) {
      request.set_size(offset);
      model.resize(offset);
    } else {
      const Range hole{offset, offset + 1 + random() % (max_offset / 4)};
      *request.mutable_punch_hole() = hole.to_proto();
      for (uint64_t index = hole.begin; index < std::min<uint64_t>(hole.end, model.size()); ++index) model[index] = {};
    }
    ASSERT_TRUE(apply(command).is_ok());
  }

  void commit_random_extents() {
    const StripeId first_id = allocate_stripe_ids(2);
    std::vector<proto::Extent> extents;
    for (uint64_t count = 1 + random() % 4; count > 0; --count) {
      extents.push_back(
          make_extent(random() % max_offset, 1 + random() % 300, first_id + random() % 2, random() % 3000));
      overlay_extent(model, extents.back());
      committed_ids.insert(extents.back().stripe().id());
    }
    ASSERT_TRUE(apply(make_commit(file_id, extents)).is_ok());
  }

  void commit_single_byte_extents() {
    const StripeId stripe_id = allocate_stripe_ids(1);
    committed_ids.insert(stripe_id);
    std::vector<proto::Extent> extents;
    for (uint64_t offset = 0; offset < max_offset; ++offset) {
      overlay_extent(model, extents.emplace_back(make_extent(offset, 1, stripe_id, random() % 3000)));
    }
    ASSERT_TRUE(apply(make_commit(file_id, extents)).is_ok());
  }

  // Every committed stripe is either referenced, with the right live bytes, or queued for deletion exactly once.
  void check_stripes() {
    std::map<StripeId, uint64_t> expected_live_bytes;
    for (const auto& [stripe_id, offset] : model) {
      if (stripe_id != 0) ++expected_live_bytes[stripe_id];
    }
    std::map<StripeId, uint64_t> live_bytes;
    std::multiset<StripeId> known_ids;
    uint64_t total_bytes = 0;
    scan_prefix(store, make_key(Table::kStripes), [&](std::string_view key, std::string_view value) {
      total_bytes += live_bytes[get_key_id(key, 0)] = parse_record<proto::StripeRecord>(value).live_bytes();
      known_ids.insert(get_key_id(key, 0));
    });
    scan_prefix(store, make_key(Table::kDeletions),
                [&](auto, std::string_view value) { known_ids.insert(parse_record<proto::Stripe>(value).id()); });
    ASSERT_EQ(live_bytes, expected_live_bytes);
    ASSERT_TRUE(std::ranges::equal(known_ids, committed_ids));
    ASSERT_EQ(read_shard_record(store).stripe_count(), live_bytes.size());
    ASSERT_EQ(read_shard_record(store).file_bytes(), total_bytes);
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
  InodeId file_id = create_file("file");
  uint64_t max_offset = 2000;
  ByteMap model;
  std::set<StripeId> committed_ids;
};

TEST_P(ExtentModelTest, RandomWritesTruncationsAndHolesMatchAByteMap) {
  for (int step = 0; step < 300; ++step) {
    const uint64_t old_version = read_inode(store, file_id)->attributes().version();
    ASSERT_NO_FATAL_FAILURE(change_file_randomly());
    const proto::Attributes attributes = read_inode(store, file_id)->attributes();
    ASSERT_EQ(attributes.version(), old_version + 1);
    ByteMap actual(attributes.size());
    for (const proto::Extent& extent : list_extents(file_id)) overlay_extent(actual, extent);
    ASSERT_EQ(actual, model) << "step " << step;
    ASSERT_NO_FATAL_FAILURE(check_stripes());
  }
  unlink_and_purge("file", file_id);
  model.clear();
  check_stripes();
  EXPECT_EQ(count_records(Table::kExtents), 0);
}

TEST_P(ExtentModelTest, ChangesDuringUnfinishedDiscardsMatchAByteMap) {
  max_offset = 6 * kMaxDiscardedExtentCount;
  int remapped_step_count = 0;
  for (int step = 0; step < 100; ++step) {
    if (step % 10 == 0) commit_single_byte_extents();
    ASSERT_NO_FATAL_FAILURE(change_file_randomly());
    const proto::InodeRecord inode = *read_inode(store, file_id);
    remapped_step_count += !inode.remapped_ranges().empty();
    ByteMap actual(inode.attributes().size());
    for (const proto::Extent& extent : list_extents(file_id)) overlay_extent(actual, extent);
    ASSERT_EQ(actual, model) << "step " << step;
  }
  EXPECT_GT(remapped_step_count, 0);
  unlink_and_purge("file", file_id);
  proto::ShardCommand step;
  step.set_continue_discard_inode_id(file_id);
  while (count_records(Table::kDiscards) > 0) ASSERT_TRUE(apply(step).is_ok());
  model.clear();
  check_stripes();
  EXPECT_EQ(count_records(Table::kExtents), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExtentModelTest, testing::Range(0, 10));

class LargeFileTest : public ShardStateTest {
 protected:
  static constexpr uint32_t kExtentCount = 5 * kMaxDiscardedExtentCount;
  static constexpr size_t kMaxWritesPerCommand = 3 * kMaxDiscardedExtentCount + 20;

  LargeFileTest() {
    const StripeId first_id = allocate_stripe_ids(kExtentCount);
    std::vector<proto::Extent> extents;
    extents.reserve(kExtentCount);
    for (uint32_t index = 0; index < kExtentCount; ++index)
      extents.push_back(make_extent(index * 10, 10, first_id + index));
    EXPECT_TRUE(apply(make_commit(file_id, extents)).is_ok());
    store.write_count = 0;
  }

  InodeId file_id = create_file("file");
};

TEST_F(LargeFileTest, AVersion1WriteIntoAHoleStillWaitsForItsErasure) {
  format_version = 1;
  proto::ShardCommand punch = make_request();
  punch.mutable_set_attributes()->set_inode_id(file_id);
  *punch.mutable_set_attributes()->mutable_punch_hole() = Range{5, kExtentCount * 10 - 5}.to_proto();
  ASSERT_TRUE(apply(punch).is_ok());
  EXPECT_LE(store.write_count, kMaxWritesPerCommand);
  EXPECT_EQ(list_extents(file_id).size(), 2);

  const proto::ShardCommand commit = make_commit(file_id, {make_extent(40000, 100, allocate_stripe_ids(1))});
  int retry_count = 0;
  while (apply(commit).get_code() == ErrorCode::kStaleVersion) ASSERT_LT(++retry_count, 10);
  EXPECT_EQ(list_extents(file_id).size(), 3);
  EXPECT_EQ(read_inode(store, file_id)->attributes().allocated_bytes(), 110);
  EXPECT_EQ(count_records(Table::kDiscards), 0);
}

TEST_F(LargeFileTest, ChangesAfterAVersion1TruncationDoNotWaitForItsErasure) {
  const auto truncate = [&](uint64_t size) {
    proto::ShardCommand command = make_request();
    command.mutable_set_attributes()->set_inode_id(file_id);
    command.mutable_set_attributes()->set_size(size);
    return apply(command);
  };
  format_version = 1;
  ASSERT_TRUE(truncate(5).is_ok());
  format_version = kSchemaVersion;
  ASSERT_TRUE(apply(make_commit(file_id, {make_extent(40000, 100, allocate_stripe_ids(1))})).is_ok());
  ASSERT_TRUE(truncate(40050).is_ok());
  EXPECT_EQ(count_records(Table::kDiscards), 1);

  proto::ShardCommand step;
  step.set_continue_discard_inode_id(file_id);
  while (count_records(Table::kDiscards) > 0) {
    EXPECT_EQ(list_extents(file_id).size(), 2);
    ASSERT_TRUE(apply(step).is_ok());
  }
  EXPECT_EQ(read_inode(store, file_id)->attributes().allocated_bytes(), 55);
  EXPECT_EQ(read_shard_record(store).stripe_count(), 2);
  ASSERT_TRUE(truncate(0).is_ok());
  EXPECT_EQ(read_inode(store, file_id)->remapped_ranges_size(), 0);
}

TEST_F(LargeFileTest, APurgeProceedsInBoundedSteps) {
  unlink_and_purge("file", file_id);
  EXPECT_EQ(read_inode(store, file_id).get_code(), ErrorCode::kStaleInode);
  proto::ShardCommand step;
  step.set_continue_discard_inode_id(file_id);
  while (count_records(Table::kDiscards) > 0) {
    ASSERT_LE(std::exchange(store.write_count, 0), kMaxWritesPerCommand);
    ASSERT_TRUE(apply(step).is_ok());
  }
  EXPECT_EQ(count_records(Table::kInodes), 1);
  EXPECT_EQ(count_records(Table::kDeletions), kExtentCount);
}

TEST_F(ShardStateTest, AnInvalidCommitHasNoEffect) {
  const InodeId file_id = create_file("file");
  const StripeId closed_id = allocate_stripe_ids(1);
  const StripeId open_id = allocate_stripe_ids(3);
  const StripeId foreign_id = allocate_stripe_ids(1, kOtherSession);
  proto::ShardCommand close;
  close.mutable_close_stripe_ranges()->add_ids(closed_id);
  ASSERT_TRUE(apply(close).is_ok());
  ASSERT_TRUE(apply(make_commit(file_id, {make_extent(0, 10, open_id)})).is_ok());

  const std::pair<proto::Extent, ErrorCode> cases[] = {
      {make_extent(0, 10, closed_id), ErrorCode::kRangeClosed},
      {make_extent(0, 10, foreign_id), ErrorCode::kRangeClosed},
      {make_extent(0, 10, open_id), ErrorCode::kInvalidArgument},
      {make_extent(0, 0, open_id + 2), ErrorCode::kInvalidArgument},
      {make_extent(0, 10, open_id + 2, kBlockSize - 9), ErrorCode::kInvalidArgument},
      {make_extent(kMaxFileSize - 9, 10, open_id + 2), ErrorCode::kFileTooLarge},
  };
  for (const auto& [extent, expected_code] : cases) {
    EXPECT_EQ(apply(make_commit(file_id, {make_extent(0, 20, open_id + 1), extent})).get_code(), expected_code);
    EXPECT_EQ(read_inode(store, file_id)->attributes().size(), 10);
    EXPECT_EQ(count_records(Table::kStripes), 1);
  }
}

TEST_F(ShardStateTest, ACommitNeedsAWriteLeaseThatOnlyALaterReleaseEnds) {
  const InodeId file_id = create_file("file");
  const StripeId stripe_id = allocate_stripe_ids(3);
  proto::ShardCommand release = make_request();
  proto::Recall& recall = *release.mutable_release_write_leases()->add_releases();
  recall.set_inode_id(file_id);
  *recall.mutable_write_range() = Range{kBlockSize, kUnboundedEnd}.to_proto();
  release.mutable_header()->clear_request_id();
  recall.mutable_order()->set_term(1);
  ASSERT_TRUE(apply(release).is_ok());
  EXPECT_TRUE(apply(make_commit(file_id, {make_extent(kBlockSize, 10, stripe_id)})).is_ok());

  recall.mutable_order()->set_sequence(1);
  ASSERT_TRUE(apply(release).is_ok());
  EXPECT_FALSE(apply(make_commit(file_id, {make_extent(kBlockSize - 9, 10, stripe_id + 1)})).is_ok());
  EXPECT_TRUE(apply(make_commit(file_id, {make_extent(kBlockSize - 10, 10, stripe_id + 2)})).is_ok());
}

}  // namespace
}  // namespace dcfs::metadata
