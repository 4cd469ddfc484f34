// The leader's methods of monitoring.proto.
#include "cluster/client_statistics.h"
#include "cluster/recovery/backup_time.h"
#include "common/timeouts.h"
#include "manager/leader.h"

namespace dcfs::manager {
namespace {

// A client sends a report again for less than this time.
constexpr size_t kRecentReportCount = timeouts::kLongCallTimeout / ClientRegistryOptions().report_spacing;
constexpr size_t kMaxClientsPerEvent = 3;
constexpr size_t kMaxHostLengthInEvent = 64;

uint64_t count_errors(const proto::ClientStatistics& statistics) {
  return statistics.reads().error_count() + statistics.writes().error_count() + statistics.syncs().error_count();
}

std::string describe_client(const proto::ClientIdentity& client) {
  std::string text = client.id() == 0 ? "a client" : "client " + format_client_id(client.id());
  if (!client.host().empty()) text += fmt::format(" on host {:?}", client.host().substr(0, kMaxHostLengthInEvent));
  return text;
}

}  // namespace

void Leader::add_monitoring_fields(proto::GetClusterStatus::Response& status) const {
  status.set_client_error_count(count_errors(client_statistics_));
  if (last_client_error_time_) status.set_last_client_error_age_ms((get_time() - *last_client_error_time_) / 1ms);
  status.set_lost_writer_count(state_.get_cluster().lost_writer_count());
  if (const int64_t time_ns = state_.get_cluster().last_backup_time_ns(); time_ns != 0)
    status.set_backup_age_ms(std::max<int64_t>(Executor::get_current().get_wall_time() - time_ns, 0) * 1ns / 1ms);
}

Task<> Leader::record_lost_writers(size_t client_count, std::string description) {
  return commit_edit([this, client_count, description = std::move(description)](StateUpdate& update) {
    update.add_event(description);
    if (!state_.get_map().has_feature(features::kClientIdentities)) return;
    update.edit_cluster().set_lost_writer_count(update.edit_cluster().lost_writer_count() + client_count);
  });
}

Leader::Answer<proto::ReportClientStatistics> Leader::handle(proto::ReportClientStatistics::Request request) {
  const bool has_counters = request.has_statistics() || request.has_crash_loss();
  const bool is_repeated =
      has_counters && request.report_id() != 0 && std::ranges::count(recent_report_ids_, request.report_id()) > 0;
  if (has_counters && !is_repeated) {
    add_statistics(client_statistics_, request.statistics());
    recent_report_ids_.push_back(request.report_id());
    if (recent_report_ids_.size() > kRecentReportCount) recent_report_ids_.pop_front();
  }
  if (count_errors(request.statistics()) > 0) last_client_error_time_ = get_time();
  for (const DriveId drive : request.slow_drive_ids()) controller_.observe_slow_drive(drive);
  if (request.has_crash_loss() && !is_repeated) {
    co_await record_lost_writers(1, fmt::format("the mount of {} crashed and was restarted: it lost unsynced writes",
                                                describe_client(request.identity())));
  }
  co_return clients_.record_report(request, is_repeated, get_time());
}

Leader::Answer<proto::GetClientStatistics> Leader::handle(proto::GetClientStatistics::Request /*request*/) {
  proto::GetClientStatistics::Response response;
  *response.mutable_statistics() = client_statistics_;
  co_return response;
}

Leader::Answer<proto::ListClients> Leader::handle(proto::ListClients::Request request) {
  if (get_time() < clients_.get_warm_up_time()) co_await sleep_until(clients_.get_warm_up_time());
  DCFS_CO_RETURN_IF_ERROR(co_await confirm_recent_leadership());
  co_return clients_.list_clients(request.after_id(), get_time());
}

Leader::Answer<proto::GetBusiestClients> Leader::handle(proto::GetBusiestClients::Request /*request*/) {
  co_return clients_.rank_clients(get_time());
}

Leader::Answer<proto::RecordEviction> Leader::handle(proto::RecordEviction::Request request) {
  const std::string client = describe_client(clients_.record_eviction(request.client_id(), get_time()));
  co_await commit_edit([client](StateUpdate& update) { update.add_event(client + " was evicted"); });
  co_return proto::RecordEviction::Response();
}

Leader::Answer<proto::ReportLostWriters> Leader::handle(proto::ReportLostWriters::Request request) {
  size_t client_count = 0;
  std::string names;
  for (const proto::ClientIdentity& client : request.clients()) {
    if (clients_.try_record_lost_writer(client, get_time()) && ++client_count <= kMaxClientsPerEvent)
      names += (names.empty() ? "" : ", ") + describe_client(client);
  }
  if (client_count > kMaxClientsPerEvent) names += fmt::format(" and {} more", client_count - kMaxClientsPerEvent);
  if (client_count > 0)
    co_await record_lost_writers(client_count,
                                 names + " stopped responding with write leases: unsynced writes may be lost");
  co_return proto::ReportLostWriters::Response();
}

Leader::Answer<proto::RecordBackup> Leader::handle(proto::RecordBackup::Request request) {
  if (!state_.get_map().has_feature(features::kBackupTime))
    co_return make_error(ErrorCode::kUnsupported, "RecordBackup needs feature level {}", features::kBackupTime.level);
  const int64_t time_ns = request.age_ms() == kReleasedBackupAge
                              ? 0
                              : Executor::get_current().get_wall_time() - request.age_ms() * 1ms / 1ns;
  co_await commit_edit([time_ns](StateUpdate& update) { update.edit_cluster().set_last_backup_time_ns(time_ns); });
  co_return proto::RecordBackup::Response();
}

}  // namespace dcfs::manager
