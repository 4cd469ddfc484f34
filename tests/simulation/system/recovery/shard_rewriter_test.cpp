// What a recovery does to each field of a shard's own record. A new field needs a decision here.
#include "admin/recovery/import/shard_rewriter.h"

#include <google/protobuf/util/message_differencer.h>
#include <gtest/gtest.h>

#include "cluster/recovery/generation.h"

namespace dcfs::recovery {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using metadata::Table;

enum class Decision : uint8_t { kKept, kReset, kResetInBackup };

const std::map<std::string, Decision> kShardRecordDecisions = {
    {"schema_version", Decision::kKept},
    {"last_inode_counter", Decision::kReset},
    {"last_stripe_counter", Decision::kReset},
    {"awaits_repair", Decision::kReset},
    // They count or index records that are kept.
    {"deletion_head", Decision::kKept},
    {"deletion_tail", Decision::kKept},
    {"inode_count", Decision::kKept},
    {"file_bytes", Decision::kKept},
    {"stripe_count", Decision::kKept},
    {"orphan_count", Decision::kKept},
    {"discard_count", Decision::kKept},
    {"stripe_shapes", Decision::kKept},
    // The new log starts above these indexes.
    {"unprotected_compaction_index", Decision::kKept},
    {"correction_log_index", Decision::kKept},
    {"released_log_index", Decision::kKept},
    {"last_protected_stripe_id", Decision::kResetInBackup},
    {"pinned_raw_bytes", Decision::kResetInBackup},
    // The trash entries refer to it. The repair then restarts their retention.
    {"retention_clock", Decision::kKept},
};

// Gives every integer and message a value other than its default.
void fill_fields(Message& message) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
      fill_fields(field->is_repeated() ? *reflection.AddMessage(&message, field)
                                       : *reflection.MutableMessage(&message, field));
    } else if (field->is_repeated()) {
      continue;
    } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_UINT32) {
      reflection.SetUInt32(&message, field, 2);
    } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_UINT64) {
      reflection.SetUInt64(&message, field, 2);
    }
  }
}

Result<proto::StatePage> rewrite_record(const std::string& key, const std::string& value, bool is_backup) {
  proto::StatePage page;
  page.add_pairs()->set_key(key);
  page.mutable_pairs(0)->set_value(value);
  return ShardRewriter(1, kTermsPerGeneration, 0, is_backup ? std::optional<Duration>(1s) : std::nullopt)
      .rewrite_page(page);
}

TEST(ShardRewriterTest, EveryFieldOfTheShardRecordIsKeptOrResetAsDecided) {
  proto::ShardRecord source;
  fill_fields(source);
  for (const bool is_backup : {false, true}) {
    const auto page = rewrite_record(metadata::make_key(Table::kShard), source.SerializeAsString(), is_backup);
    const auto result = metadata::parse_record<proto::ShardRecord>(page->pairs(0).value());
    for (int index = 0; index < proto::ShardRecord::descriptor()->field_count(); ++index) {
      const FieldDescriptor* field = proto::ShardRecord::descriptor()->field(index);
      ASSERT_TRUE(kShardRecordDecisions.contains(field->name())) << field->name() << " has no decision";
      const Decision decision = kShardRecordDecisions.at(field->name());
      EXPECT_EQ(google::protobuf::util::MessageDifferencer().CompareWithFields(source, result, {field}, {field}),
                decision == Decision::kKept || (decision == Decision::kResetInBackup && !is_backup))
          << field->name() << (is_backup ? " in a backup" : " in a replica");
    }
  }
}

TEST(ShardRewriterTest, ATableWithoutADecisionIsRefused) {
  EXPECT_EQ(rewrite_record("?", "", /*is_backup=*/true).get_code(), ErrorCode::kUnsupported);
}

}  // namespace
}  // namespace dcfs::recovery
