#include "client/write_leases.h"

#include "client/scope_exit.h"

namespace dcfs::client {
namespace {

// A repeated recall looks like one that overtook its grant, and our request may be queued behind it.
constexpr Duration kGrantArrivalTimeout = 100ms;

}  // namespace

Task<Result<proto::Attributes>> WriteLeases::acquire(Range range) {
  DCFS_CHECK(!is_acquiring_);
  is_acquiring_ = true;
  const ScopeExit end_acquisition([this] {
    is_acquiring_ = false;
    recalls_while_acquiring_.clear();
    acquisition_ended_.notify_all();
  });
  const uint64_t incarnation = session_.get_incarnation();
  const auto grant = co_await metadata_.acquire_write_lease(inode_, range);
  if (incarnation != session_.get_incarnation()) co_return proto::Attributes();
  DCFS_CO_RETURN_IF_ERROR(grant);
  add_grant(Range::from_proto(grant->granted()), grant->write_lease());
  for (const proto::Recall& recall : recalls_while_acquiring_) {
    if (!is_ordered_before(recall.order(), grant->write_lease()))
      ranges_.remove(Range::from_proto(recall.write_range()));
  }
  co_return grant->inode().attributes();
}

void WriteLeases::add_grant(Range range, const proto::LeaseOrder& order) {
  ranges_.add(range);
  if (!latest_grant_ || is_ordered_before(*latest_grant_, order)) latest_grant_ = order;
}

Task<> WriteLeases::surrender(const proto::Recall& recall) {
  const Range range = Range::from_proto(recall.write_range());
  if (is_acquiring_ && !ranges_.overlaps(range))
    co_await acquisition_ended_.wait_until(get_time() + kGrantArrivalTimeout);
  ranges_.remove(range);
  if (is_acquiring_) recalls_while_acquiring_.push_back(recall);
}

std::optional<proto::LeaseOrder> WriteLeases::surrender_all() {
  clear();
  return std::exchange(latest_grant_, std::nullopt);
}

}  // namespace dcfs::client
