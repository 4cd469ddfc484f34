#include "cluster/group_mirror.h"

#include <algorithm>
#include <limits>
#include <optional>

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
  return id < offsets_.size() && offsets_[id] != kNoOffset && parse_record(get_record(log_, offsets_[id]), record);
}

const std::map<GroupId, proto::GroupRecord>& GroupMirror::get_records() const {
  for (GroupId id = 0; parsed_records_.size() < group_count_; ++id) find(id);
  return parsed_records_;
}

void GroupMirror::visit_changes(uint64_t epoch, const std::function<bool(const proto::GroupRecord&)>& visitor) const {
  proto::GroupRecord record;
  for (auto entry = find_first_change(epoch); entry != entries_.end(); ++entry) {
    if (is_current(*entry) && load(entry->id, record) && !visitor(record)) return;
  }
}

void GroupMirror::apply(const proto::MapDelta& delta) {
  for (const proto::GroupRecord& record : delta.groups()) append(record, record.SerializeAsString());
  proto::GroupRecord record;
  std::string_view packed_groups = delta.packed_groups();
  while (const std::optional<std::string_view> serialized = take_record(packed_groups)) {
    DCFS_CHECK(parse_record(*serialized, record));
    append(record, *serialized);
  }
  if (!is_sorted_ || entries_.size() > group_count_ + group_count_ / 2) compact();
}

uint64_t GroupMirror::pack_changes(uint64_t since_epoch, size_t max_count, std::string& packed_groups) const {
  size_t count = 0;
  uint64_t last_epoch = 0;
  for (auto entry = find_first_change(since_epoch); entry != entries_.end(); ++entry) {
    if (!is_current(*entry)) continue;
    if (count >= max_count && entry->epoch > last_epoch) return last_epoch;
    append_record(packed_groups, get_record(log_, entry->offset));
    last_epoch = entry->epoch;
    ++count;
  }
  return 0;
}

void GroupMirror::append(const proto::GroupRecord& record, std::string_view serialized) {
  DCFS_CHECK(record.id() <= kMaxGroupId && log_.size() < kNoOffset);
  if (record.id() >= offsets_.size()) offsets_.resize(record.id() + 1, kNoOffset);
  group_count_ += offsets_[record.id()] == kNoOffset;
  is_sorted_ &= entries_.empty() || entries_.back().epoch <= record.epoch();
  offsets_[record.id()] = log_.size();
  entries_.push_back({record.epoch(), record.id(), offsets_[record.id()]});
  append_record(log_, serialized);
  if (const auto parsed = parsed_records_.find(record.id()); parsed != parsed_records_.end()) parsed->second = record;
}

void GroupMirror::compact() {
  std::erase_if(entries_, [&](const Entry& entry) { return !is_current(entry); });
  if (!std::exchange(is_sorted_, true)) {
    std::ranges::sort(entries_, {}, [](const Entry& entry) { return std::pair(entry.epoch, entry.id); });
  }
  const std::string old_log = std::exchange(log_, {});
  log_.reserve(old_log.size());
  for (Entry& entry : entries_) {
    const std::string_view record = get_record(old_log, entry.offset);
    entry.offset = offsets_[entry.id] = log_.size();
    append_record(log_, record);
  }
}

std::vector<GroupMirror::Entry>::const_iterator GroupMirror::find_first_change(uint64_t epoch) const {
  return std::ranges::upper_bound(entries_, epoch, {}, &Entry::epoch);
}

}  // namespace dcfs
