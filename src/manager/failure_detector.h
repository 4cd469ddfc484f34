#pragma once

#include <map>
#include <set>

#include "manager/manager_state.h"

namespace dcfs::manager {

// Decides from the arrival times of heartbeats whether each server should be UP, DOWN or OUT. It lives for one term of
// leadership.
class FailureDetector {
 public:
  // advance() must be called at least this often. A longer gap is taken for a stall of the leader.
  static constexpr Duration kTickInterval = 200ms;

  explicit FailureDetector(const ManagerState& state);

  // Shortens the wait for the first sign of life from `server`, whose silence has just cost it the leadership.
  void suspect_server(ServerId server);
  // Notes that `server` is reachable in both directions.
  void record_contact(ServerId server);
  // Like record_contact(), unless the heartbeat shows that the server does not get the replies.
  void record_heartbeat(const proto::Heartbeat::Request& heartbeat);
  // Discounts any stall of the leader, and notices the start and the end of a mass failure.
  void advance();

  // Returns the state that a registered server should have, as of the last advance().
  proto::Availability get_expected_state(ServerId server) const;
  Duration get_silence(ServerId server) const;
  // Returns when the server becomes OUT if it stays silent.
  TimePoint get_out_time(ServerId server) const;
  // Returns the earliest time at which advance() is due.
  TimePoint get_next_deadline() const;
  // True while at least two more failure domains are DOWN than there are parity pieces.
  bool is_mass_failure() const { return is_mass_failure_; }

 private:
  struct Contact {
    TimePoint last_time;
    TimePoint deadline;  // For the next contact. It is in the past once the server should not be UP.
    TimePoint late_arrival_time = TimePoint::min();  // Of the last heartbeat that was late, but in time.
    bool was_unanswered = false;
  };

  // True if the server is UP and has used half of its timeout, without counting the leader's stalls.
  bool is_late(const Contact& contact) const;
  bool is_widespread(const std::set<uint64_t>& domains) const;
  // True if late heartbeats have just arrived from many failure domains, or if most servers are late now.
  bool are_heartbeats_delayed() const;

  const ManagerState& state_;
  std::map<ServerId, Contact> contacts_;
  TimePoint time_;
  bool is_mass_failure_ = false;
  TimePoint last_mass_failure_time_ = TimePoint::min();
};

}  // namespace dcfs::manager
