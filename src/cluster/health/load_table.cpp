#include "cluster/health/load_table.h"

#include <algorithm>
#include <cmath>

#include "runtime/async/executor.h"

namespace dcfs {
namespace {

// A drive that is avoided sends no new reports, so the last one has to fade for the drive to be tried again.
constexpr Duration kQueueDelayHalfLife = 4s;

Duration get_transfer_time(uint64_t byte_count, double bandwidth) {
  return bandwidth == 0 ? 0s : std::chrono::ceil<Duration>(static_cast<double>(byte_count) / bandwidth * 1s);
}

}  // namespace

ResourceLoad LoadTable::Resource::get_load(TimePoint now) const {
  if (load.queue_delay == 0s || now <= report_time) return load;
  const double weight = std::exp2(to_seconds(report_time - now) / to_seconds(kQueueDelayHalfLife));
  return {load.bandwidth, std::chrono::duration_cast<Duration>(weight * load.queue_delay)};
}

LoadTable::PendingTransfer::PendingTransfer(LoadTable& table, const ClusterMap& map, DriveId drive, uint64_t byte_count)
    : table_(table), byte_count_(byte_count) {
  const TimePoint now = get_time();
  const std::lock_guard lock(table_.mutex_);
  drive_ = &table_.drives_[drive];
  link_ = &table_.get_link(map, drive);
  start_time_ = drive_->start_times.insert(now);
  drive_->pending_bytes += byte_count_;
  link_->pending_bytes += byte_count_;
}

LoadTable::PendingTransfer::~PendingTransfer() {
  const TimePoint now = get_time();
  const std::lock_guard lock(table_.mutex_);
  if (report_) {
    drive_->load = report_->drive;
    link_->load = table_.direction_ == Direction::kRead ? report_->link.outbound : report_->link.inbound;
    link_->report_time = now;
    if (drive_->load.bandwidth > 0) table_.last_drive_bandwidth_ = drive_->load.bandwidth;
    if (link_->load.bandwidth > 0) table_.last_link_bandwidth_ = link_->load.bandwidth;
  } else {
    drive_->load.queue_delay = std::max(drive_->get_load(now).queue_delay, now - *start_time_);
  }
  drive_->report_time = now;
  drive_->start_times.erase(start_time_);
  drive_->pending_bytes -= byte_count_;
  link_->pending_bytes -= byte_count_;
}

TransferPath LoadTable::get_path(const ClusterMap& map, DriveId drive) {
  const TimePoint now = get_time();
  const std::lock_guard lock(mutex_);
  return get_path(drives_[drive], get_link(map, drive), now);
}

Duration LoadTable::estimate_latency(const ClusterMap& map, DriveId drive_id, uint64_t byte_count) {
  const TimePoint now = get_time();
  const std::lock_guard lock(mutex_);
  const Drive& drive = drives_[drive_id];
  const Resource& link = get_link(map, drive_id);
  const TransferPath path = get_path(drive, link, now);
  // A drive that has stalled reports nothing, but its oldest transfer keeps ageing.
  const Duration waited_time = drive.start_times.empty() ? 0s : now - *drive.start_times.begin();
  return std::max({path.drive.queue_delay, path.link.queue_delay, waited_time}) +
         std::max(get_transfer_time(drive.pending_bytes + byte_count, path.drive.bandwidth),
                  get_transfer_time(link.pending_bytes + byte_count, path.link.bandwidth));
}

LoadTable::Resource& LoadTable::get_link(const ClusterMap& map, DriveId drive) {
  const proto::ServerRecord* server = map.find_server_of_drive(drive);
  return links_[server == nullptr ? std::numeric_limits<ServerId>::max() : server->id()];
}

TransferPath LoadTable::get_path(const Drive& drive, const Resource& link, TimePoint now) const {
  TransferPath path{drive.get_load(now), link.get_load(now)};
  if (path.drive.bandwidth == 0) path.drive.bandwidth = last_drive_bandwidth_;
  if (path.link.bandwidth == 0) path.link.bandwidth = last_link_bandwidth_;
  return path;
}

}  // namespace dcfs
