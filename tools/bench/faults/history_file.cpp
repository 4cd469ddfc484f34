#include "bench/faults/history_file.h"

#include <fstream>
#include <nlohmann/json.hpp>

template <>
struct nlohmann::adl_serializer<dcfs::TimePoint> {
  static void to_json(json& value, dcfs::TimePoint time) { value = time.time_since_epoch().count(); }
  static void from_json(const json& value, dcfs::TimePoint& time) {
    time = dcfs::TimePoint(dcfs::Duration(value.get<int64_t>()));
  }
};

template <>
struct nlohmann::adl_serializer<std::optional<dcfs::history::ClientId>> {
  using Client = std::optional<dcfs::history::ClientId>;
  static void to_json(json& value, const Client& client) { value = client ? json(*client) : json(); }
  static void from_json(const json& value, Client& client) {
    client = value.is_null() ? Client() : value.get<Client::value_type>();
  }
};

namespace dcfs::history {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(EntryName, directory, name)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DataRun, offset, length, write_id, write_offset, garbage_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Operation, type, client, start_time, end_time, error, error_message,
                                                inode, handle, write_id, offset, length, size, runs, is_file_complete,
                                                entry, target, listing, link_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Outage, client, start_time, end_time, may_fail_operations,
                                                is_client_alive, may_refuse_writes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(History, operations, outages)

}  // namespace dcfs::history

namespace dcfs::bench {

Status save_history(const history::History& history, const std::filesystem::path& path) {
  std::ofstream file(path);
  if (file << nlohmann::json(history) << std::flush) return {};
  return make_system_error(errno, fmt::format("cannot write {}", path.string()));
}

Status load_history(const std::filesystem::path& path, history::History& history) {
  std::ifstream file(path);
  if (!file) return make_system_error(errno, fmt::format("cannot open {}", path.string()));
  history::History part;
  try {
    nlohmann::json::parse(file).get_to(part);
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", path.string(), error.what());
  }
  const auto is_unknown = [](const history::Operation& operation) {
    return operation.type < history::OperationType::kOpen || operation.type > history::OperationType::kGetLinkCount;
  };
  if (std::ranges::any_of(part.operations, is_unknown)) {
    return make_error(ErrorCode::kUnsupported, "{} has an operation of an unknown type", path.string());
  }
  std::ranges::move(part.operations, std::back_inserter(history.operations));
  std::ranges::move(part.outages, std::back_inserter(history.outages));
  return {};
}

}  // namespace dcfs::bench
