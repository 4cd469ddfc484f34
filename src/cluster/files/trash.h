#pragma once

#include <charconv>

#include "cluster/files/volumes.h"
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

// The stored path of an entry ends with a slash if a purge before a recovery may have deleted some of its files. No
// other path does, and a release that does not know this restores the entry to the same path.
inline bool is_partial(const proto::TrashRecord& record) { return record.path().ends_with('/'); }

inline void set_partial(proto::TrashRecord& record, bool has_lost_files) {
  if (is_partial(record)) record.mutable_path()->pop_back();
  if (has_lost_files) record.mutable_path()->push_back('/');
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
