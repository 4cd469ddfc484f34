#pragma once

#include <optional>
#include <vector>

#include "proto/rebuild.pb.h"
#include "storage/rebuild/stripe_fetch.h"

namespace dcfs::storage {

// Stripes of one task, all of one traffic class. A range has no persistent state, and decoding it twice is harmless.
using StripeRange = std::vector<FetchRequest>;
// By stripe, the pieces of its `target_indexes`. A stripe that was not decoded has none. The reason does not matter,
// because only the task's own StripeFetch may conclude that a stripe is incomplete.
using DecodedRange = std::vector<std::optional<std::vector<PieceRange>>>;

// The most that the stripes of a range may sum to, by get_range_charge().
inline constexpr uint64_t kMaxRangeSize = 4 * kMiB;

// What a piece counts for in a window or a range. The minimum bounds the number of small requests in flight.
uint64_t get_piece_charge(const StripeLayout& layout);
uint64_t get_range_charge(const FetchRequest& request);

// How far from the thread of its task a stripe may be decoded.
enum class Locality : uint8_t { kThread, kServer, kCluster };
inline constexpr size_t kLocalityCount = 3;

// Another server may decode only what the destination can verify: data pieces, whose checksums a parity piece carries.
// It does not get copies either, which would only take a longer path.
Locality get_locality(const FetchRequest& request);

// Decodes ranges for the tasks of the current thread, elsewhere. The pieces that it returns are verified.
class RangeDecoder {
 public:
  virtual ~RangeDecoder() = default;

  virtual Locality get_locality() const = 0;
  // True if it would not be overloaded by another range.
  virtual bool has_capacity() const = 0;
  // Counts against has_capacity() until the result of this call is destroyed.
  virtual Task<DecodedRange> decode_range(StripeRange range) = 0;
};

// Decodes all stripes at once, on the current thread.
Task<DecodedRange> decode_range_locally(ClusterClient& cluster, SourceLoadTracker& loads, StripeRange range);

proto::DecodeRange::Request serialize_range(const StripeRange& range);
Result<StripeRange> parse_range(const proto::DecodeRange::Request& request, TrafficClass traffic_class);

}  // namespace dcfs::storage
