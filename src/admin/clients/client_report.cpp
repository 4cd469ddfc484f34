#include "admin/clients/client_report.h"

#include <cmath>
#include <ranges>

#include "cluster/access/client_identity.h"
#include "common/inode_number.h"

namespace dcfs {
namespace {

using Json = nlohmann::ordered_json;
using Row = proto::GetBusiestClients::Row;

Json convert_optional_text(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json convert_load(const proto::ClientLoad& load) {
  return {{"read_bytes_per_second", std::round(load.read_bytes())},
          {"written_bytes_per_second", std::round(load.written_bytes())},
          {"metadata_operations_per_second", std::round(load.metadata_calls() * 10) / 10}};
}

double compute_share(const proto::ClientLoad& load, const proto::ClientLoad& total, LoadOrder order) {
  const double byte_share =
      (load.read_bytes() + load.written_bytes()) / (total.read_bytes() + total.written_bytes() + 1);
  const double call_share = load.metadata_calls() / (total.metadata_calls() + 1);
  return std::max(order == LoadOrder::kMetadata ? 0 : byte_share, order == LoadOrder::kBytes ? 0 : call_share);
}

std::string find_volume_name(const proto::ListVolumes::Response& volumes, uint64_t id) {
  if (id == 0) return "/";
  for (const auto& volume : volumes.volumes()) {
    if (volume.record().id() == id) return volume.record().name();
  }
  return fmt::format("inode {}", to_inode_number(id));
}

}  // namespace

Json convert_client_to_json(const proto::ClientIdentity& client) {
  return {{"id", format_client_id(client.id())},
          {"host", client.host()},
          {"pid", client.process_id()},
          {"uid", client.user_id()},
          {"program", client.program()},
          {"version", client.version()},
          {"job_id", convert_optional_text(client.job_id())},
          {"mount_point", convert_optional_text(client.mount_point())}};
}

Json convert_file_to_json(const proto::InspectClient::File& file) {
  return {{"inode", to_inode_number(file.inode_id())},
          {"path", convert_optional_text(file.path())},
          {"write_lease", file.has_write_lease()},
          {"locked", file.has_locks()}};
}

Json convert_ranking_to_json(const proto::GetBusiestClients::Response& ranking,
                             const proto::ListVolumes::Response& volumes, LoadOrder order, size_t max_row_count) {
  const auto convert_rows = [&](const google::protobuf::RepeatedPtrField<Row>& unsorted_rows, const char* name_key) {
    std::vector<Row> rows(unsorted_rows.begin(), unsorted_rows.end());
    std::ranges::sort(rows, std::greater(),
                      [&](const Row& row) { return compute_share(row.load(), ranking.total(), order); });
    Json objects = Json::array();
    for (const Row& row : rows | std::views::take(max_row_count)) {
      const std::string name = row.has_volume_id() ? find_volume_name(volumes, row.volume_id()) : row.name();
      objects.push_back(row.has_client() ? convert_client_to_json(row.client())
                                         : Json{{name_key, name}, {"client_count", row.client_count()}});
      objects.back().update(convert_load(row.load()));
    }
    return objects;
  };
  return {{"client_count", ranking.client_count()},
          {"total", convert_load(ranking.total())},
          {"hosts", convert_rows(ranking.hosts(), "host")},
          {"jobs", convert_rows(ranking.jobs(), "job_id")},
          {"volumes", convert_rows(ranking.volumes(), "volume")},
          {"clients", convert_rows(ranking.clients(), "id")}};
}

}  // namespace dcfs
