#pragma once

#include <map>

#include "metadata/state/update.h"
#include "metadata/state/volumes.h"

// A file whose extents and stripes disagree leaves the shard's counters wrong, and can leave a stripe without an inode.
namespace dcfs::metadata {

// Compares the counters of a snapshot with its records, in bounded steps.
class ShardRecount {
 public:
  // `snapshot` is the state at `log_index`.
  ShardRecount(const KeyValueReader& snapshot, uint64_t log_index);

  // Returns false once all records are counted.
  bool count_next_page();
  // Returns a function that reads the records of the next page.
  KeyValueReader::ReadFunction make_prefetch_function() const;
  // Returns nothing if the snapshot needs no correction.
  std::optional<proto::ShardCommand::CorrectCounters> make_correction() const;

 private:
  using Shape = std::pair<uint32_t, uint32_t>;  // The group width and the parity count.

  void count_record(std::string_view key, std::string_view value);
  void count_stripe(const proto::StripeRecord& record);

  const KeyValueReader& snapshot_;
  size_t table_index_ = 0;
  std::string next_key_;
  // All have the counted values minus the stored ones.
  proto::ShardCommand::CorrectCounters correction_;
  std::map<Shape, int64_t> shape_differences_;
  std::map<UsageKey, proto::Usage> usage_differences_;
};

// Returns kStaleVersion if another correction was applied after the snapshot of `correction`.
Status correct_counters(Update& update, const proto::ShardCommand::CorrectCounters& correction);

}  // namespace dcfs::metadata
