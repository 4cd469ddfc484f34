#pragma once

#include "metadata/leader/background/compaction_policy.h"
#include "metadata/leader/leadership.h"
#include "proto/manager.pb.h"

namespace dcfs::metadata {

// Reserves the space of a shard's copies in the manager's ledger.
class CopyBudget {
 public:
  // A copy of stripes that a backup protects frees nothing, and never uses the rebuild reserve.
  enum class Purpose {
    kEfficiency,     // Such pins may take half of the free space. The rest is for clients.
    kRedundancy,     // They may take all of it.
    kPermanentLoss,  // They may take all of it, and then the backup is released.
  };

  explicit CopyBudget(Leadership& leadership) : leadership_(leadership) {}

  // Runs `copy`, which replaces `sources` with stripes of `target`, or returns kNoSpace.
  Task<Status> run_copy(const std::vector<proto::Extent>& sources, const TargetLayout& target, Purpose purpose,
                        Task<Status> copy);

 private:
  using Charge = proto::AcquireSpaceCredit::Copy;
  using Decision = proto::AcquireSpaceCredit::CopyDecision;

  bool is_protected(const std::vector<proto::Extent>& sources) const;
  Charge compute_charge(const std::vector<proto::Extent>& sources, const TargetLayout& target, Purpose purpose) const;
  // Returns kNoSpace if `raw_bytes` more would exceed the share of the pins of Purpose::kEfficiency.
  Task<Status> check_pin_share(uint64_t raw_bytes);
  // Waits while other writers have reserved the space.
  Task<Status> reserve_space(Charge charge);
  Task<Result<Decision>> try_reserve_space(Charge charge);
  // Declares the present reservations, and requests `charge` if there is one.
  Task<Result<proto::AcquireSpaceCredit::Response>> call_ledger(std::optional<Charge> charge);
  Task<> renew_reservations();
  Task<> expire_charge(Charge charge);
  Task<Status> release_backup();

  Leadership& leadership_;
  const uint64_t client_id_ = get_random()();
  Semaphore turn_{1};  // For calls to the ledger, each of which replaces the previous declaration.
  // Both are of the copies that are running or have just ended.
  uint64_t temporary_bytes_ = 0;
  uint64_t growth_bytes_ = 0;
  uint64_t spare_bytes_ = 0;  // Granted for further copies without growth, until the next call.
  TaskScope expiries_;
  TaskScope renewal_;
};

}  // namespace dcfs::metadata
