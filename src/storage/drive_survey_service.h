#pragma once

#include "proto/recovery.pb.h"
#include "storage/drive_thread.h"

namespace dcfs::storage {

// Serves SurveyDrives, from which a recovery learns where pieces are and which stripe ids were used.
class DriveSurveyService {
 public:
  DriveSurveyService(RpcEndpoint& endpoint, DriveThreads& threads);

 private:
  Task<Result<proto::SurveyDrives::Response>> survey_drives();

  DriveThreads& threads_;
  RpcService service_;
};

}  // namespace dcfs::storage
