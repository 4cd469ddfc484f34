#pragma once

#include "metadata/range.h"
#include "metadata/state/update.h"

// Stripe id ranges, stripe references and the deletion queue.
namespace dcfs::metadata {

struct StripeRange {
  StripeId first_id = 0;
  StripeId last_id = 0;
  SessionId session_id = 0;
};

Status allocate_stripe_ids(Update& update, uint32_t count);
// Returns the range that contains `stripe_id`, unless it or its session is closed.
std::optional<StripeRange> find_open_range(const KeyValueReader& state, StripeId stripe_id);

void add_stripe(Update& update, const proto::StripeRecord& record);
// Adds `stripe_count_difference` to the shape of `layout`, and widens its bounds to all stripe ids.
void correct_shape(Update& update, const proto::StripeLayout& layout, int64_t stripe_count_difference);
// If these were its last live bytes, queues the stripe for deletion or pins it for a backup. Otherwise returns a file
// range that contains the remaining ones.
Range release_stripe_bytes(Update& update, StripeId stripe_id, uint64_t byte_count);
void queue_deletion(Update& update, const proto::Stripe& stripe);
void advance_deletion_queue(Update& update, uint64_t new_head);

}  // namespace dcfs::metadata
