#include "admin/recovery/repair/trash_check.h"

#include <sys/stat.h>

#include "cluster/files/trash.h"
#include "server/stripe_verifier.h"

namespace dcfs::recovery {
namespace {

constexpr size_t kStripesPerBatch = 8192;

class TrashChecker {
 public:
  TrashChecker(ClusterClient& cluster, std::span<const RemoteExport> shards) : snapshot_(shards), verifier_(cluster) {}

  Task<Result<std::vector<Repair>>> find_repairs() {
    DCFS_CO_RETURN_IF_ERROR(co_await snapshot_.load_transactions());
    DCFS_CO_RETURN_IF_ERROR(co_await snapshot_.visit_entries(std::bind_front(&TrashChecker::add_directory, this)));
    DCFS_CO_RETURN_IF_ERROR(co_await snapshot_.visit_entries(std::bind_front(&TrashChecker::add_file, this)));
    DCFS_CO_RETURN_IF_ERROR(co_await snapshot_.visit_table<proto::StripeRecord>(
        metadata::Table::kStripes, [this](ShardId, std::string_view, const auto& record) { add_stripe(record); }));
    DCFS_CO_RETURN_IF_ERROR(co_await verifier_.synchronize_map());
    for (size_t first = 0; first < stripes_.size(); first += kStripesPerBatch)
      co_await check_stripes(std::span(stripes_).subspan(first, std::min(kStripesPerBatch, stripes_.size() - first)));
    co_return std::move(repairs_);
  }

 private:
  using Entry = std::pair<const std::string, proto::EntryRecord>;

  struct SampledStripe {
    proto::Stripe stripe;
    std::vector<Entry*> entries;  // Those with a name of its file.
  };

  void add_directory(const Link& link, const proto::EntryRecord& entry) {
    if (link.directory == kTrashInode) {
      Entry& added = *entries_.emplace(link.name, entry).first;
      if (S_ISDIR(entry.file_type())) entries_by_directory_[entry.inode_id()] = &added;
    } else if (S_ISDIR(entry.file_type())) {
      parents_[entry.inode_id()] = link.directory;
    }
  }

  // Returns null outside the trash. The audit has left no cycle, but clients of other shards keep running.
  Entry* find_entry(const Link& link) {
    if (link.directory == kTrashInode) return &*entries_.find(link.name);
    InodeId directory = link.directory;
    for (size_t depth = 0; depth < parents_.size() && parents_.contains(directory); ++depth)
      directory = parents_.at(directory);
    const auto position = entries_by_directory_.find(directory);
    return position == entries_by_directory_.end() ? nullptr : position->second;
  }

  void add_file(const Link& link, const proto::EntryRecord& record) {
    if (!S_ISREG(record.file_type())) return;
    if (Entry* entry = find_entry(link); entry != nullptr && !is_partial(entry->second.trash()))
      entries_by_file_[record.inode_id()].push_back(entry);
  }

  // A purge deletes whole files.
  void add_stripe(const proto::StripeRecord& record) {
    if (record.live_bytes() == 0) return;
    if (auto file = entries_by_file_.extract(record.inode_id()))
      stripes_.push_back({record.stripe(), std::move(file.mapped())});
  }

  Task<> check_stripes(std::span<const SampledStripe> samples) {
    std::vector<CheckedStripe> stripes;
    std::vector<const SampledStripe*> checked_samples;
    for (const SampledStripe& sample : samples) {
      const Result<StripeLayout> layout = parse_layout(sample.stripe.layout());
      const auto is_marked = [](const Entry* entry) { return is_partial(entry->second.trash()); };
      if (!layout.is_ok() || std::ranges::all_of(sample.entries, is_marked)) continue;
      stripes.push_back({.layout = *layout});
      *stripes.back().entry.mutable_stripe() = sample.stripe;
      checked_samples.push_back(&sample);
    }
    co_await verifier_.verify_stripes(stripes, StripeVerifier::Depth::kPresence);
    for (size_t index = 0; index < stripes.size(); ++index) {
      const CheckedStripe& stripe = stripes[index];
      if (stripe.verdict != CheckedStripe::Verdict::kDegraded && stripe.count_pieces(PieceState::kMissing) > 0 &&
          stripe.count_pieces(PieceState::kIntact) < stripe.layout.data_count) {
        for (Entry* entry : checked_samples[index]->entries) mark_entry(*entry);
      }
    }
  }

  void mark_entry(Entry& entry) {
    if (!is_partial(entry.second.trash()) && entry.second.has_trash())
      repairs_.push_back(make_partial_repair(entry.first, entry.second, "some of its files have no data"));
  }

  NamespaceSnapshot snapshot_;
  StripeVerifier verifier_;
  std::map<std::string, proto::EntryRecord> entries_;  // Of the trash directory, by name.
  std::map<InodeId, Entry*> entries_by_directory_;
  std::map<InodeId, InodeId> parents_;  // Of the other directories.
  std::map<InodeId, std::vector<Entry*>> entries_by_file_;
  std::vector<SampledStripe> stripes_;
  std::vector<Repair> repairs_;
};

}  // namespace

Task<Result<std::vector<Repair>>> find_purged_trash_entries(ClusterClient& cluster,
                                                            std::span<const RemoteExport> shards) {
  TrashChecker checker(cluster, shards);
  co_return co_await checker.find_repairs();
}

}  // namespace dcfs::recovery
