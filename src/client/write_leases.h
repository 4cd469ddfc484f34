#pragma once

#include <optional>
#include <vector>

#include "client/metadata_client.h"

namespace dcfs::client {

// The byte ranges of one file in which this client may buffer new writes. The shard may count more as ours, never less.
class WriteLeases {
 public:
  WriteLeases(MetadataClient& metadata, ShardSession& session, InodeId inode)
      : metadata_(metadata), session_(session), inode_(inode) {}

  bool covers(Range range) const { return ranges_.covers(range); }
  bool is_acquiring() const { return is_acquiring_; }

  // Asks for `range`, one call at a time, and returns the file's attributes at the grant. A recall or a fencing may
  // have overtaken the grant, so the caller tests covers() again.
  Task<Result<proto::Attributes>> acquire(Range range);
  void add_grant(Range range, const proto::LeaseOrder& order);

  // Stops new writes in the range of `recall`. If the recall is for a grant that is still in flight, this first lets
  // the waiting write use it, or contending writers could take the lease from each other without ever writing.
  Task<> surrender(const proto::Recall& recall);
  // Stops all new writes. The leases stay ours until they are released.
  void clear() { ranges_.clear(); }
  // Stops all new writes, and returns the order that releases every grant, if there was one.
  std::optional<proto::LeaseOrder> surrender_all();

 private:
  MetadataClient& metadata_;
  ShardSession& session_;
  const InodeId inode_;

  RangeSet ranges_;
  std::optional<proto::LeaseOrder> latest_grant_;
  bool is_acquiring_ = false;
  std::vector<proto::Recall> recalls_while_acquiring_;
  Condition acquisition_ended_;
};

}  // namespace dcfs::client
