#include "cluster/files/ownership.h"
#include "simulation/system/support/metadata_fixture.h"

namespace dcfs::metadata {
namespace {

using enum ErrorCode;

class PreconditionTest : public MetadataTest {
 protected:
  // Returns preconditions that held until `second` gave the inode to another user.
  proto::Preconditions change_owner(InodeId inode_id) {
    proto::Preconditions preconditions = get_preconditions(inode_id);
    proto::SetAttributes::Request request;
    request.set_inode_id(inode_id);
    request.set_user_id(preconditions.ownerships(0).user_id() + 1);
    EXPECT_EQ(second.call<proto::SetAttributes>(inode_id, request).get_code(), kOk);
    return preconditions;
  }

  proto::Preconditions get_preconditions(InodeId inode_id) {
    proto::Preconditions preconditions;
    *preconditions.add_ownerships() = make_ownership(second.get_attributes(inode_id)->inode().attributes());
    return preconditions;
  }

  template <typename Method>
  ErrorCode call(InodeId inode_id, Method::Request request, const proto::Preconditions& preconditions) {
    *request.mutable_preconditions() = preconditions;
    return first.call<Method>(inode_id, request).get_code();
  }

  // Expects a refusal after each of `changed_ids` gets another owner, and then success.
  template <typename Method>
  void expect_dependency(InodeId inode_id, const Method::Request& request, const std::vector<InodeId>& changed_ids) {
    proto::Preconditions current;
    for (const InodeId changed_id : changed_ids) {
      EXPECT_EQ(call<Method>(inode_id, request, change_owner(changed_id)), kPreconditionFailed);
      current.MergeFrom(get_preconditions(changed_id));
    }
    EXPECT_EQ(call<Method>(inode_id, request, current), kOk);
  }
};

TEST_F(PreconditionTest, EveryMutationDependsOnTheOwnershipsThatItNames) {
  const InodeId source = create_directory_on(0);
  const InodeId target = create_directory_on(1);
  expect_dependency<proto::CreateInode>(source, make_create(source, "file", S_IFREG), {source});
  const InodeId file = first.look_up(source, "file")->inode_id();
  expect_dependency<proto::Link>(target, make_link(target, "link", file), {target, file});
  expect_dependency<proto::Remove>(target, make_remove(target, "link", false), {target, file});
  expect_dependency<proto::Rename>(source, make_rename(source, "file", target, "file"), {source, target, file});

  proto::SetAttributes::Request change;
  change.set_inode_id(file);
  change.set_permissions(S_ISUID | ACCESSPERMS);
  expect_dependency<proto::SetAttributes>(file, change, {file});
  proto::SetExtendedAttribute::Request attribute;
  attribute.set_inode_id(file);
  attribute.set_name("user.name");
  attribute.set_value("value");
  attribute.set_must_create(true);
  expect_dependency<proto::SetExtendedAttribute>(file, attribute, {file});
}

TEST_F(PreconditionTest, ANameThatRefersToAnotherInodeIsNeitherRemovedNorReplaced) {
  const InodeId directory = create_directory_on(0);
  const InodeId source = first.create(directory, "source", S_IFREG);
  const InodeId target = second.create(directory, "target", S_IFREG);
  const auto rename = make_rename(directory, "source", directory, "target");
  proto::Preconditions preconditions;
  preconditions.set_source_inode_id(target);
  EXPECT_EQ(call<proto::Remove>(directory, make_remove(directory, "source", false), preconditions),
            kPreconditionFailed);
  EXPECT_EQ(call<proto::Rename>(directory, rename, preconditions), kPreconditionFailed);
  preconditions.set_source_inode_id(source);
  preconditions.set_target_inode_id(0);
  EXPECT_EQ(call<proto::Rename>(directory, rename, preconditions), kPreconditionFailed);
  EXPECT_EQ(first.look_up(directory, "target")->inode_id(), target);
  preconditions.set_target_inode_id(target);
  EXPECT_EQ(call<proto::Rename>(directory, rename, preconditions), kOk);
}

}  // namespace
}  // namespace dcfs::metadata
