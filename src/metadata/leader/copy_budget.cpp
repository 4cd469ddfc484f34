#include "metadata/leader/copy_budget.h"

#include "cluster/generation.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "metadata/leader/handlers.h"
#include "proto/manager.pb.h"

namespace dcfs::metadata {
namespace {

// The drives accept this fraction of the capacity beyond the budget. So each backup lets a full cluster compact some.
constexpr double kMarginFraction = 0.02;

}  // namespace

Task<Status> CopyBudget::run_copy(const std::vector<proto::Extent>& sources, uint64_t raw_bytes, Purpose purpose,
                                  Task<Status> copy) {
  if (purpose == Purpose::kEfficiency && is_garbage_collection_off(leadership_.cluster.get_map()))
    co_return make_error(ErrorCode::kUnavailable, "garbage collection is off, so a copy would free no space");
  if (purpose == Purpose::kEfficiency && !is_protected(sources)) co_return co_await copy;
  std::optional<Status> admission;
  while (!(admission = co_await try_admit_copy(sources, raw_bytes, purpose))) co_await sleep_for(timeouts::kRetryDelay);
  DCFS_CO_RETURN_IF_ERROR(*admission);
  unreported_bytes_ += raw_bytes;
  Status status = co_await copy;
  expiries_.spawn(expire_charge(raw_bytes));
  co_return status;
}

Task<std::optional<Status>> CopyBudget::try_admit_copy(const std::vector<proto::Extent>& sources, uint64_t raw_bytes,
                                                       Purpose purpose) {
  const Semaphore::Permit turn = co_await turn_.acquire();
  const uint64_t unreported_bytes = unreported_bytes_;
  const auto capacity =
      co_await leadership_.cluster.call_leader<proto::GetCapacity>(kManagerRaftGroup, {}, timeouts::kCallTimeout);
  if (!capacity.is_ok()) co_return capacity.get_status();
  const double shard_count = std::max(1U, leadership_.cluster.get_map().get_shard_count());
  const proto::ShardRecord shard = read_shard_record(leadership_.get_state());
  const uint64_t pinned_bytes = shard.pinned_raw_bytes();
  double allowed_bytes = capacity->available_bytes() / shard_count;
  if (!is_protected(sources)) {
    // One shard may have all files.
    allowed_bytes += kMarginFraction * std::min(shard.file_bytes(), capacity->total_bytes());
  } else if (purpose == Purpose::kEfficiency) {
    allowed_bytes += kMarginFraction * capacity->total_bytes() / shard_count - pinned_bytes;
  }
  if (unreported_bytes + raw_bytes <= allowed_bytes) co_return Status();
  if (unreported_bytes > 0) co_return std::nullopt;
  if (!is_protected(sources)) co_return Status();
  if (purpose == Purpose::kPermanentLoss) co_return co_await release_backup();
  co_return make_error(ErrorCode::kNoSpace, "the latest backup pins {} of this shard, and only {} are available",
                       format_size(pinned_bytes), format_size(capacity->available_bytes()));
}

Task<> CopyBudget::expire_charge(uint64_t raw_bytes) {
  co_await sleep_for(get_max_report_delay(leadership_.cluster.get_map().get_settings()));
  unreported_bytes_ -= raw_bytes;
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
  proto::ReleaseBackupPins::Request request;
  request.mutable_release()->set_last_log_index(std::numeric_limits<uint64_t>::max());
  request.mutable_release()->set_ends_protection(true);
  co_return (co_await handle_request(leadership_, request)).get_status();
}

}  // namespace dcfs::metadata
