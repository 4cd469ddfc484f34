#include "compaction/copy_service.h"

#include "common/timeouts.h"
#include "runtime/async/watchdog.h"

namespace dcfs {
namespace {

using proto::CopyExtents;

// Together these bound the memory of a server's copies.
constexpr uint64_t kMaxRunningCopyCount = 2;
constexpr uint64_t kMaxCopyBytes = 64 * kMiB;
constexpr int kMaxSourceCount = 4096;
constexpr size_t kMaxWaitingCopyCount = 16;
constexpr uint64_t kMaxRunningReadCount = 32;

Status check_request(const CopyExtents::Request& request) {
  if (request.traffic_class() < static_cast<uint32_t>(TrafficClass::kUrgentRebuild) ||
      request.traffic_class() >= kTrafficClassCount) {
    return make_error(ErrorCode::kInvalidArgument, "traffic_class {} is not a background class",
                      request.traffic_class());
  }
  uint64_t byte_count = 0;
  for (const proto::Extent& source : request.sources()) {
    if (source.length() == 0) return make_error(ErrorCode::kInvalidArgument, "a source has length 0");
    byte_count += source.length();
  }
  if (request.sources_size() <= kMaxSourceCount && byte_count <= kMaxCopyBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} sources with {} bytes exceed the limits of {} and {}",
                    request.sources_size(), byte_count, kMaxSourceCount, kMaxCopyBytes);
}

}  // namespace

CopyService::CopyService(ClusterClient& cluster)
    : reader_(cluster), writer_(cluster, reader_.get_monitor()), service_(cluster.get_endpoint()) {
  service_.add_method<CopyExtents>(
      Role::kServer, [this](CopyExtents::Request request, CallContext&) { return handle_request(std::move(request)); },
      OnCancellation::kStop);
}

CopyService::Slots::Slots() : copies(kMaxRunningCopyCount), reads(kMaxRunningReadCount) {}

CopyService::Slots& CopyService::get_slots(TrafficClass traffic_class) {
  return traffic_class == TrafficClass::kMaintenance ? maintenance_slots_ : rebuild_slots_;
}

Task<Result<CopyExtents::Response>> CopyService::handle_request(CopyExtents::Request request) {
  if (request.sources().empty()) co_return CopyExtents::Response();
  DCFS_CO_RETURN_IF_ERROR(check_request(request));
  Semaphore& copy_slots = get_slots(static_cast<TrafficClass>(request.traffic_class())).copies;
  if (copy_slots.get_waiter_count() >= kMaxWaitingCopyCount) {
    co_return make_error(ErrorCode::kUnavailable, "{} copies are already waiting", kMaxWaitingCopyCount);
  }
  const Semaphore::Permit slot = co_await copy_slots.acquire();
  co_return co_await copy_extents(request);
}

Task<Result<CopyExtents::Response>> CopyService::copy_extents(const CopyExtents::Request& request) {
  const auto traffic_class = static_cast<TrafficClass>(request.traffic_class());
  std::vector<Task<Result<BufferChain>>> reads;
  reads.reserve(request.sources_size());
  for (const proto::Extent& source : request.sources()) reads.push_back(read_extent(source, traffic_class));
  const std::vector<Result<BufferChain>> contents = co_await when_all(std::move(reads));

  CopyExtents::Response response;
  BufferChain data;
  std::vector<FileRun> runs;
  for (int index = 0; index < request.sources_size(); ++index) {
    const proto::Extent& source = request.sources(index);
    // A writer may have replaced the source meanwhile, which must not keep the others from being copied.
    if (contents[index].get_code() == ErrorCode::kNotFound) {
      response.add_missing_stripe_ids(source.stripe().id());
      continue;
    }
    DCFS_CO_RETURN_IF_ERROR(contents[index]);
    data.insert(data.end(), contents[index]->begin(), contents[index]->end());
    runs.push_back({source.file_offset(), source.length()});
  }

  DCFS_CO_ASSIGN_OR_RETURN(const auto stripes, co_await write_stripes(std::move(data), request));
  for (proto::Extent& copy : make_extents(runs, stripes)) *response.add_copies() = std::move(copy);
  co_return response;
}

Task<Result<BufferChain>> CopyService::read_extent(const proto::Extent& extent, TrafficClass traffic_class) {
  const Semaphore::Permit slot = co_await get_slots(traffic_class).reads.acquire();
  co_return co_await reader_.read(extent.stripe(), extent.stripe_offset(), extent.length(),
                                  {.traffic_class = traffic_class});
}

Task<Result<std::vector<StripeWriter::StoredStripe>>> CopyService::write_stripes(BufferChain data,
                                                                                 const CopyExtents::Request& request) {
  uint32_t used_id_count = 0;
  const auto allocate_id = [&]() -> Task<Result<StripeId>> {
    if (used_id_count < request.stripe_ids().count()) co_return request.stripe_ids().first_id() + used_id_count++;
    co_return make_error(ErrorCode::kIoError, "all {} stripe ids of the copy are used", used_id_count);
  };
  const auto check_progress = [this, start_time = get_time()]() -> Task<Status> {
    const WriteProgress& progress = writer_.get_progress();
    if (!writer_.get_monitor().is_overdue(std::max(start_time, progress.time), timeouts::kNoProgressTimeout))
      co_return Status();
    co_return make_error(ErrorCode::kTimeout, "the copy's writes made no progress for {}; the last attempt gave {}",
                         format_duration(timeouts::kNoProgressTimeout), progress.last_failure.to_string());
  };
  const auto traffic_class = static_cast<TrafficClass>(request.traffic_class());
  co_return co_await run_with_watchdog(writer_.write(std::move(data), allocate_id, traffic_class),
                                       timeouts::kProgressCheckInterval, check_progress);
}

}  // namespace dcfs
