#include "admin/recovery/backup_fallback.h"

#include <algorithm>
#include <limits>

#include "kv/memory_store.h"
#include "metadata/state/backup_pins.h"
#include "metadata/state/extent_maps.h"
#include "metadata/state/extents.h"
#include "metadata/state/stripes.h"

namespace dcfs::recovery {
namespace {

using metadata::make_key;
using metadata::parse_record;
using metadata::read_record;
using metadata::Table;
using StateReader = std::function<Task<Status>(PageVisitor)>;

struct FileVersion {
  proto::InodeRecord inode;
  std::vector<proto::Extent> extents;
  std::map<StripeId, proto::Stripe> stripes;
};

struct CompactedFile {
  FileVersion survivor;
  FileVersion backup;
  // The stripes that only one of the two versions has.
  std::vector<proto::Stripe> survivor_stripes;
  std::vector<proto::Stripe> backup_stripes;
};

Task<Result<std::set<InodeId>>> list_compacted_inodes(StateReader read_state) {
  std::set<InodeId> inode_ids;
  DCFS_CO_RETURN_IF_ERROR(co_await read_state([&](proto::StatePage page) -> Task<Status> {
    for (const proto::StatePage::Pair& pair : page.pairs()) {
      if (!pair.key().starts_with(static_cast<char>(Table::kStripes))) continue;
      const auto record = parse_record<proto::StripeRecord>(pair.value());
      if (record.needs_pin()) inode_ids.insert(record.inode_id());
    }
    co_return Status();
  }));
  co_return inode_ids;
}

// Loads the records that a change of these files' extents reads. The inodes precede the extents in the order of keys.
Task<Status> load_files(StateReader read_state, const std::set<InodeId>& inode_ids, MemoryStore& store) {
  std::set<uint64_t> map_ids = inode_ids;
  const auto is_needed = [&](const proto::StatePage::Pair& pair) {
    switch (metadata::get_key_table(pair.key())) {
      case Table::kShard:
      case Table::kUsage:
      case Table::kBackupPins:
        return true;
      case Table::kInodes:
      case Table::kCompactions:
        return inode_ids.contains(metadata::get_key_id(pair.key(), 0));
      case Table::kStripes:
        return inode_ids.contains(parse_record<proto::StripeRecord>(pair.value()).inode_id());
      case Table::kExtents:
        return map_ids.contains(metadata::get_key_id(pair.key(), 0));
      default:
        return false;
    }
  };
  co_return co_await read_state([&](proto::StatePage page) -> Task<Status> {
    for (const proto::StatePage::Pair& pair : page.pairs()) {
      if (pair.key().empty() || !is_needed(pair)) continue;
      store.put(pair.key(), pair.value());
      if (metadata::get_key_table(pair.key()) != Table::kInodes) continue;
      const auto inode = parse_record<proto::InodeRecord>(pair.value());
      for (const proto::ExtentMapRange& range : inode.remapped_ranges()) map_ids.insert(range.map_id());
    }
    co_return Status();
  });
}

std::optional<FileVersion> read_version(const MemoryStore& store, InodeId inode_id) {
  Result<proto::InodeRecord> inode = metadata::read_regular_file(store, inode_id);
  if (!inode.is_ok() || metadata::has_unerased_extents(*inode)) return std::nullopt;
  FileVersion version{.inode = *std::move(inode)};
  metadata::visit_extents(store, version.inode, {0, version.inode.attributes().size()}, [&](proto::Extent extent) {
    version.stripes.try_emplace(extent.stripe().id(), extent.stripe());
    version.extents.push_back(std::move(extent));
    return true;
  });
  return version;
}

std::vector<proto::Stripe> subtract_stripes(const FileVersion& left, const FileVersion& right) {
  std::vector<proto::Stripe> stripes;
  for (const auto& [id, stripe] : left.stripes) {
    if (!right.stripes.contains(id)) stripes.push_back(stripe);
  }
  return stripes;
}

// Returns nothing if the file has changed, or the survivor has freed a stripe of the backup. Compaction does not raise
// the version.
std::optional<CompactedFile> compare_versions(const MemoryStore& survivor_store, const MemoryStore& backup_store,
                                              InodeId inode_id) {
  std::optional<FileVersion> survivor = read_version(survivor_store, inode_id);
  std::optional<FileVersion> backup = read_version(backup_store, inode_id);
  if (!survivor || !backup) return std::nullopt;
  const auto is_kept = [&](const auto& entry) {
    const std::string key = make_key(Table::kStripes, entry.first);
    return survivor_store.get(key) && backup_store.get(key);
  };
  if (survivor->inode.attributes().version() != backup->inode.attributes().version() ||
      !std::ranges::all_of(backup->stripes, is_kept))
    return std::nullopt;
  CompactedFile file{*std::move(survivor), *std::move(backup)};
  file.survivor_stripes = subtract_stripes(file.survivor, file.backup);
  file.backup_stripes = subtract_stripes(file.backup, file.survivor);
  return file;
}

bool should_fall_back(const CompactedFile& file, const std::set<StripeId>& readable_ids) {
  const auto is_readable = [&](const proto::Stripe& stripe) { return readable_ids.contains(stripe.id()); };
  return !std::ranges::all_of(file.survivor_stripes, is_readable) &&
         std::ranges::all_of(file.backup_stripes, is_readable);
}

// The backup's references are counted first, so that no stripe of both versions is released.
void replace_extents(metadata::Update& update, const MemoryStore& backup_store, const CompactedFile& file) {
  for (const auto& [id, stripe] : file.backup.stripes) {
    const std::string key = make_key(Table::kStripes, id);
    auto record = *read_record<proto::StripeRecord>(backup_store, key);
    const auto current = *read_record<proto::StripeRecord>(update.get_state(), key);
    if (current.live_bytes() == 0) {
      metadata::add_stripe(update, record);
    } else {
      record.set_live_bytes(record.live_bytes() + current.live_bytes());
      update.put(key, record);
    }
  }
  proto::InodeRecord inode = file.survivor.inode;
  for (const proto::Extent& extent : file.survivor.extents)
    metadata::discard_range(update, inode, Range::from_proto(extent));
  size_t budget = std::numeric_limits<size_t>::max();
  for (const proto::Extent& extent : file.backup.extents) metadata::write_extent(update, inode, extent, budget);
  update.put_inode(inode);
}

std::string describe_fallback(const CompactedFile& file) {
  return fmt::format(
      "File {:?} (inode {}) has the backup's stripes, because the replica's cannot be read. Lost: only its changes "
      "after the replica's state, if any.",
      file.survivor.inode.link().name(), file.survivor.inode.attributes().inode_id());
}

}  // namespace

void BackupFallback::erase_changed_keys(proto::StatePage& survivor_page) const {
  auto& pairs = *survivor_page.mutable_pairs();
  const auto is_changed = [&](const proto::StatePage::Pair& pair) { return changes.contains(pair.key()); };
  pairs.erase(std::remove_if(pairs.begin(), pairs.end(), is_changed), pairs.end());
}

std::vector<proto::StatePage> BackupFallback::list_changed_pages() const {
  if (changes.empty()) return {};
  MemoryStore store;
  for (const auto& [key, value] : changes) {
    if (value) store.put(key, *value);
  }
  return store.list_pages();
}

Task<Result<BackupFallback>> plan_backup_fallback(ShardId shard, FallbackSources sources) {
  BackupFallback fallback;
  DCFS_CO_ASSIGN_OR_RETURN(const auto inode_ids, co_await list_compacted_inodes(sources.read_survivor));
  if (inode_ids.empty()) co_return fallback;
  MemoryStore survivor_store;
  MemoryStore backup_store;
  DCFS_CO_RETURN_IF_ERROR(co_await load_files(sources.read_survivor, inode_ids, survivor_store));
  DCFS_CO_RETURN_IF_ERROR(co_await load_files(sources.read_backup, inode_ids, backup_store));
  std::vector<CompactedFile> files;
  std::vector<proto::Stripe> stripes;
  for (const InodeId inode_id : inode_ids) {
    std::optional<CompactedFile> file = compare_versions(survivor_store, backup_store, inode_id);
    if (!file) continue;
    stripes.insert(stripes.end(), file->survivor_stripes.begin(), file->survivor_stripes.end());
    stripes.insert(stripes.end(), file->backup_stripes.begin(), file->backup_stripes.end());
    files.push_back(*std::move(file));
  }
  const Result<std::set<StripeId>> readable_ids = co_await sources.find_readable_stripes(std::move(stripes));
  // Servers before release 0.5.3 lack the method, and the survivor's state is valid without a fallback.
  if (readable_ids.get_code() == ErrorCode::kUnavailable) co_return fallback;
  DCFS_CO_RETURN_IF_ERROR(readable_ids.get_status().add_context("cannot search for the stripes of compacted files"));
  std::erase_if(files, [&](const CompactedFile& file) { return !should_fall_back(file, *readable_ids); });
  if (files.empty()) co_return fallback;

  proto::ShardCommand command;
  command.set_format_version(metadata::read_shard_record(survivor_store).schema_version());
  command.set_time_ns(Executor::get_current().get_wall_time());
  const metadata::WriteObserver record_change = [&](std::string_view key, std::optional<std::string_view> value) {
    fallback.changes[std::string(key)] = value;
  };
  metadata::Update update(shard, sources.survivor_log_index, command, survivor_store, record_change);
  std::set<StripeId> stripe_ids;
  for (const CompactedFile& file : files) {
    for (const proto::Stripe& stripe : file.backup_stripes) stripe_ids.insert(stripe.id());
  }
  metadata::erase_pins(update, stripe_ids);
  for (const CompactedFile& file : files) {
    replace_extents(update, backup_store, file);
    fallback.messages.push_back(describe_fallback(file));
  }
  update.finish();
  co_return fallback;
}

}  // namespace dcfs::recovery
