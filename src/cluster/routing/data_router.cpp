#include "cluster/routing/data_router.h"

#include <algorithm>
#include <span>

#include "common/timeouts.h"
#include "proto/rpc.pb.h"

namespace dcfs {
namespace {

constexpr size_t kRelayBatchSize = 8;
// A search that misses every working relay costs the whole timeout of a direct call.
constexpr size_t kMaxRelayCount = 2 * kRelayBatchSize;

}  // namespace

bool DataRouter::is_route_failure(const Status& status) {
  const ErrorCode code = status.get_code();
  return code == ErrorCode::kTimeout || code == ErrorCode::kUnreachable || code == ErrorCode::kUnavailable;
}

Task<Address> DataRouter::find_relay(ServerId server, Address destination) {
  const auto ping_through = [&](const Address& relay) {
    return call_on_route<proto::Ping>(endpoint_, {destination, relay}, {}, timeouts::kStallTimeout);
  };
  const Status direct_status = (co_await ping_through("")).get_status();
  if (direct_status.is_ok()) {
    unreached_servers_.erase(server);
    co_return Address();
  }
  std::vector<Address> relays;
  for (const auto& [id, record] : map_.get_servers().get_records()) {
    if (record.state() == proto::UP) relays.push_back(record.address());
  }
  std::ranges::shuffle(relays, get_random());
  relays.resize(std::min(relays.size(), kMaxRelayCount));
  for (size_t offset = 0; offset < relays.size(); offset += kRelayBatchSize) {
    const auto batch = std::span(relays).subspan(offset, std::min(relays.size() - offset, kRelayBatchSize));
    std::vector<Task<Result<proto::Ping::Response>>> pings;
    pings.reserve(batch.size());
    for (const Address& relay : batch) pings.push_back(ping_through(relay));
    const auto responses = co_await when_all(std::move(pings));
    const auto answer = std::ranges::find_if(responses, [](const auto& response) { return response.is_ok(); });
    if (answer != responses.end()) co_return batch[answer - responses.begin()];
  }
  co_return Address();
}

}  // namespace dcfs
