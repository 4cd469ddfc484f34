#include "storage/rebuild/interrupted_runs.h"

#include <algorithm>

#include "common/timeouts.h"

namespace dcfs::storage {
namespace {

// Exceeds the manager's longest delay before it retries a task.
constexpr Duration kRetentionTime = timeouts::kLongCallTimeout;
constexpr Duration kExpiryCheckInterval = 1s;

}  // namespace

StripeTransfer::StripeTransfer(ClusterClient& cluster, SourceLoadTracker& loads, FetchRequest request)
    : layout_(request.layout),
      target_indexes_(request.target_indexes),
      traffic_class_(request.traffic_class),
      fetch_(std::in_place, cluster, loads, std::move(request)) {
  scope_.spawn(
      [this]() -> Task<> {
        Result<std::vector<PieceRange>> pieces = co_await fetch_->wait_for_pieces();
        if (pieces_.is_ready()) co_return;
        if (pieces.is_ok()) median_read_time_ = fetch_->get_median_read_time();
        has_failed_ = !pieces.is_ok();
        pieces_.set(std::move(pieces));
      },
      traffic_class_);
}

StripeTransfer::StripeTransfer(const FetchRequest& request, std::vector<PieceRange> pieces)
    : layout_(request.layout), target_indexes_(request.target_indexes), traffic_class_(request.traffic_class) {
  supply_pieces(std::move(pieces));
}

void StripeTransfer::preempt_reads() {
  if (fetch_) fetch_->preempt_reads();
}

bool StripeTransfer::can_serve(const FetchRequest& request) const {
  return !has_failed_ && request.traffic_class == traffic_class_ && request.layout == layout_ &&
         request.target_indexes == target_indexes_;
}

Task<Status> StripeTransfer::start_store(Task<Status> store) {
  has_started_store_ = true;
  const Future<Status> outcome;
  scope_.spawn([store = std::move(store), outcome]() mutable -> Task<> { outcome.set(co_await store); },
               traffic_class_);
  return outcome.wait();
}

void InterruptedRuns::add_run(GroupId group, Transfers transfers) {
  Run& run = runs_[group];
  run.expiry_time = get_time() + kRetentionTime;
  run.transfers.merge(transfers);
  run_added_.notify_all();
}

std::optional<InterruptedRuns::Transfers> InterruptedRuns::take_transfers(GroupId group) {
  auto node = runs_.extract(group);
  if (node.empty()) return std::nullopt;
  return std::move(node.mapped().transfers);
}

Task<> InterruptedRuns::remove_expired_runs() {
  while (true) {
    while (runs_.empty()) co_await run_added_.wait();
    co_await sleep_for(kExpiryCheckInterval);
    std::erase_if(runs_, [](const auto& entry) { return entry.second.expiry_time <= get_time(); });
  }
}

}  // namespace dcfs::storage
