#include "raft/host/snapshot_sender.h"

#include "common/timeouts.h"

namespace dcfs::raft {
namespace {

struct Page {
  proto::InstallRaftSnapshot::Request chunk;
  std::string next_key;
};

// Adds the pairs from `page.next_key` on to its chunk.
void fill_page(const PrefixReader& state, uint64_t max_bytes, Page& page) {
  page.chunk.set_is_last(true);
  uint64_t byte_count = 0;
  state.scan_from(std::string(page.next_key), [&](std::string_view key, std::string_view value) {
    byte_count += key.size() + value.size();
    if (byte_count > max_bytes && !page.chunk.pairs().empty()) {
      page.next_key = key;
      page.chunk.set_is_last(false);
      return false;
    }
    auto& pair = *page.chunk.add_pairs();
    pair.set_key(key.data(), key.size());
    pair.set_value(value.data(), value.size());
    return true;
  });
}

}  // namespace

SnapshotSender::SnapshotSender(RaftStorage& storage, proto::RaftRequestHeader header, uint64_t chunk_bytes)
    : storage_(storage),
      chunk_bytes_(chunk_bytes),
      store_snapshot_(storage.create_store_snapshot()),
      state_prefix_(storage.get_state_prefix()) {
  *next_chunk_.mutable_header() = std::move(header);
  *next_chunk_.mutable_base() = storage.describe_prefix(storage.get_applied_index());
  next_chunk_.set_transfer_id(get_random()());
}

Task<Status> SnapshotSender::send(RpcEndpoint& endpoint, Address address,
                                  std::function<void(uint64_t byte_count)> on_chunk_stored) {
  for (bool is_last = false; !is_last;) {
    DCFS_CO_ASSIGN_OR_RETURN(proto::InstallRaftSnapshot::Request chunk, co_await read_chunk());
    // A failed scan looks like the end of the keys.
    DCFS_CO_RETURN_IF_ERROR(storage_.get_status());
    is_last = chunk.is_last();
    const uint64_t byte_count = chunk.ByteSizeLong();
    DCFS_CO_RETURN_IF_ERROR(co_await endpoint.call<proto::InstallRaftSnapshot>(
        address, std::move(chunk), {.timeout = timeouts::kLongCallTimeout}));
    on_chunk_stored(byte_count);
  }
  co_return Status();
}

Task<Result<proto::InstallRaftSnapshot::Request>> SnapshotSender::read_chunk() {
  const auto page = std::make_shared<Page>(next_chunk_, next_key_);
  DCFS_CO_RETURN_IF_ERROR(co_await store_snapshot_->read_in_background(
      [page, prefix = state_prefix_, max_bytes = chunk_bytes_](const KeyValueReader& store) {
        fill_page(PrefixReader(store, prefix), max_bytes, *page);
      }));
  next_chunk_.set_chunk_index(next_chunk_.chunk_index() + 1);
  next_key_ = std::move(page->next_key);
  co_return std::move(page->chunk);
}

}  // namespace dcfs::raft
