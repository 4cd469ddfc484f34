#include "cluster/files/ownership.h"

namespace dcfs {

proto::Ownership make_ownership(const proto::Attributes& attributes) {
  proto::Ownership ownership;
  ownership.set_inode_id(attributes.inode_id());
  ownership.set_mode(attributes.mode());
  ownership.set_user_id(attributes.user_id());
  ownership.set_group_id(attributes.group_id());
  return ownership;
}

Status check_ownership(const proto::Ownership& expected, const proto::Attributes& attributes) {
  if (expected.mode() == attributes.mode() && expected.user_id() == attributes.user_id() &&
      expected.group_id() == attributes.group_id()) {
    return {};
  }
  return make_error(ErrorCode::kPreconditionFailed, "the mode or owner of inode {} has changed", attributes.inode_id());
}

}  // namespace dcfs
