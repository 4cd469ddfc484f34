#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "proto/cluster_map.pb.h"

namespace dcfs {

// The group table of one copy of the map. A process has many groups but uses few, so they are kept serialized, in
// a log in epoch order: about 55 bytes for each, and a delta is a copy of the log's tail. See journal/cluster-map.md.
//
// A table whose first delta omitted groups is partial. It has every group that has changed since that delta, and takes
// the others in chunks of consecutive ids. It cannot be the source of deltas or snapshots.
class GroupMirror {
  struct Entry {
    uint64_t epoch = 0;
    GroupId id = 0;
    uint32_t offset = 0;  // In the log's records.
  };

  // Only ever appended to, and only within its capacity, so other threads can read what it held earlier.
  struct Log {
    std::string records;
    std::vector<Entry> entries;  // In the order of the records. Some are superseded.
  };

 public:
  // The contents of a log at one time. Immutable, and valid on any thread.
  struct Snapshot {
    std::shared_ptr<const Log> log;  // Only keeps the memory alive.
    std::string_view records;
    std::span<const Entry> entries;
  };

  static constexpr GroupId kGroupsPerChunk = 256;

  // Checks that `packed_groups` is in the format of MapDelta.packed_groups.
  static Status validate(std::string_view packed_groups);

  // Includes the retired groups.
  size_t get_group_count() const { return group_count_; }
  // Above the id of every group, including the omitted ones.
  GroupId get_end_id() const { return offsets_.size(); }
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

  // Appends the records with ids in [first_id, end_id) and an epoch above `since_epoch` to `packed_groups`.
  void pack_range(GroupId first_id, GroupId end_id, uint64_t since_epoch, std::string& packed_groups) const;

  // The epoch of the delta that omitted groups, or 0. An omitted group has not changed since.
  uint64_t get_omission_epoch() const { return omission_epoch_; }
  // Returns the lowest id in [first_id, end_id) whose chunk is still omitted.
  std::optional<GroupId> find_omitted_id(GroupId first_id, GroupId end_id) const;
  // Stores the whole chunks in [first_id, end_id). `packed_groups` have been validated, and come from pack_range() of a
  // complete table that has reached the omission epoch.
  void add_chunks(GroupId first_id, GroupId end_id, std::string_view packed_groups);
  // The first id of each added chunk, in the order of addition. visit_changes() may skip their groups.
  const std::vector<GroupId>& get_added_chunks() const { return added_chunks_; }

  const Snapshot& get_snapshot() const { return snapshot_; }
  // Makes this table equal to the one of `snapshot`, without a copy of its records. All snapshots must come from one
  // table, in order, and no groups may be applied besides.
  void adopt_snapshot(Snapshot snapshot);

 private:
  void append(const proto::GroupRecord& record, std::string_view serialized, uint64_t log_epoch);
  void index_entry(const Entry& entry);
  // Moves the current records to a new log, which has space for half as many again and for `extra_size` more bytes.
  void compact(size_t extra_size);
  std::span<const Entry>::iterator find_first_change(uint64_t epoch) const;
  bool is_current(const Entry& entry) const { return offsets_[entry.id] == entry.offset; }

  std::shared_ptr<Log> log_ = std::make_shared<Log>();  // Stays empty in a table that adopts snapshots.
  Snapshot snapshot_;
  std::vector<uint32_t> offsets_;  // Of the current records, by id.
  size_t group_count_ = 0;
  bool is_sorted_ = true;  // The manager loads its table in the order of ids.
  uint64_t omission_epoch_ = 0;
  std::vector<bool> is_chunk_omitted_;
  std::vector<GroupId> added_chunks_;
  mutable std::map<GroupId, proto::GroupRecord> parsed_records_;
};

}  // namespace dcfs
