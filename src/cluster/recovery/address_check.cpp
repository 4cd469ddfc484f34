#include "cluster/recovery/address_check.h"

#include <boost/algorithm/string.hpp>
#include <map>

#include "cluster/map/settings.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

struct ServerTable {
  std::map<uint32_t, proto::ServerRecord> records;  // By server id.
  std::vector<Address> rehearsal_addresses;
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
  if (!response.has_delta()) co_return make_error(ErrorCode::kUnavailable, "the server at {} has no map", source);
  if (response.rehearsal_lineage_id() != rehearsal_lineage_id)
    co_return make_error(ErrorCode::kStaleVersion, "the server at {} has the map of another lineage", source);
  co_return std::move(*response.mutable_delta());
}

Task<Result<ServerTable>> fetch_server_table(RpcEndpoint& endpoint, Address source, uint64_t rehearsal_lineage_id) {
  for (ServerTable table;;) {
    DCFS_CO_ASSIGN_OR_RETURN(const proto::MapDelta page,
                             co_await fetch_page(endpoint, source, rehearsal_lineage_id, table.epoch));
    for (const proto::ServerRecord& server : page.servers()) table.records[server.id()] = server;
    for (const proto::SettingRecord& setting : page.settings()) {
      if (setting.key() == kRehearsalAddressesKey && rehearsal_lineage_id != 0)
        boost::split(table.rehearsal_addresses, setting.value(), boost::is_space());
    }
    const uint64_t previous_epoch = std::exchange(table.epoch, page.epoch());
    if (table.epoch >= page.latest_epoch() || table.epoch <= previous_epoch) co_return table;
  }
}

// Returns the first of `seeds` that is neither in `table` nor answers with a map of that lineage.
Task<std::optional<Address>> find_foreign_seed(RpcEndpoint& endpoint, std::vector<Address> seeds,
                                               const ServerTable& table, uint64_t rehearsal_lineage_id) {
  for (const auto& [id, server] : table.records) std::erase(seeds, server.address());
  // A server can answer under several addresses.
  for (const Address& seed : seeds) {
    const Result<proto::MapDelta> page = co_await fetch_page(endpoint, seed, rehearsal_lineage_id, table.epoch);
    // A machine that has missed the restore has no map yet. The original's servers have one.
    const bool is_absent =
        std::ranges::count(table.rehearsal_addresses, seed) > 0 && page.get_code() != ErrorCode::kStaleVersion;
    if (!page.is_ok() && !is_absent) co_return seed;
  }
  co_return std::nullopt;
}

}  // namespace

Task<Status> check_seeds_in_rehearsal(RpcEndpoint& endpoint, std::vector<Address> seeds, Address source,
                                      uint64_t rehearsal_lineage_id) {
  std::erase(seeds, source);
  if (seeds.empty()) co_return Status();
  DCFS_CO_ASSIGN_OR_RETURN(const ServerTable table,
                           co_await fetch_server_table(endpoint, source, rehearsal_lineage_id));
  const std::optional<Address> seed = co_await find_foreign_seed(endpoint, seeds, table, rehearsal_lineage_id);
  if (!seed) co_return Status();
  co_return make_error(
      ErrorCode::kUnavailable,
      "the server at {} belongs to a rehearsal of a restore, but `servers` also lists {}, which does not", source,
      *seed);
}

Task<bool> is_server_registered(RpcEndpoint& endpoint, proto::ServerRecord server, std::vector<Address> seeds,
                                Address source) {
  const Result<ServerTable> table = co_await fetch_server_table(endpoint, source, /*rehearsal_lineage_id=*/0);
  if (!table.is_ok()) co_return false;
  const auto entry = table->records.find(server.id());
  if (entry == table->records.end() || entry->second.address() != server.address() ||
      entry->second.mode() == proto::REMOVED)
    co_return false;
  co_return !co_await find_foreign_seed(endpoint, std::move(seeds), *table, /*rehearsal_lineage_id=*/0);
}

}  // namespace dcfs
