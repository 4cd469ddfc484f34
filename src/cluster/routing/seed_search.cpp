#include "cluster/routing/seed_search.h"

#include "common/timeouts.h"
#include "proto/manager.pb.h"
#include "runtime/rpc/peer_health.h"

namespace dcfs {
namespace {

constexpr int kDelayGrowthDivisor = 10;

}  // namespace

Task<Result<size_t>> find_live_seed(RpcEndpoint& endpoint, const std::vector<Address>& seeds, size_t first_index) {
  Result<size_t> result = Status(ErrorCode::kUnreachable, "no server is configured");
  size_t pending_count = 0;
  Condition call_ended;
  const auto call_seed = [&](size_t index) -> Task<> {
    const auto response =
        co_await endpoint.call<proto::DescribeServer>(seeds[index], {}, {timeouts::kMaxSilenceTimeout});
    const bool has_answered =
        response.get_code() != ErrorCode::kTimeout && response.get_code() != ErrorCode::kUnreachable;
    if (!result.is_ok()) result = has_answered ? Result<size_t>(index) : response.get_status();
    --pending_count;
    call_ended.notify_all();
  };
  TaskScope calls;
  Duration delay = endpoint.get_peer_health()->get_silence_timeout();
  for (size_t count = 0; count < seeds.size() && !result.is_ok(); ++count) {
    ++pending_count;
    calls.spawn(call_seed((first_index + count) % seeds.size()));
    if (!co_await call_ended.wait_until(get_time() + delay)) delay += delay / kDelayGrowthDivisor;
  }
  while (pending_count > 0 && !result.is_ok()) co_await call_ended.wait();
  co_return result;
}

}  // namespace dcfs
