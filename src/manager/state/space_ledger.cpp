#include "manager/state/space_ledger.h"

#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

using proto::AcquireSpaceCredit;

// The drives take new stripes up to at least this fraction of their capacity beyond the budget.
constexpr double kPlacementMargin = 0.03;
// Spare credit is shared as if there were this many more clients, so that some is left for those that come later.
constexpr uint64_t kAnticipatedClientCount = 4;
// The fractions of the drives' unreserved bytes that running copies may take. The rest is for more urgent writers.
constexpr double kUrgentCopyShare = 0.5;
constexpr double kRoutineCopyShare = 0.25;

constexpr uint64_t subtract_clamped(double left, double right) { return std::max(0.0, left - right); }

}  // namespace

SpaceLedger::SpaceLedger(bool has_undeclared_credit, SpaceLedgerOptions options)
    : options_(options),
      declaration_deadline_(has_undeclared_credit ? get_time() + options.spare_credit_term / 3 : TimePoint::min()) {}

void SpaceLedger::set_free_space(const FreeSpace& free_space) {
  free_space_ = free_space;
  expire_reservations();
}

void SpaceLedger::record_stored_bytes(uint64_t bytes) {
  if (bytes == 0) return;
  recent_stores_.push_back({bytes, get_time() + free_space_.report_delay});
  recently_stored_bytes_ += bytes;
}

// Most silent clients have crashed. The buffered writes of those that return can use the placement margin.
uint64_t SpaceLedger::get_reserved_bytes() const {
  return credit_bytes_ + recently_stored_bytes_ +
         subtract_clamped(silent_credit_bytes_, kPlacementMargin * free_space_.capacity_bytes);
}

uint64_t SpaceLedger::sum_buffered_bytes() const {
  uint64_t buffered_bytes = 0;
  for (const auto& [client, credit] : credits_) buffered_bytes += credit.reserved_bytes;
  return buffered_bytes;
}

void SpaceLedger::expire_reservations() {
  const TimePoint now = get_time();
  for (auto& [client, credit] : credits_) {
    if (now < credit.renewal_time + options_.spare_credit_term) continue;
    temporary_bytes_ -= std::exchange(credit.temporary_bytes, 0);
    get_credit_total(credit) -= credit.held_bytes;
    credit.is_silent = true;
    credit.held_bytes = now < credit.renewal_time + options_.reserved_credit_term ? credit.reserved_bytes : 0;
    silent_credit_bytes_ += credit.held_bytes;
  }
  std::erase_if(credits_, [](const auto& entry) { return entry.second.is_silent && entry.second.held_bytes == 0; });
  for (; !recent_stores_.empty() && recent_stores_.front().end_time <= now; recent_stores_.pop_front()) {
    recently_stored_bytes_ -= recent_stores_.front().bytes;
  }
}

AcquireSpaceCredit::Response SpaceLedger::acquire_credit(const Request& request) {
  const auto clamp_size = [&](uint64_t bytes) { return std::min(bytes, free_space_.capacity_bytes); };
  record_stored_bytes(clamp_size(request.stored_bytes()));
  Credit& credit = credits_[request.client_id()];
  get_credit_total(credit) -= credit.held_bytes;
  temporary_bytes_ -= credit.temporary_bytes;
  credit = {.held_bytes = clamp_size(request.held_bytes()),
            .temporary_bytes = clamp_size(request.temporary_bytes()),
            .renewal_time = get_time()};
  temporary_bytes_ += credit.temporary_bytes;

  AcquireSpaceCredit::Response response;
  grant_write(request, credit.held_bytes, response);
  credit.held_bytes += response.granted_bytes();
  if (request.has_copy()) response.set_copy_decision(decide_copy(request.copy(), credit.held_bytes));
  if (response.copy_decision() == AcquireSpaceCredit::GRANTED) {
    credit.held_bytes += clamp_size(request.copy().growth_bytes());
    credit.temporary_bytes += clamp_size(request.copy().raw_bytes());
    temporary_bytes_ += clamp_size(request.copy().raw_bytes());
  }
  credit.reserved_bytes = std::min(request.reserved_bytes(), credit.held_bytes);
  credit_bytes_ += credit.held_bytes;
  return response;
}

void SpaceLedger::record_blocked_write(const Request& request) {
  contention_end_time_ = get_time() + options_.spare_credit_term;
  const TimePoint start_time = get_time() - Duration(std::min<uint64_t>(request.blocked_ms(), UINT32_MAX) * 1ms);
  if (!oldest_blocked_write_ || start_time < oldest_blocked_write_->start_time)
    oldest_blocked_write_ = {request.client_id(), request.needed_bytes(), start_time, contention_end_time_};
}

void SpaceLedger::grant_write(const Request& request, uint64_t held_bytes, AcquireSpaceCredit::Response& response) {
  const uint64_t unreserved_bytes = subtract_clamped(
      std::min(free_space_.get_creditable_bytes(), free_space_.drive_bytes - temporary_bytes_), get_reserved_bytes());
  uint64_t available_bytes = subtract_clamped(unreserved_bytes, held_bytes);
  // The credit that the previous leader granted may take all free space, so only the margin is certain.
  const bool is_early = get_time() < declaration_deadline_;
  if (is_early) {
    available_bytes = std::min(available_bytes,
                               subtract_clamped(kPlacementMargin * free_space_.capacity_bytes, early_granted_bytes_));
  }
  const uint64_t share_bytes = unreserved_bytes / (credits_.size() + kAnticipatedClientCount);
  // A mount keeps the reservation for its writable pages until it may have no spare credit.
  const bool must_release = get_time() < contention_end_time_ && request.reserved_bytes() > share_bytes;
  std::optional<BlockedWrite>& oldest = oldest_blocked_write_;
  if (oldest && (oldest->client_id == request.client_id() || get_time() >= oldest->expiry_time)) oldest.reset();
  // Otherwise its smaller requests would keep taking what it has released.
  if (oldest && must_release) available_bytes = subtract_clamped(available_bytes, oldest->needed_bytes);
  // Waiting clients that each got too little could use none of it.
  if (available_bytes >= request.needed_bytes()) {
    response.set_granted_bytes(std::min(request.requested_bytes(), available_bytes));
  } else if (request.blocked_ms() >= timeouts::kStallTimeout / 1ms && !lacks_space(request)) {
    record_blocked_write(request);
  }
  response.set_max_spare_bytes(must_release ? 0 : share_bytes);
  if (is_early) early_granted_bytes_ += response.granted_bytes();
}

AcquireSpaceCredit::CopyDecision SpaceLedger::decide_copy(const AcquireSpaceCredit::Copy& copy,
                                                          uint64_t held_bytes) const {
  if (get_time() < declaration_deadline_) return AcquireSpaceCredit::DELAYED;
  const double reserved_bytes = get_reserved_bytes() + held_bytes;
  const bool is_urgent = copy.limit() == AcquireSpaceCredit::Copy::DRIVES;
  if (copy.growth_bytes() > 0 && !is_urgent) {
    const double free_bytes = copy.limit() == AcquireSpaceCredit::Copy::SURVIVORS ? free_space_.survivor_bytes
                                                                                  : free_space_.get_creditable_bytes();
    // The sources of other copies still count as stored.
    if (copy.growth_bytes() > free_bytes + temporary_bytes_) return AcquireSpaceCredit::REFUSED;
    if (copy.growth_bytes() > free_bytes - reserved_bytes) return AcquireSpaceCredit::DELAYED;
  }
  const double unreserved_bytes = free_space_.drive_bytes - reserved_bytes;
  const double share = is_urgent ? kUrgentCopyShare : kRoutineCopyShare;
  // A single copy that endangers no reservation always runs, because it may be the only way to free space.
  const bool fits = temporary_bytes_ == 0 ? reserved_bytes == 0 || copy.raw_bytes() <= unreserved_bytes
                                          : temporary_bytes_ + copy.raw_bytes() <= share * unreserved_bytes;
  return fits ? AcquireSpaceCredit::GRANTED : AcquireSpaceCredit::DELAYED;
}

bool SpaceLedger::lacks_space(const Request& request) const {
  return free_space_.get_creditable_bytes() < std::max<double>(request.needed_bytes(), free_space_.nearly_full_bytes);
}

uint64_t SpaceLedger::record_pending_bytes(uint64_t bytes) {
  if (!pending_history_.empty()) pending_history_.back().end_time = get_time();
  std::erase_if(pending_history_, [&](const TimedBytes& entry) {
    return entry.bytes <= bytes || entry.end_time < free_space_.sample_time;
  });
  pending_history_.push_back({bytes, TimePoint::max()});
  return pending_history_.front().bytes;
}

Status SpaceLedger::check_blocked_request(const Request& request, const ReclaimableSpace& reclaimable) {
  const Duration timeout = options_.blocked_write_timeout;
  const TimePoint now = get_time();
  const TimePoint start_time = now - Duration(std::min<uint64_t>(request.blocked_ms(), timeout / 1ms) * 1ms);
  if (!lacks_space(request)) {
    if (now < std::max(start_time, free_space_.change_time) + timeout) return {};
    return make_error(ErrorCode::kIoError,
                      "buffered writes have reserved the {} of free raw space, and none was stored in {}",
                      format_size(free_space_.get_creditable_bytes()), format_duration(timeout));
  }
  const uint64_t pending_bytes = record_pending_bytes(reclaimable.pending_bytes + temporary_bytes_);
  const double surplus_bytes = free_space_.get_creditable_bytes() + pending_bytes - request.needed_bytes();
  // The samples may already include the recently stored bytes.
  const uint64_t held_bytes = get_reserved_bytes() - recently_stored_bytes_;
  // Older samples may not show a deletion that preceded the write.
  const bool is_covered = surplus_bytes >= held_bytes || free_space_.sample_time < start_time;
  if (is_covered && (now < start_time + timeout || reclaimable.is_moving_slots)) return {};
  // Clients give up the credit and the orphans that they do not need within one term.
  const bool is_covered_by_clients = surplus_bytes + reclaimable.orphan_bytes >= 0;
  if (is_covered_by_clients && now < start_time + options_.spare_credit_term * 4 / 3) return {};
  return {ErrorCode::kNoSpace, "the cluster is full"};
}

}  // namespace dcfs::manager
