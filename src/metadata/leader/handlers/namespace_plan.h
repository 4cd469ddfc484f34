#pragma once

#include <map>
#include <optional>
#include <string>

#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// A namespace operation as a change on each shard. It is built from unlocked reads, which its steps check again.
struct NamespacePlan {
  // An `entry` without a value removes the name.
  void add_set_entry(InodeId directory_id, const std::string& name, InodeId expected_inode_id,
                     const std::optional<proto::EntryRecord>& entry);
  proto::NamespaceStep::ChangeLinks& add_change_links(InodeId inode_id, int link_delta);
  void add_parent_check(InodeId directory_id, InodeId expected_parent_id);
  proto::NamespaceStep& add_step(InodeId inode_id);
  // Adds each ownership of `preconditions` to the steps so far on its inode.
  void add_ownership_checks(const proto::Preconditions& preconditions);

  std::map<ShardId, proto::NamespaceChange> changes;
  bool grants_write_lease = false;                            // On the new inode, if it is on the coordinator's shard.
  google::protobuf::RepeatedPtrField<proto::Extent> extents;  // Of the new inode, which must be on that shard.
  proto::Outcome outcome;
  // A condition that no step expresses. It is checked once every shard has prepared and all leases are recalled, and
  // the change is logged without a further suspension.
  std::function<Task<Status>()> check_before_commit;
};

proto::LinkRecord make_link_record(InodeId directory_id, const std::string& name);
// Returns the new inode of `request`, with what it inherits from the directory `parent`.
proto::InodeRecord make_inode(const proto::CreateInode::Request& request, const proto::InodeRecord& parent);
proto::EntryRecord make_entry(InodeId inode_id, uint32_t mode);

Status check_name(const std::string& name);
Status check_local_directory(const Leadership& leadership, InodeId directory_id);
Status check_entry_type(const proto::EntryRecord& entry, bool expects_directory);
Status check_expected_entries(const proto::Preconditions& preconditions, InodeId source_id, InodeId target_id);

// Reads an inode of any shard and its entry `name`, once no transaction is prepared on either. Recalls nothing.
// Returns kUnavailable or kTimeout if such a transaction is in doubt.
Task<Result<proto::InspectInode::Response>> inspect_inode(Leadership& leadership, InodeId inode_id, std::string name);
// Like inspect_inode(), but `name` must be valid and the inode must be a directory that was not removed.
Task<Result<proto::InspectInode::Response>> inspect_name(Leadership& leadership, InodeId directory_id,
                                                         std::string name);
Task<Result<proto::EntryRecord>> inspect_existing_entry(Leadership& leadership, InodeId directory_id, std::string name);

// Serializes the operations on one name. Without it, all but one of them would fail validation in every round.
Task<KeyedMutex::Guard> lock_name(Leadership& leadership, InodeId directory_id, const std::string& name);

struct PlannedClaim {
  ClaimMode mode = ClaimMode::kRead;
  DirectoryAccess access;
  bool modifies_inode = false;
};

// One claim for each inode of `change`, because a second could queue behind a claim that waits for the first.
std::map<InodeId, PlannedClaim> plan_claims(const proto::NamespaceChange& change, bool is_participant);
// Claims the inodes of this shard's `change`, and recalls the read leases on those that it modifies, except for
// `requester_id`. Returns kUnavailable instead of waiting for a transaction that is in doubt.
Task<Result<std::vector<Claim>>> claim_change(Leadership& leadership, const proto::NamespaceChange& change,
                                              SessionId requester_id, bool is_participant);

}  // namespace dcfs::metadata
