#include "cluster/command_fields.h"

#include <gtest/gtest.h>

#include "proto/manager_state.pb.h"
#include "proto/metadata_state.pb.h"

namespace dcfs {
namespace {

void add_unknown_field(google::protobuf::Message& message) {
  message.GetReflection()->MutableUnknownFields(&message)->AddVarint(999, 1);
}

TEST(CommandFieldsTest, ACommandAboveTheHighestLevelIsUnsupported) {
  proto::ShardCommand command;
  EXPECT_TRUE(prepare_logged_command(command, kMaxFeatureLevel).is_ok());
  EXPECT_EQ(prepare_logged_command(command, {kMaxFeatureLevel.number + 1}).get_code(), ErrorCode::kUnsupported);
}

TEST(CommandFieldsTest, AnUnknownOperationIsUnsupported) {
  proto::ShardCommand command;
  add_unknown_field(command);
  EXPECT_EQ(prepare_logged_command(command, kMaxFeatureLevel).get_code(), ErrorCode::kUnsupported);
}

TEST(CommandFieldsTest, AFieldAboveTheLevelIsNeitherProposedNorApplied) {
  proto::ShardCommand command;
  command.set_time_ns(1);
  command.mutable_correct_counters();
  EXPECT_TRUE(check_field_levels(command, kMaxFeatureLevel).is_ok());
  EXPECT_EQ(check_field_levels(command, kBaseFeatureLevel).get_code(), ErrorCode::kUnavailable);
  EXPECT_TRUE(prepare_logged_command(command, kBaseFeatureLevel).is_ok());
  EXPECT_EQ(command.ShortDebugString(), "time_ns: 1");
}

TEST(CommandFieldsTest, ANestedUnknownFieldIsIgnoredOnlyAtTheBaseLevel) {
  proto::StateChange change;
  change.mutable_map()->add_servers();
  add_unknown_field(*change.mutable_map()->add_servers());
  EXPECT_TRUE(prepare_logged_command(change, kBaseFeatureLevel).is_ok());
  EXPECT_EQ(prepare_logged_command(change, kMaxFeatureLevel).get_message(),
            "this program does not know field 999 of dcfs.proto.ServerRecord");
}

}  // namespace
}  // namespace dcfs
