#pragma once

#include <nlohmann/json.hpp>

#include "proto/client_eviction.pb.h"
#include "proto/monitoring.pb.h"
#include "proto/volumes.pb.h"

// The JSON of `dcfs client list`, `dcfs top` and the status page.
namespace dcfs {

nlohmann::ordered_json convert_client_to_json(const proto::ClientIdentity& client);
nlohmann::ordered_json convert_file_to_json(const proto::InspectClient::File& file);

enum class LoadOrder : uint8_t {
  kShare,  // By the greater of a row's shares of all bytes and of all metadata calls.
  kBytes,
  kMetadata,
};

// Each list has at most `max_row_count` rows, the busiest first. `volumes` gives the names of volumes.
nlohmann::ordered_json convert_ranking_to_json(const proto::GetBusiestClients::Response& ranking,
                                               const proto::ListVolumes::Response& volumes, LoadOrder order,
                                               size_t max_row_count);

}  // namespace dcfs
