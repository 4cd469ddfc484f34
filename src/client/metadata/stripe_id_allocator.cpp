#include "client/metadata/stripe_id_allocator.h"

#include "common/timeouts.h"

namespace dcfs::client {
namespace {

constexpr uint32_t kIdsPerRange = 16384;
// The other half leaves time for a renewal to report the pin of the last id.
constexpr Duration kRangeLifetime = timeouts::kStripeRangeLifetime / 2;

}  // namespace

Task<Result<StripeId>> StripeIdAllocator::allocate_id(InodeId inode) {
  ShardSession& session = sessions_.get_session(inode);
  IdRange& range = ranges_[get_owner_shard(inode)];
  // A caller that skips ids to start its stripe in a certain slot needs consecutive ones. Callers that took turns at
  // the mutex could each get only the ids that the other needs, forever.
  if (range.is_usable(session)) co_return range.next_id++;
  const Semaphore::Permit lock = co_await range.mutex.acquire();
  if (!range.is_usable(session)) {
    const uint64_t incarnation = session.get_incarnation();
    proto::AllocateStripeIds::Request request;
    request.set_count(kIdsPerRange);
    // The caller has buffered data, which must outlast a shard without a leader.
    DCFS_CO_ASSIGN_OR_RETURN(const auto grant, co_await session.mutate<proto::AllocateStripeIds>(request, kNoTimeout));
    if (grant.count() == 0) co_return make_error(ErrorCode::kInternal, "the shard granted 0 stripe ids");
    range.first_id = range.next_id = grant.first_id();
    range.end_id = grant.first_id() + grant.count();
    range.previous_access_token = std::exchange(range.access_token, grant.access_token());
    range.incarnation = incarnation;
    range.expiry_time = get_time() + kRangeLifetime;
  }
  co_return range.next_id++;
}

Task<Result<StripeId>> StripeIdAllocator::try_allocate_id(InodeId inode) {
  const ShardSession& session = sessions_.get_session(inode);
  if (IdRange& range = ranges_[get_owner_shard(inode)]; range.is_usable(session)) co_return range.next_id++;
  const Future<Result<StripeId>> id;
  TaskScope scope;
  if (session.is_valid()) scope.spawn([&]() -> Task<> { id.set(co_await allocate_id(inode)); });
  while (session.is_valid()) {
    if (auto result = co_await run_with_deadline(id.wait(), session.get_expiry_time())) co_return *std::move(result);
  }
  co_return make_error(ErrorCode::kWouldBlock, "the session with shard {} has expired", get_owner_shard(inode));
}

ShardSession::Pin StripeIdAllocator::pin_ranges(InodeId inode) {
  return sessions_.get_session(inode).pin_writes(inode, std::max<StripeId>(ranges_[get_owner_shard(inode)].next_id, 1));
}

std::string StripeIdAllocator::get_access_token(StripeId stripe) const {
  const IdRange& range = ranges_.at(get_owner_shard(stripe));
  return stripe >= range.first_id ? range.access_token : range.previous_access_token;
}

void StripeIdAllocator::discard_range(StripeId stripe) {
  IdRange& range = ranges_[get_owner_shard(stripe)];
  if (stripe >= range.first_id && stripe < range.end_id) range.next_id = range.end_id;
}

}  // namespace dcfs::client
