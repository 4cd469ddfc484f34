#pragma once

#include <map>
#include <optional>
#include <set>

#include "manager/membership/failure_detector.h"
#include "manager/membership/mode_rules.h"
#include "manager/state/space_allocator.h"
#include "manager/state/topology.h"

namespace dcfs::manager {

// True if the server is draining, and no group lists its drives.
bool is_drained(const ManagerState& state, const ManagerState::Server& server);

// Returns those of `drives` that are in service and not on probation, and whose recent downtime and that of their
// server is below `max_score` grace periods. Each outage counts as at most one, and none for a drive that was added
// during it.
std::vector<DriveId> select_stable_drives(const ManagerState& state, const std::vector<DriveId>& drives,
                                          double max_score);

// Keeps the server and drive records in line with the heartbeats. It is the only writer of those records.
class Membership {
 public:
  Membership(const ManagerState& state, const Topology& topology, SpaceAllocator& space);

  FailureDetector& get_detector() { return detector_; }
  const FailureDetector& get_detector() const { return detector_; }

  // Returns the server's latest incarnation, if `heartbeat` neither is from it nor names it as replaced. The sender may
  // then be an earlier process, so the heartbeat must not be observed.
  std::optional<uint64_t> find_other_incarnation(const proto::Heartbeat::Request& heartbeat) const;
  // Takes note of a heartbeat, or refuses it. Returns true if it calls for a change of state,
  // which the next plan_changes() makes.
  Result<bool> observe_heartbeat(proto::Heartbeat::Request heartbeat);
  // The next plan_changes() makes `change`.
  void request_mode(const ModeChange& change);
  // The next plan_changes() clears the drive's `awaits_survey`.
  void end_survey(DriveId drive);
  void plan_changes(StateUpdate& update);

  // Returns null unless this leader has had a heartbeat from `server`.
  const proto::Heartbeat::Request* find_heartbeat(ServerId server) const;
  std::optional<DriveId> find_drive(ServerId server, uint64_t format_id) const;
  // Permits the reformat of the failed drives in `heartbeat` whose groups, if they have any, all satisfy `can_spare`.
  // A drive that keeps failing waits for it, and one that is draining or removed never gets it.
  void request_reformats(const proto::Heartbeat::Request& heartbeat, const std::function<bool(GroupId)>& can_spare,
                         proto::Heartbeat::Response& response) const;

 private:
  // A server as it will be after the update.
  struct ServerPlan {
    proto::ServerRecord record;
    proto::ServerState state;
    bool has_restarted = false;
  };

  Status check_identity(const proto::Heartbeat::Request& heartbeat) const;
  // Refuses a new server with pieces or replicas of another `dcfs init`. Of a server that may be a member, it marks
  // such drives in `heartbeat` as failed.
  Status check_provenance(proto::Heartbeat::Request& heartbeat) const;
  // Refuses a change after which the racks could not take the Raft replicas, or the stored data beside the reserve.
  Status check_rack_change(const proto::ServerRecord& record, const proto::ServerRecord& claimed) const;
  // Returns nothing if this leader has had no heartbeat from the server while it was UP.
  std::optional<bool> has_rebuilt_since_contact(ServerId id) const;
  void plan_server(ServerId id, StateUpdate& update) const;
  ServerPlan plan_registration(const proto::Heartbeat::Request& heartbeat, StateUpdate& update) const;
  ServerPlan plan_transition(const ManagerState::Server& server, StateUpdate& update) const;
  void plan_server_mode(ServerPlan& plan, StateUpdate& update) const;
  void plan_drive_mode(const ServerPlan& server, proto::DriveRecord& record, proto::DriveState& state,
                       StateUpdate& update) const;
  void plan_probation(ServerPlan& plan, double downtime_score, StateUpdate& update) const;
  // Sets the drive's downtime as of now. `has_failed` means in this update.
  void plan_drive_probation(const ManagerState::Drive& drive, bool has_failed, bool has_unreadable_writes,
                            proto::DriveState& state, StateUpdate& update) const;
  // True unless too many other servers are on probation, or have a drive that is.
  bool is_below_probation_limit(ServerId server, const StateUpdate& update) const;
  void plan_existing_drive(const ServerPlan& server, const ManagerState::Drive& drive, StateUpdate& update) const;
  void plan_new_drive(const ServerPlan& server, const proto::DriveReport& report, StateUpdate& update) const;
  bool is_drive_full(const proto::DriveReport& report, bool was_full) const;
  bool accepts_writes(const ServerPlan& server, const proto::DriveState& drive) const;

  const ManagerState& state_;
  const Topology& topology_;
  SpaceAllocator& space_;
  FailureDetector detector_;
  std::map<ServerId, proto::Heartbeat::Request> heartbeats_;  // The latest of each server.
  std::map<ServerId, uint64_t> rebuilt_bytes_at_contact_;     // At its latest heartbeat while it was UP.
  std::set<ServerId> changed_servers_;
  std::optional<ModeChange> mode_change_;
  std::set<DriveId> surveyed_drives_;
};

}  // namespace dcfs::manager
