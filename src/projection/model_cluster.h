#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "manager/controller.h"
#include "simulation/simulator.h"

namespace dcfs::manager {

inline constexpr uint64_t kModelPieceSize = kMiB;

// The production controller and replicated state, with modelled servers: they send heartbeats, and finish their tasks
// when a test says so.
class ModelCluster : private TaskSink {
 public:
  struct Options {
    uint32_t server_count = 24;
    uint32_t drives_per_server = 1;
    uint64_t drive_capacity = 256 * kMiB;
    uint32_t rack_count = 0;
  };
  struct Server {
    proto::Heartbeat::Request heartbeat;
    proto::Heartbeat::Response response;
    Status status;  // Of the last heartbeat.
    bool is_silent = false;
    bool gets_replies = true;
    bool finishes_tasks = true;
  };
  struct SentTask {
    ServerId worker = 0;
    proto::GroupTask task;
  };

  // Returns an initialized cluster with a grace period of 10 s.
  explicit ModelCluster(Options options);
  ~ModelCluster() override;

  void run_for(Duration duration);
  // Lets time pass while the leader and the servers do nothing.
  void stall_for(Duration duration) { simulator_.run_for(duration); }
  // Replaces the leader. If `reloads_state`, the new one loads the state from the store.
  void fail_over(bool reloads_state = false);
  void set_setting(const std::string& key, const std::string& value);
  ServerId add_server();
  void restart_server(ServerId id);
  // Gives each group as many full stripes as `get_stripe_count` returns.
  void store_stripes(const std::function<uint64_t(GroupId)>& get_stripe_count);
  void report_usage(DriveId drive, const proto::SlotUsage& usage);
  Result<proto::Heartbeat::Response> send_heartbeat(const proto::Heartbeat::Request& heartbeat);

  proto::GroupTaskResult make_result(const proto::GroupTask& task) const;
  void report_result(const proto::GroupTaskResult& result);
  // While it is true, workers finish their tasks within 100 ms.
  void set_finishes_tasks(bool finishes_tasks) { finishes_tasks_ = finishes_tasks; }

  Server& get_server(ServerId id) { return servers_.at(id); }
  const ManagerState& get_state() const { return *state_; }
  proto::Availability get_server_state(ServerId id) const { return state_->find_server(id)->record->state(); }
  DriveId get_drive_id(ServerId id, uint32_t index = 0) const { return state_->find_server(id)->drives.at(index); }
  size_t count_memberships(ServerId id) const;
  const std::map<GroupId, SentTask>& get_tasks() const { return tasks_; }
  proto::GetClusterStatus::Response get_status();
  Result<proto::AcquireSpaceCredit::Response> acquire_credit(uint64_t client, uint64_t held_bytes,
                                                             uint64_t requested_bytes);

 private:
  class MemoryStore : public KeyValueTransaction {
   public:
    std::optional<std::string> get(std::string_view key) const override;
    void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override;
    void put(std::string_view key, std::string_view value) override { values_[std::string(key)] = value; }
    void erase(std::string_view key) override { values_.erase(std::string(key)); }

   private:
    std::map<std::string, std::string, std::less<>> values_;
  };

  void put_task(ServerId worker, proto::GroupTask task, uint64_t priority) override;
  void remove_task(GroupId group) override { tasks_.erase(group); }
  void commit(const std::function<void(StateUpdate&)>& plan);
  void run_controller();
  void send_server_heartbeat(Server& server);
  proto::SlotUsage describe_slot(GroupId group, uint32_t slot) const;

  const Options options_;
  Simulator simulator_{1};
  SimulatedProcess& process_ = simulator_.create_process("manager");
  MemoryStore store_;
  std::unique_ptr<ManagerState> state_;
  std::unique_ptr<Controller> controller_;
  std::deque<Server> servers_;
  std::map<GroupId, SentTask> tasks_;
  std::map<GroupId, uint64_t> stripe_counts_;
  std::set<ServerId> unreported_servers_;  // Their next heartbeat lists all of their slots.
  bool finishes_tasks_ = false;
  uint64_t step_count_ = 0;
};

}  // namespace dcfs::manager
