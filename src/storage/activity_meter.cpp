#include "storage/activity_meter.h"

#include <cmath>
#include <numeric>

#include "runtime/flow/link_rate.h"
#include "storage/drive_thread.h"

namespace dcfs::storage {
namespace {

using Activity = proto::ServerActivity;

constexpr Duration kRecentActivityTimeConstant = 3s;

double compute_fraction(Duration part, Duration total) { return total > 0s ? to_seconds(part) / to_seconds(total) : 0; }

Duration sum_stages(const RepairTimes& times) { return std::reduce(times.stages.begin(), times.stages.end()); }

}  // namespace

Task<ThreadActivity> sample_thread_activity(DriveThread& thread) {
  ThreadActivity sample{.repairs = RepairClock::get_current().take_times(get_time())};
  const RpcEndpoint& endpoint = thread.cluster.get_endpoint();
  sample.received_bytes = endpoint.get_link().inbound.count_bytes(0);
  sample.sent_bytes = endpoint.get_link().outbound.count_bytes(0);
  for (const TrafficClass traffic_class : {TrafficClass::kUrgentRebuild, TrafficClass::kGentleRebuild}) {
    sample.rebuild_received_bytes += endpoint.get_received_payload_bytes(traffic_class);
    sample.rebuild_sent_bytes += endpoint.get_sent_payload_bytes(traffic_class);
  }
  for (const auto& [index, state] : thread.drives.get_states()) {
    if (state.drive) sample.drive_busy_times[index] = state.drive->get_store().get_statistics().busy_time;
  }
  co_return sample;
}

Activity ActivityMeter::record_sample(const std::vector<ThreadActivity>& threads, const ProcessorTimes& processors,
                                      TimePoint now) {
  const Duration period = now - std::exchange(sample_time_, now);
  Activity activity;
  activity.set_uptime_ms((now - start_time_) / 1ms);
  const WaitSeconds waits = divide_period(threads, period);
  for (size_t cause = 0; cause < waits.size(); ++cause) {
    total_waits_[cause] += waits[cause];
    activity.add_repair_wait_ms(std::llround(1000 * total_waits_[cause]));
  }
  // The threads share their link, and so these totals.
  activity.set_received_bytes(threads.front().received_bytes);
  activity.set_sent_bytes(threads.front().sent_bytes);
  activity.set_rebuild_received_bytes(threads.front().rebuild_received_bytes);
  activity.set_rebuild_sent_bytes(threads.front().rebuild_sent_bytes);
  record_drive_times(threads);
  activity.set_drive_busy_ms(mean_drive_busy_time_ / 1ms);
  activity.set_cpu_ms(processors.process / 1ms);
  activity.set_host_busy_ms(std::max<Duration>(processors.host_busy - start_processors_.host_busy, 0s) / 1ms);
  activity.set_host_steal_ms(std::max<Duration>(processors.host_steal - start_processors_.host_steal, 0s) / 1ms);
  record_recent_shares(waits, period, activity);
  return activity;
}

// The server counts as repairing for as long as its busiest thread does, and all threads together give the causes.
ActivityMeter::WaitSeconds ActivityMeter::divide_period(const std::vector<ThreadActivity>& threads,
                                                        Duration period) const {
  RepairTimes sum;
  Duration repair_time{};
  for (const ThreadActivity& thread : threads) {
    sum += thread.repairs;
    repair_time = std::max(repair_time, std::min(sum_stages(thread.repairs), period));
  }
  const auto get_seconds = [&](RepairStage stage) {
    return to_seconds(repair_time) * compute_fraction(sum.stages[static_cast<size_t>(stage)], sum_stages(sum));
  };
  const double source_seconds = get_seconds(RepairStage::kSources);
  const double network_seconds = source_seconds * (1 - compute_fraction(sum.source_drive_time, sum.read_time));
  const Duration gap_time = sum.own_link_time + sum.credit_time + sum.source_link_time;
  WaitSeconds waits{};
  waits[Activity::SOURCE_DRIVE] = source_seconds - network_seconds;
  waits[Activity::OWN_LINK] = network_seconds * compute_fraction(sum.own_link_time, gap_time);
  waits[Activity::CREDIT] = network_seconds * compute_fraction(sum.credit_time, gap_time);
  waits[Activity::SOURCE_LINK] = std::max(0.0, network_seconds - waits[Activity::OWN_LINK] - waits[Activity::CREDIT]);
  waits[Activity::CORE] = get_seconds(RepairStage::kCore);
  waits[Activity::OWN_DRIVE] = get_seconds(RepairStage::kOwnDrive);
  waits[Activity::DESTINATION] = get_seconds(RepairStage::kDestination);
  waits[Activity::INVENTORY] = get_seconds(RepairStage::kTask);
  waits[Activity::NO_TASK] = is_rebuild_active_ ? to_seconds(period - repair_time) : 0;
  return waits;
}

void ActivityMeter::record_drive_times(const std::vector<ThreadActivity>& threads) {
  std::map<uint32_t, Duration> times;
  for (const ThreadActivity& thread : threads)
    times.insert(thread.drive_busy_times.begin(), thread.drive_busy_times.end());
  for (const auto& [index, time] : times) {
    // The time of a drive that was reopened starts again.
    mean_drive_busy_time_ += std::max<Duration>(time - drive_busy_times_[index], 0s) / std::ssize(times);
  }
  drive_busy_times_ = std::move(times);
}

void ActivityMeter::record_recent_shares(const WaitSeconds& waits, Duration period, Activity& activity) {
  const double decay = is_rebuild_active_ ? std::exp(-compute_fraction(period, kRecentActivityTimeConstant)) : 0;
  const uint64_t bytes = activity.received_bytes() + activity.sent_bytes();
  const uint64_t rebuild_bytes = activity.rebuild_received_bytes() + activity.rebuild_sent_bytes();
  recent_bytes_ = decay * recent_bytes_ + (bytes - std::exchange(previous_bytes_, bytes));
  recent_rebuild_bytes_ =
      decay * recent_rebuild_bytes_ + (rebuild_bytes - std::exchange(previous_rebuild_bytes_, rebuild_bytes));
  for (size_t cause = 0; cause < waits.size(); ++cause)
    recent_waits_[cause] = decay * recent_waits_[cause] + waits[cause];
  const double total_seconds = std::reduce(recent_waits_.begin(), recent_waits_.end());
  if (!is_rebuild_active_ || total_seconds == 0) return;
  for (const double seconds : recent_waits_)
    activity.add_recent_wait_percent(std::lround(100 * seconds / total_seconds));
  if (recent_bytes_ > recent_rebuild_bytes_)
    activity.set_recent_client_percent(std::lround(100 * (1 - recent_rebuild_bytes_ / recent_bytes_)));
}

}  // namespace dcfs::storage
