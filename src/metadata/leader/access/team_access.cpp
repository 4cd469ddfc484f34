#include "metadata/leader/access/team_access.h"

#include "metadata/leader/handlers/namespace_plan.h"
#include "metadata/leader/handlers/participant.h"
#include "metadata/leader/prefetch.h"
#include "metadata/state/sessions.h"

namespace dcfs::metadata {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

void visit_stripes(Message& message, const std::function<void(proto::Stripe&)>& visitor) {
  if (message.GetDescriptor() == proto::Stripe::descriptor()) return visitor(static_cast<proto::Stripe&>(message));
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (field->cpp_type() != FieldDescriptor::CPPTYPE_MESSAGE || field->is_map()) continue;
    if (!field->is_repeated()) {
      visit_stripes(*reflection.MutableMessage(&message, field), visitor);
      continue;
    }
    for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
      visit_stripes(*reflection.MutableRepeatedMessage(&message, field, index), visitor);
    }
  }
}

}  // namespace

Status TeamAccess::check_header(proto::RequestHeader& header) {
  header_ = &header;
  session_ = leadership_.sessions.find(header.session_id());
  if (session_ && session_->credential_id != credential_.id()) {
    return make_error(ErrorCode::kPermissionDenied, "the session does not belong to credential {}", credential_.name());
  }
  remove_hidden_inodes(*header.mutable_unlisted_open_inode_ids());
  return {};
}

// A request for an absent inode must not reach its handler, because another volume could get that id meanwhile.
Task<Result<proto::Attributes>> TeamAccess::load_attributes(InodeId inode_id) {
  if (get_owner_shard(inode_id) != leadership_.shard_id) {
    const auto found = co_await inspect_inode(leadership_, inode_id, "");
    DCFS_CO_RETURN_IF_ERROR(found);
    co_return found->inode().attributes();
  }
  if (leadership_.get_state().needs_prefetch()) co_await prefetch_inode(leadership_.get_state(), inode_id);
  Result<proto::InodeRecord> inode = read_inode(leadership_.get_state(), inode_id);
  if (!inode.is_ok()) {
    DCFS_CO_RETURN_IF_ERROR(co_await leadership_.wait_for_read_barrier(*header_));
    DCFS_CO_RETURN_IF_ERROR(co_await wait_for_creation(leadership_, inode_id));
    inode = read_inode(leadership_.get_state(), inode_id);
    DCFS_CO_RETURN_IF_ERROR(leadership_.replica.check_store());
  }
  DCFS_CO_RETURN_IF_ERROR(inode);
  co_return std::move(*inode->mutable_attributes());
}

Task<Status> TeamAccess::check_inode(InodeId inode_id, Access access,
                                     std::function<Status(const proto::Attributes&)> check_change) {
  const bool is_write = access == Access::kWrite;
  if (inode_id == kRootInode && !is_write) co_return Status();
  const Result<proto::Attributes> inode = co_await load_attributes(inode_id);
  // The retry of a mutation only returns the stored outcome, whatever has become of the inode.
  if (is_write && header_->request_id() != 0 && read_outcome(leadership_.get_state(), *header_)) co_return Status();
  DCFS_CO_RETURN_IF_ERROR(inode);
  DCFS_CO_RETURN_IF_ERROR(check_grant(credential_, inode->volume_id(), is_write));
  if (!credential_.squashes_root()) co_return Status();
  DCFS_CO_RETURN_IF_ERROR(check_squashed_access(credential_, *inode, access));
  co_return check_change ? check_change(*inode) : Status();
}

bool TeamAccess::is_visible(InodeId inode_id) const {
  const auto inode = read_inode(leadership_.get_state(), inode_id);
  return inode.is_ok() && is_granted(inode->attributes().volume_id());
}

// A client can have a file open whose creation is still prepared on this shard.
void TeamAccess::remove_hidden_inodes(google::protobuf::RepeatedField<uint64_t>& inode_ids) const {
  std::ranges::sort(inode_ids);
  erase_elements_if(inode_ids, [this](InodeId inode_id) {
    if ((session_ && std::ranges::binary_search(session_->open_inode_ids, inode_id)) || is_visible(inode_id))
      return false;
    return !leadership_.claims.has_claim(inode_id, ClaimMode::kExclusive) ||
           read_inode(leadership_.get_state(), inode_id).is_ok();
  });
}

bool TeamAccess::filter_listing(proto::ReadDirectory::Request& request,
                                proto::ReadDirectory::Response& response) const {
  if (request.directory_id() != kRootInode || response.entries().empty()) return true;
  request.set_after_name(response.entries().rbegin()->name());
  erase_elements_if(*response.mutable_entries(), [this](const auto& entry) { return !is_granted(entry.inode_id()); });
  return response.is_last() || !response.entries().empty();
}

void TeamAccess::complete_response(const proto::Lookup::Request& request, proto::Lookup::Response& response) const {
  if (request.directory_id() != kRootInode || is_granted(response.inode_id())) return;
  response.clear_inode_id();
  response.clear_inode();
}

void TeamAccess::complete_response(const proto::ListVolumes::Request& /*request*/,
                                   proto::ListVolumes::Response& response) const {
  erase_elements_if(*response.mutable_volumes(),
                    [this](const auto& volume) { return !is_granted(volume.record().id()); });
}

void TeamAccess::complete_response(const proto::AllocateStripeIds::Request& /*request*/,
                                   proto::AllocateStripeIds::Response& response) const {
  response.set_access_token(tokens_.make_write_token(credential_.id(), response.first_id(), response.count()));
}

void TeamAccess::complete_response(const proto::GetExtendedAttributes::Request& /*request*/,
                                   proto::GetExtendedAttributes::Response& response) const {
  if (!credential_.squashes_root()) return;
  erase_elements_if(*response.mutable_entries(),
                    [](const auto& entry) { return entry.name().starts_with("trusted."); });
}

void TeamAccess::remove_tokens(Message& request) { visit_stripes(request, &proto::Stripe::clear_access_token); }

void TeamAccess::add_read_tokens(Message& response) const {
  visit_stripes(response, [this](proto::Stripe& stripe) {
    stripe.set_access_token(tokens_.make_read_token(credential_.id(), stripe.id()));
  });
}

}  // namespace dcfs::metadata
