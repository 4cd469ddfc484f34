#include "admin/file_system_check.h"

#include <sys/stat.h>

#include <map>
#include <set>

#include "admin/bootstrap.h"
#include "admin/journal_check.h"
#include "admin/recovery/recovery_check.h"
#include "admin/replica_check.h"
#include "admin/stripe_verifier.h"
#include "cluster/generation.h"
#include "common/timeouts.h"
#include "manager/audit/stripe_lister.h"
#include "proto/recovery.pb.h"

namespace dcfs {
namespace {

constexpr uint32_t kStripesPerPage = 8192;

class Checker {
 public:
  Checker(ClusterClient& cluster, FileSystem& file_system)
      : cluster_(cluster), file_system_(file_system), verifier_(cluster) {}

  Task<CheckReport> run() {
    co_await wait_for_current_map();
    const uint64_t recovery_term = recovery::find_unchecked_recovery(cluster_.get_map());
    for (const Status& error : co_await verify_journals(cluster_)) record_error(error);
    for (ShardId shard = 0; shard < cluster_.get_map().get_shard_count(); ++shard) {
      record_error(co_await check_shard(shard));
    }
    for (std::string& error : co_await check_replica_stores(cluster_)) report_.errors.push_back(std::move(error));
    if (report_.unchecked_stripe_count > 0) {
      report_.errors.push_back(fmt::format(
          "{} stripes may have pieces on drives that are up, but did not answer or await their survey. Run fsck again",
          report_.unchecked_stripe_count));
    }
    co_await name_affected_files();
    const auto status = co_await get_cluster_status(cluster_, timeouts::kLongCallTimeout);
    record_error(status.get_status());
    report_.is_metadata_fully_replicated = status.is_ok() && status->is_metadata_fully_replicated();
    if (recovery_term != 0) report_.recovery_status = co_await recovery::end_recovery(cluster_, recovery_term, report_);
    co_return std::move(report_);
  }

 private:
  void record_error(const Status& status) {
    if (!status.is_ok()) report_.errors.push_back(status.get_message());
  }

  Task<> wait_for_current_map() {
    std::ignore = co_await verifier_.synchronize_map();
    const TimePoint deadline = get_time() + timeouts::kRecoveryStepTimeout;
    while (verifier_.has_pending_survey()) {
      if (!co_await cluster_.wait_for_epoch(cluster_.get_map().get_epoch() + 1, deadline)) break;
    }
  }

  Task<Status> check_shard(ShardId shard) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto statistics, co_await recovery::fetch_shard_statistics(cluster_, shard));
    if (statistics.awaits_repair()) co_return Status(ErrorCode::kUnavailable, describe_unfinished_recovery(shard));
    if (cluster_.get_map().has_feature(features::kCounterCorrection)) record_error(co_await recount_shard(shard));
    manager::StripeLister lister(cluster_, shard, kStripesPerPage);
    while (true) {
      DCFS_CO_ASSIGN_OR_RETURN(const auto page, co_await lister.fetch_next_page());
      if (page.entries().empty()) co_return co_await check_extents(shard);
      std::vector<CheckedStripe> stripes;
      for (const auto& entry : page.entries()) {
        DCFS_CO_ASSIGN_OR_RETURN(const StripeLayout layout, parse_layout(entry.stripe().layout()));
        stripes.push_back({.entry = entry, .layout = layout});
      }
      co_await verifier_.verify_stripes(stripes);
      for (const CheckedStripe& stripe : stripes) DCFS_CO_RETURN_IF_ERROR(co_await record_stripe(lister, stripe));
    }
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

  Task<Status> record_stripe(manager::StripeLister& lister, const CheckedStripe& checked) {
    const proto::Stripe& stripe = checked.entry.stripe();
    const size_t missing_count = checked.count_pieces(PieceState::kMissing);
    bool is_pinned = checked.entry.is_pinned();
    if (missing_count > 0 || checked.verdict == CheckedStripe::Verdict::kUnavailable) {
      // The stripe may have been deleted or compacted since it was listed.
      DCFS_CO_ASSIGN_OR_RETURN(const auto page, co_await lister.fetch_page(stripe.id() - 1, 1));
      if (page.entries().empty() || page.entries(0).stripe().id() != stripe.id()) co_return Status();
      is_pinned = page.entries(0).is_pinned();
    }
    ++report_.stripe_count;
    report_.piece_count += checked.pieces.size();
    report_.verified_bytes += checked.count_pieces(PieceState::kIntact) * stripe.layout().piece_size();
    report_.missing_piece_count += missing_count;
    report_.corrupt_piece_count += checked.count_pieces(PieceState::kCorrupt);
    report_.unreachable_piece_count += checked.count_pieces(PieceState::kUnreachable);
    if (checked.verdict == CheckedStripe::Verdict::kIntact) co_return Status();
    if (checked.verdict == CheckedStripe::Verdict::kUndecided) {
      ++report_.unchecked_stripe_count;
      co_return Status();
    }
    const bool is_degraded = checked.verdict == CheckedStripe::Verdict::kDegraded;
    if (is_pinned) {
      ++(is_degraded ? report_.degraded_stripe_count : report_.unavailable_pinned_stripe_count);
      co_return Status();
    }

    AffectedFile& file = affected_files_[checked.entry.inode_id()];
    file.inode = checked.entry.inode_id();
    ++(is_degraded ? file.degraded_stripe_count : file.unavailable_stripe_count);
    ++(is_degraded ? report_.degraded_stripe_count : report_.unavailable_stripe_count);
    co_return Status();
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
    std::vector<std::pair<InodeId, std::string>> directories{{kRootInode, ""}};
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
  StripeVerifier verifier_;
  CheckReport report_;
  std::map<InodeId, AffectedFile> affected_files_;
};

}  // namespace

Task<CheckReport> check_file_system(ClusterClient& cluster, FileSystem& file_system) {
  Checker checker(cluster, file_system);
  co_return co_await checker.run();
}

}  // namespace dcfs
