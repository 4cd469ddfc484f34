#include "manager/audit/stripe_lister.h"

#include <numeric>

#include "common/timeouts.h"

namespace dcfs::manager {

Task<Result<StripeLister::Page>> StripeLister::fetch_next_page() {
  if (last_id_ && listed_id_ >= *last_id_) co_return Page();
  DCFS_CO_ASSIGN_OR_RETURN(Page page, co_await fetch_page(listed_id_, page_size_));
  if (page.entries().empty()) co_return page;
  const bool is_first_page = std::exchange(listed_id_, page.entries().rbegin()->stripe().id()) == 0;
  // The search takes about 50 calls, which a small and idle shard does not need.
  if (!is_first_page && !last_id_) {
    DCFS_CO_ASSIGN_OR_RETURN(last_id_, co_await find_last_id());
  }
  co_return page;
}

Task<Result<StripeLister::Page>> StripeLister::fetch_page(StripeId after_id, uint32_t max_count) {
  proto::ListStripes::Request request;
  request.mutable_header()->set_shard_id(shard_);
  request.set_after_stripe_id(after_id);
  request.set_max_entry_count(max_count);
  return cluster_.call_leader<proto::ListStripes>(get_raft_group_of_shard(shard_), request, timeouts::kLongCallTimeout);
}

Task<Result<StripeId>> StripeLister::find_last_id() {
  StripeId upper_bound = make_sharded_id(shard_ + 1, 0) - 1;
  for (StripeId lower_bound = listed_id_; lower_bound < upper_bound;) {
    const StripeId middle = std::midpoint(lower_bound, upper_bound);
    DCFS_CO_ASSIGN_OR_RETURN(const Page page, co_await fetch_page(middle, 1));
    if (page.entries().empty()) {
      upper_bound = middle;
    } else {
      lower_bound = page.entries(0).stripe().id();
    }
  }
  co_return upper_bound;
}

}  // namespace dcfs::manager
