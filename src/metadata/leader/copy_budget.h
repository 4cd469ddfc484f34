#pragma once

#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// Copies take no credit. This keeps those of stripes that a backup protects, which free nothing, out of the rebuild
// reserve. It also paces those that follow a loss, so that the drives do not fill before their sources are deleted.
class CopyBudget {
 public:
  enum class Purpose {
    kEfficiency,     // The pins may take half of the free space. The rest is for clients.
    kRedundancy,     // They may take all of it.
    kPermanentLoss,  // Likewise, and then the backup is released.
  };

  explicit CopyBudget(Leadership& leadership) : leadership_(leadership) {}

  // Runs `copy`, which replaces `sources` with stripes of `raw_bytes`, or returns kNoSpace.
  Task<Status> run_copy(const std::vector<proto::Extent>& sources, uint64_t raw_bytes, Purpose purpose,
                        Task<Status> copy);

 private:
  bool is_protected(const std::vector<proto::Extent>& sources) const;
  // Returns nothing if the answer depends on copies that the manager's numbers may not include yet.
  Task<std::optional<Status>> try_admit_copy(const std::vector<proto::Extent>& sources, uint64_t raw_bytes,
                                             Purpose purpose);
  Task<Status> release_backup();
  Task<> expire_charge(uint64_t raw_bytes);

  Leadership& leadership_;
  Semaphore turn_{1};
  uint64_t unreported_bytes_ = 0;  // Of the copies that are running or have just ended.
  TaskScope expiries_;
};

}  // namespace dcfs::metadata
