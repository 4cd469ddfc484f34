#pragma once

#include <deque>

#include "raft/core/member_addresses.h"
#include "raft/core/raft_core.h"
#include "raft/host/apply_backlog.h"
#include "raft/host/leader_prober.h"
#include "raft/host/replica.h"
#include "raft/host/snapshot_sender.h"
#include "raft/host/state_exporter.h"
#include "runtime/rpc/rpc.h"

namespace dcfs::raft {

// Connects the core of one replica to the clock, the network, the disk and the state machine.
class ReplicaDriver final : public Replica {
 public:
  // A response that may be sent once `permission` is set to success. It stays valid if the replica is destroyed.
  template <typename Method>
  struct DeferredResponse {
    Method::Response response;
    Future<Status> permission;
  };
  using Outcome = Future<Result<std::string>>;

  ReplicaDriver(ReplicaIdentity identity, std::unique_ptr<RaftStorage> storage, RpcEndpoint& endpoint,
                StateMachineFactory factory, RaftOptions options);
  ~ReplicaDriver() override;

  RaftGroupId get_raft_group_id() const override { return identity_.raft_group_id; }
  uint64_t get_term() const override { return storage_->get_term(); }
  uint64_t get_preceding_term() const override;
  uint64_t get_applied_index() const override { return storage_->get_applied_index(); }
  const KeyValueReader& get_state() const override { return storage_->get_state(); }
  std::shared_ptr<const KeyValueReader> create_state_snapshot() override { return storage_->create_state_snapshot(); }
  Status check_store() const override;
  Task<Result<std::string>> propose(std::string command) override;
  Task<Status> confirm_leadership() override;

  ReplicaId get_replica_id() const { return identity_.replica_id; }
  bool is_leader() const { return core_.is_leader(); }
  proto::GetRaftStatus::Response get_status() const;
  // Whether requests for the member on `server_id`, if there is one, go to an address other than `address`.
  bool has_other_address(ServerId server_id, const Address& address) const;
  void record_address(ReplicaId replica_id, const Address& address);
  Status get_store_status() const { return storage_->get_status(); }
  // `handler` is called when the replica stops because its leader lacks entries that it holds as committed.
  void set_divergence_handler(std::function<void()> handler) { divergence_handler_ = std::move(handler); }
  // What a verification has found wrong with the files of the store, which still works.
  const Status& get_damage() const { return damage_; }
  // The future is set to the result of a complete verification.
  Future<Status> request_verification();

  Result<DeferredResponse<Vote>> handle_request(const Vote::Request& request);
  Result<DeferredResponse<Append>> handle_request(Append::Request request);
  Result<DeferredResponse<proto::InstallRaftSnapshot>> handle_request(const proto::InstallRaftSnapshot::Request& chunk);
  // The outcome is set when the change has been applied.
  Result<Outcome> change_membership(const proto::ChangeMembership::Request& request);
  // The future is set when this replica has stopped leading.
  Result<Future<Status>> transfer_leadership(ReplicaId replica_id);

  proto::LogPosition get_last_position() const;
  // Returns the position of the last entry that this replica knows to be committed.
  proto::LogPosition get_commit_position() const;
  TermGaps list_term_gaps() const { return storage_->describe_prefix(storage_->get_last_index()).term_gaps(); }
  bool has_lost_state() const { return core_.has_lost_state(); }
  // A suspended replica neither votes nor appends.
  void set_suspended(bool is_suspended);
  bool is_suspended() const { return core_.is_suspended(); }
  StateExporter& get_exporter() { return exporter_; }
  Result<proto::OpenStateExport::Response> open_export(proto::OpenStateExport::Kind kind);

 private:
  struct PendingProposal {
    uint64_t index = 0;
    uint64_t term = 0;
    Outcome outcome;
  };
  struct PendingRead {
    uint64_t round = 0;
    uint64_t commit_index = 0;
    Future<Status> outcome;
  };

  Task<> run();
  void run_step();
  void exchange_commit_marks();
  Duration measure_load();
  void request_step();
  void shut_down(const Status& reason);

  Task<> run_verifications();
  Task<> run_syncs();
  Future<Status> get_sync_future();
  Future<Status> get_term_sync_future();

  void send_requests(Outbox outbox);
  Address get_address(ReplicaId replica_id, const Address& recorded_address) const;
  bool has_unconfirmed_address(ReplicaId replica_id) const;
  Task<> send_vote_request(OutgoingRequest<Vote, VoteTicket> outgoing);
  Task<VoterMonitor::ProbeResult> probe_listener(Address address);
  Task<> probe_silent_voter(VoteTicket ticket, Address address);
  Task<> send_append_request(OutgoingRequest<Append, AppendTicket> outgoing);
  Task<> send_snapshot(std::unique_ptr<SnapshotSender> sender, proto::RaftMember destination, uint64_t term);
  void install_snapshot(const proto::RaftLogBase& base);

  bool is_serving() const { return core_.is_leader() && serving_term_ == get_term(); }
  Status check_serving() const;
  Status check_not_suspended() const;
  Status check_ready_for_transfer() const;
  Status make_not_leader_error() const;
  void start_serving();
  void stop_serving();
  Outcome track_proposal(uint64_t index);
  void apply_entries();
  // Returns false if the entry at `index` need not wait for the disk before it is applied.
  bool start_prefetch(uint64_t index, const Entry& entry);
  void complete_reads();
  void fail_pending_calls();

  ReplicaIdentity identity_;
  std::unique_ptr<RaftStorage> storage_;
  RpcEndpoint& endpoint_;
  StateMachineFactory factory_;
  RaftOptions options_;
  RaftCore core_;
  MemberAddresses addresses_;
  LeaderProber leader_prober_{endpoint_};

  std::function<void()> divergence_handler_;
  Status damage_;
  Condition verification_requested_;
  std::deque<Future<Status>> requested_verifications_;

  bool has_loaded_commit_mark_ = false;
  TimePoint next_commit_mark_time_ = TimePoint::min();

  Duration last_cpu_time_{};
  Duration load_cpu_time_{};
  bool is_step_requested_ = false;
  std::optional<TimePoint> apply_resume_time_;  // Set while a backlog of entries gives way to the thread's other work.
  ApplyBacklog apply_backlog_;
  uint64_t prefetched_index_ = 0;
  bool is_prefetching_ = false;
  Condition step_requested_;
  Condition sync_requested_;
  Future<Status> current_sync_;  // Set while no sync runs.
  Future<Status> next_sync_;

  uint64_t serving_term_ = 0;  // Nonzero between start_leadership and stop_leadership.
  Future<Status> serving_ended_;
  std::deque<PendingProposal> pending_proposals_;
  std::deque<PendingRead> pending_reads_;
  bool is_read_round_open_ = false;  // The requests for the last pending read have not been sent yet.

  // The transfer id and chunk index that continue the snapshot being received.
  std::pair<uint64_t, uint64_t> expected_chunk_;

  StateExporter exporter_{*storage_, [this] { request_step(); }};
  std::unique_ptr<StateMachine> state_machine_;
  TaskScope snapshot_tasks_;
  TaskScope tasks_;
};

}  // namespace dcfs::raft
