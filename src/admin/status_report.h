#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "proto/manager.pb.h"

namespace dcfs {

using ClusterStatus = proto::GetClusterStatus::Response;

// The bytes that a drive has read or written for rebuilds since its server started.
uint64_t get_rebuild_read_bytes(const proto::GetClusterStatus::Drive& drive);
uint64_t get_rebuild_written_bytes(const proto::GetClusterStatus::Drive& drive);

nlohmann::ordered_json convert_status_to_json(const ClusterStatus& status);
// Answers whether the data is safe, what is broken, and when the rebuild ends.
std::string format_status(const ClusterStatus& status);

}  // namespace dcfs
