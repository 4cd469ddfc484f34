#include "metadata/limits.h"

#include "unit/metadata/test_shard.h"

namespace dcfs::metadata {
namespace {

TEST_F(ShardStateTest, LinkBeyondTheLimitGivesEmlink) {
  const InodeId inode_id = create_file("file");
  const auto add_link = [&] {
    proto::ShardCommand command = make_request();
    proto::NamespaceStep& step = *command.mutable_change_namespace()->mutable_change()->add_steps();
    step.set_inode_id(inode_id);
    step.mutable_change_links()->set_link_delta(1);
    return apply(command).get_status();
  };
  for (uint32_t link_count = 1; link_count < kMaxLinkCount; ++link_count) ASSERT_TRUE(add_link().is_ok());
  EXPECT_EQ(add_link().to_errno(), EMLINK);
}

}  // namespace
}  // namespace dcfs::metadata
