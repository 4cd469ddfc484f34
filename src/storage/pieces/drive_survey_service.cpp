#include "storage/pieces/drive_survey_service.h"

#include <algorithm>

#include "storage/drives/stored_restore_marks.h"

namespace dcfs::storage {
namespace {

using proto::SurveyDrives;
using LastStripeIds = std::map<ShardId, StripeId>;

struct ThreadSurvey {
  std::map<uint32_t, SurveyDrives::Drive> drives;  // By index.
  LastStripeIds last_ids;
};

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

Task<ThreadSurvey> survey_thread(DriveThread& thread) {
  ThreadSurvey result;
  for (const auto& [index, state] : thread.drives.get_states()) {
    if (!state.drive || !state.failure.is_ok()) continue;
    SurveyDrives::Drive& survey = result.drives[index];
    survey.set_index(index);
    survey.set_format_id(state.format_id);
    const GenerationMarks& marks = state.drive->get_store().get_generation_marks();
    survey.set_lineage_id(marks.lineage_id);
    survey.set_max_first_term(std::max(marks.max_first_term, marks.manager_first_term));
    survey.set_max_id_floor(marks.max_id_floor);
    survey.set_cluster_level(marks.cluster_level);
    survey.set_min_client_level(marks.min_client_level);
    if (!marks.restore_marks.empty()) *survey.mutable_restore_marks() = parse_restore_marks(marks);
    survey.set_capacity_bytes(state.drive->get_store().get_statistics().capacity_bytes);
    co_await survey_slots(state.drive, survey, result.last_ids);
  }
  co_return result;
}

Task<Status> store_drive_floors(std::shared_ptr<LocalDrive> drive, proto::StoreFloors::Request request,
                                std::vector<CommitMark> commit_marks) {
  GenerationMarks marks = drive->get_store().get_generation_marks();
  marks.max_first_term = std::max(marks.max_first_term, request.max_first_term());
  marks.max_id_floor = std::max(marks.max_id_floor, request.max_id_floor());
  marks.cluster_level = std::max(marks.cluster_level, request.cluster_level());
  marks.min_client_level = std::max(marks.min_client_level, request.min_client_level());
  if (request.has_restore_marks()) DCFS_CO_RETURN_IF_ERROR(add_restore_marks(request.restore_marks(), marks));
  // A server without a map would not store them. The write of `marks` includes them.
  if (decode_feature_level(marks.cluster_level).has_feature(features::kCommitMarks))
    drive->get_store().set_commit_marks(std::move(commit_marks));
  drive->get_store().set_generation_marks(marks);
  co_return co_await drive->get_store().wait_for_generation_marks();
}

}  // namespace

DriveSurveyService::DriveSurveyService(RpcEndpoint& endpoint, DriveThreads& threads)
    : threads_(threads), service_(endpoint) {
  service_.add_method<SurveyDrives>(Role::kAdministrator, [this](auto request, CallContext&) {
    return survey_drives(decode_feature_level(request.max_feature_level()));
  });
  service_.add_method<proto::StoreFloors>(
      Role::kAdministrator, [this](auto request, CallContext&) { return store_floors(std::move(request)); });
}

// A write error shows as the failure of its drive.
Task<Result<proto::StoreFloors::Response>> DriveSurveyService::store_floors(proto::StoreFloors::Request request) {
  const auto store_thread_floors = [request](DriveThread& thread) {
    std::vector<Task<Status>> writes;
    for (const auto& [index, state] : thread.drives.get_states()) {
      if (state.drive && state.failure.is_ok())
        writes.push_back(store_drive_floors(state.drive, request, thread.options.commit_marks->list_marks()));
    }
    return when_all(std::move(writes));
  };
  Status failure(ErrorCode::kIoError, "the server has no working data drive");
  for (const std::vector<Status>& statuses : co_await threads_.call_all(store_thread_floors)) {
    for (const Status& status : statuses) {
      if (status.is_ok()) co_return proto::StoreFloors::Response();
      failure = status;
    }
  }
  co_return failure;
}

Task<Result<SurveyDrives::Response>> DriveSurveyService::survey_drives(FeatureLevel caller_level) {
  std::map<uint32_t, SurveyDrives::Drive> drives;
  LastStripeIds last_ids;
  for (ThreadSurvey& survey : co_await threads_.call_all(&survey_thread)) {
    drives.merge(survey.drives);
    for (const auto& [shard, stripe] : survey.last_ids) last_ids[shard] = std::max(last_ids[shard], stripe);
  }
  SurveyDrives::Response response;
  for (auto& [index, drive] : drives) {
    if (drive.cluster_level() > caller_level.number) {
      co_return make_error(ErrorCode::kUnsupported,
                           "drive {} is at feature level {}, but the caller supports level {}: use a newer release",
                           index, drive.cluster_level(), caller_level.number);
    }
    *response.add_drives() = std::move(drive);
  }
  for (const auto& [shard, stripe] : last_ids) response.add_last_stripe_ids(stripe);
  co_return response;
}

}  // namespace dcfs::storage
