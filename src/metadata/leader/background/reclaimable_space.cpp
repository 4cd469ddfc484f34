#include "metadata/leader/background/reclaimable_space.h"

#include "cluster/recovery/generation.h"
#include "metadata/leader/background/compaction_policy.h"
#include "placement/space.h"

namespace dcfs::metadata {
namespace {

constexpr size_t kMaxRecordCount = 2048;

struct Measurement {
  bool is_incomplete() const { return record_count > kMaxRecordCount; }
  uint64_t get_upper_bound() const {
    return is_incomplete() ? placement::kUnknownSize : static_cast<uint64_t>(raw_bytes);
  }

  double raw_bytes = 0;
  size_t record_count = 0;
};

// Adds what `measure_segment` returns for the extents of each segment that overlaps `range`.
void measure_file(const KeyValueReader& state, InodeId inode_id, Range range,
                  const std::function<double(const std::vector<proto::Extent>&)>& measure_segment,
                  Measurement& measurement) {
  ++measurement.record_count;
  std::optional<uint64_t> offset = find_next_extent(state, inode_id, align_down(range.begin, kSegmentSize));
  while (offset && align_down(*offset, kSegmentSize) < range.end && !measurement.is_incomplete()) {
    const std::vector<proto::Extent> extents = list_segment_extents(state, inode_id, *offset);
    if (extents.empty()) return;  // The store has failed.
    measurement.record_count += extents.size();
    measurement.raw_bytes += measure_segment(extents);
    offset = find_next_extent(state, inode_id, Range::from_proto(extents.back()).end);
  }
}

void measure_deletions(const KeyValueReader& state, const proto::ShardRecord& shard, Measurement& measurement) {
  measurement.record_count += shard.deletion_tail() - shard.deletion_head();
  if (measurement.is_incomplete()) return;
  state.scan(make_key(Table::kDeletions, shard.deletion_head()), make_key(Table::kDeletions, shard.deletion_tail()),
             [&](std::string_view /*key*/, std::string_view value) {
               measurement.raw_bytes += get_stripe_raw_bytes(parse_record<proto::Stripe>(value));
               return true;
             });
}

void measure_compactions(const KeyValueReader& state, const TargetLayout& target, Measurement& measurement) {
  std::vector<std::pair<InodeId, Range>> files;
  state.scan(
      make_key(Table::kCompactions, InodeId{0}), make_key(Table::kCompactions, std::numeric_limits<InodeId>::max()),
      [&](std::string_view key, std::string_view value) {
        const auto record = parse_record<proto::CompactionRecord>(value);
        const Range range = Range::from_proto(record.changed_range()).enclose(Range::from_proto(record.pass_range()));
        if (record.failure_count() == 0) files.emplace_back(get_key_id(key, 0), range);
        ++measurement.record_count;
        return !measurement.is_incomplete();
      });
  const auto measure_saving = [&](const std::vector<proto::Extent>& extents) {
    if (!should_rewrite(state, extents, target)) return 0.0;
    return std::max(0.0, sum_raw_shares(state, extents) - get_copy_raw_bytes(extents, target));
  };
  for (const auto& [inode_id, range] : files) {
    if (!measurement.is_incomplete()) measure_file(state, inode_id, range, measure_saving, measurement);
  }
}

// `function` must own what it uses.
Task<uint64_t> run_measurement(const KeyValueReader& state,
                               std::function<Measurement(const KeyValueReader&)> function) {
  if (state.needs_prefetch()) co_await state.prefetch(function);
  co_return function(state).get_upper_bound();
}

}  // namespace

Task<uint64_t> measure_reclaimable_bytes(const Leadership& leadership) {
  const ClusterMap& map = leadership.cluster.get_map();
  if (is_garbage_collection_off(map)) co_return 0;
  // A discard is queued only if it has more extents than one log entry erases.
  if (read_shard_record(leadership.get_state()).discard_count() > 0) co_return placement::kUnknownSize;
  co_return co_await run_measurement(leadership.get_state(),
                                     [target = choose_target_layout(map)](const KeyValueReader& state) {
                                       Measurement measurement;
                                       measure_deletions(state, read_shard_record(state), measurement);
                                       if (target) measure_compactions(state, *target, measurement);
                                       return measurement;
                                     });
}

Task<uint64_t> measure_orphan_bytes(const Leadership& leadership) {
  std::vector<InodeId> inode_ids;
  for (const auto& [inode_id, orphan] : leadership.orphans) {
    if (inode_ids.size() == kMaxRecordCount) co_return placement::kUnknownSize;
    inode_ids.push_back(inode_id);
  }
  co_return co_await run_measurement(leadership.get_state(), [inode_ids](const KeyValueReader& state) {
    Measurement measurement;
    for (const InodeId inode_id : inode_ids) {
      if (measurement.is_incomplete()) break;
      measure_file(state, inode_id, kWholeFile, std::bind_front(sum_raw_shares, std::cref(state)), measurement);
    }
    return measurement;
  });
}

}  // namespace dcfs::metadata
