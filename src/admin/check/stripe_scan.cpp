#include "admin/check/stripe_scan.h"

#include <algorithm>
#include <numeric>

#include "cluster/files/volumes.h"
#include "cluster/recovery/generation.h"
#include "common/crc32c.h"
#include "common/files.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "manager/audit/stripe_lister.h"

namespace dcfs {
namespace {

constexpr StripeId kUnboundedId = UINT64_MAX;
constexpr std::string_view kStateMagic = "dcfs-fsck-1 ";

// The checksum keeps a truncated file from passing for one with fewer remaining ranges.
std::string add_state_header(std::string_view message) {
  const uint32_t checksum = compute_crc32c({reinterpret_cast<const uint8_t*>(message.data()), message.size()}, 0);
  return fmt::format("{}{:08x}\n{}", kStateMagic, checksum, message);
}

void add_totals(proto::CheckTotals& sum, const proto::CheckTotals& addend) {
  sum.set_stripe_count(sum.stripe_count() + addend.stripe_count());
  sum.set_piece_count(sum.piece_count() + addend.piece_count());
  sum.set_verified_bytes(sum.verified_bytes() + addend.verified_bytes());
}

}  // namespace

StripeScan::StripeScan(ClusterClient& cluster, CheckOptions options, FindingVisitor visit_finding)
    : cluster_(cluster),
      options_(std::move(options)),
      visit_finding_(std::move(visit_finding)),
      dispatcher_(cluster, options_.server_exclusion_duration) {
  state_.set_lineage_id(find_lineage_id(cluster.get_map()).value_or(0));
  state_.set_last_recovery_term(get_last_recovery_term(cluster.get_map()));
  state_.set_is_quick(options_.is_quick);
  state_.set_includes_open_ranges(true);
}

Status StripeScan::load_state() {
  if (options_.state_path.empty()) return {};
  if (std::error_code error; std::filesystem::exists(options_.state_path, error) &&
                             !std::filesystem::is_regular_file(options_.state_path, error)) {
    return make_error(ErrorCode::kInvalidArgument, "the state file {} is not a regular file",
                      options_.state_path.string());
  }
  const Result<std::string> contents = read_text_file(options_.state_path);
  if (contents.get_code() == ErrorCode::kNotFound || (contents.is_ok() && contents->empty())) return save_state();
  DCFS_RETURN_IF_ERROR(contents);
  const std::string message = contents->substr(contents->find('\n') + 1);
  proto::CheckState stored;
  if (add_state_header(message) != *contents || !stored.ParseFromString(message)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is damaged, or is not a state file of fsck",
                      options_.state_path.string());
  }
  if (stored.lineage_id() != state_.lineage_id() || stored.last_recovery_term() != state_.last_recovery_term() ||
      stored.is_quick() != state_.is_quick()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the state file {} is from another cluster, from before a recovery, or differs in --quick: delete it",
        options_.state_path.string());
  }
  if (!stored.includes_open_ranges()) return save_state();
  state_ = std::move(stored);
  totals_ = state_.intact_totals();
  return {};
}

Task<> StripeScan::add_shard(ShardId shard, uint64_t stripe_count) {
  if (!options_.state_path.empty()) {
    const auto first_open =
        co_await call_shard_leader<proto::GetFirstOpenStripeId>(cluster_, shard, {}, timeouts::kCallTimeout);
    // Without an answer, as from an earlier release, every id counts as open.
    first_open_stripe_ids_[shard] = first_open.is_ok() ? first_open->stripe_id() : 1;
  }
  expected_stripe_count_ += stripe_count;
  auto& ranges = *state_.mutable_remaining_ranges();
  if (std::ranges::count(state_.started_shard_ids(), shard) == 0) {
    proto::CheckRange& range = *ranges.Add();
    range.set_shard_id(shard);
    range.set_last_stripe_id(kUnboundedId);
    state_.add_started_shard_ids(shard);
  }
  const auto first =
      std::partition(ranges.begin(), ranges.end(), [&](const auto& range) { return range.shard_id() != shard; });
  queued_ranges_.insert(queued_ranges_.end(), first, ranges.end());
  ranges.erase(first, ranges.end());
}

Task<std::vector<Status>> StripeScan::check_ranges() {
  TaskScope scope;
  scope.spawn(run_progress_loop());
  while (!queued_ranges_.empty() || !running_ranges_.empty()) {
    if (queued_ranges_.empty() || running_ranges_.size() >= concurrency_) {
      co_await page_ended_.wait();
    } else if (shard_errors_.contains(queued_ranges_.front().shard_id())) {
      deferred_ranges_.splice(deferred_ranges_.end(), queued_ranges_, queued_ranges_.begin());
    } else {
      running_ranges_.splice(running_ranges_.begin(), queued_ranges_, queued_ranges_.begin());
      scope.spawn(check_page(running_ranges_.begin()));
    }
  }
  std::vector<Status> errors;
  errors.reserve(shard_errors_.size());
  for (const auto& [shard, error] : shard_errors_) errors.push_back(error);
  if (const Status status = save_state(); !status.is_ok()) errors.push_back(status);
  co_return errors;
}

// The servers' processors limit a quick check. Otherwise one page already keeps every drive reading, and each further
// one lengthens all of their queues.
size_t StripeScan::choose_concurrency() const {
  constexpr size_t kServersPerPageRead = 10;
  const size_t server_count =
      std::ranges::count_if(cluster_.get_map().get_servers().get_records(),
                            [](const auto& entry) { return entry.second.state() == proto::UP; });
  return std::max<size_t>(2, options_.is_quick ? server_count : server_count / kServersPerPageRead);
}

// Also gives an unbounded `range` its end, so that the check ends even if clients add stripes faster.
Task<Result<proto::CheckStripes::Response>> StripeScan::check_first_page(proto::CheckRange& range) {
  proto::CheckStripes::Request request;
  *request.mutable_range() = range;
  request.set_max_stripe_count(options_.stripes_per_page);
  request.set_is_quick(options_.is_quick);
  request.set_first_open_stripe_id(first_open_stripe_ids_[range.shard_id()]);
  DCFS_CO_ASSIGN_OR_RETURN(auto response, co_await dispatcher_.run_request(std::move(request)));
  if (range.last_stripe_id() != kUnboundedId) co_return response;
  if (response.last_checked_id() == kUnboundedId) {
    response.set_last_checked_id(range.after_stripe_id());
    range.set_last_stripe_id(range.after_stripe_id());
  } else {
    manager::StripeLister lister(cluster_, range.shard_id());
    DCFS_CO_ASSIGN_OR_RETURN(const StripeId last_id, co_await lister.find_last_id());
    range.set_last_stripe_id(std::max(last_id, response.last_checked_id()));
  }
  co_return response;
}

Task<> StripeScan::check_page(RangeList::iterator running_range) {
  proto::CheckRange range = *running_range;
  const auto response = co_await check_first_page(range);
  if (running_range->last_stripe_id() != range.last_stripe_id()) {
    deferred_ranges_.emplace_back(*running_range).set_after_stripe_id(range.last_stripe_id());
  }
  running_ranges_.erase(running_range);
  page_ended_.notify_all();
  if (!response.is_ok()) {
    shard_errors_.emplace(range.shard_id(), response.get_status());
    deferred_ranges_.push_back(std::move(range));
    co_return;
  }
  queue_remainder(range, response->last_checked_id());
  add_totals(totals_, response->totals());
  if (response->findings().empty()) {
    add_totals(*state_.mutable_intact_totals(), response->totals());
    std::ranges::copy(response->open_ranges(), std::back_inserter(deferred_ranges_));
    co_return;
  }
  std::ranges::for_each(response->findings(), visit_finding_);
  range.set_last_stripe_id(response->last_checked_id());
  deferred_ranges_.push_back(std::move(range));
}

// Ids can be sparse, so a half may be empty. That costs one call, and its server then gets half of another range.
void StripeScan::queue_remainder(proto::CheckRange range, StripeId last_checked_id) {
  if (last_checked_id >= range.last_stripe_id()) return;
  range.set_after_stripe_id(last_checked_id);
  const bool has_idle_server = queued_ranges_.size() + running_ranges_.size() + 1 < concurrency_;
  if (has_idle_server && range.last_stripe_id() - last_checked_id > options_.stripes_per_page) {
    const StripeId middle_id = std::midpoint<StripeId>(last_checked_id, range.last_stripe_id());
    queued_ranges_.emplace_back(range).set_last_stripe_id(middle_id);
    range.set_after_stripe_id(middle_id);
  }
  queued_ranges_.push_back(std::move(range));
}

Task<> StripeScan::run_progress_loop() {
  while (true) {
    co_await sleep_for(options_.progress_interval);
    if (const Status status = save_state(); !status.is_ok()) DCFS_LOG_WARNING("{}", status.get_message());
    const uint64_t checked_count = totals_.stripe_count();
    if (options_.report_progress)
      options_.report_progress({options_.is_quick, checked_count, std::max(checked_count, expected_stripe_count_)});
  }
}

Status StripeScan::save_state() const {
  if (options_.state_path.empty()) return {};
  proto::CheckState state = state_;
  for (const RangeList* ranges : {&queued_ranges_, &running_ranges_, &deferred_ranges_})
    state.mutable_remaining_ranges()->Add(ranges->begin(), ranges->end());
  return replace_text_file(options_.state_path, add_state_header(state.SerializeAsString()))
      .add_context("cannot save the state file");
}

}  // namespace dcfs
