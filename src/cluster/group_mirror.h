#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "proto/cluster_map.pb.h"

namespace dcfs {

// The group table of one copy of the map. Every process has all groups but uses few, so they are kept serialized, in
// a log in epoch order: about 55 bytes for each, and a delta is a copy of the log's tail. See journal/cluster-map.md.
class GroupMirror {
 public:
  // Checks that `packed_groups` is in the format of MapDelta.packed_groups.
  static Status validate(std::string_view packed_groups);

  // Includes the retired groups.
  size_t get_group_count() const { return group_count_; }
  // Returns null for an unknown group. The pointer stays valid, and its record follows later changes.
  const proto::GroupRecord* find(GroupId id) const;
  // Like find(), but for a scan: it fills `record` and keeps no parsed copy. Returns false for an unknown group.
  bool load(GroupId id, proto::GroupRecord& record) const;
  // Parses and keeps the whole table, which takes five times the memory.
  const std::map<GroupId, proto::GroupRecord>& get_records() const;
  // Visits the records whose epoch is above `epoch`, oldest first, until `visitor` returns false. Its argument is valid
  // only during the call.
  void visit_changes(uint64_t epoch, const std::function<bool(const proto::GroupRecord&)>& visitor) const;

  // Stores the groups of `delta`, whose `packed_groups` have been validated.
  void apply(const proto::MapDelta& delta);
  // Appends the records after `since_epoch` to `packed_groups`. After `max_count` of them, it stops at the end of an
  // epoch, and returns that epoch. Returns 0 if it appended all.
  uint64_t pack_changes(uint64_t since_epoch, size_t max_count, std::string& packed_groups) const;

 private:
  struct Entry {
    uint64_t epoch = 0;
    GroupId id = 0;
    uint32_t offset = 0;  // In `log_`.
  };

  void append(const proto::GroupRecord& record, std::string_view serialized);
  void compact();
  std::vector<Entry>::const_iterator find_first_change(uint64_t epoch) const;
  bool is_current(const Entry& entry) const { return offsets_[entry.id] == entry.offset; }

  std::string log_;
  std::vector<Entry> entries_;     // In log order. Some are superseded.
  std::vector<uint32_t> offsets_;  // Of the current records, by id.
  size_t group_count_ = 0;
  bool is_sorted_ = true;  // The manager loads its table in the order of ids.
  mutable std::map<GroupId, proto::GroupRecord> parsed_records_;
};

}  // namespace dcfs
