#pragma once

#include "client/file/open_file_table.h"
#include "client/metadata/metadata_cache.h"
#include "proto/monitoring.pb.h"

namespace dcfs::client {

// Counts a client's operations between two reports, in total and by volume.
class StatisticsRecorder {
 public:
  StatisticsRecorder(OpenFileTable& files, MetadataCache& cache) : files_(files), cache_(cache) {}

  void record_read(OpenFile& file, TimePoint start_time, const Result<BufferChain>& data);
  void record_write(InodeId inode, TimePoint start_time, uint64_t length, const Status& status);
  void record_sync(TimePoint start_time, const Status& status);
  // The parameters are those of SessionObserver::record_call().
  void record_metadata_call(std::string_view method_name, Duration latency, bool is_unanswered,
                            const proto::Attributes* subject);
  void record_crash_loss() { report_.set_has_crash_loss(true); }
  proto::ReportClientStatistics::Request take_report() { return std::exchange(report_, {}); }

 private:
  proto::ClientLoad& get_volume_load(OpenFile& file);

  OpenFileTable& files_;
  MetadataCache& cache_;
  proto::ReportClientStatistics::Request report_;
};

}  // namespace dcfs::client
