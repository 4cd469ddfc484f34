#pragma once

#include <map>
#include <span>
#include <vector>

#include "manager/membership/rack_outage_tracker.h"
#include "manager/state/manager_state.h"

namespace dcfs::manager {

// Decides from the arrival times of heartbeats, and the probes that they report, whether each server should be UP, DOWN
// or OUT. It lives for one term of leadership.
class FailureDetector {
 public:
  // advance() must be called at least this often. A longer gap is taken for a stall of the leader.
  static constexpr Duration kTickInterval = 200ms;

  explicit FailureDetector(const ManagerState& state);

  // Shortens the wait for the first sign of life from `server`, whose silence has just cost it the leadership.
  void suspect_server(ServerId server);
  // Notes that `server` is reachable in both directions.
  void record_contact(ServerId server);
  // Like record_contact(), unless the server does not get the replies, or its peers cannot call it.
  void record_heartbeat(const proto::Heartbeat::Request& heartbeat);
  // Notes that no heartbeat could have reached the leader until now.
  void record_listener_outage();
  // Returns the late servers that an assumed overload keeps UP, each once per silence.
  std::vector<ServerId> take_servers_with_extended_timeout() {
    return std::exchange(servers_with_extended_timeout_, {});
  }
  // Notes that the host of `server` has refused a connection that began at `start_time`, which no overload explains.
  void record_refusal(ServerId server, TimePoint start_time);
  // Discounts any stall of the leader, and notices the start and the end of a mass failure.
  void advance();

  // Returns the state that a registered server should have, as of the last advance().
  proto::Availability get_expected_state(ServerId server) const;
  // True if the server's heartbeats do not count, because its peers cannot call it.
  bool is_unreachable(ServerId server) const { return contacts_.at(server).is_unreachable; }
  // True if the server would be DOWN by now, and is still UP because of an assumed overload.
  bool is_overdue(ServerId server) const;
  bool has_overdue_server() const;
  Duration get_silence(ServerId server) const;
  // Returns when the server becomes OUT if it stays silent.
  TimePoint get_out_time(ServerId server) const;
  // Returns the earliest time at which advance() is due.
  TimePoint get_next_deadline() const;
  // True while at least two more failure domains are DOWN than there are parity pieces. A placement rack counts
  // as at most layout.max_pieces_per_rack of them.
  bool is_mass_failure() const { return is_mass_failure_; }
  const RackOutageTracker& get_rack_outages() const { return rack_outages_; }

 private:
  struct Contact {
    TimePoint last_time;
    TimePoint deadline;  // For the next contact. It is in the past once the server should not be UP.
    TimePoint late_arrival_time = TimePoint::min();  // Of the last heartbeat that was late, but in time.
    bool was_unanswered = false;
    TimePoint heartbeat_time = TimePoint::min();        // Of the last one, whether it counted or not.
    TimePoint first_heartbeat_time = TimePoint::max();  // Of the unbroken series that the last one belongs to.
    std::vector<ServerId> unreachable_peers;
    bool is_unreachable = false;
    TimePoint timeout_extension_time = TimePoint::min();
    Duration timeout_extension = 0s;  // The part of the time until `deadline` that an assumed overload has added.
    TimePoint refusal_time = TimePoint::min();
  };

  // True if the server is UP and has used half of its timeout, without counting the leader's stalls.
  bool is_late(const Contact& contact) const;
  void judge_probes();
  void detect_mass_failure();
  bool is_widespread(std::span<const ServerId> servers) const;
  // True if late heartbeats have just arrived from many failure domains, or if most servers are late now.
  bool are_heartbeats_delayed() const;

  const ManagerState& state_;
  RackOutageTracker rack_outages_{state_.get_map()};
  std::map<ServerId, Contact> contacts_;
  std::vector<ServerId> servers_with_extended_timeout_;
  TimePoint time_;
  const TimePoint start_time_ = time_;
  Duration down_timeout_ = state_.get_settings().down_timeout;  // As of the last advance().
  bool is_mass_failure_ = false;
  TimePoint last_mass_failure_time_ = TimePoint::min();
};

}  // namespace dcfs::manager
