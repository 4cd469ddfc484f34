#pragma once

#include "client/file_system.h"
#include "proto/monitoring.pb.h"

namespace dcfs::client {

struct ReporterOptions {
  Duration min_interval = 1s;
  Duration call_timeout = 10s;
  Duration final_call_timeout = 250ms;  // It delays the exit of a process while the manager is unreachable.
};

// Returns the identity of the calling process as a client.
proto::ClientIdentity describe_process(const FileSystemOptions& options, const std::string& mount_point);

// Sends a client's identity and statistics to the manager, at the pace that the replies give. The statistics of a
// report that fails are dropped.
class ClientReporter {
 public:
  // Calls `on_writes` for each report that has writes.
  ClientReporter(ClusterClient& cluster, FileSystem& file_system, proto::ClientIdentity identity,
                 std::function<void()> on_writes, ReporterOptions options = {});

  // Sends the final report, which removes the client from the list.
  Task<> finish();

 private:
  using Report = proto::ReportClientStatistics;

  Task<> report_periodically();
  Task<Result<Report::Response>> send_report(Report::Request request, Duration timeout);

  ClusterClient& cluster_;
  FileSystem& file_system_;
  const proto::ClientIdentity identity_;
  const std::function<void()> on_writes_;
  const ReporterOptions options_;
  TimePoint interval_start_time_ = get_time();
  bool has_unreported_loss_ = false;
  TaskScope tasks_;
};

}  // namespace dcfs::client
