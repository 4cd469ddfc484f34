#include "cluster/attribute_changes.h"

#include <sys/stat.h>

namespace dcfs {

void apply_attribute_changes(const proto::SetAttributes::Request& changes, proto::Attributes& attributes) {
  if (changes.has_permissions()) attributes.set_mode((attributes.mode() & S_IFMT) | (changes.permissions() & ALLPERMS));
  if (changes.has_user_id()) attributes.set_user_id(changes.user_id());
  if (changes.has_group_id()) attributes.set_group_id(changes.group_id());
  if (changes.has_access_time_ns()) attributes.set_access_time_ns(changes.access_time_ns());
  if (changes.has_modification_time_ns()) attributes.set_modification_time_ns(changes.modification_time_ns());
}

}  // namespace dcfs
