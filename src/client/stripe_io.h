#pragma once

#include <memory>

#include "cluster/cluster_client.h"
#include "proto/stripe.pb.h"

namespace dcfs {

struct ReadOptions {
  // Read-ahead is hedged only after a longer delay than a read that an application waits for.
  bool is_read_ahead = false;
  TrafficClass traffic_class = TrafficClass::kClientRead;
};

// Reads stripes: from the data pieces if it can, and by reconstruction if a piece is down, late, missing or corrupt.
class StripeReader {
 public:
  explicit StripeReader(ClusterClient& cluster);
  ~StripeReader();

  // Returns the verified bytes [offset, offset + length) of the stripe, which need not be aligned. Returns kNotFound
  // promptly if the servers lack its pieces, as they do once it is deleted, and kIoError within 20 s if too few pieces
  // can be read. Neither ever means a hole.
  Task<Result<BufferChain>> read(proto::Stripe stripe, uint32_t offset, uint32_t length, ReadOptions options = {});
};

// Encodes stripes and stores them at full width, going around servers that are down or late.
class StripeWriter {
 public:
  // Returns an unused stripe id. Each attempt to store a stripe takes one.
  using StripeIdSource = std::function<Task<Result<StripeId>>()>;

  explicit StripeWriter(ClusterClient& cluster);
  ~StripeWriter();

  // The bytes that fill one stripe of the groups that are now writable. A multiple of kBlockSize.
  uint32_t get_full_stripe_size() const;

  struct StoredStripe {
    proto::Stripe stripe;
    uint32_t length = 0;  // It holds the next `length` bytes of the data, from stripe offset 0.
  };

  // Returns once all pieces are durable. That is one stripe, unless `data` exceeds what the chosen group's stripes
  // hold. Does not copy block-aligned buffers. Retries for as long as a writable group may appear, up to a minute.
  Task<Result<std::vector<StoredStripe>>> write(BufferChain data, StripeIdSource allocate_id,
                                                TrafficClass traffic_class = TrafficClass::kClientWrite);
};

// A client's reservation of cluster space, which keeps buffered data from meeting kNoSpace.
class SpaceCredit {
 public:
  explicit SpaceCredit(ClusterClient& cluster);
  ~SpaceCredit();

  // Reserves the raw space for `file_bytes` of data. Usually completes without a call. Returns kNoSpace if full.
  Task<Status> reserve(uint64_t file_bytes);
  // Ends a reservation, after the data was stored or discarded.
  void release(uint64_t file_bytes, bool was_stored);
};

}  // namespace dcfs
