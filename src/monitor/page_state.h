#pragma once

#include <string>

#include "monitor/poller.h"

namespace dcfs::monitor {

// Returns the JSON that page/page.js displays, with the samples after `after_wall_time`.
std::string format_page_state(const Poller& poller, Duration after_wall_time);

}  // namespace dcfs::monitor
