#pragma once

#include "cluster/access/stripe_tokens.h"
#include "cluster/access/team_credentials.h"
#include "metadata/leader/access/root_squash.h"
#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// Confines one request of a team credential to its volumes. An entry is always in the volume of its directory, except
// in the root, whose other entries are hidden.
class TeamAccess {
 public:
  TeamAccess(Leadership& leadership, const proto::CredentialRecord& credential, const StripeTokens& tokens)
      : leadership_(leadership), credential_(credential), tokens_(tokens) {}

  // Runs `handler(leadership, request)` if the credential permits it. A method without a check_request() fails to
  // compile.
  template <typename Method>
  Task<Result<typename Method::Response>> run_call(Method::Request& request, auto handler) {
    DCFS_CO_RETURN_IF_ERROR(check_header(*request.mutable_header()));
    DCFS_CO_RETURN_IF_ERROR(co_await check_request(request));
    remove_tokens(request);
    while (true) {
      DCFS_CO_ASSIGN_OR_RETURN(typename Method::Response response, co_await handler(leadership_, request));
      if constexpr (std::same_as<Method, proto::ReadDirectory>) {
        if (!filter_listing(request, response)) continue;
      } else if constexpr (requires { complete_response(request, response); }) {
        complete_response(request, response);
      }
      DCFS_CO_RETURN_IF_ERROR(restrict_extents(response));
      add_read_tokens(response);
      co_return response;
    }
  }

 private:
  using Access = InodeAccess;

  // In request_checks.cpp. They may remove parts of the request.
  Task<Status> check_request(proto::OpenSession::Request& request);
  Task<Status> check_request(proto::RenewSession::Request& request);
  Task<Status> check_request(proto::CloseSession::Request& request);
  Task<Status> check_request(proto::WaitForRecalls::Request& request);
  Task<Status> check_request(proto::ReleaseLeases::Request& request);
  Task<Status> check_request(proto::Lookup::Request& request);
  Task<Status> check_request(proto::GetAttributes::Request& request);
  Task<Status> check_request(proto::GetExtents::Request& request);
  Task<Status> check_request(proto::ReadDirectory::Request& request);
  Task<Status> check_request(proto::CreateInode::Request& request);
  Task<Status> check_request(proto::Link::Request& request);
  Task<Status> check_request(proto::Remove::Request& request);
  Task<Status> check_request(proto::Rename::Request& request);
  Task<Status> check_request(proto::SetAttributes::Request& request);
  Task<Status> check_request(proto::AcquireWriteLease::Request& request);
  Task<Status> check_request(proto::AnnounceSize::Request& request);
  Task<Status> check_request(proto::AllocateStripeIds::Request& request);
  Task<Status> check_request(proto::Commit::Request& request);
  Task<Status> check_request(proto::GetExtendedAttributes::Request& request);
  Task<Status> check_request(proto::SetExtendedAttribute::Request& request);
  Task<Status> check_request(proto::SetLock::Request& request);
  Task<Status> check_request(proto::ListVolumes::Request& request);
  Task<Status> check_request(proto::GetShardUsage::Request& request);
  Task<Status> check_request(proto::SummarizeTrees::Request& request);
  Task<Status> check_request(proto::ListTrash::Request& request);
  Task<Status> check_request(proto::PurgeTrashEntry::Request& request);

  Status check_header(proto::RequestHeader& header);
  Task<Result<proto::Attributes>> load_attributes(InodeId inode_id);
  // `check_change` applies the further rules of root squash.
  Task<Status> check_inode(InodeId inode_id, Access access,
                           std::function<Status(const proto::Attributes&)> check_change = {});
  bool is_granted(VolumeId volume_id) const { return check_grant(credential_, volume_id, /*is_write=*/false).is_ok(); }
  bool is_visible(InodeId inode_id) const;
  void remove_hidden_inodes(google::protobuf::RepeatedField<uint64_t>& inode_ids) const;
  // Fails if root is squashed and `is_privileged`. `operation` names what was attempted.
  Status check_privilege(bool is_privileged, std::string_view operation) const;
  Status check_attribute_change(const proto::SetAttributes::Request& change, const proto::Attributes& inode) const;

  // Returns false, and advances `request`, if all entries of the page are hidden and it is not the last.
  bool filter_listing(proto::ReadDirectory::Request& request, proto::ReadDirectory::Response& response) const;
  void complete_response(const proto::Lookup::Request& request, proto::Lookup::Response& response) const;
  void complete_response(const proto::ListVolumes::Request& request, proto::ListVolumes::Response& response) const;
  void complete_response(const proto::AllocateStripeIds::Request& request,
                         proto::AllocateStripeIds::Response& response) const;
  void complete_response(const proto::GetExtendedAttributes::Request& request,
                         proto::GetExtendedAttributes::Response& response) const;
  // Removes the optional extents of the files that the credential may not read, and fails for the requested ones.
  template <typename Message>
  Status restrict_extents(Message& response) const {
    if constexpr (requires { response.mutable_inode()->clear_only_extent(); }) {
      const Status status = check_squashed_access(credential_, response.inode().attributes(), Access::kRead);
      if (std::same_as<Message, proto::GetExtents::Response>) return status;
      if (!status.is_ok() && response.has_inode()) response.mutable_inode()->clear_only_extent();
    } else if constexpr (std::same_as<Message, proto::ReadDirectory::Response>) {
      for (auto& entry : *response.mutable_entries()) DCFS_RETURN_IF_ERROR(restrict_extents(entry));
    }
    return {};
  }
  // The purge of a trash entry then does not have the rights of root's group.
  Status squash_trash_user(proto::TrashUser& user) const;
  static void remove_tokens(google::protobuf::Message& request);
  void add_read_tokens(google::protobuf::Message& response) const;

  Leadership& leadership_;
  const proto::CredentialRecord& credential_;
  const StripeTokens& tokens_;
  const proto::RequestHeader* header_ = nullptr;
  std::shared_ptr<Session> session_;
};

template <typename Field>
void erase_elements_if(Field& field, const auto& predicate) {
  field.erase(std::remove_if(field.begin(), field.end(), predicate), field.end());
}

}  // namespace dcfs::metadata
