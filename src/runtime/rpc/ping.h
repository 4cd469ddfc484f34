#pragma once

#include "proto/rpc.pb.h"
#include "runtime/rpc/rpc.h"

namespace dcfs {

// Pings `address` with a request that is larger than a standard Ethernet frame.
inline Task<Result<proto::Ping::Response>> send_padded_ping(RpcEndpoint& endpoint, Address address, Duration timeout) {
  constexpr size_t kPaddingSize = 2 * kKiB;
  proto::Ping::Request request;
  request.mutable_padding()->resize(kPaddingSize);
  return endpoint.call<proto::Ping>(std::move(address), std::move(request), {.timeout = timeout});
}

}  // namespace dcfs
