#include "raft/host/snapshot_sender.h"

#include "common/timeouts.h"

namespace dcfs::raft {

SnapshotSender::SnapshotSender(RaftStorage& storage, proto::RaftRequestHeader header, uint64_t chunk_bytes)
    : storage_(storage),
      chunk_bytes_(chunk_bytes),
      store_snapshot_(storage.create_store_snapshot()),
      state_(*store_snapshot_, storage.get_state_prefix()) {
  *next_chunk_.mutable_header() = std::move(header);
  *next_chunk_.mutable_base() = storage.describe_prefix(storage.get_applied_index());
  next_chunk_.set_transfer_id(get_random()());
}

Task<Status> SnapshotSender::send(RpcEndpoint& endpoint, Address address,
                                  std::function<void(uint64_t byte_count)> on_chunk_stored) {
  for (bool is_last = false; !is_last;) {
    proto::InstallRaftSnapshot::Request chunk = read_chunk();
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

proto::InstallRaftSnapshot::Request SnapshotSender::read_chunk() {
  proto::InstallRaftSnapshot::Request chunk = next_chunk_;
  next_chunk_.set_chunk_index(chunk.chunk_index() + 1);
  chunk.set_is_last(true);
  uint64_t byte_count = 0;
  state_.scan_from(next_key_, [&](std::string_view key, std::string_view value) {
    byte_count += key.size() + value.size();
    if (byte_count > chunk_bytes_ && !chunk.pairs().empty()) {
      next_key_ = key;
      chunk.set_is_last(false);
      return false;
    }
    auto& pair = *chunk.add_pairs();
    pair.set_key(key.data(), key.size());
    pair.set_value(value.data(), value.size());
    return true;
  });
  return chunk;
}

}  // namespace dcfs::raft
