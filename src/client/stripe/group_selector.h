#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/stripe/drive_monitor.h"
#include "codec/stripe_layout.h"

namespace dcfs {

// A cache of the groups that accept new stripes. Listing them visits the whole table and the epoch changes many times
// a second during a rebuild, so the list may lag behind the map.
class WritableGroups {
 public:
  explicit WritableGroups(const ClusterMap& map) : map_(map) {}

  // Returns them in ascending order of id, as of at most `max_age` ago.
  const std::vector<const proto::GroupRecord*>& list_groups(Duration max_age = 1s) const;
  // Returns the layout of a full stripe in the widest of them, or in a group of the configured width if there is none.
  StripeLayout get_widest_layout() const;
  // Returns the layout of a full stripe in `group`.
  StripeLayout get_full_layout(const proto::GroupRecord& group) const;

 private:
  StripeLayout make_layout(uint32_t width, uint32_t parity_count) const;

  const ClusterMap& map_;
  mutable uint64_t epoch_ = 0;
  mutable TimePoint refresh_time_ = TimePoint::min();
  mutable std::vector<const proto::GroupRecord*> groups_;
  mutable const proto::GroupRecord* widest_group_ = nullptr;
};

// Assigns stripes to groups. It walks the writable groups in id order from a random start, and skips those with a
// member to avoid or whose queue is full, so that drives stay evenly loaded. If every group has a member to avoid, it
// uses a stripe with fewer data pieces, in consecutive slots between those members.
class GroupSelector {
 public:
  struct Placement {
    proto::GroupRecord group;
    StripeLayout layout;
    uint32_t length = 0;                 // What the stripe takes of the offered bytes.
    bool has_avoided_member = false;     // There was no alternative.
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
    const proto::GroupRecord* group = nullptr;
    Rank rank = Rank::kWidest;
    bool has_room = false;
    SlotRange slots;
  };

  std::optional<Candidate> find_candidate(uint64_t offered_bytes);
  Candidate rate_group(const proto::GroupRecord& group, uint64_t offered_bytes, int widest_data_count) const;
  SlotRange find_longest_usable_range(const proto::GroupRecord& group) const;
  Placement reserve_group(const Candidate& candidate, uint64_t offered_bytes);
  Status explain_unwritable_cluster() const;

  const ClusterMap& map_;
  DriveMonitor& monitor_;
  WritableGroups groups_;
  GroupId last_group_ = 0;
  Semaphore turn_{1};
};

}  // namespace dcfs
