#pragma once

#include "common/count_guard.h"
#include "storage/rebuild/stripe_range.h"

namespace dcfs::storage {

// Has another server decode ranges. It checks each piece against the checksums that a parity piece of its stripe
// carries, which it reads itself.
class RemoteDecoder : public RangeDecoder {
 public:
  RemoteDecoder(ClusterClient& cluster, SourceLoadTracker& loads, ServerId server)
      : cluster_(cluster), loads_(loads), server_(server) {}

  Locality get_locality() const override { return Locality::kCluster; }
  bool has_capacity() const override;
  Task<DecodedRange> decode_range(StripeRange range) override;

 private:
  Task<DecodedRange> fetch_range(StripeRange range, CountGuard<size_t> count_guard);
  Task<Result<Reply<proto::DecodeRange>>> call_server(const StripeRange& range);
  // Returns the checksums of a whole parity piece.
  Task<Result<std::string>> read_parity_checksums(const FetchRequest& request);

  ClusterClient& cluster_;
  SourceLoadTracker& loads_;
  const ServerId server_;
  size_t range_count_ = 0;
};

}  // namespace dcfs::storage
