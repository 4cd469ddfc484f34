#include "cluster/map/group_mirror.h"

#include <algorithm>
#include <limits>
#include <optional>

#include "common/units.h"

namespace dcfs {
namespace {

constexpr uint32_t kNoOffset = std::numeric_limits<uint32_t>::max();
constexpr size_t kLengthSize = 2;
// Ids are dense, and index a vector. This is 100 times the table of the largest supported cluster.
constexpr GroupId kMaxGroupId = 1 << 26;

// Removes the first record from `packed`, and returns it without its length. Returns nothing if it is truncated.
std::optional<std::string_view> take_record(std::string_view& packed) {
  if (packed.size() < kLengthSize) return std::nullopt;
  const size_t size = static_cast<uint8_t>(packed[0]) | static_cast<uint8_t>(packed[1]) << 8;
  if (packed.size() < kLengthSize + size) return std::nullopt;
  const std::string_view record = packed.substr(kLengthSize, size);
  packed.remove_prefix(kLengthSize + size);
  return record;
}

std::string_view get_record(std::string_view log, uint32_t offset) {
  log.remove_prefix(offset);
  return take_record(log).value_or("");
}

void append_record(std::string& packed, std::string_view record) {
  DCFS_CHECK(record.size() <= std::numeric_limits<uint16_t>::max());
  packed.push_back(static_cast<char>(record.size()));
  packed.push_back(static_cast<char>(record.size() >> 8));
  packed.append(record);
}

bool parse_record(std::string_view serialized, proto::GroupRecord& record) {
  return record.ParseFromArray(serialized.data(), static_cast<int>(serialized.size()));
}

}  // namespace

Status GroupMirror::validate(std::string_view packed_groups) {
  proto::GroupRecord record;
  while (!packed_groups.empty()) {
    const std::optional<std::string_view> serialized = take_record(packed_groups);
    if (!serialized || !parse_record(*serialized, record) || record.id() > kMaxGroupId) {
      return make_error(ErrorCode::kCorruption, "packed_groups has a malformed record {} bytes before its end",
                        packed_groups.size());
    }
  }
  return {};
}

const proto::GroupRecord* GroupMirror::find(GroupId id) const {
  if (id >= offsets_.size() || offsets_[id] == kNoOffset) return nullptr;
  const auto [position, is_new] = parsed_records_.try_emplace(id);
  if (is_new) load(id, position->second);
  return &position->second;
}

bool GroupMirror::load(GroupId id, proto::GroupRecord& record) const {
  return id < offsets_.size() && offsets_[id] != kNoOffset &&
         parse_record(get_record(snapshot_.records, offsets_[id]), record);
}

const std::map<GroupId, proto::GroupRecord>& GroupMirror::get_records() const {
  for (GroupId id = 0; parsed_records_.size() < group_count_; ++id) find(id);
  return parsed_records_;
}

void GroupMirror::visit_changes(uint64_t epoch, const std::function<bool(const proto::GroupRecord&)>& visitor) const {
  proto::GroupRecord record;
  for (auto entry = find_first_change(epoch); entry != snapshot_.entries.end(); ++entry) {
    if (is_current(*entry) && load(entry->id, record) && !visitor(record)) return;
  }
}

void GroupMirror::apply(const proto::MapDelta& delta) {
  for (const proto::GroupRecord& record : delta.groups()) append(record, record.SerializeAsString(), record.epoch());
  proto::GroupRecord record;
  std::string_view packed_groups = delta.packed_groups();
  while (const std::optional<std::string_view> serialized = take_record(packed_groups)) {
    DCFS_CHECK(parse_record(*serialized, record));
    append(record, *serialized, record.epoch());
  }
  if (!is_sorted_) compact(0);
  if (delta.first_included_group_id() == 0) return;
  const GroupId end_id = std::min(delta.first_included_group_id(), kMaxGroupId);
  omission_epoch_ = delta.epoch();
  is_chunk_omitted_.assign(divide_round_up(end_id, kGroupsPerChunk), true);
  if (offsets_.size() < end_id) offsets_.resize(end_id, kNoOffset);
}

void GroupMirror::pack_range(GroupId first_id, GroupId end_id, uint64_t since_epoch, std::string& packed_groups) const {
  // The log is in epoch order, so the offset of a record tells whether its epoch is above `since_epoch`.
  const auto first_change = find_first_change(since_epoch);
  if (first_change == snapshot_.entries.end()) return;
  for (GroupId id = first_id; id < std::min(end_id, get_end_id()); ++id) {
    if (offsets_[id] != kNoOffset && offsets_[id] >= first_change->offset)
      append_record(packed_groups, get_record(snapshot_.records, offsets_[id]));
  }
}

std::optional<GroupId> GroupMirror::find_omitted_id(GroupId first_id, GroupId end_id) const {
  for (GroupId id = first_id; id < end_id && id / kGroupsPerChunk < is_chunk_omitted_.size();
       id += kGroupsPerChunk - id % kGroupsPerChunk) {
    if (is_chunk_omitted_[id / kGroupsPerChunk]) return id;
  }
  return std::nullopt;
}

// The source may be ahead of this table or behind it. A record that is newer than the omission is left to the deltas,
// which also bring the drives that it names, and one that a delta has brought is never replaced.
void GroupMirror::add_chunks(GroupId first_id, GroupId end_id, std::string_view packed_groups) {
  const uint64_t log_epoch = log_->entries.empty() ? omission_epoch_ : log_->entries.back().epoch;
  proto::GroupRecord record;
  while (const std::optional<std::string_view> serialized = take_record(packed_groups)) {
    DCFS_CHECK(parse_record(*serialized, record));
    if (record.epoch() <= omission_epoch_ && record.id() < offsets_.size() && offsets_[record.id()] == kNoOffset)
      append(record, *serialized, log_epoch);
  }
  while (const std::optional<GroupId> id = find_omitted_id(first_id, end_id)) {
    is_chunk_omitted_[*id / kGroupsPerChunk] = false;
    added_chunks_.push_back(*id);
  }
}

uint64_t GroupMirror::pack_changes(uint64_t since_epoch, size_t max_count, std::string& packed_groups) const {
  size_t count = 0;
  uint64_t last_epoch = 0;
  for (auto entry = find_first_change(since_epoch); entry != snapshot_.entries.end(); ++entry) {
    if (!is_current(*entry)) continue;
    if (count >= max_count && entry->epoch > last_epoch) return last_epoch;
    append_record(packed_groups, get_record(snapshot_.records, entry->offset));
    last_epoch = entry->epoch;
    ++count;
  }
  return 0;
}

void GroupMirror::adopt_snapshot(Snapshot snapshot) {
  const size_t known_count = snapshot.log == snapshot_.log ? snapshot_.entries.size() : 0;
  snapshot_ = std::move(snapshot);
  for (const Entry& entry : snapshot_.entries.subspan(known_count)) {
    index_entry(entry);
    const auto parsed = parsed_records_.find(entry.id);
    if (parsed != parsed_records_.end()) load(entry.id, parsed->second);
  }
}

void GroupMirror::append(const proto::GroupRecord& record, std::string_view serialized, uint64_t log_epoch) {
  const size_t size = kLengthSize + serialized.size();
  if (log_->entries.size() == log_->entries.capacity() || log_->records.size() + size > log_->records.capacity()) {
    compact(size);
  }
  DCFS_CHECK(record.id() <= kMaxGroupId && log_->records.size() < kNoOffset);
  is_sorted_ &= log_->entries.empty() || log_->entries.back().epoch <= log_epoch;
  log_->entries.push_back({log_epoch, record.id(), static_cast<uint32_t>(log_->records.size())});
  append_record(log_->records, serialized);
  snapshot_.records = log_->records;
  snapshot_.entries = log_->entries;
  index_entry(log_->entries.back());
  if (const auto parsed = parsed_records_.find(record.id()); parsed != parsed_records_.end()) parsed->second = record;
}

void GroupMirror::index_entry(const Entry& entry) {
  if (entry.id >= offsets_.size()) offsets_.resize(entry.id + 1, kNoOffset);
  group_count_ += offsets_[entry.id] == kNoOffset;
  offsets_[entry.id] = entry.offset;
}

void GroupMirror::compact(size_t extra_size) {
  log_ = std::make_shared<Log>();
  log_->entries.reserve(group_count_ + group_count_ / 2 + 1);
  size_t size = 0;
  for (const Entry& entry : snapshot_.entries) {
    if (!is_current(entry)) continue;
    log_->entries.push_back(entry);
    size += kLengthSize + get_record(snapshot_.records, entry.offset).size();
  }
  if (!std::exchange(is_sorted_, true)) {
    std::ranges::sort(log_->entries, {}, [](const Entry& entry) { return std::pair(entry.epoch, entry.id); });
  }
  log_->records.reserve(size + size / 2 + extra_size);
  for (Entry& entry : log_->entries) {
    const std::string_view record = get_record(snapshot_.records, entry.offset);
    entry.offset = offsets_[entry.id] = log_->records.size();
    append_record(log_->records, record);
  }
  snapshot_ = {log_, log_->records, log_->entries};
}

std::span<const GroupMirror::Entry>::iterator GroupMirror::find_first_change(uint64_t epoch) const {
  return std::ranges::upper_bound(snapshot_.entries, epoch, {}, &Entry::epoch);
}

}  // namespace dcfs
