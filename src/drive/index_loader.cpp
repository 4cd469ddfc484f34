#include "drive/index_loader.h"

#include "drive/journal_salvage.h"

namespace dcfs::drive {
namespace {

// A shorter journal loads within a few milliseconds, and needs no worker thread.
constexpr uint64_t kMinBlockCountForWorker = 256;
constexpr size_t kBlocksPerStep = 2048;

Status apply_blocks(const std::vector<JournalRing::ReplayedBlock>& blocks, PieceIndex& index) {
  for (const JournalRing::ReplayedBlock& block : blocks) {
    for (const JournalRecord& record : block.salvaged_records) index.queue_record(record, block.position);
    if (!block.header) continue;
    DCFS_ASSIGN_OR_RETURN(const auto records, decode_journal_records(*block.header, block.contents.get_span()));
    for (const JournalRecord& record : records) index.queue_record(record, block.position);
  }
  return {};
}

}  // namespace

Task<Status> IndexLoader::add_block(JournalRing::ReplayedBlock block) {
  ++block_count_;
  queued_blocks_.push_back(std::move(block));
  if (queued_blocks_.size() < kBlocksPerStep) co_return Status();
  co_return co_await submit_queued_blocks();
}

Task<Status> IndexLoader::finish_index() {
  DCFS_CO_RETURN_IF_ERROR(co_await submit_queued_blocks());
  DCFS_CO_RETURN_IF_ERROR(co_await wait_for_step());
  start_step([](State& state) {
    state.index.apply_queued_records();
    return Status();
  });
  co_return co_await wait_for_step();
}

Task<Result<std::set<uint64_t>>> IndexLoader::build_allocator(Extent data_area, JournalWindow window) {
  start_step([data_area, window](State& state) {
    if (state.allocator.initialize(data_area, state.index.list_used_extents()).is_ok()) return Status();
    // A block that an earlier replay could not read may be readable again, and list extents that were reused since.
    state.outdated_sequences = remove_overwritten_pieces(state.index, window);
    return state.allocator.initialize(data_area, state.index.list_used_extents());
  });
  DCFS_CO_RETURN_IF_ERROR(co_await wait_for_step());
  co_return std::move(state_->outdated_sequences);
}

Task<Status> IndexLoader::submit_queued_blocks() {
  DCFS_CO_RETURN_IF_ERROR(co_await wait_for_step());
  start_step([blocks = std::exchange(queued_blocks_, {})](State& state) { return apply_blocks(blocks, state.index); });
  co_return Status();
}

void IndexLoader::start_step(std::function<Status(State&)> step) {
  auto run_step = [state = state_, step = std::move(step)] { state->status = step(*state); };
  if (block_count_ < kMinBlockCountForWorker) return run_step();
  step_scope_.spawn(run_blocking(std::move(run_step)));
}

Task<Status> IndexLoader::wait_for_step() {
  co_await step_scope_.join();
  co_return state_->status;
}

}  // namespace dcfs::drive
