#pragma once

#include <string>

#include "monitor/poller.h"

namespace dcfs::monitor {

// Returns the Prometheus text format. If the last poll failed, that is only dcfs_manager_up, never outdated values.
std::string format_metrics(const Poller& poller);

}  // namespace dcfs::monitor
