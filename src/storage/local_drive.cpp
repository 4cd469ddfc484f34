#include "storage/local_drive.h"

#include <algorithm>

namespace dcfs::storage {

LocalDrive::LocalDrive(std::unique_ptr<BlockDevice> device, std::unique_ptr<PieceStore> store)
    : device_(std::move(device)), store_(std::move(store)) {
  for (const SlotKey slot : store_->list_slots()) {
    for (const PieceEntry& piece : store_->list_pieces(slot)) usage_.add_piece({slot, piece.stripe}, piece.layout);
  }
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

Task<Status> LocalDrive::write_piece(PieceKey key, StripeLayout layout, StoredRange piece, TrafficClass traffic_class) {
  DCFS_CHECK(!mutation_numbers_.contains(key));
  co_return co_await run_mutation({key}, store_->write_piece(key, layout, std::move(piece), traffic_class));
}

Task<Status> LocalDrive::delete_pieces(std::vector<PieceKey> keys) {
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  std::erase_if(keys, [&](const PieceKey& key) {
    return mutation_numbers_.contains(key) || (!store_->find_piece(key) && !usage_.is_damaged(key));
  });
  if (keys.empty()) co_return Status();
  co_return co_await run_mutation(keys, store_->delete_pieces(keys));
}

Task<Status> LocalDrive::run_mutation(std::vector<PieceKey> keys, Task<Status> operation) {
  ++mutation_count_;
  for (const PieceKey& key : keys) mutation_numbers_.emplace(key, mutation_count_);
  const Future<Status> outcome;
  scope_.spawn(complete_mutation(std::move(keys), std::move(operation), outcome));
  co_return co_await outcome.wait();
}

Task<> LocalDrive::complete_mutation(std::vector<PieceKey> keys, Task<Status> operation, Future<Status> outcome) {
  std::vector<std::optional<StripeLayout>> old_layouts;
  old_layouts.reserve(keys.size());
  for (const PieceKey& key : keys) old_layouts.push_back(store_->find_piece(key));

  Status status = co_await operation;

  for (size_t index = 0; index < keys.size(); ++index) {
    const PieceKey& key = keys[index];
    if (const auto layout = store_->find_piece(key)) usage_.add_piece(key, *layout);
    if (old_layouts[index]) usage_.remove_piece(key, *old_layouts[index]);
    if (status.is_ok()) usage_.set_damaged(key, false);
    mutation_numbers_.erase(key);
  }
  mutation_ended_.notify_all();
  outcome.set(std::move(status));
}

}  // namespace dcfs::storage
