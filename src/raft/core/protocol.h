#pragma once

#include <algorithm>
#include <vector>

#include "common/ids.h"
#include "common/units.h"
#include "proto/raft_replication.pb.h"

// The vocabulary that the parts of the Raft core share.
namespace dcfs::raft {

using BootId = uint64_t;
using Entry = proto::RaftEntry;
using Membership = proto::RaftMembership;
using Vote = proto::RequestRaftVote;
using Append = proto::AppendRaftEntries;

// A cold election skips this many terms. If it passes over committed entries, those then share no
// term with the new log, and their holder can never win against it.
inline constexpr uint64_t kRecoveryTermGap = 1000;

// A ticket identifies a request. The driver hands it back with the response.
struct VoteTicket {
  ReplicaId voter_id = 0;
  uint64_t election_id = 0;
  uint64_t round = 0;
  bool should_probe = false;  // Whether the driver probes the voter's server if the request gets no response.
};

struct AppendTicket {
  ReplicaId follower_id = 0;
  uint64_t term = 0;
  uint64_t sequence = 0;
  uint64_t round = 0;
  uint64_t previous_index = 0;
  bool has_entries = false;
  bool is_unconfirmed_address = false;  // See MemberAddresses::is_unconfirmed. The driver sets it.
};

template <typename Method, typename Ticket>
struct OutgoingRequest {
  std::string address;
  Ticket ticket;
  Method::Request request;
};

// What the core asks its driver to send.
struct Outbox {
  std::vector<OutgoingRequest<Vote, VoteTicket>> votes;
  std::vector<OutgoingRequest<Append, AppendTicket>> appends;
  std::vector<proto::RaftMember> snapshot_destinations;
};

struct ReplicaIdentity {
  RaftGroupId raft_group_id = 0;
  ReplicaId replica_id = 0;

  proto::RaftRequestHeader make_header(ReplicaId destination_id, uint64_t term) const {
    proto::RaftRequestHeader header;
    header.set_raft_group_id(raft_group_id);
    header.set_destination_replica_id(destination_id);
    header.set_source_replica_id(replica_id);
    header.set_term(term);
    return header;
  }
};

}  // namespace dcfs::raft
