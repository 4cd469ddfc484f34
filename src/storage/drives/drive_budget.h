#pragma once

#include <boost/container/flat_map.hpp>
#include <mutex>

#include "common/ids.h"
#include "runtime/rpc/rpc.h"

namespace dcfs::storage {

// Divides the endpoint's budget for the requests of each traffic class between the drives, so that those of stalled
// drives cannot fill it. Half of it is reserved for the drives in equal parts, and any drive may borrow the other half.
// Thread-safe.
class DriveBudget {
 public:
  // Returns a call's cost on destruction. Must not outlive the budget.
  class Permit {
   public:
    Permit(DriveBudget& budget, DriveId drive, const CallContext& context);
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit();

    // Returns kOverloaded if the call takes another drive's reserve. It must then end at once.
    const Status& check_admission() const { return admission_; }

   private:
    // Requires the lock.
    void add_usage(int64_t bytes);

    DriveBudget& budget_;
    DriveId drive_;
    size_t class_index_;
    int64_t cost_;
    Status admission_;
  };

  explicit DriveBudget(size_t drive_count);

 private:
  struct ClassUsage {
    boost::container::flat_map<DriveId, int64_t> bytes_by_drive;
    int64_t borrowed_bytes = 0;
  };

  const int64_t reserve_per_drive_;
  std::mutex mutex_;
  std::array<ClassUsage, kTrafficClassCount> usages_;
};

}  // namespace dcfs::storage
