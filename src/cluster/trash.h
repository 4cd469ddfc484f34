#pragma once

#include <charconv>

#include "cluster/volumes.h"
#include "proto/trash.pb.h"

namespace dcfs {

inline constexpr Duration kDefaultTrashRetention = 7 * 24h;
// Stands for the trash directory in the paths of reports.
inline constexpr std::string_view kTrashPathPrefix = "(trash)";

inline Duration get_trash_retention(const proto::VolumeSettings& settings) {
  return settings.has_trash_retention_ms() ? std::chrono::milliseconds(settings.trash_retention_ms())
                                           : kDefaultTrashRetention;
}

// Returns the name of an entry in the trash directory. With an empty `id`, that is the prefix of the volume's entries.
inline std::string make_trash_name(VolumeId volume_id, std::string_view id = {}) {
  return fmt::format("{}-{}", volume_id, id);
}

struct TrashName {
  VolumeId volume_id = 0;
  std::string_view id;
};

// The inverse of make_trash_name().
inline TrashName parse_trash_name(std::string_view name) {
  TrashName parsed{.id = name.substr(name.find('-') + 1)};
  std::from_chars(name.data(), name.data() + name.size(), parsed.volume_id);
  return parsed;
}

}  // namespace dcfs
