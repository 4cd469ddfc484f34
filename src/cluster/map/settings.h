#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cluster/feature_level.h"
#include "common/status.h"
#include "common/units.h"

namespace dcfs {

// The settings that apply to a whole cluster. The manager stores them and publishes them in the map.
struct ClusterSettings {
  Duration grace_period = 60s;
  Duration maintenance_grace_period = 30min;
  Duration rack_grace_period = 10min;
  Duration down_timeout = 2s;
  Duration scrub_interval = 168h;
  Duration compaction_quiet_period = 5s;
  bool is_rebalancing_enabled = true;
  uint64_t data_piece_count = 8;
  uint64_t parity_piece_count = 2;
  uint64_t max_pieces_per_rack = 0;  // 0 means no limit.
  bool uses_clay_codec = true;
  uint64_t piece_size = kMiB;
  uint64_t cell_size = 128 * kKiB;
  uint64_t shard_count = 0;        // 0 derives it from the number of servers.
  uint64_t relay_threshold = 512;  // From this many clients on, they call the leaders through relays.
  uint64_t feature_level = kBaseFeatureLevel.number;
  uint64_t min_client_level = kBaseFeatureLevel.number;  // Shards refuse the clients that do not support it.
};

// After the initialization of a cluster, only the finalization of an upgrade changes these two settings.
inline constexpr std::string_view kFeatureLevelKey = "cluster.feature_level";
inline constexpr std::string_view kMinClientLevelKey = "cluster.min_client_level";
// Its record is not among the ClusterSettings. It has the `servers` of a rehearsal's restore, separated by spaces.
inline constexpr std::string_view kRehearsalAddressesKey = "cluster.rehearsal_addresses";

namespace features {
// Stripes of 8+3 pieces use the Clay codec. Clients decode them, so it needs this minimum client level too.
inline constexpr Feature kTripleParityClay{4};
}  // namespace features

// True if new stripes with `parity_count` parity pieces use the Clay codec where it is defined for their shape.
bool is_clay_enabled(const ClusterSettings& settings, uint64_t parity_count);

// Metadata survives as many losses as data does. This is also the fewest failure domains that a cluster can have.
inline uint32_t get_raft_replica_count(const ClusterSettings& settings) { return 2 * settings.parity_piece_count + 1; }

// A new leader of the manager grants no space before it has heartbeats, whatever membership.down_timeout is.
inline constexpr Duration kMaxHeartbeatInterval = 1s;
// Up to that, it follows membership.down_timeout, so raising that also relieves the manager of a large cluster.
Duration get_heartbeat_interval(const ClusterSettings& settings);
// Returns how long the manager's view of a server that is up can lag behind that server.
inline Duration get_max_report_delay(const ClusterSettings& settings) { return 2 * get_heartbeat_interval(settings); }

struct SettingDescription {
  std::string key;
  std::string value;
  std::string summary;
};

// Parses `value` into the field that `key` names. Surrounding spaces are ignored, and so is letter case where it is not
// ambiguous.
Status apply_setting(ClusterSettings& settings, std::string_view key, std::string_view value);
// Returns the spelling of `key` that is stored in the map.
std::string normalize_setting_key(std::string_view key);
// Checks that this program can run a cluster at the two levels of `settings`.
Status check_levels(const ClusterSettings& settings);
// Returns an error for a key that `dcfs config set` must not change.
Status check_setting_is_adjustable(std::string_view key);
// Describes the adjustable settings.
std::vector<SettingDescription> describe_settings(const ClusterSettings& settings);

}  // namespace dcfs
