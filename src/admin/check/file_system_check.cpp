#include "admin/check/file_system_check.h"

#include <sys/stat.h>

#include <map>
#include <set>

#include "admin/bootstrap.h"
#include "admin/check/journal_check.h"
#include "admin/check/replica_check.h"
#include "admin/check/stripe_scan.h"
#include "admin/recovery/repair/namespace_repair.h"
#include "admin/recovery/repair/recovery_check.h"
#include "cluster/files/trash.h"
#include "cluster/recovery/generation.h"
#include "common/timeouts.h"
#include "proto/recovery.pb.h"

namespace dcfs {
namespace {

Task<> wait_for_current_map(ClusterClient& cluster) {
  StripeVerifier verifier(cluster);
  std::ignore = co_await verifier.synchronize_map();
  const TimePoint deadline = get_time() + timeouts::kRecoveryStepTimeout;
  while (verifier.has_pending_survey()) {
    if (!co_await cluster.wait_for_epoch(cluster.get_map().get_epoch() + 1, deadline)) break;
  }
}

class Checker {
 public:
  Checker(ClusterClient& cluster, FileSystem& file_system, const CheckOptions& options)
      : cluster_(cluster),
        file_system_(file_system),
        scan_(cluster, options, std::bind_front(&Checker::record_finding, this)),
        report_{.is_quick = options.is_quick} {}

  // Only the last pass of a command checks and finds names.
  Task<CheckReport> run(bool is_last_pass) {
    const uint64_t recovery_term = recovery::find_unchecked_recovery(cluster_.get_map());
    record_error(scan_.load_state());
    if (report_.errors.empty()) co_await check_cluster(/*should_check_names=*/is_last_pass);
    if (is_last_pass) co_await name_affected_files();
    const auto status = co_await get_cluster_status(cluster_, timeouts::kLongCallTimeout);
    record_error(status.get_status());
    report_.is_metadata_fully_replicated = status.is_ok() && status->is_metadata_fully_replicated();
    if (recovery_term != 0) report_.recovery_status = co_await recovery::end_recovery(cluster_, recovery_term, report_);
    co_return std::move(report_);
  }

 private:
  Task<> check_cluster(bool should_check_names) {
    for (const Status& error : co_await verify_journals(cluster_)) record_error(error);
    TaskScope metadata_checks;
    std::vector<Task<Status>> starts;
    starts.reserve(cluster_.get_map().get_shard_count());
    for (ShardId shard = 0; shard < cluster_.get_map().get_shard_count(); ++shard)
      starts.push_back(start_shard(shard, metadata_checks));
    const std::vector<Status> start_statuses = co_await when_all(std::move(starts));
    for (const Status& status : start_statuses) record_error(status);
    if (should_check_names && std::ranges::all_of(start_statuses, &Status::is_ok)) metadata_checks.spawn(check_names());
    for (const Status& error : co_await scan_.check_ranges()) record_error(error);
    co_await metadata_checks.join();
    report_.stripe_count += scan_.get_totals().stripe_count();
    report_.piece_count = scan_.get_totals().piece_count();
    report_.verified_bytes = scan_.get_totals().verified_bytes();
    for (std::string& error : co_await check_replica_stores(cluster_)) report_.errors.push_back(std::move(error));
    if (report_.unchecked_stripe_count > 0) {
      report_.errors.push_back(fmt::format(
          "{} stripes may have pieces on drives that are up, but did not answer or await their survey. Run fsck again",
          report_.unchecked_stripe_count));
    }
  }

  void record_error(const Status& status) {
    if (!status.is_ok()) report_.errors.push_back(status.get_message());
  }

  Task<> check_names() {
    const Status status = co_await recovery::check_namespace(
        cluster_, [this](const std::string& line) { report_.name_repairs.push_back(line); });
    record_error(status.add_context("the reachability of the inodes"));
  }

  // The recount comes first, because it releases the stripes that have no inode.
  Task<Status> start_shard(ShardId shard, TaskScope& metadata_checks) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto statistics, co_await recovery::fetch_shard_statistics(cluster_, shard));
    if (statistics.awaits_repair()) co_return Status(ErrorCode::kUnavailable, describe_unfinished_recovery(shard));
    if (!report_.is_quick && cluster_.get_map().has_feature(features::kCounterCorrection))
      record_error(co_await recount_shard(shard));
    co_await scan_.add_shard(shard, statistics.stripe_count());
    metadata_checks.spawn([this, shard]() -> Task<> { record_error(co_await check_extents(shard)); });
    co_return Status();
  }

  Task<Status> recount_shard(ShardId shard) {
    proto::RecountShard::Request request;
    request.mutable_header()->set_shard_id(shard);
    request.set_recount_id(get_random()());
    while (true) {
      const auto response = co_await cluster_.call_leader<proto::RecountShard>(get_raft_group_of_shard(shard), request,
                                                                               timeouts::kLongCallTimeout);
      if (!response.is_ok())
        co_return response.get_status().add_context(fmt::format("the counters of shard {}", shard));
      report_.corrected_usage_count += response->corrected_usage_count();
      if (response->is_finished()) co_return Status();
    }
  }

  // No listing of stripes shows one that was released although a file still refers to it.
  Task<Status> check_extents(ShardId shard) {
    proto::ListDanglingExtents::Request request;
    request.mutable_header()->set_shard_id(shard);
    std::set<StripeId> stripe_ids;
    while (true) {
      const auto page = co_await cluster_.call_leader<proto::ListDanglingExtents>(get_raft_group_of_shard(shard),
                                                                                  request, timeouts::kLongCallTimeout);
      if (!page.is_ok()) co_return page.get_status().add_context(fmt::format("the extents of shard {}", shard));
      for (const auto& entry : page->entries()) {
        if (!stripe_ids.insert(entry.stripe_id()).second) continue;
        AffectedFile& file = affected_files_[entry.inode_id()];
        file.inode = entry.inode_id();
        ++file.unavailable_stripe_count;
        ++report_.unavailable_stripe_count;
        ++report_.stripe_count;
      }
      if (!page->has_next_cursor()) co_return Status();
      *request.mutable_cursor() = page->next_cursor();
    }
  }

  void record_finding(const proto::CheckStripes::Finding& finding) {
    report_.missing_piece_count += finding.missing_piece_count();
    report_.corrupt_piece_count += finding.corrupt_piece_count();
    report_.unreachable_piece_count += finding.unreachable_piece_count();
    const bool is_degraded = finding.verdict() == proto::CheckStripes::DEGRADED;
    if (!is_degraded && finding.verdict() != proto::CheckStripes::UNAVAILABLE) {
      ++report_.unchecked_stripe_count;
    } else if (finding.is_pinned()) {
      ++(is_degraded ? report_.degraded_stripe_count : report_.unavailable_pinned_stripe_count);
    } else {
      AffectedFile& file = affected_files_[finding.inode_id()];
      file.inode = finding.inode_id();
      ++(is_degraded ? file.degraded_stripe_count : file.unavailable_stripe_count);
      ++(is_degraded ? report_.degraded_stripe_count : report_.unavailable_stripe_count);
    }
  }

  Task<> name_affected_files() {
    std::map<InodeId, std::vector<std::string>> paths = co_await find_paths();
    for (auto& [inode, file] : affected_files_) {
      if (!paths.contains(inode)) report_.affected_files.push_back(file);
      for (std::string& path : paths[inode]) report_.affected_files.emplace_back(file).path = std::move(path);
    }
  }

  // Finds one name of a degraded file, and all of an unavailable one, which ends only with its last link.
  Task<std::map<InodeId, std::vector<std::string>>> find_paths() {
    std::map<InodeId, std::vector<std::string>> paths;
    std::vector<std::pair<InodeId, std::string>> directories{{kTrashInode, std::string(kTrashPathPrefix)},
                                                             {kRootInode, ""}};
    std::set<ShardId> failed_shards;
    while ((paths.size() < affected_files_.size() || report_.unavailable_stripe_count > 0) && !directories.empty()) {
      const auto [directory, path] = std::move(directories.back());
      directories.pop_back();
      for (std::string after_name; !failed_shards.contains(get_owner_shard(directory));) {
        const auto page = co_await file_system_.read_directory(directory, after_name);
        if (!page.is_ok()) {
          const int error_number = page.get_status().to_errno();
          if (error_number == ENOENT || error_number == ESTALE) break;
          record_error(page.get_status().add_context(fmt::format("the names in {:?} and on its shard", path + "/")));
          failed_shards.insert(get_owner_shard(directory));
          break;
        }
        for (const auto& entry : page->entries) {
          after_name = entry.name();
          const std::string entry_path = fmt::format("{}/{}", path, entry.name());
          if (S_ISDIR(entry.file_type())) directories.emplace_back(entry.inode_id(), entry_path);
          const auto file = affected_files_.find(entry.inode_id());
          if (file != affected_files_.end() &&
              (file->second.unavailable_stripe_count > 0 || !paths.contains(file->first)))
            paths[file->first].push_back(entry_path);
        }
        if (page->is_last) break;
      }
    }
    co_return paths;
  }

  ClusterClient& cluster_;
  FileSystem& file_system_;
  StripeScan scan_;
  CheckReport report_;
  std::map<InodeId, AffectedFile> affected_files_;
};

}  // namespace

Task<CheckReport> check_file_system(ClusterClient& cluster, FileSystem& file_system, CheckOptions options) {
  co_await wait_for_current_map(cluster);
  bool has_ended_recovery = false;
  if (!options.is_quick && recovery::find_unchecked_recovery(cluster.get_map()) != 0 &&
      recovery::list_absent_servers(cluster.get_map()).empty()) {
    CheckOptions quick_options = options;
    quick_options.is_quick = true;
    quick_options.state_path.clear();
    Checker quick_checker(cluster, file_system, quick_options);
    const CheckReport quick_report = co_await quick_checker.run(/*is_last_pass=*/false);
    has_ended_recovery = !quick_report.is_garbage_collection_off();
    if (has_ended_recovery && options.report_recovery_end) options.report_recovery_end();
    if (has_ended_recovery) co_await wait_for_current_map(cluster);
  }
  Checker checker(cluster, file_system, options);
  CheckReport report = co_await checker.run(/*is_last_pass=*/true);
  if (has_ended_recovery && !report.recovery_status) report.recovery_status = Status();
  if (std::error_code error; report.errors.empty() && !options.state_path.empty() &&
                             !std::filesystem::remove(options.state_path, error) && error) {
    report.errors.push_back(
        fmt::format("cannot remove the state file {}: {}", options.state_path.string(), error.message()));
  }
  co_return report;
}

}  // namespace dcfs
