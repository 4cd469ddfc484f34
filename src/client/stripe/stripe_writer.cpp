#include <algorithm>

#include "client/stripe/write_attempt.h"
#include "client/stripe_io.h"
#include "common/log.h"

namespace dcfs {

namespace {

// Both count from the first failure. Deletions in progress can end a lack of space, but only soon.
constexpr Duration kRetryPeriod = 60s;
constexpr Duration kNoSpaceRetryPeriod = 15s;
// The first rewrites go to other groups at once. Further failures suggest a stale map or an outage.
constexpr uint32_t kImmediateRetryCount = 3;
constexpr Duration kRetryDelayStep = 10ms;
constexpr Duration kMaxRetryDelay = 250ms;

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
      selector_(cluster.get_map(), *monitor_) {}

uint32_t StripeWriter::get_full_stripe_size() const { return selector_.get_widest_layout().get_capacity(); }

Task<Result<std::vector<StripeWriter::StoredStripe>>> StripeWriter::write(BufferChain data, StripeIdSource allocate_id,
                                                                          TrafficClass traffic_class) {
  std::vector<StoredStripe> stripes;
  for (size_t remaining = get_total_size(data); remaining > 0;) {
    DCFS_CO_ASSIGN_OR_RETURN(StoredStripe stripe, co_await write_stripe(data, allocate_id, traffic_class));
    remaining -= stripe.length;
    data = slice_chain(data, stripe.length, remaining);
    stripes.push_back(std::move(stripe));
  }
  co_return stripes;
}

Task<Result<StripeWriter::StoredStripe>> StripeWriter::write_stripe(const BufferChain& data,
                                                                    const StripeIdSource& allocate_id,
                                                                    TrafficClass traffic_class) {
  std::optional<TimePoint> first_failure_time;
  std::optional<TimePoint> no_space_time;  // The start of the current series of kNoSpace failures.
  std::vector<proto::Stripe> abandoned_stripes;
  uint32_t timeout_count = 0;
  for (uint32_t attempt_count = 0;; ++attempt_count) {
    if (attempt_count > kImmediateRetryCount) {
      co_await sleep_for(std::min(kMaxRetryDelay, kRetryDelayStep * (attempt_count - kImmediateRetryCount)));
    }
    Result<GroupSelector::Placement> placement = co_await selector_.place_stripe(get_total_size(data));
    Status failure = placement.get_status();
    if (placement.is_ok()) {
      // Only now, because an id could expire during the wait for a placement.
      DCFS_CO_ASSIGN_OR_RETURN(const StripeId id, co_await allocate_id_for_placement(*placement, allocate_id));
      const uint32_t length = placement->length;
      WriteAttempt attempt(cluster_.get_map(), *monitor_, *std::move(placement), id, timeout_count);
      Result<proto::Stripe> stripe = co_await attempt.run(slice_chain(data, 0, length), traffic_class);
      if (stripe.is_ok()) co_return StoredStripe{*std::move(stripe), length, std::move(abandoned_stripes)};
      abandoned_stripes.push_back(attempt.get_stripe());
      failure = stripe.get_status();
      DCFS_LOG_DEBUG("abandoning stripe {:#x}: {}", id, failure.to_string());
    }

    cluster_.verify_map_source();
    if (failure.get_code() == ErrorCode::kTimeout) ++timeout_count;
    const TimePoint now = get_time();
    const bool is_full = failure.get_code() == ErrorCode::kNoSpace;
    first_failure_time = first_failure_time.value_or(now);
    no_space_time = is_full ? no_space_time.value_or(now) : std::optional<TimePoint>();
    if (now >= *first_failure_time + kRetryPeriod || (is_full && now >= *no_space_time + kNoSpaceRetryPeriod)) {
      co_return make_error(is_full ? ErrorCode::kNoSpace : ErrorCode::kIoError,
                           "cannot store a stripe after {} attempts: {}", attempt_count + 1, failure.get_message());
    }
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
