#include <array>
#include <random>

#include "metadata/state/locks.h"
#include "metadata/state/stripes.h"
#include "unit/metadata/test_shard.h"

namespace dcfs::metadata {
namespace {

using proto::FileLock;

TEST_F(ShardStateTest, ARetryGetsTheFirstOutcomeUntilItIsAcknowledged) {
  const proto::ShardCommand create = make_create("file");
  const std::string first_outcome = apply(create)->SerializeAsString();
  EXPECT_EQ(apply(create)->SerializeAsString(), first_outcome);
  EXPECT_EQ(read_shard_record(store).inode_count(), 2);

  unlink_and_purge("file", read_entry(store, kRootInode, "file").inode_id());
  EXPECT_EQ(apply(create).get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(count_records(Table::kOutcomes), 1);
  EXPECT_EQ(count_records(Table::kEntries), 0);
}

TEST_F(ShardStateTest, ClosingASessionFencesItAndReleasesWhatItHeld) {
  const InodeId file_id = create_file("file");
  const StripeId stripe_id = allocate_stripe_ids(1);
  proto::ShardCommand lock = make_request();
  lock.mutable_set_lock()->set_inode_id(file_id);
  lock.mutable_set_lock()->mutable_lock()->set_type(FileLock::EXCLUSIVE);
  lock.mutable_set_lock()->mutable_lock()->set_is_flock(true);
  ASSERT_TRUE(apply(lock).is_ok());

  proto::ShardCommand close;
  close.set_close_session_id(kSession);
  ASSERT_TRUE(apply(close).is_ok());
  EXPECT_EQ(apply(make_commit(file_id, {make_extent(0, 1, stripe_id)})).get_code(), ErrorCode::kSessionClosed);
  EXPECT_FALSE(find_open_range(store, stripe_id));
  for (const Table table : {Table::kLocks, Table::kSessionLocks, Table::kWriteLeases, Table::kOutcomes}) {
    EXPECT_EQ(count_records(table), 0) << static_cast<char>(table);
  }
}

TEST_F(ShardStateTest, ARepeatedFinishDoesNotCommitADelayedCopyOfItsPrepare) {
  const InodeId file_id = create_file("file");
  proto::ShardCommand prepare;
  proto::NamespaceStep& step = *prepare.mutable_prepare_transaction()->mutable_change()->add_steps();
  step.set_inode_id(file_id);
  step.mutable_change_links()->set_link_delta(1);
  ASSERT_TRUE(apply(prepare).is_ok());
  EXPECT_EQ(read_inode(store, file_id)->attributes().link_count(), 1);

  proto::ShardCommand finish;
  finish.mutable_finish_transaction()->set_prepare_index(log_index);
  finish.mutable_finish_transaction()->set_is_committed(true);
  for (const auto& command : {finish, prepare, finish}) ASSERT_TRUE(apply(command).is_ok());
  EXPECT_EQ(read_inode(store, file_id)->attributes().link_count(), 2);
}

TEST_F(ShardStateTest, ExtendedAttributesFollowTheirFlagsAndLimits) {
  const InodeId file_id = create_file("file");
  const auto set = [&](const std::string& name, const std::optional<std::string>& value, bool must_create = false,
                       bool must_replace = false) {
    proto::ShardCommand command = make_request();
    auto& request = *command.mutable_set_extended_attribute();
    request.set_inode_id(file_id);
    request.set_name(name);
    if (value) request.set_value(*value);
    request.set_must_create(must_create);
    request.set_must_replace(must_replace);
    return apply(command).get_code();
  };
  EXPECT_EQ(set("user.a", std::nullopt), ErrorCode::kNoAttribute);
  EXPECT_EQ(set("user.a", "", false, true), ErrorCode::kNoAttribute);
  EXPECT_EQ(set("user.a", "", true), ErrorCode::kOk);
  EXPECT_EQ(set("user.a", "", true), ErrorCode::kAlreadyExists);
  EXPECT_EQ(set("user.a", std::string(64 * kKiB, 'v'), false, true), ErrorCode::kOk);
  EXPECT_EQ(set("user.a", std::string(64 * kKiB + 1, 'v')), ErrorCode::kValueTooLarge);
  EXPECT_EQ(set(std::string(256, 'n'), ""), ErrorCode::kNameTooLong);
  EXPECT_EQ(set(std::string(255, 'n'), ""), ErrorCode::kOk);
  EXPECT_EQ(set("user.a", std::nullopt), ErrorCode::kOk);
  EXPECT_EQ(read_inode(store, file_id)->attributes().extended_attribute_count(), 1);
  unlink_and_purge("file", file_id);
  EXPECT_EQ(count_records(Table::kExtendedAttributes), 0);
}

// The parameter is the number of bytes. The larger one needs overflow records.
class RangeLockTest : public ShardStateTest, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(ByteCounts, RangeLockTest, testing::Values(24, 8000));

TEST_P(RangeLockTest, RandomRangeLocksMatchAModelOfEachByte) {
  constexpr size_t kOwnerCount = 4;
  constexpr uint64_t kMaxLength = 40;
  const uint64_t byte_count = GetParam();
  const InodeId file_id = create_file("file");
  std::vector model(kOwnerCount, std::vector(byte_count, FileLock::UNLOCKED));
  std::mt19937_64 random(1);
  for (int step = 0; step < 5000; ++step) {
    const size_t owner = random() % kOwnerCount;
    const auto type = static_cast<FileLock::Type>(random() % 3);
    const uint64_t begin = random() % byte_count;
    const uint64_t end = begin + 1 + random() % std::min(byte_count - begin, kMaxLength);
    bool expects_conflict = false;
    for (size_t other = 0; other < kOwnerCount; ++other) {
      for (uint64_t byte = begin; byte < end && other != owner; ++byte) {
        expects_conflict |= type + model[other][byte] > FileLock::EXCLUSIVE;
      }
    }
    proto::ShardCommand command = make_request(owner % 2 == 0 ? kSession : kOtherSession);
    command.mutable_set_lock()->set_inode_id(file_id);
    FileLock& lock = *command.mutable_set_lock()->mutable_lock();
    lock.set_type(type);
    lock.set_owner(owner / 2);
    *lock.mutable_range() = Range{begin, end}.to_proto();
    ASSERT_EQ(apply(command)->has_conflict(), expects_conflict) << "step " << step;
    if (!expects_conflict) std::fill(model[owner].begin() + begin, model[owner].begin() + end, type);
  }
  EXPECT_EQ(count_records(Table::kOverflowLocks) > 0, byte_count > kMaxLength);
  for (const SessionId session_id : {kSession, kOtherSession}) {
    proto::ShardCommand command;
    command.set_close_session_id(session_id);
    ASSERT_TRUE(apply(command).is_ok());
  }
  for (const Table table : {Table::kLocks, Table::kOverflowLocks, Table::kSessionLocks})
    EXPECT_EQ(count_records(table), 0);
}

TEST_F(ShardStateTest, ANewerSchemaIsRefused) {
  EXPECT_TRUE(check_schema_version(store).is_ok());
  proto::ShardRecord record;
  record.set_schema_version(kSchemaVersion + 1);
  store.put(make_key(Table::kShard), record.SerializeAsString());
  EXPECT_EQ(check_schema_version(store).get_code(), ErrorCode::kUnsupported);
}

}  // namespace
}  // namespace dcfs::metadata
