#include "admin/status/server_activity.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "common/units.h"

namespace dcfs {

std::string format_wait_cause(int cause) { return boost::to_lower_copy(proto::ServerActivity::WaitCause_Name(cause)); }

double get_wait_seconds(const proto::ServerActivity& activity, int cause) {
  return cause < activity.repair_wait_ms_size() ? to_seconds(activity.repair_wait_ms(cause) * 1ms) : 0;
}

nlohmann::ordered_json convert_activity_to_json(const proto::ServerActivity& activity) {
  nlohmann::ordered_json waits;
  for (int cause = 0; cause < kWaitCauseCount; ++cause)
    waits[format_wait_cause(cause)] = get_wait_seconds(activity, cause);
  return {{"uptime_seconds", to_seconds(activity.uptime_ms() * 1ms)},
          {"repair_wait_seconds", waits},
          {"received_bytes", activity.received_bytes()},
          {"sent_bytes", activity.sent_bytes()},
          {"rebuild_received_bytes", activity.rebuild_received_bytes()},
          {"rebuild_sent_bytes", activity.rebuild_sent_bytes()},
          {"drive_busy_seconds", to_seconds(activity.drive_busy_ms() * 1ms)},
          {"cpu_seconds", to_seconds(activity.cpu_ms() * 1ms)},
          {"host_busy_seconds", to_seconds(activity.host_busy_ms() * 1ms)},
          {"host_steal_seconds", to_seconds(activity.host_steal_ms() * 1ms)}};
}

}  // namespace dcfs
