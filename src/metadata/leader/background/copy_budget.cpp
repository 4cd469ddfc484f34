#include "metadata/leader/background/copy_budget.h"

#include "cluster/recovery/backup_time.h"
#include "cluster/recovery/generation.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "metadata/leader/handlers/handlers.h"

namespace dcfs::metadata {
namespace {

using proto::AcquireSpaceCredit;

// The drives accept this fraction of the capacity beyond the budget. So each backup lets a full cluster compact some.
constexpr double kMarginFraction = 0.02;
// Small copies share one call to the manager.
constexpr uint64_t kMinRequestedBytes = kMiB;

// A manager on a server of feature level 2 does not decide copies, but tells each writer its share of the free space.
AcquireSpaceCredit::CopyDecision decide_from_share(const AcquireSpaceCredit::Copy& charge, uint64_t temporary_bytes,
                                                   uint64_t share_bytes) {
  if (temporary_bytes > 0 && temporary_bytes + charge.raw_bytes() > share_bytes) return AcquireSpaceCredit::DELAYED;
  const bool fits = charge.limit() != AcquireSpaceCredit::Copy::BUDGET || charge.growth_bytes() <= share_bytes;
  return fits ? AcquireSpaceCredit::GRANTED : AcquireSpaceCredit::REFUSED;
}

}  // namespace

Task<Status> CopyBudget::run_copy(const std::vector<proto::Extent>& sources, const TargetLayout& target,
                                  Purpose purpose, Task<Status> copy) {
  if (purpose == Purpose::kEfficiency && is_garbage_collection_off(leadership_.cluster.get_map()))
    co_return make_error(ErrorCode::kUnavailable, "garbage collection is off, so a copy would free no space");
  Charge charge = compute_charge(sources, target, purpose);
  if (purpose == Purpose::kEfficiency && is_protected(sources))
    DCFS_CO_RETURN_IF_ERROR(co_await check_pin_share(charge.raw_bytes()));
  Status status = co_await reserve_space(charge);
  if (status.get_code() == ErrorCode::kNoSpace && purpose == Purpose::kPermanentLoss) {
    if (is_protected(sources)) DCFS_CO_RETURN_IF_ERROR(co_await release_backup());
    charge = compute_charge(sources, target, purpose);
    status = co_await reserve_space(charge);
  }
  DCFS_CO_RETURN_IF_ERROR(status);
  status = co_await copy;
  expiries_.spawn(expire_charge(charge));
  co_return status;
}

CopyBudget::Charge CopyBudget::compute_charge(const std::vector<proto::Extent>& sources, const TargetLayout& target,
                                              Purpose purpose) const {
  const bool pins_sources = is_protected(sources);
  const double freed_bytes = pins_sources ? 0 : sum_freed_bytes(leadership_.get_state(), sources);
  const bool is_forecast = std::ranges::any_of(sources, [&](const proto::Extent& source) {
    return target.is_invalid(source.stripe().layout().group_width(), source.stripe().layout().parity_count());
  });
  Charge charge;
  charge.set_raw_bytes(get_copy_raw_bytes(sources, target));
  charge.set_growth_bytes(std::max(0.0, charge.raw_bytes() - freed_bytes));
  if (purpose == Purpose::kEfficiency) {
    charge.set_limit(pins_sources || is_forecast ? Charge::SURVIVORS : Charge::BUDGET);
  } else {
    charge.set_limit(pins_sources ? Charge::BUDGET : Charge::DRIVES);
  }
  return charge;
}

Task<Status> CopyBudget::check_pin_share(uint64_t raw_bytes) {
  while (true) {
    const auto capacity =
        co_await leadership_.cluster.call_leader<proto::GetCapacity>(kManagerRaftGroup, {}, timeouts::kCallTimeout);
    DCFS_CO_RETURN_IF_ERROR(capacity);
    const double shard_count = std::max(1U, leadership_.cluster.get_map().get_shard_count());
    const double share_bytes = (capacity->available_bytes() + kMarginFraction * capacity->total_bytes()) / shard_count;
    const uint64_t pinned_bytes = read_shard_record(leadership_.get_state()).pinned_raw_bytes();
    if (pinned_bytes + growth_bytes_ + raw_bytes <= share_bytes) co_return Status();
    if (pinned_bytes + raw_bytes > share_bytes) {
      co_return make_error(ErrorCode::kNoSpace, "the latest backup pins {} of this shard, and only {} are available",
                           format_size(pinned_bytes), format_size(capacity->available_bytes()));
    }
    co_await sleep_for(timeouts::kRetryDelay);
  }
}

Task<Status> CopyBudget::reserve_space(Charge charge) {
  const TimePoint deadline = get_time() + timeouts::kIoErrorDeadline;
  while (get_time() < deadline) {
    DCFS_CO_ASSIGN_OR_RETURN(const Decision decision, co_await try_reserve_space(charge));
    if (decision == AcquireSpaceCredit::GRANTED) co_return Status();
    if (decision == AcquireSpaceCredit::REFUSED) {
      co_return make_error(ErrorCode::kNoSpace, "the cluster is too full for a copy that takes {} more than it frees",
                           format_size(charge.growth_bytes()));
    }
    co_await sleep_for(timeouts::kRetryDelay);
  }
  co_return make_error(ErrorCode::kTimeout, "other writers have reserved the space for a copy of {} for {}",
                       format_size(charge.raw_bytes()), format_duration(timeouts::kIoErrorDeadline));
}

Task<Result<CopyBudget::Decision>> CopyBudget::try_reserve_space(Charge charge) {
  const Semaphore::Permit turn = co_await turn_.acquire();
  if (charge.growth_bytes() > 0 || charge.raw_bytes() > spare_bytes_) {
    Charge request = charge;
    request.set_raw_bytes(std::max(charge.raw_bytes(), kMinRequestedBytes));
    DCFS_CO_ASSIGN_OR_RETURN(const auto response, co_await call_ledger(request));
    Decision decision = response.copy_decision();
    if (decision == AcquireSpaceCredit::UNDECIDED)
      decision = decide_from_share(request, temporary_bytes_, response.max_spare_bytes());
    if (decision != AcquireSpaceCredit::GRANTED) co_return decision;
    spare_bytes_ = request.raw_bytes();
  }
  spare_bytes_ -= charge.raw_bytes();
  temporary_bytes_ += charge.raw_bytes();
  growth_bytes_ += charge.growth_bytes();
  if (renewal_.get_task_count() == 0) renewal_.spawn(renew_reservations());
  co_return AcquireSpaceCredit::GRANTED;
}

Task<Result<AcquireSpaceCredit::Response>> CopyBudget::call_ledger(std::optional<Charge> charge) {
  spare_bytes_ = 0;
  AcquireSpaceCredit::Request request;
  request.set_client_id(client_id_);
  request.set_held_bytes(growth_bytes_);
  request.set_temporary_bytes(temporary_bytes_);
  if (charge) *request.mutable_copy() = *std::move(charge);
  co_return co_await leadership_.cluster.call_leader<AcquireSpaceCredit>(kManagerRaftGroup, request,
                                                                         timeouts::kNoProgressTimeout);
}

Task<> CopyBudget::renew_reservations() {
  for (bool is_declared = true; is_declared;) {
    co_await sleep_for(timeouts::kSessionTerm / 3);
    const Semaphore::Permit turn = co_await turn_.acquire();
    is_declared = temporary_bytes_ > 0;
    std::ignore = co_await call_ledger(std::nullopt);  // The next call declares the same again.
  }
}

Task<> CopyBudget::expire_charge(Charge charge) {
  co_await sleep_for(get_max_report_delay(leadership_.cluster.get_map().get_settings()));
  temporary_bytes_ -= charge.raw_bytes();
  growth_bytes_ -= charge.growth_bytes();
}

bool CopyBudget::is_protected(const std::vector<proto::Extent>& sources) const {
  const StripeId last_id = read_shard_record(leadership_.get_state()).last_protected_stripe_id();
  return std::ranges::any_of(sources, [&](const proto::Extent& source) { return source.stripe().id() <= last_id; });
}

// The event comes first, so that a backup never loses its stripes silently.
Task<Status> CopyBudget::release_backup() {
  proto::RecordEvents::Request event;
  event.add_descriptions(fmt::format(
      "shard {} releases the stripes of the latest metadata backup, because restriping needs their space to "
      "restore redundancy: take a new backup",
      leadership_.shard_id));
  DCFS_LOG_WARNING("{}", event.descriptions(0));
  DCFS_CO_RETURN_IF_ERROR(
      co_await leadership_.cluster.call_leader<proto::RecordEvents>(kManagerRaftGroup, event, timeouts::kCallTimeout));
  DCFS_CO_RETURN_IF_ERROR(co_await clear_backup_time(leadership_.cluster, timeouts::kCallTimeout));
  proto::ReleaseBackupPins::Request request;
  request.mutable_release()->set_last_log_index(std::numeric_limits<uint64_t>::max());
  request.mutable_release()->set_ends_protection(true);
  co_return (co_await handle_request(leadership_, request)).get_status();
}

}  // namespace dcfs::metadata
