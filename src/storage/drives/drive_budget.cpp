#include "storage/drives/drive_budget.h"

#include <algorithm>

namespace dcfs::storage {
namespace {

constexpr int64_t kSharedBytes = kRequestBytesPerClass / 2;

}  // namespace

DriveBudget::DriveBudget(size_t drive_count)
    : reserve_per_drive_((kRequestBytesPerClass - kSharedBytes) / std::max<size_t>(drive_count, 1)) {}

DriveBudget::Permit::Permit(DriveBudget& budget, DriveId drive, const CallContext& context)
    : budget_(budget),
      drive_(drive),
      class_index_(static_cast<size_t>(context.traffic_class)),
      cost_(context.admission_cost) {
  const std::lock_guard lock(budget_.mutex_);
  add_usage(cost_);
  if (const ClassUsage& usage = budget_.usages_[class_index_]; usage.borrowed_bytes > kSharedBytes) {
    admission_ = make_error(ErrorCode::kOverloaded, "the drive has {} bytes of requests queued",
                            usage.bytes_by_drive.at(drive_));
  }
}

DriveBudget::Permit::~Permit() {
  const std::lock_guard lock(budget_.mutex_);
  add_usage(-cost_);
}

void DriveBudget::Permit::add_usage(int64_t bytes) {
  ClassUsage& usage = budget_.usages_[class_index_];
  const auto position = usage.bytes_by_drive.try_emplace(drive_).first;
  usage.borrowed_bytes -= std::max(position->second, budget_.reserve_per_drive_);
  position->second += bytes;
  usage.borrowed_bytes += std::max(position->second, budget_.reserve_per_drive_);
  if (position->second == 0) usage.bytes_by_drive.erase(position);
}

}  // namespace dcfs::storage
