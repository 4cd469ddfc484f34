#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "proto/activity.pb.h"

namespace dcfs {

inline constexpr int kWaitCauseCount = proto::ServerActivity::WaitCause_ARRAYSIZE;

// Returns the lower-case name of a proto::ServerActivity::WaitCause.
std::string format_wait_cause(int cause);
double get_wait_seconds(const proto::ServerActivity& activity, int cause);
nlohmann::ordered_json convert_activity_to_json(const proto::ServerActivity& activity);

}  // namespace dcfs
