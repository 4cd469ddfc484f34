#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "kv/memory_store.h"
#include "manager/controller.h"
#include "simulation/simulator.h"

namespace dcfs::manager {

inline constexpr uint64_t kModelPieceSize = kMiB;

// The production controller and replicated state, with modelled servers: they send heartbeats, and finish their tasks
// when the owner says so. The full-size projection and the manager's unit tests use it.
class ModelCluster : private TaskSink {
 public:
  struct Options {
    uint32_t server_count = 24;
    uint32_t drives_per_server = 1;
    uint64_t drive_capacity = 256 * kMiB;
    uint32_t rack_count = 0;
    uint32_t placement_rack_count = 0;
    std::map<std::string, std::string> settings;
    bool keeps_store = true;  // Without the store, the state cannot be reloaded.
  };
  struct Server {
    proto::Heartbeat::Request heartbeat;
    proto::Heartbeat::Response response;
    Status status;  // Of the last heartbeat.
    bool is_silent = false;
    bool gets_replies = true;
    bool finishes_tasks = true;
    bool sends_slot_reports = true;
  };
  // The thread's CPU time in the production code.
  struct CpuUsage {
    Duration total{};
    Duration longest_call{};
  };
  struct SentTask {
    ServerId worker = 0;
    proto::GroupTask task;
    uint64_t priority = 0;
  };

  // Returns an initialized cluster whose grace period is 10 s unless `options` sets it.
  explicit ModelCluster(const Options& options);
  ~ModelCluster() override;

  void run_for(Duration duration);
  // Lets time pass while the leader and the servers do nothing.
  void stall_for(Duration duration) { simulator_.run_for(duration); }
  // Replaces the leader. If `reloads_state`, the new one loads the state from the store.
  void fail_over(bool reloads_state = false);
  void set_setting(const std::string& key, const std::string& value);
  // A `drive_capacity` of 0 means that of the options.
  ServerId add_server(uint64_t drive_capacity = 0);
  void restart_server(ServerId id);
  // Gives each group as many full stripes as `get_stripe_count` returns.
  void store_stripes(const std::function<uint64_t(GroupId)>& get_stripe_count);
  uint64_t get_stripe_count(GroupId group) const { return group < stripe_counts_.size() ? stripe_counts_[group] : 0; }
  void report_usage(DriveId drive, const proto::SlotUsage& usage);
  Result<proto::Heartbeat::Response> send_heartbeat(const proto::Heartbeat::Request& heartbeat);

  proto::GroupTaskResult make_result(const proto::GroupTask& task) const;
  void report_result(const proto::GroupTaskResult& result);
  // Like report_result(), but the controller acts on it only in its next step.
  void finish_task(GroupId group);
  // While it is true, workers finish their tasks within 100 ms.
  void set_finishes_tasks(bool finishes_tasks) { finishes_tasks_ = finishes_tasks; }

  Server& get_server(ServerId id) { return servers_.at(id); }
  const ManagerState& get_state() const { return *state_; }
  proto::Availability get_server_state(ServerId id) const { return state_->find_server(id)->record->state(); }
  DriveId get_drive_id(ServerId id, uint32_t index = 0) const { return state_->find_server(id)->drives.at(index); }
  size_t count_memberships(ServerId id) const;
  const std::map<GroupId, SentTask>& get_tasks() const { return tasks_; }
  proto::GetClusterStatus::Response get_status();
  // True once the leader has assessed the reports of all servers.
  bool has_all_reports() const { return controller_->are_counts_exact(); }
  // Returns the usage since the last call.
  CpuUsage take_cpu_usage() { return std::exchange(cpu_usage_, {}); }
  Result<proto::AcquireSpaceCredit::Response> acquire_credit(uint64_t client, uint64_t held_bytes,
                                                             uint64_t requested_bytes, uint64_t needed_bytes = 0);

 private:
  class OptionalStore : public MemoryStore {
   public:
    explicit OptionalStore(bool keeps_values) : keeps_values_(keeps_values) {}

    void put(std::string_view key, std::string_view value) override {
      if (keeps_values_) MemoryStore::put(key, value);
    }

   private:
    const bool keeps_values_;
  };

  struct ChangedSlot {
    DriveId drive = 0;
    GroupId group = 0;
    uint32_t slot = 0;
  };

  void measure_call(const std::function<void()>& call);
  void mark_slot_changed(DriveId drive, GroupId group, uint32_t slot);
  void mark_all_slots_changed(ServerId id);
  void put_task(ServerId worker, proto::GroupTask task, uint64_t priority) override;
  void remove_task(GroupId group) override { tasks_.erase(group); }
  void commit(const std::function<void(StateUpdate&)>& plan);
  void run_controller();
  void send_server_heartbeat(Server& server);
  // Reports all of the server's changed slots, whatever the budget.
  void send_slot_report(const Server& server, proto::ReportSlots::Request report = {});
  proto::SlotUsage describe_slot(GroupId group, uint32_t slot) const;

  const Options options_;
  Simulator simulator_{1};
  SimulatedProcess& process_ = simulator_.create_process("manager");
  OptionalStore store_{options_.keeps_store};
  std::unique_ptr<ManagerState> state_;
  std::unique_ptr<Controller> controller_;
  std::deque<Server> servers_;
  std::map<GroupId, SentTask> tasks_;
  std::vector<uint64_t> stripe_counts_;  // By group id.
  std::map<ServerId, std::vector<ChangedSlot>> changed_slots_;
  CpuUsage cpu_usage_;
  bool finishes_tasks_ = false;
  uint64_t step_count_ = 0;
};

}  // namespace dcfs::manager
