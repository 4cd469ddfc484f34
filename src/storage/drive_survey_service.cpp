#include "storage/drive_survey_service.h"

#include <algorithm>

namespace dcfs::storage {
namespace {

using proto::SurveyDrives;
using LastStripeIds = std::map<ShardId, StripeId>;

Task<> survey_slots(std::shared_ptr<LocalDrive> drive, SurveyDrives::Drive& survey, LastStripeIds& last_ids) {
  const PieceStore& store = drive->get_store();
  for (const SlotKey key : store.list_slots()) {
    co_await yield_now();
    const std::vector<PieceEntry> pieces = store.list_pieces(key);
    if (pieces.empty()) continue;
    SurveyDrives::Slot& slot = *survey.add_slots();
    slot.set_group_id(key.group);
    slot.set_slot(key.slot);
    slot.set_piece_count(pieces.size());
    slot.set_group_width(pieces.front().layout.group_width);
    slot.set_parity_count(pieces.front().layout.parity_count);
    for (const PieceEntry& piece : pieces) {
      StripeId& last_id = last_ids[get_owner_shard(piece.stripe)];
      last_id = std::max(last_id, piece.stripe);
    }
  }
}

}  // namespace

DriveSurveyService::DriveSurveyService(RpcEndpoint& endpoint, DriveSet& drives) : drives_(drives), service_(endpoint) {
  service_.add_method<SurveyDrives>(Role::kAdministrator, [this](auto, CallContext&) { return survey_drives(); });
}

Task<Result<SurveyDrives::Response>> DriveSurveyService::survey_drives() {
  SurveyDrives::Response response;
  LastStripeIds last_ids;
  for (uint32_t index = 0; index < drives_.get_states().size(); ++index) {
    const DriveState& state = drives_.get_states()[index];
    if (!state.drive || !state.failure.is_ok()) continue;
    SurveyDrives::Drive& survey = *response.add_drives();
    survey.set_index(index);
    survey.set_format_id(state.format_id);
    survey.set_capacity_bytes(state.drive->get_store().get_statistics().capacity_bytes);
    co_await survey_slots(state.drive, survey, last_ids);
  }
  for (const auto& [shard, stripe] : last_ids) response.add_last_stripe_ids(stripe);
  co_return response;
}

}  // namespace dcfs::storage
