#include "admin/recovery/piece_search.h"

#include <algorithm>

#include "codec/stripe_layout.h"
#include "common/timeouts.h"

namespace dcfs::recovery {
namespace {

constexpr size_t kMaxStripesPerCall = 4096;

bool is_former_member(const ClusterMap& map, const proto::GroupRecord& group, uint32_t slot, ServerId server) {
  return std::ranges::any_of(group.former_members(), [&](const proto::SlotAssignment& former) {
    const proto::DriveRecord* drive = map.get_drives().find(former.drive_id());
    return former.slot() == slot && drive != nullptr && drive->server_id() == server;
  });
}

// `slot_masks` has the pieces of `stripe` by server.
Result<bool> is_readable(const SearchScope& scope, const proto::Stripe& stripe,
                         const std::map<ServerId, uint32_t>& slot_masks) {
  DCFS_ASSIGN_OR_RETURN(const StripeLayout layout, parse_layout(stripe.layout()));
  const proto::GroupRecord* group = scope.map.get_groups().find(stripe.group_id());
  const bool is_group_known = group != nullptr && std::cmp_equal(group->drive_ids_size(), layout.group_width);
  uint32_t found_count = 0;
  for (uint32_t index = 0; index < layout.get_piece_count(); ++index) {
    const uint32_t slot = layout.get_slot(stripe.id(), index);
    const proto::DriveRecord* member =
        is_group_known ? scope.map.get_drives().find(group->drive_ids(static_cast<int>(slot))) : nullptr;
    const auto has_piece = [&](const auto& entry) {
      return (entry.second & (1U << slot)) != 0 &&
             (scope.is_manager_lost || member == nullptr || member->server_id() == entry.first ||
              is_former_member(scope.map, *group, slot, entry.first));
    };
    if (std::ranges::any_of(slot_masks, has_piece)) ++found_count;
  }
  return found_count >= layout.data_count;
}

}  // namespace

Task<Result<std::set<StripeId>>> find_readable_stripes(RpcEndpoint& endpoint, SearchScope scope,
                                                       std::vector<proto::Stripe> stripes) {
  std::set<StripeId> readable_ids;
  for (size_t first = 0; first < stripes.size(); first += kMaxStripesPerCall) {
    const size_t count = std::min(kMaxStripesPerCall, stripes.size() - first);
    proto::FindPieces::Request request;
    for (size_t index = 0; index < count; ++index) *request.add_stripes() = stripes[first + index];
    std::vector<ServerId> server_ids;
    std::vector<Task<Result<proto::FindPieces::Response>>> calls;
    for (const ClusterSurvey::Server& server : scope.survey.get_servers()) {
      server_ids.push_back(server.server().id());
      calls.push_back(
          endpoint.call<proto::FindPieces>(server.server().data_address(), request, {timeouts::kRecoveryStepTimeout}));
    }
    const auto responses = co_await when_all(std::move(calls));
    std::vector<std::map<ServerId, uint32_t>> slot_masks(count);
    for (size_t server_index = 0; server_index < responses.size(); ++server_index) {
      DCFS_CO_RETURN_IF_ERROR(responses[server_index].get_status());
      const auto& masks = responses[server_index]->slot_masks();
      if (std::cmp_not_equal(masks.size(), count))
        co_return make_error(ErrorCode::kCorruption, "slot_masks has {} entries, expected {}", masks.size(), count);
      for (int index = 0; index < masks.size(); ++index) {
        if (masks[index] != 0) slot_masks[index][server_ids[server_index]] = masks[index];
      }
    }
    for (size_t index = 0; index < count; ++index) {
      const proto::Stripe& stripe = stripes[first + index];
      DCFS_CO_ASSIGN_OR_RETURN(const bool is_found, is_readable(scope, stripe, slot_masks[index]));
      if (is_found) readable_ids.insert(stripe.id());
    }
  }
  co_return readable_ids;
}

}  // namespace dcfs::recovery
