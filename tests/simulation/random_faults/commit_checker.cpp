#include "simulation/random_faults/commit_checker.h"

#include "metadata/state/schema.h"

namespace dcfs::faults {
namespace {

// A Raft store has one prefix byte before each key of its state machine.
bool is_stripe_key(std::string_view key) {
  return key.size() == 1 + metadata::make_key(metadata::Table::kStripes, StripeId{}).size() &&
         metadata::get_key_table(key.substr(1)) == metadata::Table::kStripes;
}

}  // namespace

CommitChecker::CommitChecker(SimulatedCluster& cluster) : cluster_(cluster) {
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
    cluster.get_server(id).engine.set_write_observer([this](const WriteBatch& batch) { check_batch(batch); });
  }
}

CommitChecker::~CommitChecker() {
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) cluster_.get_server(id).engine.set_write_observer({});
}

Status CommitChecker::get_result() const {
  return checked_stripes_.empty() ? Status(ErrorCode::kInternal, "no commit of a stripe was observed")
                                  : first_violation_;
}

void CommitChecker::check_batch(const WriteBatch& batch) {
  const ClusterMap& map = cluster_.get_administrator().cluster->get_map();
  for (const auto& [kind, key, value] : batch.operations) {
    proto::StripeRecord record;
    if (kind != WriteBatch::Kind::kPut || !is_stripe_key(key) || !record.ParseFromString(value)) continue;
    proto::GroupRecord group;
    if (!map.get_groups().load(record.stripe().group_id(), group) ||
        !checked_stripes_.insert(record.stripe().id()).second) {
      continue;
    }
    // A rebuild may have put the group above the limit after the pieces were written. That closes it.
    if (group.is_closed() && group.version() > 1) continue;
    std::map<uint32_t, uint64_t> member_counts;
    for (const DriveId drive : group.drive_ids()) {
      const uint32_t rack = map.find_server_of_drive(drive)->placement_rack();
      if (++member_counts[rack] <= map.get_settings().max_pieces_per_rack || !first_violation_.is_ok()) continue;
      first_violation_ =
          make_error(ErrorCode::kInternal, "stripe {} committed in group {}, which exceeds the limit in rack {}",
                     record.stripe().id(), group.id(), rack);
    }
  }
}

}  // namespace dcfs::faults
