#include "client/monitoring/client_reporter.h"

#include <unistd.h>

#include <cerrno>
#include <cstdlib>

namespace dcfs::client {

proto::ClientIdentity describe_process(const FileSystemOptions& options, const std::string& mount_point) {
  proto::ClientIdentity identity;
  identity.set_id(options.client_id);
  identity.set_host(options.host_name);
  identity.set_process_id(::getpid());
  identity.set_user_id(::geteuid());
  identity.set_version(DCFS_VERSION);
  identity.set_mount_point(mount_point);
  identity.set_program(program_invocation_short_name);
  if (const char* job_id = std::getenv("SLURM_JOB_ID")) identity.set_job_id(job_id);
  return identity;
}

ClientReporter::ClientReporter(ClusterClient& cluster, FileSystem& file_system, proto::ClientIdentity identity,
                               std::function<void()> on_writes, ReporterOptions options)
    : cluster_(cluster),
      file_system_(file_system),
      identity_(std::move(identity)),
      on_writes_(std::move(on_writes)),
      options_(options) {
  tasks_.spawn(report_periodically());
}

Task<> ClientReporter::finish() {
  tasks_.cancel();
  Report::Request request = file_system_.take_statistics();
  request.set_is_final(true);
  // After a failure, the client's entry expires.
  std::ignore = co_await send_report(std::move(request), options_.final_call_timeout);
}

Task<> ClientReporter::report_periodically() {
  TimePoint idle_report_time = TimePoint::min();
  for (Duration delay{};; co_await sleep_for(std::max(options_.min_interval, std::exchange(delay, {})))) {
    Report::Request request = file_system_.take_statistics();
    if (request.statistics().has_writes()) on_writes_();
    for (const DriveId drive : file_system_.list_impaired_drives()) request.add_slow_drive_ids(drive);
    if (request.ByteSizeLong() == 0 && get_time() < idle_report_time) {
      interval_start_time_ = get_time();
      continue;
    }
    const auto response = co_await send_report(std::move(request), options_.call_timeout);
    if (!response.is_ok()) continue;
    if (response->is_evicted()) co_return;
    delay = response->delay_us() * 1us;
    // The manager of an earlier release lists no clients, but its successor will.
    constexpr Duration kUnlistedIdleDelay = 30s;
    const Duration idle_delay = response->idle_delay_us() * 1us;
    idle_report_time = get_time() + (idle_delay > 0s ? idle_delay : kUnlistedIdleDelay);
  }
}

Task<Result<ClientReporter::Report::Response>> ClientReporter::send_report(Report::Request request, Duration timeout) {
  request.set_report_id(get_random()() | 1);
  *request.mutable_identity() = identity_;
  const TimePoint now = get_time();
  request.set_interval_us((now - std::exchange(interval_start_time_, now)) / 1us);
  request.set_has_crash_loss(has_unreported_loss_ |= request.has_crash_loss());
  auto response = co_await cluster_.call_leader<Report>(kManagerRaftGroup, std::move(request), timeout);
  if (response.is_ok()) has_unreported_loss_ = false;
  co_return response;
}

}  // namespace dcfs::client
