#include "admin/status/fault_list.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>

#include "admin/status/loss_report.h"
#include "cluster/map/cluster_map.h"
#include "cluster/recovery/generation.h"
#include "common/units.h"

namespace dcfs {
namespace {

using Server = proto::GetClusterStatus::Server;

constexpr size_t kMaxListedNameCount = 8;
// Older errors of clients, and refusals of their connections, are only a notice.
constexpr Duration kRecentErrorAge = 10min;

class FaultCollector {
 public:
  template <typename... Args>
  void add(Severity severity, fmt::format_string<Args...> format, Args&&... args) {
    descriptions_.emplace(severity, fmt::format(format, std::forward<Args>(args)...));
  }

  std::vector<Fault> list_by_severity() const {
    std::vector<Fault> faults;
    faults.reserve(descriptions_.size());
    for (const auto& [severity, description] : descriptions_) faults.push_back({severity, description});
    return faults;
  }

 private:
  std::multimap<Severity, std::string> descriptions_;
};

std::string describe_server(const Server& server) {
  return fmt::format("server {} ({})", server.record().id(), server.record().address());
}

std::vector<std::string> describe_servers(const ClusterStatus& status,
                                          const google::protobuf::RepeatedField<uint32_t>& ids) {
  std::vector<std::string> names;
  for (const Server& server : status.servers()) {
    if (std::ranges::count(ids, server.record().id()) > 0) names.push_back(describe_server(server));
  }
  return names;
}

std::string join_names(std::span<const std::string> names) {
  if (names.size() <= kMaxListedNameCount) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", join_names(names.first(kMaxListedNameCount)),
                     names.size() - kMaxListedNameCount);
}

bool may_lack_pieces(const ClusterStatus& status) {
  return status.unavailable_count() + status.unavailable_pinned_count() > 0 || status.is_counting_stripes();
}

void add_cluster_faults(const ClusterStatus& status, FaultCollector& faults) {
  std::vector<std::string> servers_with_disk_fault;
  for (const Server& server : status.servers()) {
    if (!server.metadata_disk_fault().empty() && std::ranges::count(status.replica_servers(), server.record().id()) > 0)
      servers_with_disk_fault.push_back(describe_server(server));
  }
  const std::string disk_advice =
      servers_with_disk_fault.empty()
          ? ""
          : fmt::format(
                "First free space for the `directory` of {}, or repair its disk: stopped replicas then start again. ",
                join_names(servers_with_disk_fault));
  for (const RaftGroupId raft_group : status.raft_groups_without_quorum()) {
    faults.add(Severity::kOutage, "{} has lost its quorum. {}{}", describe_raft_group(raft_group), disk_advice,
               advise_on_lost_quorum(describe_servers(status, status.missing_voter_servers())));
  }
  for (const ShardId shard : status.shards_awaiting_repair())
    faults.add(Severity::kOutage, "{}", describe_unfinished_recovery(shard));
  if (status.is_recounting_unavailable_stripes() && status.servers_needed_for_unavailable_stripes().empty()) {
    faults.add(Severity::kOutage, "{} stripes had too few pieces when they were last counted; wait for the new count",
               status.unavailable_count());
  } else if (status.unavailable_count() > 0) {
    const auto holders = describe_servers(status, status.servers_needed_for_unavailable_stripes());
    faults.add(Severity::kOutage, "{} stripes have too few pieces to be read or rebuilt; {}",
               status.unavailable_count(),
               holders.empty()
                   ? "reattach the failed drives. Only if they are destroyed, delete the files that `dcfs fsck` names"
                   : fmt::format("restart {}, with the same drives", join_names(holders)));
  }
  if (status.unavailable_count() > 0 && status.pinned_raw_bytes() > 0) {
    faults.add(Severity::kWarning,
               "unavailable stripes that the latest backup pins remain until the next `dcfs metadata backup`");
  }
  if (status.unavailable_pinned_count() > 0) {
    faults.add(Severity::kFailure,
               "{} stripes that only the latest backup refers to are unavailable, so a restore would lose their files; "
               "bring their drives back, or run `dcfs metadata backup`{}",
               status.unavailable_pinned_count(),
               status.deletion_suspension().empty() ? "" : " once deletions have resumed");
  }
  if (status.misplaced_pinned_count() > 0) {
    faults.add(
        Severity::kWarning,
        "{} stripes that only the latest backup refers to exceed the rack limit until the next `dcfs metadata backup`",
        status.misplaced_pinned_count());
  }
  if (status.deferred_stripe_count() > 0) {
    faults.add(Severity::kWarning,
               "{} stripes with no spare piece are in groups that lack more members than parity covers; the shards "
               "rewrite them, except those next to an unavailable stripe in their file",
               status.deferred_stripe_count());
  }
  if (status.has_last_client_error_age_ms()) {
    const Duration age = status.last_client_error_age_ms() * 1ms;
    faults.add(age < kRecentErrorAge ? Severity::kWarning : Severity::kNotice,
               "clients have reported {} errors, the last {} ago; their logs have the causes",
               status.client_error_count(), format_duration(age));
  }
  if (status.is_garbage_collection_off() && status.shards_awaiting_repair().empty()) {
    faults.add(Severity::kWarning, "garbage collection is off: after a recovery, run `dcfs fsck`");
  }
  if (!status.deletion_suspension().empty())
    faults.add(Severity::kWarning, "deletions are suspended, so no space is freed: {}", status.deletion_suspension());
  for (const std::string& warning : list_rack_warnings(status)) faults.add(Severity::kWarning, "{}", warning);
  for (const std::string& fault : status.replica_faults()) faults.add(Severity::kFailure, "{}", fault);
  for (const std::string& warning : status.replica_warnings()) faults.add(Severity::kWarning, "{}", warning);
  if (status.is_counting_stripes()) {
    faults.add(Severity::kNotice,
               "some servers are silent or have yet to report their slots, or the search for stripes without a piece "
               "has not ended, so the stripe counts may be too low and the health too good");
  }
}

void add_drive_faults(const ClusterStatus& status, ServerId server_id, const proto::GetClusterStatus::Drive& drive,
                      FaultCollector& faults) {
  const std::string name = describe_drive(server_id, drive.index(), drive.path());
  if (drive.mode() == proto::DRAINING) faults.add(Severity::kNotice, "{} is draining", name);
  if (drive.is_on_probation()) {
    faults.add(Severity::kWarning, "{} keeps failing, so it is on probation and gets no data; replace it", name);
  }
  if (drive.state() != proto::UP) {
    const bool has_other_cause = !drive.reopen_failure().empty() && !drive.reopen_failure().ends_with(drive.failure());
    faults.add(Severity::kFailure, "{} is {}: {}{}; {}", name, format_state(drive.state()), drive.failure(),
               has_other_cause ? "; it " + drive.reopen_failure() : "",
               may_lack_pieces(status) ? "reattach it, and keep its contents, because stripes may need them"
                                       : "replace it unless it returns by itself");
    return;
  }
  if (drive.has_allocation_failed()) {
    faults.add(Severity::kWarning,
               "{} is a sparse file that could not be allocated, so unsynced writes are lost if its file system "
               "fills; its server's log has the cause",
               name);
  }
  if (drive.lacks_underlying_space()) {
    faults.add(Severity::kFailure,
               "{} takes no data, because the file system or pool below it is full; free space there", name);
  }
  if (drive.awaits_survey()) {
    faults.add(Severity::kWarning,
               "{} may have pieces that the recovered group table does not list yet; if that lasts, start every server",
               name);
  }
  if (drive.corrupt_piece_count() > 0) {
    faults.add(drive.needs_scrub() ? Severity::kWarning : Severity::kNotice, "{} has had {} corrupt pieces; {}", name,
               drive.corrupt_piece_count(),
               drive.needs_scrub() ? "a scrub is verifying the others" : "replace it if the count grows");
  }
}

void add_server_faults(const ClusterStatus& status, const Server& server, FaultCollector& faults) {
  const proto::ServerRecord& record = server.record();
  const std::string name = describe_server(server);
  if (record.mode() != proto::IN_SERVICE) faults.add(Severity::kNotice, "{} is {}", name, describe_mode(record.mode()));
  if (server.is_on_probation()) {
    faults.add(Severity::kWarning,
               "{} keeps going down, so it is on probation and gets no data until it is stable; check its power and "
               "its link",
               name);
  }
  if (server.is_unreachable()) {
    faults.add(Severity::kFailure,
               "{} runs, but other servers cannot reach {} or {}; check its firewall and its addresses", name,
               record.address(), record.data_address());
    return;
  }
  if (record.state() != proto::UP) {
    const bool is_expected = record.mode() == proto::MAINTENANCE && record.state() == proto::DOWN;
    faults.add(is_expected ? Severity::kNotice : Severity::kFailure, "{} is {}, last heard {} ago; restart it{}", name,
               format_state(record.state()), format_duration(server.heartbeat_age_ms() * 1ms),
               record.state() == proto::OUT ? ", or run `dcfs remove` once its data is rebuilt" : "");
    return;
  }
  if (!server.metadata_disk_fault().empty()) {
    faults.add(Severity::kWarning, "{} takes no new metadata replicas: {}", name, server.metadata_disk_fault());
  }
  if (server.has_connection_refusal_age_ms()) {
    const Duration age = server.connection_refusal_age_ms() * 1ms;
    faults.add(
        age < kRecentErrorAge ? Severity::kWarning : Severity::kNotice,
        "{} has refused clients for lack of file descriptors, the last {} ago; raise its `ulimit -n` or LimitNOFILE",
        name, format_duration(age));
  }
  std::vector<std::string> slow_drives;
  for (const auto& drive : server.drives()) {
    if (drive.mode() == proto::REMOVED) continue;
    add_drive_faults(status, record.id(), drive, faults);
    if (drive.is_slow() && drive.state() == proto::UP) {
      slow_drives.push_back(describe_drive(record.id(), drive.index(), drive.path()));
    }
  }
  if (!slow_drives.empty()) {
    faults.add(Severity::kWarning, "{} is slow, so requests avoid {}; if that lasts, check the drives and the link",
               name, join_names(slow_drives));
  }
}

}  // namespace

std::vector<Fault> list_faults(const ClusterStatus& status) {
  FaultCollector faults;
  add_cluster_faults(status, faults);
  for (const Server& server : status.servers()) {
    if (server.record().mode() != proto::REMOVED) add_server_faults(status, server, faults);
  }
  return faults.list_by_severity();
}

std::string advise_on_lost_quorum(const std::vector<std::string>& silent_servers) {
  constexpr std::string_view kRecovery =
      "run `dcfs metadata recover-quorum`, or `dcfs metadata restore` if no replica is left";
  if (silent_servers.empty()) {
    return fmt::format(
        "Its servers are running: check their logs and the links between them. If they have lost their "
        "replicas, {}",
        kRecovery);
  }
  return fmt::format(
      "Restart {}: that restores the quorum, and loses nothing. Start any other stopped server too, because stripes "
      "need its pieces. If they have new addresses, run `dcfs metadata confirm-addresses`. Only if their directories "
      "are destroyed, {}",
      join_names(silent_servers), kRecovery);
}

}  // namespace dcfs
