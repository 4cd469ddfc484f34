#include "common/log.h"
#include "common/timeouts.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/state/recount.h"

namespace dcfs::metadata {
namespace {

Task<std::optional<proto::ShardCommand::CorrectCounters>> find_correction(Replica& replica) {
  const std::shared_ptr<const KeyValueReader> snapshot = replica.create_state_snapshot();
  ShardRecount recount(*snapshot, replica.get_applied_index());
  do {
    co_await yield_now();
    if (replica.get_state().needs_prefetch()) co_await replica.get_state().prefetch(recount.make_prefetch_function());
  } while (recount.count_next_page());
  co_return recount.make_correction();
}

// One command releases a limited number of stripes, so the recount is repeated until it finds none. Returns the number
// of corrected usage records.
Task<Result<uint32_t>> recount_shard(Leadership& leadership) {
  const KeyedMutex::Guard guard = co_await leadership.key_mutex.lock(make_key(Table::kShard));
  for (uint32_t usage_count = 0;;) {
    const auto correction = co_await find_correction(leadership.replica);
    DCFS_CO_RETURN_IF_ERROR(leadership.replica.check_store());
    if (!correction) co_return usage_count;
    proto::ShardCommand command;
    *command.mutable_correct_counters() = *correction;
    DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
    DCFS_LOG_WARNING(
        "shard {} corrected file_bytes by {}, stripe_count by {} and {} usage records, and released {} stripes without "
        "an inode",
        leadership.shard_id, correction->file_byte_difference(), correction->stripe_count_difference(),
        correction->usage_differences_size(), correction->leaked_stripe_ids_size());
    usage_count += correction->usage_differences_size();
    if (correction->leaked_stripe_ids().empty()) co_return usage_count;
  }
}

}  // namespace

Response<proto::RecountShard> handle_request(Leadership& leadership, const proto::RecountShard::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  const auto [entry, is_new] = leadership.recounts.try_emplace(request.recount_id());
  const Future<Result<uint32_t>> outcome = entry->second;
  if (is_new) {
    leadership.scope.spawn([&leadership, outcome]() -> Task<> { outcome.set(co_await recount_shard(leadership)); });
  }
  const std::optional<Result<uint32_t>> usage_count =
      co_await run_with_deadline(outcome.wait(), get_time() + timeouts::kProgressCheckInterval);
  proto::RecountShard::Response response;
  if (!usage_count) co_return response;
  leadership.recounts.erase(request.recount_id());
  DCFS_CO_RETURN_IF_ERROR(*usage_count);
  response.set_corrected_usage_count(**usage_count);
  response.set_is_finished(true);
  co_return response;
}

}  // namespace dcfs::metadata
