#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "bench/run_state.h"

namespace dcfs::bench {

// Keeps the processes of one benchmark, usually on different machines, in the same phase. They meet in a directory of
// the file system under test, so they need no connections of their own. Every member makes the same sequence of calls.
// A group of one never touches the directory.
class ClientGroup {
 public:
  ClientGroup(RunState& run, std::filesystem::path directory, uint32_t index, uint32_t count);
  // Makes the other members abort if this one has.
  ~ClientGroup();

  bool is_leader() const { return index_ == 0; }
  // Returns once all members have called it, or the run is aborted. The result is the leader's `value`.
  uint64_t synchronize(uint64_t value = 0);
  // Returns the `text` of all other members to the leader, and nothing to them.
  std::vector<std::string> gather(const std::string& text);

 private:
  std::filesystem::path get_marker_path(uint32_t index) const;
  void create_marker(const std::filesystem::path& path, uint64_t value);
  uint64_t wait_for_marker(uint32_t index);

  RunState& run_;
  const std::filesystem::path directory_;
  const uint32_t index_;
  const uint32_t count_;
  uint64_t step_ = 0;
};

}  // namespace dcfs::bench
