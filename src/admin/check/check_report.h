#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/status.h"

namespace dcfs {

// An unavailable file has one for each of its names.
struct AffectedFile {
  InodeId inode = 0;
  std::string path;  // Empty if no name of the inode was found.
  uint64_t degraded_stripe_count = 0;
  uint64_t unavailable_stripe_count = 0;
};

struct CheckReport {
  bool is_clean() const {
    return affected_files.empty() && degraded_stripe_count + unavailable_pinned_stripe_count == 0 && errors.empty() &&
           is_metadata_fully_replicated && !is_garbage_collection_off();
  }
  bool is_garbage_collection_off() const { return recovery_status && !recovery_status->is_ok(); }

  bool is_quick = false;  // As in CheckOptions.
  uint64_t stripe_count = 0;
  uint64_t piece_count = 0;
  uint64_t verified_bytes = 0;
  uint64_t missing_piece_count = 0;
  uint64_t corrupt_piece_count = 0;
  uint64_t unreachable_piece_count = 0;
  uint64_t degraded_stripe_count = 0;            // Readable, with less than full redundancy.
  uint64_t unavailable_stripe_count = 0;         // Unreadable.
  uint64_t unavailable_pinned_stripe_count = 0;  // Only the latest backup refers to them.
  uint64_t unchecked_stripe_count = 0;           // Drives that gave no answer decide whether they are readable.
  uint64_t corrected_usage_count = 0;  // Records of a volume and a user that differed from the sum over the inodes.
  bool is_metadata_fully_replicated = false;
  std::vector<AffectedFile> affected_files;
  std::vector<std::string> name_repairs;  // Lines for the operator.
  std::vector<std::string> errors;        // Parts that could not be checked.
  // Set if a recovery had turned garbage collection off: success if it is on again, or else why not.
  std::optional<Status> recovery_status;
};

}  // namespace dcfs
