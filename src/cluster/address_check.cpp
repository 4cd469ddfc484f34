#include "cluster/address_check.h"

#include <map>

#include "common/timeouts.h"

namespace dcfs {
namespace {

struct ServerTable {
  std::map<uint32_t, proto::ServerRecord> records;  // By server id.
  uint64_t epoch = 0;
};

// Returns an error unless the server at `source` has a map and `rehearsal_lineage_id`, which is 0 outside rehearsals.
Task<Result<proto::MapDelta>> fetch_page(RpcEndpoint& endpoint, Address source, uint64_t rehearsal_lineage_id,
                                         uint64_t since_epoch) {
  proto::WatchMap::Request request;
  request.set_since_epoch(since_epoch);
  request.set_initial_group_count(1);
  DCFS_CO_ASSIGN_OR_RETURN(auto response,
                           co_await endpoint.call<proto::WatchMap>(source, request, {timeouts::kPeerCallTimeout}));
  if (response.rehearsal_lineage_id() != rehearsal_lineage_id || !response.has_delta())
    co_return make_error(ErrorCode::kUnavailable, "the server at {} has no map of the expected lineage", source);
  co_return std::move(*response.mutable_delta());
}

Task<Result<ServerTable>> fetch_server_table(RpcEndpoint& endpoint, Address source, uint64_t rehearsal_lineage_id) {
  for (ServerTable table;;) {
    DCFS_CO_ASSIGN_OR_RETURN(const proto::MapDelta page,
                             co_await fetch_page(endpoint, source, rehearsal_lineage_id, table.epoch));
    for (const proto::ServerRecord& server : page.servers()) table.records[server.id()] = server;
    const uint64_t previous_epoch = std::exchange(table.epoch, page.epoch());
    if (table.epoch >= page.latest_epoch() || table.epoch <= previous_epoch) co_return table;
  }
}

}  // namespace

Task<Status> check_seeds_in_rehearsal(RpcEndpoint& endpoint, std::vector<Address> seeds, Address source,
                                      uint64_t rehearsal_lineage_id) {
  std::erase(seeds, source);
  if (seeds.empty()) co_return Status();
  DCFS_CO_ASSIGN_OR_RETURN(const ServerTable table,
                           co_await fetch_server_table(endpoint, source, rehearsal_lineage_id));
  for (const auto& [id, server] : table.records) std::erase(seeds, server.address());
  // A server can answer under several addresses.
  for (const Address& seed : seeds) {
    if ((co_await fetch_page(endpoint, seed, rehearsal_lineage_id, table.epoch)).is_ok()) continue;
    co_return make_error(ErrorCode::kUnavailable,
                         "the server at {} belongs to a rehearsal of a restore, but `servers` also lists {}, which "
                         "does not",
                         source, seed);
  }
  co_return Status();
}

Task<bool> is_server_registered(RpcEndpoint& endpoint, proto::ServerRecord server, Address source) {
  const Result<ServerTable> table = co_await fetch_server_table(endpoint, source, /*rehearsal_lineage_id=*/0);
  if (!table.is_ok()) co_return false;
  const auto entry = table->records.find(server.id());
  co_return entry != table->records.end() && entry->second.address() == server.address() &&
      entry->second.mode() != proto::REMOVED;
}

}  // namespace dcfs
