#include "admin/recovery/protection_plan.h"

#include <algorithm>

#include "cluster/map/racks.h"
#include "cluster/recovery/lineage.h"

namespace dcfs::recovery {
namespace {

constexpr char kParityCountKey[] = "layout.parity_pieces";
constexpr char kRackLimitKey[] = "layout.max_pieces_per_rack";

// Returns the parity count of the newest group that has pieces and that `map` does not list, or 0.
uint32_t find_latest_parity_count(const ClusterMap& map, const DriveSurveys& drives) {
  std::pair<GroupId, uint32_t> latest;
  for (const auto& [server, survey] : drives) {
    for (const proto::SurveyDrives::Drive& drive : survey.drives()) {
      if (!shares_lineage(map, drive.lineage_id())) continue;
      for (const proto::SurveyDrives::Slot& slot : drive.slots()) {
        if (map.get_groups().find(slot.group_id()) == nullptr)
          latest = std::max(latest, {slot.group_id(), slot.parity_count()});
      }
    }
  }
  return latest.second;
}

}  // namespace

ProtectionPlan plan_protection(const ClusterMap& map, const std::vector<ClusterSurvey::Server>& servers,
                               const DriveSurveys& drives) {
  ProtectionPlan plan{.settings = map.get_settings()};
  ClusterSettings& settings = plan.settings;
  const auto record_change = [&](const char* key, uint64_t value, std::string_view reason) {
    plan.changed_settings[key] = std::to_string(value);
    plan.messages.push_back(fmt::format("Setting {} to {}, because {}.", key, value, reason));
  };
  if (const uint32_t parity_count = find_latest_parity_count(map, drives); parity_count > settings.parity_piece_count) {
    settings.parity_piece_count = parity_count;
    record_change(kParityCountKey, parity_count, "the newest stripes on the drives have that many");
  }
  for (const auto& [server, survey] : drives) {
    for (const proto::SurveyDrives::Drive& drive : survey.drives())
      settings.feature_level = std::max<uint64_t>(settings.feature_level, drive.cluster_level());
  }

  std::map<ServerId, proto::ServerRecord> records = map.get_servers().get_records();
  bool has_placement_rack = false;
  bool has_replaced_rack = false;
  for (const ClusterSurvey::Server& server : servers) {
    const proto::ServerRecord& record = records.try_emplace(server.server().id(), server.server()).first->second;
    has_placement_rack |= server.server().has_placement_rack();
    has_replaced_rack |= server.server().has_placement_rack() && record.has_rack();
  }
  // The manager accepts `placement_rack` in place of `rack` only with a limit. The parity count is the highest one.
  if (settings.max_pieces_per_rack == 0 && has_replaced_rack) {
    ClusterSettings limited_settings = settings;
    limited_settings.max_pieces_per_rack = settings.parity_piece_count;
    if (check_rack_settings(limited_settings, records).is_ok()) {
      settings = limited_settings;
      record_change(kRackLimitKey, settings.max_pieces_per_rack,
                    "servers have changed from `rack` to `placement_rack`");
    }
  }
  plan.messages.push_back(fmt::format(
      "The recovered manager has {} = {} and {} = {}{}. If they were changed after its source, set them again.",
      kParityCountKey, settings.parity_piece_count, kRackLimitKey, settings.max_pieces_per_rack,
      has_placement_rack && settings.max_pieces_per_rack == 0 ? ", so new files survive the loss of no rack" : ""));
  return plan;
}

}  // namespace dcfs::recovery
