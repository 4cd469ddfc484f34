#include "admin/recovery/import/manager_rewriter.h"

#include <algorithm>

#include "admin/recovery/drive_marks.h"
#include "cluster/access/team_credentials.h"
#include "cluster/map/racks.h"
#include "cluster/recovery/generation.h"
#include "manager/membership/mode_rules.h"
#include "manager/rebuild/task_rules.h"

namespace dcfs::recovery {
namespace {

// The ids that follow the last known group are retired, in case groups that hold no reachable piece had them.
constexpr GroupId kGroupIdMargin = 1024;

struct Holder {
  uint32_t slot = 0;
  DriveId drive = 0;
  uint64_t piece_count = 0;
  bool was_member = false;
  bool was_former_member = false;
};

struct SurveyedGroup {
  uint32_t width = 0;
  uint32_t parity_count = 0;
  std::vector<Holder> holders;
};

class ManagerRewriter {
 public:
  ManagerRewriter(const ManagerSources& sources, uint64_t first_term) : sources_(sources), first_epoch_(first_term) {}

  Result<RewrittenManager> rewrite_state() {
    DCFS_ASSIGN_OR_RETURN(const FeatureLevel level, add_settings());
    add_servers(level);
    add_drives();
    add_credentials(level);
    DCFS_RETURN_IF_ERROR(add_groups());
    const uint64_t epoch = get_delta().groups().rbegin()->epoch();
    get_delta().set_epoch(epoch);
    proto::ClusterState& cluster = *result_.change.mutable_cluster();
    cluster = manager::StateUpdate(sources_.state).get_change().cluster();
    cluster.set_epoch(epoch);
    cluster.set_format_version(level.number);
    cluster.set_is_initialized(true);
    result_.change.mutable_events()->Assign(sources_.state.get_events().begin(), sources_.state.get_events().end());
    return std::move(result_);
  }

 private:
  proto::MapDelta& get_delta() { return *result_.change.mutable_map(); }

  // Returns the feature level. The two levels never fall, so the drives' values override those of an earlier source.
  Result<FeatureLevel> add_settings() {
    ClusterSettings settings = sources_.map.get_settings();
    std::map<std::string, proto::SettingRecord> records = sources_.map.get_setting_records().get_records();
    const auto raise_level = [&](std::string_view key, uint64_t& level, uint32_t drive_level) {
      if (drive_level <= level) return;
      level = drive_level;
      records[std::string(key)].set_value(std::to_string(level));
    };
    for (const auto& [server, survey] : sources_.drives) {
      for (const proto::SurveyDrives::Drive& drive : survey.drives()) {
        raise_level(kFeatureLevelKey, settings.feature_level, drive.cluster_level());
        raise_level(kMinClientLevelKey, settings.min_client_level, drive.min_client_level());
      }
    }
    DCFS_RETURN_IF_ERROR(check_levels(settings));
    for (auto& [key, record] : records) {
      record.set_key(key);
      record.set_epoch(first_epoch_);
      *get_delta().add_settings() = record;
    }
    return FeatureLevel{static_cast<uint32_t>(settings.feature_level)};
  }

  // The source may predate a revocation, and the surveyed drives may have missed that too.
  void add_credentials(FeatureLevel level) {
    const SurveyedMarks surveyed = collect_marks(sources_.drives, sources_.map);
    const proto::RestoreMarks& marks = surveyed.credentials;
    auto records = sources_.map.get_credentials().get_records();
    const bool suspends_shared_client =
        (surveyed.are_drives_blank || sources_.may_lack_marks) && level.has_feature(features::kTeamCredentials);
    if (marks.is_shared_client_revoked() || suspends_shared_client) records[0].set_name(std::string(kSharedClientName));
    for (auto& [id, record] : records) {
      const bool is_valid = record.state() != proto::CredentialRecord::REVOKED;
      // An earlier recovery may have suspended it in place of a revocation.
      const bool may_be_unnamed = surveyed.may_omit_revocations || record.state() == proto::CredentialRecord::SUSPENDED;
      if (is_valid && is_revoked_after(marks, id, sources_.map.get_epoch())) {
        record.set_state(proto::CredentialRecord::REVOKED);
        result_.revoked_names.push_back(record.name());
      } else if (is_valid && id != 0 && may_be_unnamed && is_in_revocation_filter(marks, id)) {
        record.set_state(proto::CredentialRecord::SUSPENDED);
        result_.suspect_names.insert(record.name());
      } else if ((id != 0 || suspends_shared_client) && record.state() == proto::CredentialRecord::ACTIVE) {
        record.set_state(proto::CredentialRecord::SUSPENDED);
      }
      record.set_epoch(first_epoch_);
      *get_delta().add_credentials() = std::move(record);
    }
  }

  // With no incarnation on record, each server's first heartbeat counts as a restart.
  void add_servers(FeatureLevel level) {
    std::map<ServerId, proto::ServerRecord> servers = sources_.map.get_servers().get_records();
    for (auto& [id, record] : servers) {
      if (!sources_.is_copy || sources_.drives.contains(id)) continue;
      record.clear_address();
      record.clear_data_address();
    }
    for (const proto::ServerRecord& reachable : sources_.reachable_servers) {
      proto::ServerRecord& record = servers.try_emplace(reachable.id(), reachable).first->second;
      record.set_address(reachable.address());
      record.set_data_address(reachable.data_address());
      // The manager would refuse a copy's machine that is in another failure domain than the original's server.
      if (sources_.is_copy && get_failure_domain(reachable) != get_failure_domain(record)) {
        record.clear_rack();
        record.clear_placement_rack();
        if (reachable.has_rack()) record.set_rack(reachable.rack());
      }
      // The source may be from when racks were the failure domains, but groups now have several members in one.
      if (reachable.has_placement_rack()) {
        record.clear_rack();
        record.set_placement_rack(reachable.placement_rack());
      }
      // The next heartbeat sets it again, if the feature level permits that.
      if (!level.has_feature(features::kPlacementRacks)) record.clear_placement_rack();
    }
    for (auto& [id, record] : servers) {
      server_domains_[id] = get_failure_domain(record);
      if (record.mode() == proto::REMOVED) removed_servers_.insert(id);
      record.set_epoch(first_epoch_);
      proto::ServerState& state = *result_.change.add_servers();
      state.set_id(id);
      // Otherwise a rolling restart would end the operator's maintenance. A map does not say who began one.
      const manager::ManagerState::Server* known = sources_.state.find_server(id);
      const bool is_rolling_restart =
          known != nullptr && known->record->mode() == proto::MAINTENANCE && !known->state.is_in_manual_maintenance();
      state.set_is_in_manual_maintenance(record.mode() == proto::MAINTENANCE && !is_rolling_restart &&
                                         level.has_feature(features::kManualMaintenance));
      *get_delta().add_servers() = std::move(record);
    }
  }

  void add_drive(proto::DriveRecord record) {
    proto::DriveState& state = *result_.change.add_drives();
    state.set_id(record.id());
    state.set_restart_epoch(first_epoch_);
    if (record.id() <= sources_.state.get_drive_count()) {
      const manager::ManagerState::Drive& known = sources_.state.get_drive(record.id());
      if (known.record->format_id() == record.format_id()) state.set_failure(known.state.failure());
    }
    drive_ids_[{record.server_id(), record.format_id()}] = record.id();
    record.set_epoch(first_epoch_);
    record.set_awaits_survey(true);
    *get_delta().add_drives() = std::move(record);
  }

  void add_drives() {
    for (const auto& [id, record] : sources_.map.get_drives().get_records()) add_drive(record);
    for (const auto& [server, survey] : sources_.drives) {
      if (removed_servers_.contains(server)) continue;
      for (const proto::SurveyDrives::Drive& drive : survey.drives()) add_surveyed_drive(server, drive);
    }
    std::ranges::sort(reachable_drives_);
  }

  void add_surveyed_drive(ServerId server, const proto::SurveyDrives::Drive& survey) {
    if (!drive_ids_.contains({server, survey.format_id()})) {
      // The pieces of another `dcfs init` have the same ids. The manager will report the drive as failed.
      const bool is_related =
          sources_.lineage.descends_from(survey.lineage_id()) || shares_lineage(sources_.map, survey.lineage_id());
      if (!survey.slots().empty() && !is_related) return;
      proto::DriveRecord record;
      record.set_id(get_delta().drives_size() + 1);
      record.set_server_id(server);
      record.set_index(survey.index());
      record.set_format_id(survey.format_id());
      record.set_capacity_bytes(survey.capacity_bytes());
      add_drive(std::move(record));
    }
    const DriveId drive = drive_ids_.at({server, survey.format_id()});
    if (get_drive(drive).mode() == proto::REMOVED) return;
    reachable_drives_.push_back(drive);
    for (const proto::SurveyDrives::Slot& slot : survey.slots()) {
      SurveyedGroup& group = surveyed_groups_[slot.group_id()];
      group.width = slot.group_width();
      group.parity_count = slot.parity_count();
      group.holders.push_back({slot.slot(), drive, slot.piece_count()});
    }
  }

  const proto::DriveRecord& get_drive(DriveId drive) { return get_delta().drives(static_cast<int>(drive) - 1); }
  uint64_t get_domain(DriveId drive) { return server_domains_.at(get_drive(drive).server_id()); }

  Status add_groups() {
    const auto& known_groups = sources_.map.get_groups().get_records();
    const GroupId last_id = std::max(known_groups.empty() ? 0 : known_groups.rbegin()->first,
                                     surveyed_groups_.empty() ? 0 : surveyed_groups_.rbegin()->first);
    for (GroupId id = 1; id <= last_id + kGroupIdMargin; ++id) {
      proto::GroupRecord& record = *get_delta().add_groups();
      proto::GroupState& state = *result_.change.add_groups();
      record.set_id(id);
      record.set_epoch(first_epoch_ + id / manager::kMaxGroupsPerUpdate);
      record.set_version(first_epoch_);
      state.set_id(id);
      DCFS_RETURN_IF_ERROR(fill_group(record, state));
    }
    return {};
  }

  Status fill_group(proto::GroupRecord& record, proto::GroupState& state) {
    const proto::GroupRecord* known = sources_.map.get_groups().find(record.id());
    SurveyedGroup group = std::move(surveyed_groups_[record.id()]);
    if (known != nullptr) {
      group.width = known->drive_ids_size();
      group.parity_count = known->parity_count();
      add_known_holders(*known, group.holders);
    }
    std::erase_if(group.holders, [&](const Holder& holder) { return holder.slot >= group.width; });
    record.set_parity_count(group.parity_count);
    record.set_is_retired(group.width == 0);
    record.set_is_closed(record.is_retired() || (known != nullptr && known->is_closed()));
    if (record.is_retired()) return {};
    result_.found_group_count += known == nullptr ? 1 : 0;
    state.mutable_complete_epochs()->Resize(static_cast<int>(group.width), 0);
    DCFS_RETURN_IF_ERROR(assign_members(group, record));
    copy_unlisted_holders(known, record, state);
    for (const proto::SlotAssignment& member : record.former_members()) manager::add_unlisted_holder(member, state);
    return {};
  }

  // A drive that did not answer may hold anything that the map assigns to it.
  static void add_known_holders(const proto::GroupRecord& known, std::vector<Holder>& holders) {
    const auto get_holder = [&](uint32_t slot, DriveId drive) -> Holder& {
      const auto position = std::ranges::find_if(
          holders, [&](const Holder& holder) { return holder.slot == slot && holder.drive == drive; });
      return position != holders.end() ? *position : holders.emplace_back(slot, drive);
    };
    for (int slot = 0; slot < known.drive_ids_size(); ++slot) get_holder(slot, known.drive_ids(slot)).was_member = true;
    for (const auto& member : known.former_members())
      get_holder(member.slot(), member.drive_id()).was_former_member = true;
    for (const auto& destination : known.task_destinations()) get_holder(destination.slot(), destination.drive_id());
  }

  Status assign_members(SurveyedGroup& group, proto::GroupRecord& record) {
    std::ranges::sort(group.holders, std::greater(), [](const Holder& holder) {
      return std::tuple(holder.piece_count, holder.was_member, holder.drive, holder.slot);
    });
    auto& members = *record.mutable_drive_ids();
    members.Resize(static_cast<int>(group.width), 0);
    std::set<uint64_t> used_domains;
    for (const Holder& holder : group.holders) {
      DriveId& member = members[static_cast<int>(holder.slot)];
      if (member == 0 && used_domains.insert(get_domain(holder.drive)).second) {
        member = holder.drive;
      } else if (holder.piece_count > 0 || holder.was_former_member ||
                 !std::ranges::binary_search(reachable_drives_, holder.drive)) {
        *record.add_former_members() = manager::make_assignment(holder.slot, holder.drive);
      }
      if (holder.was_member && member != holder.drive) ++result_.moved_slot_count;
    }
    for (DriveId& member : members) {
      if (member != 0) continue;
      DCFS_ASSIGN_OR_RETURN(member, choose_substitute(record.id(), used_domains));
    }
    return {};
  }

  // For a slot whose holder is unknown. Prefers the reachable drives, and takes them in turn.
  Result<DriveId> choose_substitute(GroupId group, std::set<uint64_t>& used_domains) {
    for (size_t count = 0; count < reachable_drives_.size(); ++count) {
      const DriveId drive = reachable_drives_[next_substitute_index_++ % reachable_drives_.size()];
      if (used_domains.insert(get_domain(drive)).second) return drive;
    }
    for (const proto::DriveRecord& drive : get_delta().drives()) {
      if (used_domains.insert(get_domain(drive.id())).second) return drive.id();
    }
    return make_error(
        ErrorCode::kUnavailable,
        "group {} is wider than the {} known failure domains: start more servers, or give a copy's machines more racks",
        group, used_domains.size());
  }

  // They are valid only with the map of the same state.
  void copy_unlisted_holders(const proto::GroupRecord* known, const proto::GroupRecord& record,
                             proto::GroupState& state) const {
    if (known == nullptr || &sources_.map != &sources_.state.get_map()) return;
    const proto::GroupState& old_state = sources_.state.get_group(record.id()).state;
    state.set_unlisted_slots(old_state.unlisted_slots());
    for (const proto::SlotAssignment& holder : old_state.unlisted_holders()) {
      manager::add_unlisted_holder(holder, state);
    }
  }

  const ManagerSources& sources_;
  const uint64_t first_epoch_;
  RewrittenManager result_;
  std::map<ServerId, uint64_t> server_domains_;
  std::set<ServerId> removed_servers_;
  std::map<std::pair<ServerId, uint64_t>, DriveId> drive_ids_;  // By server and format id.
  std::vector<DriveId> reachable_drives_;
  size_t next_substitute_index_ = 0;
  std::map<GroupId, SurveyedGroup> surveyed_groups_;
};

}  // namespace

Result<RewrittenManager> rewrite_manager_state(const ManagerSources& sources, uint64_t first_term) {
  return ManagerRewriter(sources, first_term).rewrite_state();
}

}  // namespace dcfs::recovery
