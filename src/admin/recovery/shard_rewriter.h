#pragma once

#include "common/ids.h"
#include "common/status.h"
#include "common/units.h"
#include "proto/recovery.pb.h"

namespace dcfs::recovery {

// Turns the state of a shard into the first state of a new generation, page by page. It drops the sessions with their
// leases, locks and stripe id ranges, and moves every counter and version beyond those that the lost states can have
// had.
class ShardRewriter {
 public:
  // `last_known_counter` is the highest id counter seen outside the state. `age` is that of the state, if it is known.
  ShardRewriter(ShardId shard, uint64_t first_term, uint64_t last_known_counter, Duration age);

  Result<proto::StatePage> rewrite_page(proto::StatePage page);
  // Returns the state of a new shard if the pages so far had no shard record, and an empty page otherwise.
  Result<proto::StatePage> make_last_page();
  // Complete after make_last_page().
  const proto::RaftGeneration& get_generation() const { return generation_; }

 private:
  Status rewrite_shard_record(std::string& value);
  Status rewrite_inode(std::string& value) const;

  ShardId shard_;
  uint64_t last_known_counter_;
  Duration age_;
  proto::RaftGeneration generation_;
};

}  // namespace dcfs::recovery
