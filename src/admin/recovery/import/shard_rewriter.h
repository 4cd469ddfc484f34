#pragma once

#include <optional>
#include <set>

#include "common/ids.h"
#include "common/status.h"
#include "common/units.h"
#include "metadata/state/schema.h"
#include "proto/recovery.pb.h"

namespace dcfs::recovery {

// Returns a counter above all that a lost generation can have reached. Its state had `own_counter` at `age` ago, and
// `last_known_counter` is the highest seen elsewhere.
uint64_t choose_id_floor(uint64_t own_counter, Duration age, uint64_t last_known_counter);

// Adds the records by which a shard refuses these clients.
void add_evictions(const std::set<uint64_t>& client_ids, proto::StatePage& page);

// Turns the state of a shard into the first state of a new generation, page by page. It drops the sessions with their
// leases, locks and stripe id ranges, and moves every counter and version beyond those that the lost states can have
// had.
class ShardRewriter {
 public:
  // `last_known_counter` is the highest id counter seen outside the state. `backup_age` is unset for a survivor.
  ShardRewriter(ShardId shard, uint64_t first_term, uint64_t last_known_counter, std::optional<Duration> backup_age);

  // A backup's snapshot precedes its own release of the earlier backups' pins, which the rewritten state records.
  void set_backup_log_index(uint64_t log_index) { backup_log_index_ = log_index; }
  Result<proto::StatePage> rewrite_page(proto::StatePage page);
  // Returns the state of a new shard if the pages so far had no shard record, and an empty page otherwise.
  Result<proto::StatePage> make_last_page();
  // Complete after make_last_page().
  const proto::RaftGeneration& get_generation() const { return generation_; }

 private:
  // Returns false if the record is dropped.
  Result<bool> rewrite_record(metadata::Table table, std::string& value);
  Status rewrite_shard_record(std::string& value);
  Status rewrite_inode(std::string& value) const;

  ShardId shard_;
  uint64_t last_known_counter_;
  Duration age_;
  bool is_backup_;
  uint64_t backup_log_index_ = 0;
  proto::RaftGeneration generation_;
};

}  // namespace dcfs::recovery
