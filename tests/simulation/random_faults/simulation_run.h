#pragma once

#include <set>
#include <string>
#include <vector>

#include "common/units.h"

namespace dcfs::faults {

struct RunOptions {
  bool finalizes_upgrade = false;        // The cluster starts at the base level, and is finalized during the faults.
  bool has_placement_racks = false;      // With a rack limit, and mostly three parity pieces.
  bool has_rack_faults = false;          // They replace the other faults, in a nearly full cluster of unequal racks.
  bool has_volumes = false;              // See VolumeWorkload.
  bool has_teams = false;                // Likewise.
  bool uses_triple_parity_clay = false;  // Requires has_placement_racks.
  bool has_range_faults = false;
  bool uses_relays = false;  // All clients call the leaders through relays.
  uint32_t fault_seconds = 45;
  uint32_t server_count = 0;  // 0 draws it.
  std::set<std::string> required_faults;
  bool has_consecutive_client_crashes = false;  // They replace the random faults.
};

struct RunReport {
  std::string shape;
  size_t operation_count = 0;
  std::vector<std::string> fault_events;
  Duration simulated_time{};
  uint64_t range_count = 0;  // That assistants have decoded, if the run has range faults.
  uint64_t trace_hash = 0;
  std::vector<std::string> failures;
};

// Simulates a cluster under load and faults, and checks every promise. The run is a function of the arguments.
RunReport run_simulation(uint64_t seed, const RunOptions& run_options);

}  // namespace dcfs::faults
