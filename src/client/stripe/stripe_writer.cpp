#include <algorithm>

#include "client/stripe/stripe_io.h"
#include "client/stripe/write_attempt.h"
#include "common/log.h"
#include "common/timeouts.h"

namespace dcfs {

namespace {

// The first rewrites go to other groups at once. Further failures suggest a stale map or an outage.
constexpr uint32_t kImmediateRetryCount = 3;

Task<Result<StripeId>> allocate_id_for_placement(const GroupSelector::Placement& placement,
                                                 const StripeWriter::StripeIdSource& allocate_id) {
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(const StripeId id, co_await allocate_id());
    if (!placement.first_slot || placement.layout.get_slot(id, 0) == *placement.first_slot) co_return id;
  }
}

}  // namespace

StripeWriter::StripeWriter(ClusterClient& cluster, std::shared_ptr<DriveMonitor> monitor)
    : cluster_(cluster),
      monitor_(monitor ? std::move(monitor) : std::make_shared<DriveMonitor>(cluster)),
      selector_(cluster, *monitor_) {}

uint32_t StripeWriter::get_full_stripe_size() const { return selector_.get_widest_layout().get_capacity(); }

Task<Result<std::vector<StripeWriter::StoredStripe>>> StripeWriter::write(BufferChain data, StripeIdSource allocate_id,
                                                                          TrafficClass traffic_class,
                                                                          Handlers handlers) {
  std::vector<StoredStripe> stripes;
  for (size_t remaining = get_total_size(data); remaining > 0;) {
    DCFS_CO_ASSIGN_OR_RETURN(StoredStripe stripe, co_await write_stripe(data, allocate_id, traffic_class, handlers));
    remaining -= stripe.length;
    data = slice_chain(data, stripe.length, remaining);
    stripes.push_back(std::move(stripe));
  }
  co_return stripes;
}

Task<Result<StripeWriter::StoredStripe>> StripeWriter::write_stripe(const BufferChain& data,
                                                                    const StripeIdSource& allocate_id,
                                                                    TrafficClass traffic_class,
                                                                    const Handlers& handlers) {
  const TimePoint start_time = get_time();
  uint32_t abandoned_count = 0;
  uint32_t slow_attempt_count = 0;
  for (uint32_t attempt_count = 0;; ++attempt_count) {
    if (attempt_count > kImmediateRetryCount) {
      co_await sleep_for(timeouts::get_backoff_delay(attempt_count - kImmediateRetryCount - 1));
    }
    const GroupSelector::Request request{get_total_size(data), traffic_class, abandoned_count > 0, slow_attempt_count};
    Result<GroupSelector::Placement> placement = co_await selector_.place_stripe(request);
    const uint64_t attempt_epoch = cluster_.get_map().get_epoch();
    Status failure = placement.get_status();
    const uint32_t length = placement.is_ok() ? placement->length : 0;
    if (placement.is_ok()) {
      // Only now, because an id could expire during the wait for a placement.
      DCFS_CO_ASSIGN_OR_RETURN(const StripeId id, co_await allocate_id_for_placement(*placement, allocate_id));
      const uint64_t raw_bytes = get_raw_size(placement->layout, placement->layout.get_capacity());
      WriteAttempt attempt(cluster_.get_map(), *monitor_, selector_, request, *std::move(placement), id);
      if (handlers.get_access_token) attempt.set_access_token(handlers.get_access_token(id));
      const auto on_nearly_stored = [&] {
        if (!handlers.on_nearly_stored || length < request.offered_bytes) return;
        const Duration latency = attempt.get_start_time() - start_time + attempt.get_scaled_median_latency();
        handlers.on_nearly_stored(abandoned_count == 0 ? std::optional(latency) : std::nullopt);
      };
      Result<proto::Stripe> stripe = co_await attempt.run(slice_chain(data, 0, length), progress_, on_nearly_stored);
      if (stripe.is_ok()) {
        progress_.last_failure = {};
        co_return StoredStripe{*std::move(stripe), length, raw_bytes};
      }
      ++abandoned_count;
      if (handlers.on_abandoned) handlers.on_abandoned(attempt.get_stripe());
      failure = stripe.get_status();
      if (failure.get_code() == ErrorCode::kTimeout) ++slow_attempt_count;
      DCFS_LOG_DEBUG("abandoning stripe {:#x}: {}", id, failure.to_string());
    }

    progress_.last_failure = failure;
    cluster_.verify_map_source();
    if (length > 0 && abandoned_count > kImmediateRetryCount) co_await wait_for_retry(length, attempt_epoch);
  }
}

Task<> StripeWriter::wait_for_retry(uint32_t length, uint64_t attempt_epoch) {
  const uint64_t progress_count = progress_.count;
  // The budget may stay empty for as long as reads are overloaded.
  const TimePoint deadline = get_time() + timeouts::kMaxSilenceTimeout;
  while (progress_.count == progress_count && get_time() < deadline &&
         !monitor_->get_budget().try_spend(ExtraWork::kReroute, length)) {
    if (co_await cluster_.wait_for_epoch(attempt_epoch + 1, get_time() + timeouts::kRetryDelay)) break;
  }
}

std::vector<proto::Extent> make_extents(const std::vector<FileRun>& runs,
                                        const std::vector<StripeWriter::StoredStripe>& stripes) {
  std::vector<proto::Extent> extents;
  auto stripe = stripes.begin();
  uint32_t stripe_offset = 0;
  for (const FileRun& run : runs) {
    const uint64_t end = run.file_offset + run.length;
    for (uint64_t offset = run.file_offset; offset < end;) {
      DCFS_CHECK(stripe != stripes.end());
      if (stripe_offset == 0 || extents.back().file_offset() + extents.back().length() != offset) {
        proto::Extent& extent = extents.emplace_back();
        extent.set_file_offset(offset);
        *extent.mutable_stripe() = stripe->stripe;
        extent.set_stripe_offset(stripe_offset);
      }
      const auto length = static_cast<uint32_t>(std::min<uint64_t>(end - offset, stripe->length - stripe_offset));
      extents.back().set_length(extents.back().length() + length);
      offset += length;
      stripe_offset += length;
      if (stripe_offset == stripe->length) {
        ++stripe;
        stripe_offset = 0;
      }
    }
  }
  return extents;
}

}  // namespace dcfs
