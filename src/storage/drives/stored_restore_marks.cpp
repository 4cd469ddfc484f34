#include "storage/drives/stored_restore_marks.h"

namespace dcfs::storage {
namespace {

// A server of release 0.5.1 does not trim the history, and needs space for further evictions.
constexpr size_t kRollbackReserveSize = 48;

}  // namespace

proto::RestoreMarks parse_restore_marks(const GenerationMarks& marks) {
  proto::RestoreMarks parsed;
  if (!parsed.ParseFromString(marks.restore_marks)) parsed.Clear();
  return parsed;
}

Status add_restore_marks(const proto::RestoreMarks& update, GenerationMarks& marks) {
  proto::RestoreMarks merged = parse_restore_marks(marks);
  merge_restore_marks(update, merged);
  trim_revocation_history(merged, kMaxRestoreMarksSize - kRollbackReserveSize);
  if (merged.ByteSizeLong() > kMaxRestoreMarksSize) {
    return make_error(ErrorCode::kInvalidArgument, "restore_marks would have {} bytes, expected at most {}",
                      merged.ByteSizeLong(), kMaxRestoreMarksSize);
  }
  marks.restore_marks = merged.SerializeAsString();
  return {};
}

void add_credential_marks(const ClusterMap& map, GenerationMarks& marks) {
  if (map.get_credentials().get_records().empty()) return;
  const proto::RestoreMarks stored = parse_restore_marks(marks);
  const bool is_same_init = stored.init_id() == make_restore_marks(map).init_id();
  // The limits of the other fields leave space for the credentials.
  std::ignore = add_restore_marks(make_credential_marks(map, is_same_init ? stored.credential_epoch() : 0), marks);
}

}  // namespace dcfs::storage
