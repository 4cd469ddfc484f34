#include "cluster/files/attribute_changes.h"

#include <sys/stat.h>

#include <algorithm>

namespace dcfs {

void apply_attribute_changes(const proto::SetAttributes::Request& changes, proto::Attributes& attributes) {
  if (changes.has_permissions()) attributes.set_mode((attributes.mode() & S_IFMT) | (changes.permissions() & ALLPERMS));
  if (changes.has_user_id()) attributes.set_user_id(changes.user_id());
  if (changes.has_group_id()) attributes.set_group_id(changes.group_id());
  if (changes.has_access_time_ns()) attributes.set_access_time_ns(changes.access_time_ns());
  if (changes.has_modification_time_ns()) attributes.set_modification_time_ns(changes.modification_time_ns());
}

void apply_write_times(int64_t modification_time_ns, int64_t change_time_ns, proto::Attributes& attributes) {
  const bool is_latest_write = change_time_ns >= attributes.write_change_time_ns();
  // A write that seems earlier may only have a slow clock, so it changes the time too.
  attributes.set_modification_time_ns(is_latest_write ? modification_time_ns : attributes.modification_time_ns() + 1);
  attributes.set_change_time_ns(std::max(attributes.change_time_ns() + !is_latest_write, change_time_ns));
  if (is_latest_write) attributes.set_write_change_time_ns(change_time_ns);
}

}  // namespace dcfs
