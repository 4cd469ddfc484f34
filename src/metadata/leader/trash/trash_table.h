#pragma once

#include <map>
#include <set>

#include "cluster/files/trash.h"

namespace dcfs::metadata {

// The root shard leader's copy of the trash entries, and the clock that measures their retention.
//
// That clock continues from its logged value, at the rate of this leader's monotonic clock. So it never advances by
// more than the elapsed time, whatever the wall clocks show.
class TrashTable {
 public:
  using VolumeRecords = std::map<VolumeId, proto::VolumeRecord>;

  struct Entry {
    proto::EntryRecord stored;
    int64_t retention_start_ns = 0;  // The stored value, or else when this leader first had the entry.
  };

  explicit TrashTable(const VolumeRecords& volumes) : volumes_(volumes) {}

  // Call it first.
  void start_clock(const proto::RetentionClock& logged_clock);
  proto::RetentionClock read_clock() const;
  // Every entry has its whole retention from now on.
  void restart_retention() { restart_time_ns_ = read_clock().time_ns(); }

  // Follows a change of the stored entry. `stored` is empty if it was removed.
  void set_entry(const std::string& name, proto::EntryRecord stored);
  const std::map<std::string, Entry>& get_entries() const { return entries_; }

  // Returns the volume whose trash has the entry `name`. That is 0 if the volume in its name does not exist.
  VolumeId get_volume_id(const std::string& name) const;
  // Returns the prefixes of the names in the trash of `volume_id`.
  std::vector<std::string> list_prefixes(VolumeId volume_id) const;
  // Returns the name of the entry that clients know as `name`.
  std::string resolve_name(const std::string& name) const;

  // On the retention clock.
  int64_t get_retention_start_ns(const std::string& name) const;
  // True once both the wall clock and the retention clock show that the retention of the entry `name` has elapsed.
  bool has_expired(const std::string& name) const;
  // Returns the wall time before which the entry `name` does not expire.
  int64_t get_expiry_time_ns(const std::string& name) const;

  std::set<std::string> changed_names;    // The purger has yet to inspect these entries.
  std::set<std::string> unstamped_names;  // These entries are retained, and do not store `retention_start_ns`.
  Condition changed;

 private:
  Duration get_retention(const std::string& name) const;
  Duration get_remaining_retention(const std::string& name) const;

  const VolumeRecords& volumes_;
  std::map<std::string, Entry> entries_;
  TimePoint clock_origin_;
  int64_t restart_time_ns_ = 0;
};

}  // namespace dcfs::metadata
