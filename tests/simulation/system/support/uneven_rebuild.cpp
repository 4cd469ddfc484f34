#include "simulation/system/support/uneven_rebuild.h"

#include <algorithm>
#include <numeric>

namespace dcfs {
namespace {

using RebuildStatus = proto::GetClusterStatus::Response;

constexpr uint64_t kStripesPerFile = 3;
constexpr uint32_t kReaderCount = 2;
constexpr double kClayRepairReadFactor = 4.5;
constexpr Duration kRebuildTimeout = 10min;

uint64_t sum_rebuild_bytes(const google::protobuf::RepeatedField<uint64_t>& bytes_by_class) {
  if (bytes_by_class.empty()) return 0;
  return bytes_by_class[static_cast<int>(TrafficClass::kUrgentRebuild)] +
         bytes_by_class[static_cast<int>(TrafficClass::kGentleRebuild)];
}

class UnevenRebuild {
 public:
  explicit UnevenRebuild(const UnevenRebuildScenario& scenario)
      : scenario_(scenario),
        cluster_({.seed = scenario.seed,
                  .server_count = scenario.server_count,
                  .drives_per_server = scenario.drives_per_server,
                  .drive_size = scenario.drive_size,
                  .settings = {{"rebuild.grace_period", "3s"},
                               {"rebalance.mode", "off"},
                               {"metadata.shards", "1"},
                               {"layout.piece_size", std::to_string(scenario.piece_size)},
                               {"layout.cell_size", "32KiB"}}}) {}

  Result<UnevenRebuildFigures> measure() {
    DCFS_RETURN_IF_ERROR(write_files());
    for (ServerId id = 0; id < scenario_.server_count; ++id) limit_server(id, scenario_.slowdown_delay == 0s);
    std::vector<SimulatedClient*> readers;
    while (readers.size() < kReaderCount && scenario_.read_load > 0) readers.push_back(&start_reader());
    simulator_.run_for(2s);
    latencies_.clear();
    simulator_.run_for(4s);
    const double healthy_p99 = take_p99_seconds();

    cluster_.get_server(lost_server_).process->pause();
    cluster_.wait_for_server_state(lost_server_, proto::OUT);
    DCFS_ASSIGN_OR_RETURN(UnevenRebuildFigures figures, observe_rebuild(healthy_p99));
    for (SimulatedClient* reader : readers) cluster_.crash_client(*reader);
    DCFS_RETURN_IF_ERROR(read_error_);
    DCFS_RETURN_IF_ERROR(verify_files());
    return figures;
  }

 private:
  // The first servers have the Raft replicas, and the last ones are lost.
  bool is_slow(ServerId id) const {
    return id + 3 <= lost_server_ && id + 3 + scenario_.slow_server_count > lost_server_;
  }

  void limit_server(ServerId id, bool applies_slowdown) {
    const uint64_t bandwidth = scenario_.bandwidth / (applies_slowdown && is_slow(id) ? scenario_.slowdown : 1);
    MachineLimits limits;
    if (scenario_.are_drives_the_limit) {
      limits.drive_speed.bandwidth = bandwidth / scenario_.drives_per_server;
    } else {
      limits.link = {scenario_.slows_only_inbound ? scenario_.bandwidth : bandwidth, 128 * kKiB, bandwidth};
    }
    cluster_.set_limits(cluster_.get_server(id), limits);
  }

  double sum_bandwidths(ServerId end_id) const {
    double bandwidth = 0;
    for (ServerId id = 0; id < end_id; ++id)
      bandwidth += 1.0 / (is_slow(id) && !scenario_.slows_only_inbound ? scenario_.slowdown : 1);
    return bandwidth * static_cast<double>(scenario_.bandwidth);
  }

  double get_read_rate() const { return scenario_.read_load * sum_bandwidths(scenario_.server_count); }

  // The readers' files are on all servers. The others have a piece of every stripe on the lost one, to save memory.
  Status write_files() {
    SimulatedClient& writer = cluster_.add_client();
    const auto write_next_file = [&] {
      return cluster_.run(
          writer, [&] { return write_file(*writer.file_system, kRootInode, std::to_string(file_count_++), data_); });
    };
    while (read_inodes_.size() < 2 * scenario_.server_count) {
      DCFS_ASSIGN_OR_RETURN(const InodeId inode, write_next_file());
      read_inodes_.push_back(inode);
    }
    const ClusterMap& map = writer.cluster->get_map();
    DCFS_RETURN_IF_ERROR(
        cluster_.run(writer, [&] { return writer.cluster->load_groups(0, map.get_groups().get_end_id(), 1min); }));
    proto::MapDelta delta;
    delta.set_epoch(map.get_epoch());
    map.get_groups().visit_changes(0, [&](const proto::GroupRecord& group) {
      const auto is_lost = [&](DriveId drive) { return map.find_server_of_drive(drive)->id() == lost_server_; };
      if (std::ranges::none_of(group.drive_ids(), is_lost)) (*delta.add_groups() = group).set_is_closed(true);
      return true;
    });
    const_cast<ClusterMap&>(map).apply(delta);
    for (uint64_t count = 20 * kStripesPerFile; count < scenario_.pieces_per_survivor * lost_server_;
         count += kStripesPerFile) {
      DCFS_RETURN_IF_ERROR(write_next_file());
    }
    return cluster_.run(writer, [&] { return writer.file_system->disconnect(); });
  }

  Status verify_files() {
    for (ServerId id = 0; id < scenario_.server_count; ++id) cluster_.set_limits(cluster_.get_server(id), {});
    if (!cluster_.wait_until_healthy()) return {ErrorCode::kTimeout, "the cluster did not become healthy"};
    for (const ServerId id : {lost_server_ - 2, lost_server_ - 3}) cluster_.crash_server(id);
    SimulatedClient& client = cluster_.add_client();
    std::vector<Task<Status>> checks;
    const auto check_files = [&](uint32_t first_index) -> Task<Status> {
      for (uint32_t index = first_index; index < file_count_; index += kReaderCount) {
        DCFS_CO_ASSIGN_OR_RETURN(const Buffer data,
                                 co_await read_file(*client.file_system, kRootInode, std::to_string(index)));
        if (data.get_string_view() != data_.get_string_view())
          co_return make_error(ErrorCode::kCorruption, "file {} has wrong contents", index);
      }
      co_return Status();
    };
    while (checks.size() < kReaderCount) checks.push_back(check_files(checks.size()));
    for (const Status& status : cluster_.run(client, [&] { return when_all(std::move(checks)); }))
      DCFS_RETURN_IF_ERROR(status);
    return {};
  }

  SimulatedClient& start_reader() {
    SimulatedClient& client = cluster_.add_client();
    client.process->run_function([&] { client.scope->spawn(issue_reads(*client.file_system)); });
    return client;
  }

  Task<> issue_reads(FileSystem& files) {
    std::vector<FileHandle> handles;
    handles.reserve(read_inodes_.size());
    for (const InodeId inode : read_inodes_) handles.push_back(*co_await files.open(inode, {.is_direct = true}));
    std::exponential_distribution<double> gap_seconds(get_read_rate() / scenario_.piece_size / kReaderCount);
    TaskScope reads;
    while (true) {
      co_await sleep_for(std::chrono::ceil<Duration>(std::chrono::duration<double>(gap_seconds(get_random()))));
      reads.spawn(read_sample(files, handles[get_random()() % handles.size()]));
    }
  }

  Task<> read_sample(FileSystem& files, FileHandle handle) {
    const TimePoint start_time = get_time();
    const uint64_t size = scenario_.piece_size;
    const uint64_t offset = get_random()() % (data_.size() / size) * size;
    const Result<BufferChain> data = co_await files.read(handle, offset, size);
    if (!data.is_ok()) {
      read_error_ = data.get_status();
    } else if (flatten_chain(*data).get_string_view() != data_.get_string_view().substr(offset, size)) {
      read_error_ = make_error(ErrorCode::kCorruption, "a read at offset {} is wrong", offset);
    }
    latencies_.push_back(get_time() - start_time);
  }

  double take_p99_seconds() {
    std::vector<Duration> latencies = std::exchange(latencies_, {});
    std::ranges::sort(latencies);
    return latencies.empty() ? 1 : to_seconds(latencies[latencies.size() * 99 / 100]);
  }

  void schedule_pause(ServerId id) {
    const Duration delay(simulator_.get_random()() % scenario_.max_pause.count());
    simulator_.schedule_event(simulator_.get_time() + delay, [this, id] {
      SimulatedProcess& process = *cluster_.get_server(id).process;
      if (process.is_paused()) {
        process.resume();
      } else if (is_rebuilding_) {
        process.pause();
      }
      if (is_rebuilding_) schedule_pause(id);
    });
  }

  uint64_t count_received_bytes() {
    uint64_t byte_count = 0;
    for (ServerId id = 0; id < lost_server_; ++id)
      byte_count += simulator_.get_received_bytes(cluster_.get_server(id).host);
    return byte_count;
  }

  static ReceivedByteRatios divide_received_bytes(const RebuildStatus& status, uint64_t total_bytes) {
    const auto divide = [&](uint64_t bytes) {
      return static_cast<double>(bytes) / static_cast<double>(status.rebuilt_bytes());
    };
    ReceivedByteRatios ratios{.total = divide(total_bytes)};
    for (const auto& server : status.servers()) {
      const proto::RebuildTraffic& traffic = server.rebuild_traffic();
      ratios.omission += divide(traffic.omission_bytes());
      ratios.failure += divide(traffic.failure_bytes());
      ratios.discarded += divide(traffic.abandoned_bytes() + traffic.late_bytes());
    }
    return ratios;
  }

  Result<UnevenRebuildFigures> observe_rebuild(double healthy_p99) {
    const uint64_t start_bytes = count_received_bytes();
    is_rebuilding_ = true;
    for (ServerId id = 7; id + 1 < lost_server_ && scenario_.max_pause > 0s; id += 4) schedule_pause(id);
    latencies_.clear();
    TimePoint start_time = simulator_.get_time();
    if (scenario_.second_loss_delay) {
      simulator_.run_for(*scenario_.second_loss_delay);
      cluster_.get_server(lost_server_ - 1).process->pause();
      cluster_.wait_for_server_state(lost_server_ - 1, proto::DOWN);
      start_time = simulator_.get_time();
    }
    const ServerId survivor_count = lost_server_ - (scenario_.second_loss_delay ? 1 : 0);
    UnevenRebuildFigures figures{.finish_seconds = std::vector<double>(survivor_count)};
    std::vector<uint64_t> written_bytes(survivor_count);
    uint64_t link_bytes = 0;
    uint64_t critical_count = 0;
    bool is_slowdown_due = scenario_.slowdown_delay > 0s;
    const auto has_ended = [&](const RebuildStatus& status) {
      const Duration elapsed = simulator_.get_time() - start_time;
      if (is_slowdown_due && elapsed >= scenario_.slowdown_delay) {
        for (ServerId id = 0; id < survivor_count; ++id) limit_server(id, true);
        is_slowdown_due = false;
      }
      link_bytes = 0;
      for (ServerId id = 0; id < survivor_count; ++id) {
        uint64_t bytes = 0;
        link_bytes += status.servers(static_cast<int>(id)).activity().rebuild_received_bytes();
        for (const auto& drive : status.servers(static_cast<int>(id)).drives()) {
          bytes += sum_rebuild_bytes(drive.written_bytes());
        }
        if (std::exchange(written_bytes[id], bytes) != bytes) figures.finish_seconds[id] = to_seconds(elapsed);
      }
      figures.seconds = to_seconds(elapsed);
      critical_count = std::max(critical_count, status.two_pieces_lost_count());
      return status.two_pieces_lost_count() == 0 && (scenario_.second_loss_delay || status.one_piece_lost_count() == 0);
    };
    if (!cluster_.wait_for_status(has_ended, kRebuildTimeout))
      return Status(ErrorCode::kTimeout, "the rebuild did not end");

    is_rebuilding_ = false;
    const uint64_t received_bytes = count_received_bytes() - start_bytes;
    const auto rebuilt_bytes = static_cast<double>(cluster_.get_status()->rebuilt_bytes());
    const double write_factor = scenario_.are_drives_the_limit ? 1 : 0;
    const double traffic = scenario_.second_loss_delay
                               ? (8 + 2 * write_factor) * static_cast<double>(critical_count * scenario_.piece_size)
                               : (kClayRepairReadFactor + write_factor) * rebuilt_bytes;
    figures.limit_seconds = traffic / (sum_bandwidths(survivor_count) - get_read_rate());
    figures.link_bytes_per_rebuilt_byte = static_cast<double>(link_bytes) / rebuilt_bytes;
    std::ranges::sort(figures.finish_seconds);
    figures.p99_ratio = take_p99_seconds() / healthy_p99;
    // The counters arrive with the next heartbeats.
    if (!scenario_.second_loss_delay) simulator_.run_for(1s + scenario_.max_pause);
    figures.received = divide_received_bytes(*cluster_.get_status(), received_bytes);
    return figures;
  }

  const UnevenRebuildScenario scenario_;
  const ServerId lost_server_ = scenario_.server_count - 1;
  const Buffer data_ = make_test_data(kStripesPerFile * kClayDataCount * scenario_.piece_size, scenario_.seed);
  uint32_t file_count_ = 0;
  bool is_rebuilding_ = false;
  std::vector<InodeId> read_inodes_;
  std::vector<Duration> latencies_;
  Status read_error_;
  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
};

}  // namespace

Result<UnevenRebuildFigures> measure_uneven_rebuild(const UnevenRebuildScenario& scenario) {
  return UnevenRebuild(scenario).measure();
}

}  // namespace dcfs
