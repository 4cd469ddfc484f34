#pragma once

#include "proto/recovery.pb.h"
#include "storage/drive_thread.h"

namespace dcfs::storage {

// Serves SurveyDrives, from which a recovery learns where pieces are and which ids were used, and StoreFloors.
class DriveSurveyService {
 public:
  DriveSurveyService(RpcEndpoint& endpoint, DriveThreads& threads);

 private:
  Task<Result<proto::SurveyDrives::Response>> survey_drives(FeatureLevel caller_level);
  Task<Result<proto::StoreFloors::Response>> store_floors(proto::StoreFloors::Request request);

  DriveThreads& threads_;
  RpcService service_;
};

}  // namespace dcfs::storage
