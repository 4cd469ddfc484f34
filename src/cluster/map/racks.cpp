#include "cluster/map/racks.h"

#include "placement/space.h"

namespace dcfs {

placement::RackSet collect_racks(const ClusterSettings& settings,
                                 const std::map<ServerId, proto::ServerRecord>& servers) {
  placement::RackSet racks(settings.max_pieces_per_rack);
  for (const auto& [id, server] : servers) {
    if (server.mode() < proto::DRAINING) racks.add_capacity(get_rack(server), get_failure_domain(server), /*bytes=*/0);
  }
  return racks;
}

// The numbers equal those of get_failure_domain(), so a rack stays one while its servers change from `rack` to
// `placement_rack`.
uint64_t get_rack(const proto::ServerRecord& server) {
  return server.has_placement_rack() ? uint64_t{1} << 32 | server.placement_rack() : get_failure_domain(server);
}

uint32_t count_failure_domains(const ClusterMap& map, std::span<const ServerId> servers) {
  placement::RackSet racks(map.get_settings().max_pieces_per_rack);
  for (const ServerId id : servers) {
    const proto::ServerRecord& server = *map.get_servers().find(id);
    racks.add_capacity(get_rack(server), get_failure_domain(server), /*bytes=*/0);
  }
  return racks.get_max_width();
}

uint32_t get_max_stripe_width(const ClusterMap& map) {
  const ClusterSettings& settings = map.get_settings();
  if (settings.max_pieces_per_rack == 0) return UINT32_MAX;
  return collect_racks(settings, map.get_servers().get_records()).get_max_width();
}

uint32_t get_group_width_before_losses(const ClusterMap& map) {
  const ClusterSettings& settings = map.get_settings();
  if (settings.max_pieces_per_rack == 0) return UINT32_MAX;
  // At each index, a working drive replaces the failed ones, and a later one the earlier.
  std::map<std::pair<ServerId, uint32_t>, const proto::DriveRecord*> drives;
  for (const auto& [id, drive] : map.get_drives().get_records()) {
    const proto::DriveRecord*& occupant = drives[{drive.server_id(), drive.index()}];
    if (occupant == nullptr || occupant->state() == proto::OUT) occupant = &drive;
  }
  placement::RackSet racks(settings.max_pieces_per_rack);
  for (const auto& [location, drive] : drives) {
    const proto::ServerRecord* server = map.get_servers().find(drive->server_id());
    if (server == nullptr || std::max(server->mode(), drive->mode()) >= proto::DRAINING) continue;
    racks.add_capacity(get_rack(*server), get_failure_domain(*server), drive->capacity_bytes());
  }
  return placement::SpaceBudget(racks, settings.data_piece_count, settings.parity_piece_count).get_new_group_width();
}

Status check_rack_settings(const ClusterSettings& settings, const std::map<ServerId, proto::ServerRecord>& servers) {
  const uint64_t limit = settings.max_pieces_per_rack;
  if (settings.feature_level < features::kPlacementRacks.level &&
      (limit > 0 || settings.rack_grace_period != ClusterSettings().rack_grace_period)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} requires feature level {}, but the cluster is at level {}; run `dcfs upgrade finalize`",
                      limit > 0 ? "layout.max_pieces_per_rack" : "rebuild.rack_grace_period",
                      features::kPlacementRacks.level, settings.feature_level);
  }
  if (limit == 0) return {};
  if (limit > settings.parity_piece_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "layout.max_pieces_per_rack ({}) exceeds layout.parity_pieces ({}), so the loss of a rack would "
                      "destroy data",
                      limit, settings.parity_piece_count);
  }
  return check_remaining_racks(settings, UINT32_MAX, collect_racks(settings, servers).get_max_width());
}

Status check_remaining_racks(const ClusterSettings& settings, uint32_t old_width, uint32_t new_width) {
  if (new_width >= std::min<uint32_t>(old_width, get_raft_replica_count(settings))) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "too few racks: with layout.max_pieces_per_rack={} they take {} metadata replicas, but {} parity "
                    "pieces need {}",
                    settings.max_pieces_per_rack, new_width, settings.parity_piece_count,
                    get_raft_replica_count(settings));
}

}  // namespace dcfs
