#include "metadata/state/attributes.h"

#include "cluster/files/attribute_changes.h"
#include "cluster/files/ownership.h"
#include "common/file_mode.h"
#include "metadata/state/extents.h"

namespace dcfs::metadata {
namespace {

Status change_contents(Update& update, proto::InodeRecord& inode, const proto::SetAttributes::Request& request) {
  proto::Attributes& attributes = *inode.mutable_attributes();
  const uint64_t old_size = attributes.size();
  const uint64_t new_size = std::max(request.has_size() ? request.size() : old_size, request.minimum_size());
  if (new_size > kMaxFileSize) {
    return make_error(ErrorCode::kFileTooLarge, "size {} exceeds the maximum of {}", new_size, kMaxFileSize);
  }
  if (request.has_punch_hole()) {
    DCFS_RETURN_IF_ERROR(check_range(request.punch_hole()));
  }
  DCFS_RETURN_IF_ERROR(limit_discard_backlog(update, inode));

  if (request.has_size() && request.size() < old_size) discard_range(update, inode, {request.size(), old_size});
  if (request.has_punch_hole())
    discard_range(update, inode, Range::from_proto(request.punch_hole()).intersect({0, old_size}));
  attributes.set_size(new_size);
  if ((request.has_size() && update.get_format_version() > 1) || request.counts_as_truncation()) {
    attributes.set_truncation_count(attributes.truncation_count() + 1);
  }
  attributes.set_modification_time_ns(update.get_time_ns());
  return {};
}

Status check_extended_attribute(const proto::SetExtendedAttribute::Request& request, bool exists, uint32_t count) {
  const std::string& name = request.name();
  if (name.empty() || name.size() > kMaxExtendedAttributeNameLength) {
    return make_error(name.empty() ? ErrorCode::kInvalidArgument : ErrorCode::kNameTooLong,
                      "an extended attribute name has {} bytes, expected 1 to {}", name.size(),
                      kMaxExtendedAttributeNameLength);
  }
  if (request.value().size() > kMaxExtendedAttributeValueSize) {
    return make_error(ErrorCode::kValueTooLarge, "an extended attribute value has {} bytes, expected at most {}",
                      request.value().size(), kMaxExtendedAttributeValueSize);
  }
  if (exists && request.must_create()) {
    return make_error(ErrorCode::kAlreadyExists, "inode {} already has the extended attribute", request.inode_id());
  }
  if (!exists && (request.must_replace() || !request.has_value())) {
    return make_error(ErrorCode::kNoAttribute, "inode {} has no such extended attribute", request.inode_id());
  }
  if (!exists && count >= kMaxExtendedAttributeCount) {
    return make_error(ErrorCode::kNoSpace, "inode {} already has {} extended attributes", request.inode_id(), count);
  }
  return {};
}

Status check_preconditions(const proto::Preconditions& preconditions, const proto::InodeRecord& inode) {
  for (const proto::Ownership& ownership : preconditions.ownerships()) {
    DCFS_RETURN_IF_ERROR(check_ownership(ownership, inode.attributes()));
  }
  return {};
}

std::string make_capabilities_key(InodeId inode_id) {
  return make_name_key(Table::kExtendedAttributes, inode_id, kCapabilitiesAttribute);
}

}  // namespace

bool has_capabilities(const KeyValueReader& state, const proto::Attributes& attributes) {
  return attributes.extended_attribute_count() > 0 && state.get(make_capabilities_key(attributes.inode_id()));
}

Status set_attributes(Update& update, const proto::SetAttributes::Request& request) {
  const auto read_target = changes_contents(request) ? read_regular_file : read_inode;
  DCFS_ASSIGN_OR_RETURN(proto::InodeRecord inode, read_target(update.get_state(), request.inode_id()));
  DCFS_RETURN_IF_ERROR(change_attributes(update, inode, request));
  update.publish_inode(inode);
  return {};
}

Status change_attributes(Update& update, proto::InodeRecord& inode, const proto::SetAttributes::Request& request) {
  DCFS_RETURN_IF_ERROR(check_preconditions(request.preconditions(), inode));
  if (changes_contents(request)) {
    DCFS_RETURN_IF_ERROR(change_contents(update, inode, request));
  }
  proto::Attributes& attributes = *inode.mutable_attributes();
  apply_attribute_changes(request, attributes);
  if (request.clear_set_id_bits()) attributes.set_mode(attributes.mode() & ~get_set_id_bits(attributes.mode()));
  if (request.clear_capabilities() && has_capabilities(update.get_state(), attributes)) {
    update.erase(make_capabilities_key(request.inode_id()));
    attributes.set_extended_attribute_count(attributes.extended_attribute_count() - 1);
  }
  return {};
}

Status set_extended_attribute(Update& update, const proto::SetExtendedAttribute::Request& request) {
  DCFS_ASSIGN_OR_RETURN(proto::InodeRecord inode, read_inode(update.get_state(), request.inode_id()));
  DCFS_RETURN_IF_ERROR(check_preconditions(request.preconditions(), inode));
  const std::string key = make_name_key(Table::kExtendedAttributes, request.inode_id(), request.name());
  const bool exists = update.get_state().get(key).has_value();
  const uint32_t count = inode.attributes().extended_attribute_count();
  DCFS_RETURN_IF_ERROR(check_extended_attribute(request, exists, count));
  if (request.has_value()) {
    update.put(key, request.value());
  } else {
    update.erase(key);
  }
  inode.mutable_attributes()->set_extended_attribute_count(count + request.has_value() - exists);
  update.publish_inode(inode);
  return {};
}

}  // namespace dcfs::metadata
