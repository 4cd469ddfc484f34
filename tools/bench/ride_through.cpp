#include "bench/ride_through.h"

#include <fmt/format.h>

#include <csignal>
#include <future>
#include <set>
#include <sstream>

#include "bench/client_group.h"
#include "bench/data_pattern.h"
#include "bench/group_filler.h"
#include "bench/scratch_cluster.h"
#include "server/server_config.h"

namespace dcfs::bench {
namespace {

constexpr double kDataFraction = 0.8;  // Of the raw bytes, at 8+2.
constexpr uint64_t kCheckpointsPerDataset = 24;
constexpr size_t kDatasetFileCount = 128;
constexpr size_t kMinDatasetFilesPerClient = 8;
constexpr size_t kFillerFileCount = 8;
constexpr size_t kMaxFillRoundCount = 8;
constexpr double kFillTolerance = 0.01;
constexpr size_t kDestroyedServerCount = 2;
constexpr double kAllocationFactor = 1.2;  // Over the stored bytes, for the indexes, imbalance and the rebuild.
constexpr double kSettleSeconds = 2;
constexpr double kForever = 1e9;

Status run_shell_command(const std::string& command) {
  // Standard output is reserved for the report.
  const int exit_status = std::system(fmt::format("exec >&2\n{}", command).c_str());
  if (exit_status == 0) return {};
  return make_error(ErrorCode::kInternal, "`{}` ended with wait status {}", command, exit_status);
}

Status validate_options(const RideThroughOptions& options) {
  const auto reject = [](const char* message) { return Status(ErrorCode::kInvalidArgument, message); };
  if (options.read_size == 0 || options.read_size % kBlockSize != 0)
    return reject("--read-size is not a multiple of 4KiB");
  if (options.read_rate == 0 && options.get_cluster_bandwidth() == 0) {
    return reject("without a drive or network bandwidth, --read-rate is required");
  }
  const bool has_fault = !options.fault_command.empty() || options.is_fault_external;
  if (!options.mounts.empty() && (!has_fault || options.recovery_command.empty() == options.config_path.empty())) {
    return reject("--mounts requires --fault-command or --external-fault, and one of --recovery-command and --config");
  }
  if (options.client_index >= options.client_count) return reject("--client-index is not below --client-count");
  if (options.lost_server >= options.shape.server_count) return reject("--lost-server is not below --servers");
  if (options.extra_lost_bytes > 0 && !options.mounts.empty() && (!options.lost_server || options.config_path.empty()))
    return reject("with --mounts, --extra-lost-bytes requires --lost-server and --config");
  if (options.survivor_slowdown > 1 && options.shape.drive_bandwidth == 0) {
    return reject("--survivor-slowdown requires a drive bandwidth");
  }
  return {};
}

// The clients of a group share it.
std::string get_run_directory(const RideThroughOptions& options) {
  return options.client_count > 1 ? fmt::format("ride-through-seed-{}", options.seed)
                                  : fmt::format("ride-through-{}", ::getpid());
}

class RideThrough {
 public:
  RideThrough(RunState& run, const RideThroughOptions& options)
      : run_(run),
        options_(options),
        root_(fmt::format("{}/client-{}", get_run_directory(options), options.client_index)),
        seed_(options.client_index == 0 ? options.seed : derive_seed(~options.seed, options.client_index)),
        group_(run, options.mounts.empty() ? "" : options.mounts[0] + '/' + get_run_directory(options) + "/steps",
               options.client_index, options.client_count) {
    const auto dataset_size =
        static_cast<uint64_t>(kDataFraction * options.bytes_per_server * options.shape.server_count);
    dataset_ = make_file_set(
        "dataset", 0, std::max(kMinDatasetFilesPerClient, kDatasetFileCount / options.client_count), dataset_size);
    const uint64_t checkpoint_size =
        options.checkpoint_size != 0 ? options.checkpoint_size : dataset_size / kCheckpointsPerDataset;
    for (uint64_t number = 1; number <= 3; ++number) {
      checkpoints_.push_back(
          make_file_set(fmt::format("checkpoint-{}", number), number, options.writer_count, checkpoint_size));
    }
    small_files_ = {.directory = root_ + "/small-files",
                    .seed = derive_seed(seed_, checkpoints_.size() + 1),
                    .file_count = options.small_file_count / options.client_count,
                    .file_size = kSmallFileSize};
    warm_up_files_ = make_file_set("warm-up", checkpoints_.size() + 2, options.writer_count, checkpoint_size);
    record_.dataset_size = dataset_.get_total_size() * options.client_count;
    record_.checkpoint_size = checkpoints_[0].get_total_size() * options.client_count;
    record_.read_rate =
        options.read_rate != 0 ? options.read_rate : options.read_load * options.get_cluster_bandwidth();
  }

  Result<RideThroughRecord> run(const std::function<void(const RideThroughRecord&)>& before_read_back) {
    if (const Status status = options_.mounts.empty() ? start_cluster() : attach_to_mounts(); !status.is_ok()) {
      if (options_.client_count > 1) run_.record(status);  // The other clients then abort too.
      return status;
    }
    save(dataset_, "Writing the dataset");
    save(small_files_, "Writing the small files");
    fill_lost_groups();
    run_.record(scale_throttles(1));
    if (options_.survivor_slowdown > 1) run_.record(slow_down_survivor());
    pause(to_seconds(options_.start_delay) - run_.get_seconds());
    if (!options_.start_path.empty() && group_.is_leader() && !run_.is_aborted()) {
      run_.report_progress(fmt::format("Waiting for the start file {}", options_.start_path));
      run_.wait_until([&] { return std::filesystem::exists(options_.start_path); }, kForever);
    }
    run_.report_progress(fmt::format("Readers start, at {}/s", format_size(record_.read_rate)));
    group_.synchronize();
    const double start_time = run_.get_seconds();
    OpenLoopReaders readers(run_, dataset_, mounts_, options_.read_size,
                            record_.read_rate / options_.read_size / options_.client_count);
    for (const auto phase : {&RideThrough::warm_up, &RideThrough::measure_healthy_cluster, &RideThrough::lose_server,
                             &RideThrough::ride_rebuild}) {
      if (!run_.is_aborted()) (this->*phase)();
    }
    group_.synchronize();
    record_.reads = readers.stop();
    gather_reads(start_time);
    gather_mount_finishes();
    if (monitor_) record_statuses();
    if (!run_.is_aborted()) before_read_back(record_);
    if (!run_.is_aborted()) run_.record(read_everything_back());
    if (!scratch_ && options_.client_count == 1) run_.record(delete_tree(mounts_[0] / get_run_directory(options_)));
    return std::move(record_);
  }

 private:
  FileSet make_file_set(const std::string& name, uint64_t number, size_t file_count, uint64_t total_size) const {
    return {
        .directory = fmt::format("{}/{}", root_, name),
        .seed = derive_seed(seed_, number),
        .file_count = file_count,
        .file_size = align_up(divide_round_up(total_size + 1, file_count * options_.client_count), options_.read_size)};
  }

  Status start_cluster() {
    LocalClusterShape shape = options_.shape;
    shape.drive_bandwidth *= options_.load_speedup;
    shape.network_bandwidth *= options_.load_speedup;
    const double stored_bytes = (record_.dataset_size + 3.0 * record_.checkpoint_size) / kDataFraction +
                                options_.extra_lost_bytes * record_.layout.get_piece_count() +
                                3.0 * small_files_.get_total_size();
    if (shape.drive_size == 0) {
      // Drive files are sparse. The margin holds the rebuilds of three servers and the narrow stripes of a small
      // cluster.
      shape.drive_size = align_up(
          kMinDriveSize + 3 * (stored_bytes / shape.server_count + options_.extra_lost_bytes) / shape.drives_per_server,
          kMiB);
    }
    const auto allocated_bytes = static_cast<uint64_t>(kAllocationFactor * stored_bytes);
    std::error_code error;
    const uint64_t available_bytes = std::filesystem::space(options_.directory, error).available;
    if (!error && available_bytes < allocated_bytes) {
      return make_error(ErrorCode::kNoSpace,
                        "{} has {} free, but the run stores {}; change --dir or --bytes-per-server", options_.directory,
                        format_size(available_bytes), format_size(allocated_bytes));
    }
    std::vector<proto::SettingRecord> settings = options_.settings;
    settings.emplace_back().set_key("rebuild.grace_period");
    settings.back().set_value(fmt::format("{}ms", options_.grace_period / 1ms));
    if (options_.extra_lost_bytes > 0) {
      settings.emplace_back().set_key("rebalance.mode");
      settings.back().set_value("off");
    }
    run_.report_progress(fmt::format("Starting {} servers and {} mounts", shape.server_count, options_.mount_count));
    DCFS_ASSIGN_OR_RETURN(scratch_, ScratchCluster::create(options_.directory, shape, settings));
    run_.report_progress("The cluster accepts writes");
    if (options_.manager_core_count > 0)
      DCFS_RETURN_IF_ERROR(scratch_->reserve_manager_cores(options_.manager_core_count));
    scratch_->keep_logs(options_.log_directory);
    DCFS_RETURN_IF_ERROR(scratch_->allocate_drives(
        std::min(shape.drive_size, allocated_bytes / shape.server_count / shape.drives_per_server)));
    DCFS_ASSIGN_OR_RETURN(mounts_, scratch_->add_mounts(options_.mount_count));
    return start_monitor(scratch_->get_cluster().get_client_config_path());
  }

  Status scale_throttles(uint32_t factor) {
    if (options_.load_speedup == 1) return {};
    return scratch_->get_cluster().set_throttles(factor * options_.shape.drive_bandwidth,
                                                 factor * options_.shape.network_bandwidth);
  }

  Status attach_to_mounts() {
    mounts_.assign(options_.mounts.begin(), options_.mounts.end());
    if (options_.config_path.empty() || !group_.is_leader()) return {};
    DCFS_RETURN_IF_ERROR(start_monitor(options_.config_path));
    if (options_.extra_lost_bytes == 0 || !monitor_->get_settings().is_rebalancing_enabled) return {};
    return {ErrorCode::kInvalidArgument, "--extra-lost-bytes requires the setting rebalance.mode to be off"};
  }

  Status start_monitor(const std::filesystem::path& config_path) {
    DCFS_ASSIGN_OR_RETURN(auto client, ClientRuntime::create(config_path, Role::kClient));
    monitor_.emplace(run_, std::move(client),
                     scratch_ ? scratch_->list_server_processes() : std::vector<ProcessIdentity>(),
                     scratch_ ? 0 : options_.shape.network_bandwidth);
    DCFS_RETURN_IF_ERROR(monitor_->fetch_status());
    record_.layout = monitor_->get_full_stripe_layout();
    return {};
  }

  // Returns a different server for each `index`.
  ServerId select_server(uint32_t index) const {
    const uint32_t server_count = options_.shape.server_count;
    return (options_.lost_server.value_or(derive_seed(options_.seed, 0) % server_count) + index) % server_count;
  }

  // Returns 0 except in the leader.
  uint64_t fetch_used_bytes(ServerId id) {
    if (!monitor_) return 0;
    pause(kSettleSeconds);  // The byte counters lag.
    uint64_t used_bytes = 0;
    const ClusterStatus status = fetch_status().value_or(ClusterStatus());
    for (const auto& server : status.servers()) {
      if (server.record().id() != id) continue;
      for (const auto& drive : server.drives()) used_bytes += drive.used_bytes();
    }
    return used_bytes;
  }

  // Each round writes what the server still lacks.
  void fill_lost_groups() {
    if (options_.extra_lost_bytes == 0) return;
    const ServerId id = select_server(0);
    const uint64_t initial_bytes = fetch_used_bytes(id);
    const uint64_t file_count = divide_round_up(kFillerFileCount, options_.client_count);
    while (filler_sets_.size() < kMaxFillRoundCount) {
      const bool is_filled = record_.extra_lost_bytes >= (1 - kFillTolerance) * options_.extra_lost_bytes;
      const uint64_t missing_bytes = is_filled ? 0 : options_.extra_lost_bytes - record_.extra_lost_bytes;
      const uint64_t total_size = group_.synchronize(missing_bytes * record_.layout.data_count);
      if (total_size == 0 || run_.is_aborted()) break;
      run_.report_progress(fmt::format("Filling the groups of server {} ({})", id, format_size(total_size)));
      const FileSet files{.directory = fmt::format("{}/filler-{}", root_, filler_sets_.size()),
                          .seed = derive_seed(seed_, checkpoints_.size() + 3 + filler_sets_.size()),
                          .file_count = file_count,
                          .file_size = align_up(total_size / file_count / options_.client_count + 1, kBlockSize)};
      filler_sets_.push_back(files);
      run_.record(ensure_directory(mounts_[0] / files.directory));
      fill_groups_of_server(run_, files,
                            scratch_ ? scratch_->get_cluster().get_client_config_path().string() : options_.config_path,
                            id, options_.client_count);
      group_.synchronize();
      record_.extra_lost_bytes = std::max(fetch_used_bytes(id), initial_bytes) - initial_bytes;
    }
    if (!group_.is_leader()) return;
    run_.report_progress(fmt::format("Server {} has stored {} of the requested {}", id,
                                     format_size(record_.extra_lost_bytes), format_size(options_.extra_lost_bytes)));
  }

  // It happens after the dataset is written, so that the slow server holds its full share.
  Status slow_down_survivor() {
    const ServerId id = select_server(2);
    const uint64_t bandwidth = options_.shape.drive_bandwidth / options_.survivor_slowdown;
    run_.report_progress(fmt::format("Server {} restarts with drives of {}/s", id, format_size(bandwidth)));
    DCFS_RETURN_IF_ERROR(scratch_->get_cluster().restart_with_drive_bandwidth(id, bandwidth));
    const auto is_healthy = [&] { return monitor_->get_last_sample().is_healthy; };
    pause(kSettleSeconds);
    if (!run_.wait_until(is_healthy, run_.get_seconds() + to_seconds(options_.recovery_timeout))) {
      return make_error(ErrorCode::kTimeout, "server {} was not reconciled within --recovery-timeout", id);
    }
    return start_monitor(scratch_->get_cluster().get_client_config_path());
  }

  Status inject_fault(ServerId id) {
    record_.lost_servers.push_back(id);
    if (options_.fault == RideThroughFault::kDrive) {
      run_.report_progress(fmt::format("A drive of server {} fails", id));
      return scratch_->destroy_drive(id);
    }
    const bool is_kill = options_.fault == RideThroughFault::kKill;
    send_signal(scratch_->get_cluster().get_process(id), is_kill ? SIGKILL : SIGSTOP);
    run_.report_progress(fmt::format("Server {} {}", id, is_kill ? "is killed" : "goes silent"));
    return {};
  }

  using Transfer = CompletionTimes (*)(RunState&, const FileSet&, const MountList&, size_t, std::atomic<uint64_t>&);

  // Records the mounts' finishing times under `phase`, unless that is empty.
  Interval time_transfer(Transfer transfer, const FileSet& files, std::string_view description,
                         const std::string& phase) {
    if (run_.is_aborted() || files.file_count == 0) return {};
    run_.report_progress(
        fmt::format("{} ({})", description, format_size(files.get_total_size() * options_.client_count)));
    group_.synchronize();
    const double begin = run_.get_seconds();
    const CompletionTimes times = transfer(run_, files, mounts_, options_.writer_count, transferred_bytes_);
    for (uint32_t index = 0; index < times.size() && !phase.empty(); ++index) {
      if (times[index].empty()) continue;
      record_.mount_finishes[phase].push_back({options_.client_index, index,
                                               times[index][(times[index].size() - 1) / 2] - begin,
                                               times[index].back() - begin});
    }
    group_.synchronize();
    return {begin, run_.get_seconds()};
  }
  Interval save(const FileSet& files, std::string_view description, const std::string& phase = {}) {
    return time_transfer(save_file_set, files, description, phase);
  }
  Interval verify(const FileSet& files, std::string_view description, const std::string& phase = {}) {
    return time_transfer(verify_file_set, files, description, phase);
  }

  void pause(double seconds) const {
    run_.wait_until([] { return false; }, run_.get_seconds() + seconds);
  }

  // The report counts the calls that failed.
  std::optional<ClusterStatus> fetch_status() {
    if (!monitor_) return std::nullopt;
    Result<ClusterStatus> status = Status(ErrorCode::kUnavailable, "no status");
    run_.wait_until([&] { return (status = monitor_->fetch_status()).is_ok(); },
                    run_.get_seconds() + to_seconds(options_.recovery_timeout));
    run_.record(status.get_status());
    return status.is_ok() ? std::optional(*std::move(status)) : std::nullopt;
  }

  // The first transfers open connections and teach the pacers the links' rates. In the baseline, their delays would
  // flatter every ratio.
  void warm_up() {
    pause(kSettleSeconds);
    record_.warm_up_checkpoint = save(warm_up_files_, "Warming up with a checkpoint");
    verify(warm_up_files_, "Restoring it");
    run_.record(delete_tree(mounts_[0] / warm_up_files_.directory));
    group_.synchronize();
  }

  void measure_healthy_cluster() {
    pause(kSettleSeconds);
    record_.healthy.begin = run_.get_seconds();
    pause(to_seconds(options_.healthy_duration));
    record_.healthy.end = run_.get_seconds();
    record_.healthy_checkpoint = save(checkpoints_[0], "Saving a checkpoint", "healthy_checkpoint");
    record_.healthy_restore = verify(checkpoints_[0], "Restoring it", "healthy_restore");
    pause(kSettleSeconds);
    record_.status_before = fetch_status();
  }

  // The clients' clocks are aligned at `start_time`.
  void gather_reads(double start_time) {
    std::string own_text;
    for (const ReadSample& read : record_.reads) {
      own_text += fmt::format("{:.6f} {:.6f}\n", read.scheduled_time - start_time, read.latency);
    }
    for (const std::string& text : group_.gather(own_text)) {
      std::istringstream stream(text);
      for (ReadSample read; stream >> read.scheduled_time >> read.latency;) {
        record_.reads.push_back({start_time + read.scheduled_time, read.latency});
      }
    }
  }

  void gather_mount_finishes() {
    std::string own_text;
    for (const auto& [phase, finishes] : record_.mount_finishes) {
      for (const MountFinish& finish : finishes) {
        own_text += fmt::format("{} {} {} {} {}\n", phase, finish.client_index, finish.mount_index,
                                finish.median_file_seconds, finish.last_file_seconds);
      }
    }
    for (const std::string& text : group_.gather(own_text)) {
      std::istringstream stream(text);
      MountFinish finish;
      for (std::string phase; stream >> phase >> finish.client_index >> finish.mount_index >>
                              finish.median_file_seconds >> finish.last_file_seconds;) {
        record_.mount_finishes[phase].push_back(finish);
      }
    }
  }

  void record_statuses() {
    record_.activities = monitor_->get_activities();
    record_.failed_status_count = monitor_->get_failure_count();
    record_.statuses = monitor_->get_samples();
    if (!scratch_) record_.lost_servers = monitor_->get_last_sample().down_servers;
    std::set<ServerId> down_servers;
    for (const StatusSample& sample : record_.statuses) {
      down_servers.insert(sample.down_servers.begin(), sample.down_servers.end());
    }
    for (const ServerId id : record_.lost_servers) down_servers.erase(id);
    record_.false_down_count = down_servers.size();
  }

  // Saves one checkpoint after another, so that the loss falls into one. The loss dates from the last heartbeat.
  void wait_for_external_fault() {
    run_.report_progress("Waiting for a server to fail");
    const double deadline = run_.get_seconds() + to_seconds(options_.recovery_timeout);
    std::vector<Interval> saves;
    StatusSample sample;
    while (!run_.is_aborted()) {
      saves.push_back(save(checkpoints_[1], "Saving a checkpoint"));
      if (monitor_) sample = monitor_->get_last_sample();
      if (group_.synchronize(sample.down_servers.size()) > 0) break;
      run_.record(delete_tree(mounts_[0] / checkpoints_[1].directory));
      if (run_.get_seconds() > deadline)
        run_.record({ErrorCode::kTimeout, "no server failed within --recovery-timeout"});
    }
    record_.grace.begin = sample.time - sample.longest_silence;
    const auto hit = std::ranges::upper_bound(saves, record_.grace.begin, {}, &Interval::end);
    if (hit != saves.end()) record_.failure_checkpoint = *hit;
  }

  void lose_server() {
    if (options_.is_fault_external) {
      wait_for_external_fault();
    } else if (group_.is_leader()) {
      inject_fault_into_checkpoint();
    } else {
      save(checkpoints_[1], "Saving a checkpoint");
    }
    run_.record(delete_tree(mounts_[0] / checkpoints_[0].directory));
  }

  void inject_fault_into_checkpoint() {
    const uint64_t fault_threshold = transferred_bytes_ + checkpoints_[1].get_total_size() / 3;
    std::jthread writers([&] { record_.failure_checkpoint = save(checkpoints_[1], "Saving a checkpoint"); });
    if (!run_.wait_until([&] { return transferred_bytes_ >= fault_threshold; }, kForever)) return;
    record_.grace.begin = run_.get_seconds();
    if (scratch_) {
      run_.record(inject_fault(select_server(0)));
    } else {
      run_.report_progress("Running the fault command");
      run_.record(run_shell_command(options_.fault_command));
    }
    if (!monitor_) {
      recovery_time_ = std::async(std::launch::async, [this] {
        run_.record(run_shell_command(options_.recovery_command));
        return run_.get_seconds();
      });
    }
  }

  std::optional<double> find_recovery_time() const {
    if (!monitor_) {
      return recovery_time_.wait_for(0s) == std::future_status::ready ? std::optional(recovery_time_.get())
                                                                      : std::nullopt;
    }
    const auto detection_time =
        monitor_->find_time(record_.grace.begin, [](const auto& sample) { return !sample.is_healthy; });
    if (!detection_time) return std::nullopt;
    return monitor_->find_time(*detection_time, [](const auto& sample) { return sample.is_healthy; });
  }

  // Returns the last time after the fault at which the rebuild was seen not to have started.
  double find_last_idle_time() const {
    if (!monitor_) return kForever;
    double idle_time = record_.grace.begin;
    for (const StatusSample& sample : monitor_->get_samples()) {
      if (sample.time < record_.grace.begin) continue;
      if (sample.is_rebuild_active) return idle_time;
      idle_time = sample.time;
    }
    return kForever;
  }

  void ride_rebuild() {
    const double grace_end = record_.grace.begin + options_.get_grace_seconds();
    const std::jthread second_loss([&] {
      if (options_.second_loss_delay == 0s) return;
      pause(grace_end + to_seconds(options_.second_loss_delay) - run_.get_seconds());
      if (!run_.is_aborted()) run_.record(inject_fault(select_server(1)));
    });
    // The checkpoint starts once the rebuild is at full speed.
    if (group_.is_leader()) pause(grace_end + record_.healthy_checkpoint.get_duration() - run_.get_seconds());
    record_.rebuild_checkpoint = save(checkpoints_[2], "Saving a checkpoint during the rebuild", "rebuild_checkpoint");
    run_.record(delete_tree(mounts_[0] / checkpoints_[1].directory));
    record_.rebuild_restore = verify(checkpoints_[2], "Restoring it", "rebuild_restore");
    if (!group_.is_leader()) return;
    if (!run_.wait_until([&] { return find_recovery_time().has_value(); },
                         grace_end + to_seconds(options_.recovery_timeout))) {
      if (!run_.is_aborted())
        run_.record(Status(ErrorCode::kTimeout, "redundancy did not return within --recovery-timeout"));
      return;
    }
    // The grace period counts from the last heartbeat, so the rebuild can start before `grace_end`.
    record_.grace.end = std::min(grace_end, find_last_idle_time());
    record_.rebuild = {record_.grace.end, *find_recovery_time()};
    run_.report_progress("Redundancy is restored");
    pause(1);  // The byte counters lag.
    record_.status_after = fetch_status();
  }

  Status destroy_two_servers() {
    DCFS_ASSIGN_OR_RETURN(const ClusterStatus status, monitor_->fetch_status());
    monitor_.reset();
    std::vector<ServerId> candidates(status.leader_servers().rbegin(), status.leader_servers().rend());
    candidates.insert(candidates.end(), status.replica_servers().begin(), status.replica_servers().end());
    for (const ServerId id : candidates) {
      if (record_.destroyed_servers.size() < kDestroyedServerCount &&
          std::ranges::count(record_.destroyed_servers, id) == 0) {
        record_.destroyed_servers.push_back(id);
      }
    }
    scratch_->unmount_all();
    DCFS_RETURN_IF_ERROR(scale_throttles(options_.load_speedup));
    run_.report_progress(fmt::format("Destroying servers {} with their metadata leaders",
                                     fmt::join(record_.destroyed_servers, " and ")));
    if (options_.fault != RideThroughFault::kDrive) {
      for (const ServerId id : record_.lost_servers) DCFS_RETURN_IF_ERROR(scratch_->destroy_server(id));
    }
    for (const ServerId id : record_.destroyed_servers) DCFS_RETURN_IF_ERROR(scratch_->destroy_server(id));
    DCFS_ASSIGN_OR_RETURN(mounts_, scratch_->add_mounts(options_.mount_count));
    return {};
  }

  Status wait_for_external_destruction() {
    run_.report_progress(fmt::format("Waiting for {} more servers to fail; servers {} lead metadata",
                                     kDestroyedServerCount, fmt::join(record_.status_after->leader_servers(), ", ")));
    const auto are_destroyed = [&] {
      record_.destroyed_servers = monitor_->get_last_sample().down_servers;
      for (const ServerId id : record_.lost_servers) std::erase(record_.destroyed_servers, id);
      return record_.destroyed_servers.size() >= kDestroyedServerCount;
    };
    if (run_.wait_until(are_destroyed, run_.get_seconds() + to_seconds(options_.recovery_timeout))) return {};
    return {ErrorCode::kTimeout, "no more servers failed within --recovery-timeout"};
  }

  Status read_everything_back() {
    if (options_.is_fault_external && group_.is_leader()) DCFS_RETURN_IF_ERROR(wait_for_external_destruction());
    if (scratch_) DCFS_RETURN_IF_ERROR(destroy_two_servers());
    const uint64_t bytes_before = transferred_bytes_;
    verify(checkpoints_[2], "Reading the last checkpoint back");
    verify(dataset_, "Reading the dataset back");
    verify(small_files_, "Reading the small files back");
    for (const FileSet& files : filler_sets_) verify(files, "Reading the lost server's groups back");
    record_.read_back_bytes = (transferred_bytes_ - bytes_before) * options_.client_count;
    return {};
  }

  RunState& run_;
  const RideThroughOptions& options_;
  const std::string root_;
  const uint64_t seed_;  // Of this client's data.
  ClientGroup group_;
  FileSet dataset_;
  FileSet small_files_;
  FileSet warm_up_files_;
  std::vector<FileSet> filler_sets_;
  std::vector<FileSet> checkpoints_;
  RideThroughRecord record_;
  std::atomic<uint64_t> transferred_bytes_ = 0;
  std::unique_ptr<ScratchCluster> scratch_;
  MountList mounts_;
  std::optional<StatusMonitor> monitor_;
  std::shared_future<double> recovery_time_;
};

}  // namespace

double RideThroughOptions::get_cluster_bandwidth() const {
  const uint64_t drives = shape.drive_bandwidth * shape.drives_per_server;
  const uint64_t network = shape.network_bandwidth;
  return static_cast<double>(drives == 0 || network == 0 ? drives + network : std::min(drives, network)) *
         shape.server_count;
}

Result<RideThroughRecord> run_ride_through(RunState& run, const RideThroughOptions& options,
                                           const std::function<void(const RideThroughRecord&)>& before_read_back) {
  DCFS_RETURN_IF_ERROR(validate_options(options));
  return RideThrough(run, options).run(before_read_back);
}

}  // namespace dcfs::bench
