#include "admin/recovery/recovery_plan.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>

#include "cluster/map/racks.h"
#include "cluster/recovery/generation.h"

namespace dcfs::recovery {
namespace {

// Terms stay below 2^62, with space for a million recoveries after a clock that was far ahead.
constexpr int64_t kMaxClockGeneration = (int64_t{1} << 32) - (1 << 20);

std::string describe_position(const proto::LogPosition& position) {
  return fmt::format("term {}, index {}", position.term(), position.index());
}

std::string describe_possible_loss(const ClusterSurvey& survey, RaftGroupId raft_group) {
  const auto has_old_disk = [](const ClusterSurvey::Replica& replica) { return replica.state->has_lost_state(); };
  if (survey.has_reachable_quorum(raft_group) && std::ranges::any_of(survey.list_replicas(raft_group), has_old_disk))
    return "the last changes, because too many replicas have old disks";
  const std::vector<ServerId> missing_voters = survey.list_missing_voters(raft_group);
  if (missing_voters.empty()) return "changes that no replica has stored";
  return fmt::format("changes that only servers {} stored", fmt::join(missing_voters, ", "));
}

StateSource make_survivor_source(const ClusterSurvey& survey, RaftGroupId raft_group) {
  const std::vector<ClusterSurvey::Replica> survivors = survey.list_replicas(raft_group);
  const ClusterSurvey::Replica& best = survivors.front();
  return {StateSource::Kind::kSurvivor, best.server->address(), best.state->last_entry(),
          fmt::format("from the replica on server {} ({}), the most advanced of {}. May be lost: {}", best.server->id(),
                      describe_position(best.state->last_entry()), survivors.size(),
                      describe_possible_loss(survey, raft_group))};
}

}  // namespace

Result<StateSource> choose_source(const ClusterSurvey& survey, const BackupReader* backup, RaftGroupId raft_group) {
  const proto::LogPosition* saved = backup == nullptr ? nullptr : backup->find_position(raft_group);
  if (!survey.list_replicas(raft_group).empty()) {
    StateSource survivor = make_survivor_source(survey, raft_group);
    if (saved == nullptr || !is_before(survivor.position, *saved)) return survivor;
  }
  if (saved != nullptr) {
    const Duration time(backup->get_header().wall_time_ns());
    return StateSource{StateSource::Kind::kBackup, "", *saved,
                       fmt::format("from the backup ({}). Lost: its changes since {:%F %T} UTC",
                                   describe_position(*saved), fmt::gmtime(time / 1s))};
  }
  if (raft_group == kManagerRaftGroup && survey.get_map().get_epoch() > 0) {
    return StateSource{.description = "from the map that the running servers have. Lost: the event log"};
  }
  if (backup != nullptr) {
    return make_error(ErrorCode::kNotFound,
                      "{} was or may have been added after the backup, and no replica of it is reachable: start its "
                      "servers, or pass --discard-lost-shards to give up its files",
                      describe_raft_group(raft_group));
  }
  return make_error(
      ErrorCode::kNotFound, "no replica of {} is reachable: start one of its servers, or run `dcfs metadata restore`{}",
      describe_raft_group(raft_group),
      raft_group == kManagerRaftGroup ? "" : ". If there is no backup, --discard-lost-shards gives up its files");
}

Status check_survivor_is_member(const ClusterSurvey& survey, const ClusterMap& map, RaftGroupId raft_group) {
  const proto::RaftGroupRecord* record = map.get_raft_groups().find(raft_group);
  const ClusterSurvey::Replica best = survey.list_replicas(raft_group).front();
  // The map can lack a generation that an interrupted recovery has started.
  if (record == nullptr || get_first_term(best.state->last_entry().term()) > record->generation().first_term() ||
      std::ranges::count(record->members(), best.state->status().replica_id(), &proto::RaftMember::replica_id) > 0)
    return {};
  return make_error(ErrorCode::kNotFound,
                    "the most advanced replica of {} is on server {}, which is no longer a member, so it lacks all "
                    "changes since it left. Start a member's server, or run `dcfs metadata restore`, which takes the "
                    "newer of that replica and the backup. Without a backup, pass --accept-former-member",
                    describe_raft_group(raft_group), best.server->id());
}

// Only a rollback of a quorum makes a group lose a committed entry, and the next election then leaves a term gap.
bool lacks_backup_position(const ClusterSurvey& survey, RaftGroupId raft_group, const proto::LogPosition& position) {
  const proto::GetRaftStatus::Response* leader = survey.find_leader(raft_group);
  if (leader == nullptr || get_first_term(leader->term()) != get_first_term(position.term())) return false;
  const proto::LogPosition& last_entry = survey.list_replicas(raft_group).front().state->last_entry();
  return last_entry.term() < position.term() || last_entry.index() < position.index() ||
         is_entry_superseded_by_term_gap(leader->term_gaps(), position.index(), position.term());
}

std::vector<proto::RaftMember> choose_members(const ClusterSurvey& survey, const ClusterMap& map,
                                              const ClusterSettings& settings, RaftGroupId raft_group) {
  const std::vector<ClusterSurvey::Server>& servers = survey.get_servers();
  const size_t target_count = get_raft_replica_count(settings);
  std::vector<proto::RaftMember> members;
  std::set<uint64_t> domains;
  std::multiset<uint64_t> racks;
  // Servers above the rack limit count only from the second round, and those with a disk fault only in the third.
  for (size_t step = 0; step < 3 * servers.size() && members.size() < target_count; ++step) {
    const ClusterSurvey::Server& candidate = servers[(raft_group * target_count + step) % servers.size()];
    if (step < 2 * servers.size() && !candidate.metadata_disk_fault().empty()) continue;
    const proto::ServerRecord& server = candidate.server();
    const proto::ServerRecord* known = map.get_servers().find(server.id());
    if (known != nullptr && known->mode() == proto::REMOVED) continue;
    const bool is_rack_full =
        settings.max_pieces_per_rack > 0 && racks.count(get_rack(server)) >= settings.max_pieces_per_rack;
    if ((step < servers.size() && is_rack_full) || !domains.insert(get_failure_domain(server)).second) continue;
    racks.insert(get_rack(server));
    proto::RaftMember& member = members.emplace_back();
    member.set_replica_id(get_random()() | 1);
    member.set_server_id(server.id());
    member.set_address(server.address());
  }
  return members;
}

// The clock orders two recoveries of which the second finds no trace of the first.
uint64_t choose_first_term(const ClusterSurvey& survey, const DriveSurveys& drives, const BackupReader* backup) {
  uint64_t highest = survey.get_map().get_epoch();
  for (const auto& [server, drive_survey] : drives) {
    for (const auto& drive : drive_survey.drives()) highest = std::max(highest, drive.max_first_term());
  }
  for (const ClusterSurvey::Server& server : survey.get_servers()) {
    const proto::WitnessState& state = server.witness_state();
    highest = std::max(
        {highest, state.fence().first_term(), state.witness_set().version(), state.witness_set().lifted_first_term()});
    for (const auto& generation : server.generations()) highest = std::max(highest, generation.first_term());
    for (const auto& replica : server.replicas()) {
      highest = std::max({highest, replica.status().term(), replica.last_entry().index()});
    }
  }
  if (backup != nullptr) {
    for (const auto& group : backup->get_header().groups()) {
      highest = std::max({highest, group.position().term(), group.position().index()});
    }
  }
  const int64_t seconds =
      std::clamp<int64_t>(Duration(Executor::get_current().get_wall_time()) / 1s, 0, kMaxClockGeneration);
  return std::max<uint64_t>(highest / kTermsPerGeneration + 2, seconds) * kTermsPerGeneration;
}

uint64_t find_max_id_floor(const DriveSurveys& drives) {
  uint64_t id_floor = 0;
  for (const auto& [server, drive_survey] : drives) {
    for (const auto& drive : drive_survey.drives()) id_floor = std::max(id_floor, drive.max_id_floor());
  }
  return id_floor;
}

uint64_t find_last_counter(const ClusterSurvey& survey, const DriveSurveys& drives, ShardId shard) {
  uint64_t counter =
      std::max(survey.get_generation(get_raft_group_of_shard(shard)).id_floor(), find_max_id_floor(drives));
  for (const auto& [server, drive_survey] : drives) {
    for (const StripeId stripe : drive_survey.last_stripe_ids()) {
      if (get_owner_shard(stripe) == shard) counter = std::max(counter, stripe - make_sharded_id(shard, 0));
    }
  }
  return counter;
}

uint32_t count_raft_groups(const DriveSurveys& drives, const ClusterMap& map) {
  const auto has_own_pieces = [lineage = get_lineage(map)](const proto::SurveyDrives::Drive& drive) {
    return !drive.slots().empty() && (drive.lineage_id() == 0 || lineage.shares_init_with(drive.lineage_id()));
  };
  uint32_t count = 0;
  for (const auto& [server, drive_survey] : drives) {
    if (std::ranges::none_of(drive_survey.drives(), has_own_pieces)) continue;
    for (const StripeId stripe : drive_survey.last_stripe_ids()) {
      count = std::max(count, get_raft_group_of_shard(get_owner_shard(stripe)) + 1);
    }
  }
  return count;
}

}  // namespace dcfs::recovery
