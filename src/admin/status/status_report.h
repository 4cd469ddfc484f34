#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "proto/manager.pb.h"

namespace dcfs {

using ClusterStatus = proto::GetClusterStatus::Response;

// The bytes that a drive has read or written for rebuilds since its server started.
uint64_t get_rebuild_read_bytes(const proto::GetClusterStatus::Drive& drive);
uint64_t get_rebuild_written_bytes(const proto::GetClusterStatus::Drive& drive);

std::string format_state(proto::Availability state);
std::string format_mode(proto::ServiceMode mode);
std::string format_health(const ClusterStatus& status);
std::string explain_health(const ClusterStatus& status);
// Gives the use and the free space as `df` does, and then the raw bytes.
std::string describe_capacity(const ClusterStatus& status);
// Gives the age of the last metadata backup.
std::string describe_backup(const ClusterStatus& status);
// From 0 to 1, while a rebuild is active.
std::optional<double> get_rebuild_progress(const ClusterStatus& status);
std::string describe_rebuild(const ClusterStatus& status);

// Bytes that are not UTF-8 become U+FFFD. A negative `indent` gives one line.
std::string dump_json(const nlohmann::ordered_json& value, int indent = -1);
nlohmann::ordered_json convert_status_to_json(const ClusterStatus& status);
// Answers whether the data is safe, what is broken, and when the rebuild ends.
std::string format_status(const ClusterStatus& status);
// Returns the versions of the servers that are not removed, with their counts.
std::string format_versions(const ClusterStatus& status);
// Returns the level, and says so if this program supports a higher one.
std::string describe_feature_level(const ClusterStatus& status);

}  // namespace dcfs
