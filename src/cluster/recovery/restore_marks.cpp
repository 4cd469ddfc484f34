#include "cluster/recovery/restore_marks.h"

#include <algorithm>
#include <array>

#include "cluster/recovery/generation.h"
#include "cluster/recovery/lineage.h"
#include "common/hash.h"

namespace dcfs {
namespace {

constexpr size_t kFilterSize = 64;
constexpr int kMaxListedRevocationCount = 7;
constexpr size_t kFilterHashCount = 4;
// More than any drive can store.
constexpr size_t kMaxHistorySize = 1024;

struct FilterBit {
  size_t byte_index = 0;
  char mask = 0;
};

std::array<FilterBit, kFilterHashCount> list_filter_bits(uint64_t credential_id) {
  std::array<FilterBit, kFilterHashCount> bits;
  uint64_t hash = credential_id;
  for (FilterBit& bit : bits) {
    hash = mix_bits(hash + 1);
    bit = {hash / CHAR_BIT % kFilterSize, static_cast<char>(1 << hash % CHAR_BIT)};
  }
  return bits;
}

void add_revocation(uint32_t key_id, uint64_t epoch, proto::RestoreMarks& marks) {
  auto& ids = *marks.mutable_revoked_key_ids();
  auto& epochs = *marks.mutable_revocation_epochs();
  if (std::ranges::count(ids, key_id) > 0) return;
  const auto index = std::ranges::upper_bound(epochs, epoch) - epochs.begin();
  ids.Add(key_id);
  epochs.Add(epoch);
  std::rotate(ids.begin() + index, ids.end() - 1, ids.end());
  std::rotate(epochs.begin() + index, epochs.end() - 1, epochs.end());
  if (ids.size() <= kMaxListedRevocationCount) return;
  ids.erase(ids.begin());
  epochs.erase(epochs.begin());
}

bool is_revoked_team(const proto::CredentialRecord& credential) {
  return credential.id() != 0 && credential.state() == proto::CredentialRecord::REVOKED;
}

void add_credential(const proto::CredentialRecord& credential, proto::RestoreMarks& marks) {
  marks.set_credential_epoch(std::max(marks.credential_epoch(), credential.epoch()));
  if (credential.id() == 0) {
    marks.set_shared_client_epoch(credential.epoch());
    marks.set_is_shared_client_revoked(credential.state() != proto::CredentialRecord::ACTIVE);
  } else if (is_revoked_team(credential)) {
    add_revocation(static_cast<uint32_t>(credential.id()), credential.epoch(), marks);
    std::string& filter = *marks.mutable_revoked_key_filter();
    filter.resize(kFilterSize);
    for (const auto [byte_index, mask] : list_filter_bits(credential.id())) filter[byte_index] |= mask;
  }
}

// The list of the marks with the later credentials goes last.
void merge_histories(const proto::RestoreMarks& update, proto::RestoreMarks& marks) {
  const bool is_update_later = update.credential_epoch() >= marks.credential_epoch();
  auto history = (is_update_later ? marks : update).revoked_key_history();
  const auto& later_ids = (is_update_later ? update : marks).revoked_key_history();
  const auto is_repeated = [&](uint32_t id) { return std::ranges::count(later_ids, id) > 0; };
  history.erase(std::remove_if(history.begin(), history.end(), is_repeated), history.end());
  history.MergeFrom(later_ids);
  *marks.mutable_revoked_key_history() = std::move(history);
}

bool is_named(const proto::RestoreMarks& marks, uint64_t credential_id) {
  const auto key_id = static_cast<uint32_t>(credential_id);
  return std::ranges::count(marks.revoked_key_ids(), key_id) > 0 ||
         std::ranges::count(marks.revoked_key_history(), key_id) > 0;
}

void merge_credentials(const proto::RestoreMarks& update, proto::RestoreMarks& marks) {
  merge_histories(update, marks);
  marks.set_credential_epoch(std::max(marks.credential_epoch(), update.credential_epoch()));
  for (int index = 0; index < std::min(update.revoked_key_ids_size(), update.revocation_epochs_size()); ++index)
    add_revocation(update.revoked_key_ids(index), update.revocation_epochs(index), marks);
  if (update.shared_client_epoch() > marks.shared_client_epoch()) {
    marks.set_shared_client_epoch(update.shared_client_epoch());
    marks.set_is_shared_client_revoked(update.is_shared_client_revoked());
  }
  if (update.revoked_key_filter().size() != kFilterSize) return;
  std::string& filter = *marks.mutable_revoked_key_filter();
  filter.resize(kFilterSize);
  std::ranges::transform(filter, update.revoked_key_filter(), filter.begin(), std::bit_or<char>());
}

}  // namespace

proto::RestoreMarks make_restore_marks(const ClusterMap& map) {
  proto::RestoreMarks marks;
  marks.set_init_id(get_init_id(find_lineage_id(map).value_or(0)));
  return marks;
}

proto::RestoreMarks make_credential_marks(const ClusterMap& map, uint64_t since_epoch) {
  proto::RestoreMarks marks = make_restore_marks(map);
  map.get_credentials().visit_changes(since_epoch, [&](const proto::CredentialRecord& credential) {
    // A real restore may use the drives of a rehearsal, which therefore lifts no revocation on them.
    if (credential.id() == 0 && credential.state() == proto::CredentialRecord::ACTIVE && get_lineage(map).is_rehearsal)
      return true;
    // The suspension by a restore on blank drives is no revocation.
    if (credential.id() == 0 && credential.state() == proto::CredentialRecord::SUSPENDED) return true;
    add_credential(credential, marks);
    // A recovery gives every record its first epoch, so their order is unknown.
    if (is_revoked_team(credential) && credential.epoch() > map.get_published_first_term(kManagerRaftGroup))
      marks.add_revoked_key_history(static_cast<uint32_t>(credential.id()));
    return true;
  });
  trim_revocation_history(marks, kMaxHistorySize);
  return marks;
}

void merge_restore_marks(const proto::RestoreMarks& update, proto::RestoreMarks& marks) {
  if (update.init_id() != marks.init_id()) marks.Clear();
  marks.set_init_id(update.init_id());
  merge_credentials(update, marks);
  auto& client_ids = *marks.mutable_evicted_client_ids();
  for (const uint64_t id : update.evicted_client_ids()) {
    if (std::ranges::count(client_ids, id) > 0) continue;
    if (client_ids.size() >= kMaxMarkedEvictionCount) client_ids.erase(client_ids.begin());
    client_ids.Add(id);
  }
  if (update.has_backup() && update.backup().map_epoch() >= marks.backup().map_epoch())
    *marks.mutable_backup() = update.backup();
}

void trim_revocation_history(proto::RestoreMarks& marks, size_t max_size) {
  auto& history = *marks.mutable_revoked_key_history();
  const size_t excess_bytes = std::max(marks.ByteSizeLong(), max_size) - max_size;
  const size_t excess_count = (excess_bytes + sizeof(uint32_t) - 1) / sizeof(uint32_t);
  history.erase(history.begin(), history.begin() + std::min<int>(static_cast<int>(excess_count), history.size()));
}

bool is_revoked_after(const proto::RestoreMarks& marks, uint64_t credential_id, uint64_t map_epoch) {
  if (credential_id == 0) return marks.is_shared_client_revoked() && marks.shared_client_epoch() > map_epoch;
  return is_named(marks, credential_id);
}

bool names_all_revocations(const proto::RestoreMarks& marks, const ClusterMap& map) {
  if (marks.revocation_epochs_size() < kMaxListedRevocationCount || marks.revocation_epochs(0) <= map.get_epoch())
    return true;
  // The history omits the revocations that a drive has missed before a recovery.
  if (get_first_term(marks.credential_epoch()) > map.get_epoch()) return false;
  const auto is_in_history = [&](uint32_t id) { return std::ranges::count(marks.revoked_key_history(), id) > 0; };
  return !marks.revoked_key_history().empty() && std::ranges::all_of(marks.revoked_key_ids(), is_in_history) &&
         std::ranges::any_of(map.get_credentials().get_records(), [&](const auto& entry) {
           return is_revoked_team(entry.second) && static_cast<uint32_t>(entry.first) == marks.revoked_key_history(0);
         });
}

bool is_in_revocation_filter(const proto::RestoreMarks& marks, uint64_t credential_id) {
  const std::string& filter = marks.revoked_key_filter();
  return filter.size() == kFilterSize && std::ranges::all_of(list_filter_bits(credential_id), [&](FilterBit bit) {
           return (filter[bit.byte_index] & bit.mask) != 0;
         });
}

std::optional<proto::LogPosition> find_backup_position(const proto::RestoreMarks& marks, ShardId shard) {
  const proto::RestoreMarks::Backup& backup = marks.backup();
  const int index = static_cast<int>(shard) - static_cast<int>(backup.first_shard_id());
  if (index < 0 || index >= std::min(backup.terms_size(), backup.indexes_size())) return std::nullopt;
  proto::LogPosition position;
  position.set_term(backup.terms(index));
  position.set_index(backup.indexes(index));
  return position;
}

}  // namespace dcfs
