#pragma once

#include "common/ids.h"
#include "kv/key_value_store.h"
#include "proto/metadata.pb.h"

// Before a handler runs, the records that it will read are brought into memory, so that it does not block the executor
// of all Raft replicas on the disk. A handler's result never depends on it. See journal/store-prefetch.md.
namespace dcfs::metadata {

// Returns a dry run of the serialized `command`, or null if that reads only a few records.
KeyValueReader::ReadFunction make_command_prefetch(ShardId shard_id, uint64_t log_index, std::string_view command);

// Prefetches the first `max_count` records of [begin, end), if `state` needs that.
Task<> prefetch_range(const KeyValueReader& state, std::string begin, std::string end, size_t max_count);
Task<> prefetch_inode(const KeyValueReader& state, InodeId inode_id);
// Also prefetches the directory and the entry's inode.
Task<> prefetch_entry(const KeyValueReader& state, InodeId directory_id, std::string name);
// Its check of the cache costs as much as the listing, so the handler calls it in the turn of that listing.
Task<> prefetch_listing(const KeyValueReader& state, const proto::ReadDirectory::Request& request);

Task<> prefetch_records(const KeyValueReader& state, const proto::GetExtents::Request& request);
Task<> prefetch_records(const KeyValueReader& state, const proto::GetExtendedAttributes::Request& request);
Task<> prefetch_records(const KeyValueReader& state, const proto::Rename::Request& request);

template <typename Request>
Task<> prefetch_records(const KeyValueReader& state, const Request& request) {
  if constexpr (requires { request.directory_id(), request.name(); })
    co_await prefetch_entry(state, request.directory_id(), request.name());
  if constexpr (requires { request.inode_id(); }) co_await prefetch_inode(state, request.inode_id());
  co_return;
}

}  // namespace dcfs::metadata
