#pragma once

#include "proto/recovery.pb.h"
#include "runtime/rpc/rpc.h"

namespace dcfs::recovery {

// Sends a state to the initial members of a new generation of a Raft group. Nothing changes before activate().
class GroupImport {
 public:
  GroupImport(RpcEndpoint& endpoint, RaftGroupId raft_group, std::vector<proto::RaftMember> members)
      : endpoint_(endpoint), raft_group_(raft_group), members_(std::move(members)) {}

  Task<Status> add_page(proto::StatePage page);
  // `last_index` is that of the last log entry that the state includes. A member refuses if its earlier replica has
  // passed `max_replaced_position`.
  Task<Status> activate(proto::RaftGeneration generation, uint64_t last_index, proto::LogPosition max_replaced_position,
                        uint64_t recovery_id) const;

 private:
  template <typename Method>
  Task<Status> call_members(typename Method::Request request) const;

  RpcEndpoint& endpoint_;
  RaftGroupId raft_group_;
  std::vector<proto::RaftMember> members_;
  uint64_t page_count_ = 0;
};

}  // namespace dcfs::recovery
