#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/types/interval_map.h"
#include "client/write/write_scheduler.h"

namespace dcfs::client {

// Written bytes. All slices of one allocation share its reservation, which ends with the last of them.
struct Fragment {
  Buffer data;
  std::shared_ptr<WriteReservation> reservation;

  Fragment slice(uint64_t offset, uint64_t length) const { return {data.slice(offset, length), reservation}; }
};

using FragmentMap = IntervalMap<Fragment>;

// The writes to one file that are not yet assigned to a stripe. A later write replaces what it overlaps.
// Data leaves in whole blocks of the file, so what one write did to one block stays together.
class WriteBuffer {
 public:
  // Keeps a reference to large `data`, and copies small `data` next to the preceding small write.
  void insert(uint64_t offset, const Buffer& data, WriteReservation reservation);

  // Removes the first stripe of the contiguous run that contains `offset`, if the run fills one.
  std::optional<FragmentMap> take_full_stripe(uint64_t offset, uint64_t stripe_size);
  // Removes everything, packed in ascending order into parts of at most `stripe_size` bytes.
  std::vector<FragmentMap> take_all(uint64_t stripe_size);

  const FragmentMap& get_fragments() const { return fragments_; }
  uint64_t get_byte_count() const { return runs_.get_byte_count(); }
  // True if there are so many fragments that waiting for them to join is pointless.
  bool is_fragmented(uint64_t stripe_size) const;

 private:
  void copy_to_chunk(uint64_t offset, std::span<const uint8_t> bytes, WriteReservation& reservation);
  FragmentMap take_range(Range range);

  FragmentMap fragments_;
  RangeSet runs_;

  Fragment chunk_;  // Receives small writes.
  size_t chunk_used_ = 0;
  Range last_copy_;  // The last fragment, if it ends at `chunk_used_` and has not been split since.
};

}  // namespace dcfs::client
