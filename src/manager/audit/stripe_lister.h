#pragma once

#include "cluster/cluster_client.h"
#include "proto/metadata.pb.h"

namespace dcfs::manager {

// Lists the referenced stripes of a shard in ascending order of id. It lists every stripe that exists from the first
// call until its turn, and ends even if clients add stripes faster than the caller processes them.
class StripeLister {
 public:
  using Page = proto::ListStripes::Response;

  // With a `page_size` of 0, the shard chooses it.
  StripeLister(ClusterClient& cluster, ShardId shard, uint32_t page_size = 0)
      : cluster_(cluster), shard_(shard), page_size_(page_size) {}

  // Returns an empty page at the end.
  Task<Result<Page>> fetch_next_page();
  // Returns up to `max_count` stripes with ids above `after_id`.
  Task<Result<Page>> fetch_page(StripeId after_id, uint32_t max_count);
  // Returns an id that no stripe exceeds, except those that were added during the call.
  Task<Result<StripeId>> find_last_id();

 private:
  ClusterClient& cluster_;
  const ShardId shard_;
  const uint32_t page_size_;
  StripeId listed_id_ = 0;
  std::optional<StripeId> last_id_;
};

}  // namespace dcfs::manager
