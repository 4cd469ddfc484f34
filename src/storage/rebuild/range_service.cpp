#include "storage/rebuild/range_service.h"

#include <functional>

#include "common/count_guard.h"

namespace dcfs::storage {
namespace {

// The memory for the sources of other servers' ranges, on all threads.
constexpr uint64_t kMaxAssistedSourceBytes = 256 * kMiB;

// Another data thread of this server, while it has too few stripes of its own.
class ThreadDecoder : public RangeDecoder {
 public:
  ThreadDecoder(ThreadBound<DriveThread>& thread, ThreadCapacity& capacity) : thread_(thread), capacity_(capacity) {}

  Locality get_locality() const override { return Locality::kServer; }
  bool has_capacity() const override { return capacity_.range_count < capacity_.unused_transfer_count; }
  Task<DecodedRange> decode_range(StripeRange range) override {
    return call_thread(std::move(range), CountGuard(capacity_.range_count));
  }

 private:
  Task<DecodedRange> call_thread(StripeRange range, CountGuard<std::atomic<size_t>> /*count_guard*/) {
    co_return co_await thread_.call([range = std::move(range)](DriveThread& thread) {
      return decode_range_locally(thread.cluster, thread.loads, range);
    });
  }

  ThreadBound<DriveThread>& thread_;
  ThreadCapacity& capacity_;
};

}  // namespace

RangeService::RangeService(DriveThreads& threads, size_t thread_index)
    : thread_(threads.members[thread_index].get_local()),
      source_bytes_(scale_limit(kMaxAssistedSourceBytes, thread_.share)),
      service_(thread_.cluster.get_endpoint()) {
  service_.add_method<proto::DecodeRange>(Role::kServer, std::bind_front(&RangeService::decode_range, this),
                                          OnCancellation::kStop);
  thread_.scheduler.publish_capacity(threads.capacities[thread_index]);
  for (size_t index = 0; index < threads.members.size(); ++index) {
    if (index != thread_index)
      thread_.assistants.add_thread(std::make_unique<ThreadDecoder>(threads.members[index], threads.capacities[index]));
  }
}

RangeService::~RangeService() { thread_.assistants.remove_threads(); }

Task<Result<proto::DecodeRange::Response>> RangeService::decode_range(proto::DecodeRange::Request request,
                                                                      CallContext& context) {
  DCFS_CO_ASSIGN_OR_RETURN(StripeRange range, parse_range(request, context.traffic_class));
  uint64_t byte_count = 0;
  for (const FetchRequest& stripe : range) byte_count += stripe.layout.data_count * get_piece_charge(stripe.layout);
  const Semaphore::Permit permit = co_await source_bytes_.acquire(byte_count);
  proto::DecodeRange::Response response;
  for (auto& pieces : co_await decode_range_locally(thread_.cluster, thread_.loads, std::move(range))) {
    response.add_is_decoded(pieces.has_value());
    if (!pieces) continue;
    for (PieceRange& piece : *pieces) context.response_payload.push_back(std::move(piece.data));
  }
  if (thread_.options.alter_decoded_pieces) co_await thread_.options.alter_decoded_pieces(context.response_payload);
  co_return response;
}

}  // namespace dcfs::storage
