#include "storage/drives/local_drive.h"

#include <algorithm>

#include "common/log.h"

namespace dcfs::storage {

// Reserves pieces from its admission until its destruction, which brings their usage up to date.
class LocalDrive::Mutation {
 public:
  Mutation(LocalDrive& drive, const std::vector<PieceKey>& keys) : drive_(drive) {
    ++drive_.mutation_count_;
    for (const PieceKey& key : keys) {
      drive_.mutation_numbers_.emplace(key, drive_.mutation_count_);
      old_layouts_.emplace_back(key, drive_.store_->find_piece(key));
    }
  }
  Mutation(const Mutation&) = delete;
  Mutation& operator=(const Mutation&) = delete;

  ~Mutation() {
    for (const auto& [key, old_layout] : old_layouts_) {
      if (const auto layout = drive_.store_->find_piece(key); is_committed_ || layout != old_layout) {
        drive_.usage_->replace_piece(key, old_layout, layout);
      }
      if (is_committed_) drive_.usage_->set_damaged(key, is_damaged_);
      drive_.mutation_numbers_.erase(key);
    }
    drive_.mutation_ended_.notify_all();
  }

  void mark_committed() { is_committed_ = true; }
  void mark_damaged() { is_damaged_ = true; }

 private:
  LocalDrive& drive_;
  std::vector<std::pair<PieceKey, std::optional<StripeLayout>>> old_layouts_;
  bool is_committed_ = false;
  bool is_damaged_ = false;
};

LocalDrive::LocalDrive(std::unique_ptr<BlockDevice> device, std::unique_ptr<PieceStore> store)
    : device_(std::move(device)),
      store_(std::move(store)),
      is_unverified_(store_->get_generation_marks().lineage_id != 0) {}

Task<std::shared_ptr<LocalDrive>> LocalDrive::create(std::unique_ptr<BlockDevice> device,
                                                     std::unique_ptr<PieceStore> store) {
  std::shared_ptr<LocalDrive> drive(new LocalDrive(std::move(device), std::move(store)));
  for (const SlotKey slot : drive->store_->list_slots()) {
    drive->usage_->add_pieces(slot, drive->store_->list_unsorted_pieces(slot));
    co_await yield_if_due();
  }
  co_return drive;
}

void LocalDrive::count_journal_damage() {
  CorruptionState& corruption = usage_->get_corruption();
  const uint64_t block_count = store_->get_statistics().damaged_journal_block_count;
  if (block_count == corruption.damaged_journal_block_count) return;
  corruption.corrupt_piece_count += block_count - std::exchange(corruption.damaged_journal_block_count, block_count);
  corruption.scrub_state = proto::DriveReport::REQUESTED;
  corruption.needs_another_pass = true;
}

// A failed store writes nothing, so a second one can try the same device.
Task<bool> LocalDrive::is_only_readable() {
  if (store_->get_failure().get_code() == ErrorCode::kUnavailable || is_replaced()) co_return false;
  const Result<DriveIdentity> identity = co_await PieceStore::read_identity(*device_);
  if (!identity.is_ok()) co_return identity.get_code() != ErrorCode::kIoError;
  if (identity->format_id != store_->get_identity().format_id) co_return false;
  co_return !device_->check_identity().is_ok() || !(co_await PieceStore::open(*device_, 0)).is_ok();
}

Task<> LocalDrive::wait_for_piece(PieceKey key) {
  while (mutation_numbers_.contains(key)) co_await mutation_ended_.wait();
}

Task<> LocalDrive::wait_for_slot(SlotKey slot) {
  const uint64_t last_number = mutation_count_;
  const auto has_earlier_mutation = [&] {
    return std::any_of(mutation_numbers_.lower_bound({slot, 0}), mutation_numbers_.upper_bound({slot, UINT64_MAX}),
                       [&](const auto& mutation) { return mutation.second <= last_number; });
  };
  while (has_earlier_mutation()) co_await mutation_ended_.wait();
}

Task<Status> LocalDrive::write_piece(PieceKey key, StripeLayout layout, StoredRange piece, IoOrigin origin) {
  DCFS_CHECK(!mutation_numbers_.contains(key));
  auto mutation = std::make_unique<Mutation>(*this, std::vector{key});
  const bool is_suspect = is_unverified_ || usage_->get_corruption().has_failed_read_back ||
                          (usage_->is_damaged(key) && store_->find_piece(key));
  Task<Status> commit = is_suspect || !store_->get_suspect_extents().empty()
                            ? commit_and_read_back(*mutation, key, piece, is_suspect, origin)
                            : store_->wait_for_commit();
  DCFS_CO_RETURN_IF_ERROR(co_await store_->stage_piece(key, layout, std::move(piece), origin));
  co_return co_await commit_mutation(std::move(mutation), std::move(commit));
}

Task<Status> LocalDrive::commit_and_read_back(Mutation& mutation, PieceKey key, StoredRange piece, bool is_suspect,
                                              IoOrigin origin) {
  DCFS_CO_RETURN_IF_ERROR(co_await store_->wait_for_commit());
  if (!is_suspect && !have_common_block(store_->list_extents(key), store_->get_suspect_extents())) co_return Status();
  const Result<StoredRange> stored = co_await store_->read_piece(key, 0, piece.data.size(), origin);
  const bool is_intact = stored.is_ok() && stored->checksums == piece.checksums &&
                         stored->data.get_string_view() == piece.data.get_string_view();
  is_unverified_ = false;
  usage_->get_corruption().has_last_read_back_failed = !is_intact;
  if (is_intact) co_return Status();
  mutation.mark_damaged();
  store_->mark_blocks_suspect(key);
  if (!std::exchange(usage_->get_corruption().has_failed_read_back, true)) {
    DCFS_LOG_WARNING("a drive cannot read back the piece of stripe {} that it has just written: {}", key.stripe,
                     stored.is_ok() ? "its bytes differ" : stored.get_status().to_string());
  }
  co_return Status();
}

Task<Status> LocalDrive::delete_pieces(std::vector<PieceKey> keys) {
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  std::erase_if(keys, [&](const PieceKey& key) {
    return mutation_numbers_.contains(key) || (!store_->find_piece(key) && !usage_->is_damaged(key));
  });
  if (keys.empty()) co_return Status();
  co_return co_await commit_mutation(std::make_unique<Mutation>(*this, keys), store_->delete_pieces(keys));
}

void LocalDrive::release_pieces(std::span<const PieceKey> keys, uint64_t recovery_term) {
  usage_->set_recovery_term(recovery_term);
  for (const PieceKey& key : keys) {
    const std::optional<StripeLayout> layout = store_->find_piece(key);
    if (layout && !mutation_numbers_.contains(key)) usage_->release_piece(key, *layout);
  }
}

Task<Status> LocalDrive::commit_mutation(std::unique_ptr<Mutation> mutation, Task<Status> operation) {
  const Future<Status> outcome;
  scope_.spawn([mutation = std::move(mutation), operation = std::move(operation), outcome]() mutable -> Task<> {
    Status status = co_await operation;
    if (status.is_ok()) mutation->mark_committed();
    mutation.reset();
    outcome.set(std::move(status));
  });
  return outcome.wait();
}

}  // namespace dcfs::storage
