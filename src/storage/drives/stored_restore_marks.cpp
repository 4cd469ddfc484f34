#include "storage/drives/stored_restore_marks.h"

namespace dcfs::storage {

proto::RestoreMarks parse_restore_marks(const GenerationMarks& marks) {
  proto::RestoreMarks parsed;
  if (!parsed.ParseFromString(marks.restore_marks + marks.revocation_history)) parsed.Clear();
  return parsed;
}

Status add_restore_marks(const proto::RestoreMarks& update, GenerationMarks& marks) {
  proto::RestoreMarks merged = parse_restore_marks(marks);
  merge_restore_marks(update, merged);
  trim_revocation_history(merged, kMaxRestoreMarksSize - kRestoreMarksLengthSize);
  if (merged.ByteSizeLong() > kMaxRestoreMarksSize) {
    return make_error(ErrorCode::kInvalidArgument, "restore_marks would have {} bytes, expected at most {}",
                      merged.ByteSizeLong(), kMaxRestoreMarksSize);
  }
  proto::RestoreMarks history;
  history.mutable_revoked_key_history()->Swap(merged.mutable_revoked_key_history());
  marks.revocation_history = history.SerializeAsString();
  marks.restore_marks = merged.SerializeAsString();
  return {};
}

void add_credential_marks(const ClusterMap& map, GenerationMarks& marks) {
  if (map.get_credentials().get_records().empty()) return;
  const proto::RestoreMarks stored = parse_restore_marks(marks);
  const bool is_same_init = stored.init_id() == make_restore_marks(map).init_id();
  // Release 0.5.1 has stored these revocations.
  const bool lacks_history = marks.revocation_history.empty() && !stored.revocation_epochs().empty() &&
                             *stored.revocation_epochs().rbegin() > map.get_published_first_term(kManagerRaftGroup);
  const uint64_t since_epoch = is_same_init && !lacks_history ? stored.credential_epoch() : 0;
  // The limits of the other fields leave space for the credentials.
  std::ignore = add_restore_marks(make_credential_marks(map, since_epoch), marks);
}

}  // namespace dcfs::storage
