#include "admin/file_system_check.h"

#include <sys/stat.h>

#include <deque>
#include <map>

#include "admin/bootstrap.h"
#include "admin/journal_check.h"
#include "admin/recovery/recovery_check.h"
#include "admin/replica_check.h"
#include "cluster/drive_call.h"
#include "codec/partial_stripe.h"
#include "common/timeouts.h"
#include "proto/storage.pb.h"

namespace dcfs {
namespace {

constexpr uint32_t kStripesPerPage = 8192;
constexpr size_t kPiecesPerCall = 16;
constexpr size_t kCallsPerDrive = 2;
// Verification runs in the lowest traffic class, and can queue for a long time on a busy drive.
constexpr Duration kVerifyTimeout = 5min;

enum class PieceState { kIntact, kMissing, kCorrupt, kUnreachable };

struct CheckedStripe {
  proto::ListStripes::Entry entry;
  std::vector<PieceState> states;
  std::vector<DriveId> drives;                 // Where each piece was last looked for.
  std::map<uint32_t, BlockSet> intact_blocks;  // Of the corrupt pieces, by piece index.
};

struct PieceReference {
  CheckedStripe* stripe;
  uint32_t piece_index;
};

// Damage in different rows of more pieces than parity covers loses nothing.
bool has_enough_intact_blocks(const CheckedStripe& stripe) {
  if (stripe.intact_blocks.empty()) return false;
  const StripeLayout layout = *parse_layout(stripe.entry.stripe().layout());
  StripeBlocks blocks(stripe.states.size());
  for (const auto& [index, intact_blocks] : stripe.intact_blocks) blocks[index] = intact_blocks;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (stripe.states[index] == PieceState::kIntact) blocks[index] = make_block_set(0, layout.piece_size);
  }
  return can_restore_data(layout, std::move(blocks));
}

class Checker {
 public:
  Checker(ClusterClient& cluster, FileSystem& file_system) : cluster_(cluster), file_system_(file_system) {}

  Task<CheckReport> run() {
    co_await wait_for_current_map();
    const uint64_t recovery_term = recovery::find_unchecked_recovery(cluster_.get_map());
    for (const Status& error : co_await verify_journals(cluster_)) record_error(error);
    for (ShardId shard = 0; shard < cluster_.get_map().get_shard_count(); ++shard) {
      record_error(co_await check_shard(shard));
    }
    for (std::string& error : co_await check_replica_stores(cluster_)) report_.errors.push_back(std::move(error));
    co_await find_paths();
    for (auto& [inode, file] : affected_files_) report_.affected_files.push_back(std::move(file));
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

  // The first map can come from a server that has just been cut off, and would make moved pieces look missing.
  Task<> wait_for_current_map() {
    const auto status = co_await get_cluster_status(cluster_, timeouts::kLongCallTimeout);
    if (status.is_ok()) co_await cluster_.wait_for_epoch(status->map_epoch(), get_time() + timeouts::kLongCallTimeout);
  }

  Task<Result<proto::ListStripes::Response>> list_stripes(ShardId shard, StripeId after, uint32_t max_count) {
    proto::ListStripes::Request request;
    request.mutable_header()->set_shard_id(shard);
    request.set_after_stripe_id(after);
    request.set_max_entry_count(max_count);
    return cluster_.call_leader<proto::ListStripes>(get_raft_group_of_shard(shard), request,
                                                    timeouts::kLongCallTimeout);
  }

  Task<Status> check_shard(ShardId shard) {
    for (StripeId after = 0;;) {
      DCFS_CO_ASSIGN_OR_RETURN(const auto page, co_await list_stripes(shard, after, kStripesPerPage));
      if (page.entries().empty()) co_return Status();
      after = page.entries().rbegin()->stripe().id();
      std::vector<CheckedStripe> stripes;
      for (const auto& entry : page.entries()) {
        DCFS_CO_ASSIGN_OR_RETURN(const StripeLayout layout, parse_layout(entry.stripe().layout()));
        stripes.push_back({entry, std::vector(layout.get_piece_count(), PieceState::kUnreachable),
                           std::vector<DriveId>(layout.get_piece_count())});
      }
      // The second pass finds the pieces that a rebuild moved during the first.
      co_await verify_stripes(stripes);
      co_await verify_stripes(stripes);
      for (const CheckedStripe& stripe : stripes) DCFS_CO_RETURN_IF_ERROR(co_await record_stripe(stripe));
    }
  }

  Task<> verify_stripes(std::vector<CheckedStripe>& stripes) {
    std::map<DriveId, std::deque<PieceReference>> queues;
    for (CheckedStripe& stripe : stripes) {
      const StripeLayout layout = *parse_layout(stripe.entry.stripe().layout());
      const auto* group = cluster_.get_map().get_groups().find(stripe.entry.stripe().group_id());
      if (group == nullptr || group->drive_ids_size() != layout.group_width) continue;
      for (uint32_t index = 0; index < layout.get_piece_count(); ++index) {
        const DriveId drive = group->drive_ids(layout.get_slot(stripe.entry.stripe().id(), index));
        const bool has_moved = std::exchange(stripe.drives[index], drive) != drive;
        if (has_moved && stripe.states[index] != PieceState::kIntact) queues[drive].push_back({&stripe, index});
      }
    }
    TaskScope scope;
    for (auto& [drive, queue] : queues) {
      for (size_t count = 0; count < kCallsPerDrive; ++count) scope.spawn(verify_pieces(drive, queue));
    }
    co_await scope.join();
  }

  Task<> verify_pieces(DriveId drive, std::deque<PieceReference>& queue) {
    while (!queue.empty() && cluster_.get_map().is_drive_up(drive)) {
      std::vector<PieceReference> batch;
      proto::VerifyPieces::Request request;
      request.set_drive_id(drive);
      for (; !queue.empty() && batch.size() < kPiecesPerCall; queue.pop_front()) {
        auto* piece = request.add_pieces();
        *piece->mutable_stripe() = queue.front().stripe->entry.stripe();
        piece->set_piece_index(queue.front().piece_index);
        batch.push_back(queue.front());
      }
      const auto reply = co_await call_drive<proto::VerifyPieces>(cluster_, drive, std::move(request), {},
                                                                  {kVerifyTimeout, TrafficClass::kMaintenance});
      if (!reply.is_ok() || std::cmp_not_equal(reply->response.outcomes_size(), batch.size())) co_return;
      for (size_t index = 0; index < batch.size(); ++index) {
        const auto outcome = reply->response.outcomes(index);
        batch[index].stripe->states[batch[index].piece_index] =
            outcome == proto::VerifyPieces::INTACT    ? PieceState::kIntact
            : outcome == proto::VerifyPieces::MISSING ? PieceState::kMissing
                                                      : PieceState::kCorrupt;
      }
      for (const auto& [index, bitmap] : reply->response.intact_blocks()) {
        if (index >= batch.size()) continue;
        batch[index].stripe->intact_blocks[batch[index].piece_index] = parse_block_set(bitmap).value_or(BlockSet());
      }
    }
  }

  Task<Status> record_stripe(const CheckedStripe& checked) {
    const proto::Stripe& stripe = checked.entry.stripe();
    const size_t intact_count = std::ranges::count(checked.states, PieceState::kIntact);
    const size_t missing_count = std::ranges::count(checked.states, PieceState::kMissing);
    if (missing_count > 0) {
      // The stripe may have been deleted since it was listed.
      DCFS_CO_ASSIGN_OR_RETURN(const auto page,
                               co_await list_stripes(get_owner_shard(stripe.id()), stripe.id() - 1, 1));
      if (page.entries().empty() || page.entries(0).stripe().id() != stripe.id()) co_return Status();
    }
    ++report_.stripe_count;
    report_.piece_count += checked.states.size();
    report_.verified_bytes += intact_count * stripe.layout().piece_size();
    report_.missing_piece_count += missing_count;
    report_.corrupt_piece_count += std::ranges::count(checked.states, PieceState::kCorrupt);
    report_.unreachable_piece_count += std::ranges::count(checked.states, PieceState::kUnreachable);
    if (intact_count == checked.states.size()) co_return Status();

    AffectedFile& file = affected_files_[checked.entry.inode_id()];
    file.inode = checked.entry.inode_id();
    const bool is_readable = intact_count >= stripe.layout().data_count() || has_enough_intact_blocks(checked);
    ++(is_readable ? file.degraded_stripe_count : file.unavailable_stripe_count);
    ++(is_readable ? report_.degraded_stripe_count : report_.unavailable_stripe_count);
    co_return Status();
  }

  Task<> find_paths() {
    size_t unnamed_count = affected_files_.size();
    std::vector<std::pair<InodeId, std::string>> directories{{kRootInode, ""}};
    while (unnamed_count > 0 && !directories.empty()) {
      const auto [directory, path] = std::move(directories.back());
      directories.pop_back();
      for (std::string after_name;;) {
        const auto page = co_await file_system_.read_directory(directory, after_name);
        if (!page.is_ok()) break;
        for (const auto& entry : page->entries) {
          after_name = entry.name();
          const std::string entry_path = fmt::format("{}/{}", path, entry.name());
          if (S_ISDIR(entry.file_type())) directories.emplace_back(entry.inode_id(), entry_path);
          const auto file = affected_files_.find(entry.inode_id());
          if (file == affected_files_.end() || !file->second.path.empty()) continue;
          file->second.path = entry_path;
          --unnamed_count;
        }
        if (page->is_last) break;
      }
    }
  }

  ClusterClient& cluster_;
  FileSystem& file_system_;
  CheckReport report_;
  std::map<InodeId, AffectedFile> affected_files_;
};

}  // namespace

Task<CheckReport> check_file_system(ClusterClient& cluster, FileSystem& file_system) {
  Checker checker(cluster, file_system);
  co_return co_await checker.run();
}

}  // namespace dcfs
