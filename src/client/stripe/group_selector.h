#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/stripe/drive_monitor.h"
#include "client/stripe/writable_groups.h"

namespace dcfs {

// Assigns stripes to groups. It walks the writable groups in id order from a random start, and skips those with a
// member to avoid or whose queue is full, so that drives stay evenly loaded. If every group has a member to avoid, it
// uses a stripe with fewer data pieces, in consecutive slots between those members.
class GroupSelector {
 public:
  struct Placement {
    proto::GroupRecord group;
    StripeLayout layout;
    uint32_t length = 0;              // What the stripe takes of the offered bytes.
    bool has_avoided_member = false;  // There was no alternative.
    bool is_small = false;
    std::optional<uint32_t> first_slot;  // If set, the stripe needs an id that puts its first piece there.
    std::vector<std::unique_ptr<DriveMonitor::WriteReservation>> reservations;  // By slot.
  };

  GroupSelector(const ClusterMap& map, DriveMonitor& monitor) : map_(map), monitor_(monitor), groups_(map) {}

  // Waits, in order of arrival, for room in the drives' queues. Returns kNoSpace or kUnavailable if no group is
  // writable.
  Task<Result<Placement>> place_stripe(uint64_t offered_bytes);
  StripeLayout get_widest_layout() const { return groups_.get_widest_layout(); }

 private:
  // In order of preference.
  enum class Rank : uint8_t { kWidest, kNarrow, kPartial, kHasAvoidedMember, kHasSilentMember };
  struct SlotRange {
    uint32_t first = 0;
    uint32_t count = 0;  // It wraps around after the last slot.
  };
  struct Candidate {
    GroupId group = 0;
    Rank rank = Rank::kWidest;
    bool has_room = false;
    SlotRange slots;
  };

  std::optional<Candidate> find_candidate(uint64_t offered_bytes);
  Candidate rate_group(const proto::GroupRecord& group, uint64_t offered_bytes, int widest_data_count) const;
  SlotRange find_longest_usable_range(const proto::GroupRecord& group, bool is_small_stripe) const;
  Placement reserve_group(const Candidate& candidate, uint64_t offered_bytes);
  Status explain_unwritable_cluster() const;

  const ClusterMap& map_;
  DriveMonitor& monitor_;
  WritableGroups groups_;
  GroupId last_group_ = 0;
  Semaphore turn_{1};
};

}  // namespace dcfs
