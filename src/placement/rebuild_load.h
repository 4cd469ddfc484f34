#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "placement/group_table.h"

namespace dcfs::placement {

// The bytes that planned and unfinished tasks read and write on each drive and server, and the choices that keep them
// even. To plan a loss well, add the reads of every affected group on all of its survivors first. Then, for each group
// from the largest down, choose the destinations and add their writes, and choose the spares and subtract their reads.
class RebuildLoad {
 public:
  // `table` must know every drive that is passed to this object.
  explicit RebuildLoad(const GroupTable& table) : table_(table) {}

  // Negative `bytes` release load.
  void add_reads(DriveId drive, int64_t bytes);
  void add_writes(DriveId drive, int64_t bytes);
  int64_t get_server_write_bytes(DriveId drive) const;

  // Returns the one of `candidates` that should receive a slot of `bytes` beside `members`: the best for the table
  // among the least loaded, or among all if `bytes` is 0.
  std::optional<DriveId> choose_destination(std::span<const DriveId> candidates, std::span<const DriveId> members,
                                            int64_t bytes) const;
  // Returns the `sources` that a task should leave unread if it needs only `needed_count`: the busiest.
  std::vector<DriveId> choose_spares(std::span<const DriveId> sources, size_t needed_count) const;

 private:
  struct Load {
    int64_t get_total_bytes() const { return read_bytes + write_bytes; }

    int64_t read_bytes = 0;
    int64_t write_bytes = 0;
  };

  static Load get_load(const std::vector<Load>& loads, size_t index) {
    return index < loads.size() ? loads[index] : Load{};
  }
  void add_load(DriveId drive, Load load);
  // Returns the drive's load plus the mean of its server's drives.
  double get_source_cost(DriveId drive) const;
  // Returns the load that the drive or its server's inbound link would have after writing `bytes` more.
  double get_destination_cost(DriveId drive, size_t member_count, int64_t bytes) const;

  const GroupTable& table_;
  std::vector<Load> drive_loads_;   // By id.
  std::vector<Load> server_loads_;  // By server index.
};

}  // namespace dcfs::placement
