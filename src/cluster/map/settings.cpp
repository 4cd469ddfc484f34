#include "cluster/map/settings.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <limits>
#include <variant>

#include "common/spelling.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

struct DurationField {
  Duration ClusterSettings::* member;
  Duration minimum;
  Duration maximum;

  Status parse(ClusterSettings& settings, std::string_view text) const {
    DCFS_ASSIGN_OR_RETURN(const Duration value, parse_duration(text));
    if (value < minimum || value > maximum) {
      return make_error(ErrorCode::kInvalidArgument, "'{}' is not between {} and {}", text, format_duration(minimum),
                        format_duration(maximum));
    }
    settings.*member = value;
    return {};
  }
  // Parsing the result gives the same value.
  std::string format(const ClusterSettings& settings) const {
    const Duration value = settings.*member;
    std::string text = format_duration(value);
    if (const Result<Duration> parsed = parse_duration(text); parsed.is_ok() && *parsed == value) return text;
    if (value % 1s == 0s) return fmt::format("{} s", value / 1s);
    return value % 1ms == 0s ? fmt::format("{} ms", value / 1ms) : fmt::format("{} ns", value / 1ns);
  }
};

struct CountField {
  uint64_t ClusterSettings::* member;
  uint64_t minimum;
  uint64_t maximum;

  Status parse(ClusterSettings& settings, std::string_view text) const {
    uint64_t value = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
    if (error != std::errc() || end != text.end() || value < minimum || value > maximum) {
      return make_error(ErrorCode::kInvalidArgument, "'{}' is not an integer from {} to {}", text, minimum, maximum);
    }
    settings.*member = value;
    return {};
  }
  std::string format(const ClusterSettings& settings) const { return std::to_string(settings.*member); }
};

struct PowerOfTwoSizeField {
  uint64_t ClusterSettings::* member;
  uint64_t minimum;
  uint64_t maximum;

  Status parse(ClusterSettings& settings, std::string_view text) const {
    DCFS_ASSIGN_OR_RETURN(const uint64_t value, parse_size(text));
    if (!std::has_single_bit(value) || value < minimum || value > maximum) {
      return make_error(ErrorCode::kInvalidArgument, "'{}' is not a power of two from {} to {}", text,
                        format_size(minimum), format_size(maximum));
    }
    settings.*member = value;
    return {};
  }
  std::string format(const ClusterSettings& settings) const { return format_size(settings.*member); }
};

struct ChoiceField {
  bool ClusterSettings::* member;
  std::string_view false_name;
  std::string_view true_name;

  Status parse(ClusterSettings& settings, std::string_view text) const {
    const std::string name = boost::to_lower_copy(std::string(text));
    if (name != false_name && name != true_name) {
      return make_error(ErrorCode::kInvalidArgument, "'{}' is neither {} nor {}", text, false_name, true_name);
    }
    settings.*member = name == true_name;
    return {};
  }
  std::string format(const ClusterSettings& settings) const {
    return std::string(settings.*member ? true_name : false_name);
  }
};

struct Definition {
  std::string_view key;
  std::variant<DurationField, CountField, PowerOfTwoSizeField, ChoiceField> field;
  std::string_view summary;
};

// A client also reads the map of a cluster whose level is above its own.
constexpr uint64_t kMaxStoredLevel = std::numeric_limits<uint32_t>::max();

constexpr auto kDefinitions = std::to_array<Definition>({
    {"rebuild.grace_period", DurationField{&ClusterSettings::grace_period, 0s, 8760h},
     "How long a server may be unreachable before stripes that lost one piece are rebuilt."},
    {"maintenance.grace_period", DurationField{&ClusterSettings::maintenance_grace_period, 0s, 8760h},
     "The same for a server in maintenance mode."},
    {"rebuild.rack_grace_period", DurationField{&ClusterSettings::rack_grace_period, 0s, 8760h},
     "The same while a whole placement rack is unreachable, if layout.max_pieces_per_rack is set."},
    {"membership.down_timeout", DurationField{&ClusterSettings::down_timeout, 1s, 10min},
     "How long heartbeats may be missing before a server is down."},
    {"scrub.interval", DurationField{&ClusterSettings::scrub_interval, 1s, 8760h},
     "The time in which each drive verifies all of its pieces once."},
    {"compaction.quiet_period", DurationField{&ClusterSettings::compaction_quiet_period, 0s, 8760h},
     "How long a file must be unchanged before it is compacted. A file that keeps changing waits six times as long."},
    {"rebalance.mode", ChoiceField{&ClusterSettings::is_rebalancing_enabled, "off", "automatic"},
     "Whether slots move to even out the drives. Rebuilds and drains run in either mode."},
    {"layout.data_pieces", CountField{&ClusterSettings::data_piece_count, 1, 28}, "Data pieces of new stripes."},
    {"layout.parity_pieces", CountField{&ClusterSettings::parity_piece_count, 2, 4},
     "Parity pieces of new stripes. Metadata has twice as many replicas, plus one."},
    {"layout.max_pieces_per_rack", CountField{&ClusterSettings::max_pieces_per_rack, 0, 4},
     "The most pieces of a stripe, or replicas of metadata, in one placement rack; 0 means no limit."},
    {"layout.codec", ChoiceField{&ClusterSettings::uses_clay_codec, "reed-solomon", "clay"},
     "The code of new 8+2 and 8+3 stripes. Short stripes and other widths always use reed-solomon."},
    {"layout.piece_size", PowerOfTwoSizeField{&ClusterSettings::piece_size, 16 * kKiB, kMiB},
     "The size of each piece of a full stripe."},
    {"layout.cell_size", PowerOfTwoSizeField{&ClusterSettings::cell_size, kBlockSize, kMiB},
     "The consecutive file bytes that one piece holds."},
    {"metadata.relay_threshold", CountField{&ClusterSettings::relay_threshold, 0, 1'000'000'000},
     "The number of client processes from which each calls the metadata leaders through one server; 0 means always."},
    {"metadata.shards", CountField{&ClusterSettings::shard_count, 0, 1024},
     "The number of metadata shards; 0 means one per six servers. Shards are never removed."},
    {kFeatureLevelKey, CountField{&ClusterSettings::feature_level, kBaseFeatureLevel.number, kMaxStoredLevel}},
    {kMinClientLevelKey, CountField{&ClusterSettings::min_client_level, kBaseFeatureLevel.number, kMaxStoredLevel}},
});

}  // namespace

std::string normalize_setting_key(std::string_view key) {
  return boost::to_lower_copy(boost::trim_copy(std::string(key)));
}

static_assert(ClusterSettings().down_timeout == timeouts::kDefaultDownTimeout);

Duration get_heartbeat_interval(const ClusterSettings& settings) {
  return std::min(settings.down_timeout / timeouts::kHeartbeatsPerDownTimeout, kMaxHeartbeatInterval);
}

Status apply_setting(ClusterSettings& settings, std::string_view key, std::string_view value) {
  const auto* definition = std::ranges::find(kDefinitions, normalize_setting_key(key), &Definition::key);
  if (definition == kDefinitions.end()) {
    std::array<std::string_view, kDefinitions.size()> keys;
    std::ranges::transform(kDefinitions, keys.begin(), &Definition::key);
    return make_error(ErrorCode::kInvalidArgument, "unknown setting '{}'; {}", key,
                      suggest_name(normalize_setting_key(key), keys));
  }
  const std::string text = boost::trim_copy(std::string(value));
  return std::visit([&](const auto& field) { return field.parse(settings, text); }, definition->field)
      .add_context(definition->key);
}

bool is_clay_enabled(const ClusterSettings& settings, uint64_t parity_count) {
  return settings.uses_clay_codec &&
         (parity_count <= 2 || settings.min_client_level >= features::kTripleParityClay.level);
}

Status check_levels(const ClusterSettings& settings) {
  if (settings.feature_level > kMaxFeatureLevel.number) {
    return make_error(ErrorCode::kInvalidArgument, "{} is {}, but this release supports at most {}", kFeatureLevelKey,
                      settings.feature_level, kMaxFeatureLevel.number);
  }
  if (settings.min_client_level < kBaseFeatureLevel.number || settings.min_client_level > settings.feature_level) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the minimum client level is {}, expected {} to {}, the feature level", settings.min_client_level,
                      kBaseFeatureLevel.number, settings.feature_level);
  }
  return {};
}

Status check_setting_is_adjustable(std::string_view key) {
  const std::string name = normalize_setting_key(key);
  if (name != kFeatureLevelKey && name != kMinClientLevelKey) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} cannot be set: only `dcfs upgrade finalize` changes it", name);
}

std::vector<SettingDescription> describe_settings(const ClusterSettings& settings) {
  std::vector<SettingDescription> descriptions;
  descriptions.reserve(kDefinitions.size());
  for (const Definition& definition : kDefinitions) {
    if (!check_setting_is_adjustable(definition.key).is_ok()) continue;
    descriptions.push_back({std::string(definition.key),
                            std::visit([&](const auto& field) { return field.format(settings); }, definition.field),
                            std::string(definition.summary)});
  }
  return descriptions;
}

}  // namespace dcfs
