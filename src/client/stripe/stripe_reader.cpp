#include <algorithm>

#include "client/stripe/read_attempt.h"
#include "client/stripe_io.h"

namespace dcfs {

namespace {

constexpr Duration kReadTimeout = 18s;
// One system call can read a stripe several times in a row: ahead, on demand, and again after a short count. Only the
// first waits kReadTimeout for too many lost members.
constexpr Duration kRepeatedReadTimeout = 2s;
constexpr Duration kUnavailabilityLifetime = 5s;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 500ms;
constexpr Duration kMapQueryTimeout = 500ms;

Result<ReadAttempt::Parameters> make_parameters(const proto::Stripe& stripe, uint32_t offset, uint32_t length,
                                                ReadOptions options, Duration timeout) {
  DCFS_ASSIGN_OR_RETURN(const StripeLayout layout, parse_layout(stripe.layout()));
  if (uint64_t{offset} + length > layout.get_capacity()) {
    return make_error(ErrorCode::kInvalidArgument, "offset {} and length {} exceed the {} bytes of stripe {:#x}",
                      offset, length, layout.get_capacity(), stripe.id());
  }
  return ReadAttempt::Parameters{stripe.id(), layout, layout.map_range(offset, length), options, get_time() + timeout};
}

Status check_group(const proto::GroupRecord* group, const StripeLayout& layout) {
  // The stripe's writer may have had a newer map.
  if (group == nullptr) return make_error(ErrorCode::kUnavailable, "the group is not in the cluster map");
  if (group->is_retired()) return make_error(ErrorCode::kNotFound, "the group is retired");
  if (group->drive_ids_size() != layout.group_width) {
    return make_error(ErrorCode::kCorruption, "the group has {} members, but group_width is {}",
                      group->drive_ids_size(), layout.group_width);
  }
  return {};
}

}  // namespace

StripeReader::StripeReader(ClusterClient& cluster, std::shared_ptr<DriveMonitor> monitor)
    : cluster_(cluster),
      monitor_(monitor ? std::move(monitor) : std::make_shared<DriveMonitor>(cluster)),
      reporter_(*monitor_) {}

Task<Result<BufferChain>> StripeReader::read(proto::Stripe stripe, uint32_t offset, uint32_t length,
                                             ReadOptions options) {
  const bool is_repeated = was_unavailable(stripe.id());
  if (is_repeated && options.traffic_class == TrafficClass::kReadAhead) {
    co_return make_error(ErrorCode::kIoError, "stripe {:#x} has too few pieces to be read ahead", stripe.id());
  }
  const Duration timeout = is_repeated ? kRepeatedReadTimeout : kReadTimeout;
  DCFS_CO_ASSIGN_OR_RETURN(const auto parameters, make_parameters(stripe, offset, length, options, timeout));
  hedge_policy_.earn_budget(length);
  const ClusterMap& map = cluster_.get_map();
  for (Duration retry_delay = kMinRetryDelay;; retry_delay = std::min(2 * retry_delay, kMaxRetryDelay)) {
    const proto::GroupRecord* group = map.get_groups().find(stripe.group_id());
    Status failure = check_group(group, parameters.layout);
    size_t lost_count = 0;
    if (failure.is_ok()) {
      const uint64_t group_version = group->version();
      ReadAttempt attempt(map, *group, *monitor_, hedge_policy_, parameters);
      Result<BufferChain> data = co_await attempt.run();
      std::vector<DriveId> drives_without_piece;
      for (const ReadAttempt::DamagedPiece& piece : attempt.get_damaged_pieces()) {
        // The pieces of a stripe that cannot be read may be missing because it was deleted.
        if (data.is_ok() || !piece.is_missing) reporter_.report(piece.drive, stripe, piece.piece_index);
        if (piece.is_missing) drives_without_piece.push_back(piece.drive);
      }
      if (data.is_ok()) co_return data;
      lost_count = attempt.get_damaged_pieces().size() +
                   std::ranges::count_if(group->drive_ids(), [&](DriveId drive) { return !map.is_drive_up(drive); });
      const bool is_map_current = co_await synchronize_map(std::move(drives_without_piece));
      failure = is_map_current ? data.get_status() : make_error(ErrorCode::kUnavailable, "the cluster map is outdated");
      if (group->version() != group_version && get_time() < parameters.deadline) continue;
    }

    if (get_time() >= parameters.deadline && lost_count > parameters.layout.parity_count) {
      record_unavailability(stripe.id());
    }
    const ErrorCode code = failure.get_code();
    if (code == ErrorCode::kNotFound || code == ErrorCode::kCorruption || get_time() >= parameters.deadline) {
      co_return make_error(code == ErrorCode::kNotFound ? code : ErrorCode::kIoError,
                           "cannot read stripe {:#x} in group {}: {}", stripe.id(), stripe.group_id(),
                           failure.get_message());
    }
    cluster_.verify_map_source();
    co_await sleep_for(retry_delay);
  }
}

bool StripeReader::was_unavailable(StripeId stripe) const {
  const auto entry = unavailability_expiries_.find(stripe);
  return entry != unavailability_expiries_.end() && get_time() < entry->second;
}

void StripeReader::record_unavailability(StripeId stripe) {
  std::erase_if(unavailability_expiries_, [](const auto& entry) { return entry.second <= get_time(); });
  unavailability_expiries_[stripe] = get_time() + kUnavailabilityLifetime;
}

// A server deletes its pieces of a group once its map shows that it is no longer a member. So a missing piece means a
// deleted stripe only if this client's map is as new as that server's.
Task<bool> StripeReader::synchronize_map(std::vector<DriveId> drives) {
  const ClusterMap& map = cluster_.get_map();
  proto::WatchMap::Request request;
  request.set_since_epoch(map.get_epoch());
  std::vector<Task<Result<proto::WatchMap::Response>>> calls;
  calls.reserve(drives.size());
  for (const DriveId drive : drives) {
    calls.push_back(cluster_.get_endpoint().call<proto::WatchMap>(map.find_server_of_drive(drive)->address(), request,
                                                                  {.timeout = kMapQueryTimeout}));
  }
  uint64_t latest_epoch = 0;
  for (const auto& response : co_await when_all(std::move(calls))) {
    if (response.is_ok()) latest_epoch = std::max(latest_epoch, response->delta().latest_epoch());
  }
  co_return co_await cluster_.wait_for_epoch(latest_epoch, get_time() + kMapQueryTimeout);
}

}  // namespace dcfs
