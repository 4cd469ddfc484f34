#pragma once

#include "client/file_system.h"
#include "client/types/identity.h"
#include "fuse/coherence/mount_state.h"

namespace dcfs::fuse {

// Completes the kernel's permission checks of one request.
//
// Those stand if the kernel certainly had one ownership of the inode, and the shard finds that it still holds.
// Otherwise the checks are repeated here, on current attributes.
class Authorizer {
 public:
  Authorizer(FileSystem& file_system, MountState& state, const Request& request)
      : file_system_(file_system), state_(state), request_(request) {}

  // Each check adds to the preconditions. `access` is a combination of R_OK, W_OK and X_OK.
  Task<Status> check_access(NodeId node, int access);
  // An open takes effect with its check, so any ownership during its call counts.
  Task<Status> check_open(NodeId node, int access);
  // For an inode that the kernel has not checked.
  Status check_access(const proto::Attributes& inode, int access);
  Task<Status> check_extended_attribute(NodeId node, std::string_view name, int access);
  // For each GETATTR. It is the last request of access(2) and chdir(2), which the kernel then answers as for root.
  Task<Status> check_permission_call(const proto::Attributes& inode, Semaphore& workers);
  Task<Status> check_link_source(NodeId node);
  Task<Status> check_removal(NodeId directory, std::string name);
  Task<Status> check_rename(DirectoryNodes::Location source, DirectoryNodes::Location target, bool is_exchange);
  // Sets the preconditions of `changes` itself. `field_mask` is that of SETATTR.
  Task<Status> check_changes(NodeId node, proto::SetAttributes::Request& changes, int field_mask, bool has_handle);

  const proto::Preconditions& get_preconditions() const { return preconditions_; }
  // Returns true if a mutation with these preconditions must be checked and sent again after `result`.
  bool should_repeat(const Status& result);

 private:
  struct Subject {
    proto::Attributes inode;
    Identity identity;  // Has all capabilities if the kernel's check stands.
  };

  Task<Result<Subject>> load_subject(NodeId node);
  Task<Status> check_squashed_attribute(NodeId node, std::string_view name, int access);
  // Returns the inode of the entry, or 0 for none, if the permission depends on it.
  Task<Result<std::optional<InodeId>>> check_entry(DirectoryNodes::Location entry, bool changes_parent);

  FileSystem& file_system_;
  MountState& state_;
  const Request& request_;
  bool trusts_kernel_ = !request_.is_squashed();
  proto::Preconditions preconditions_;
};

}  // namespace dcfs::fuse
