#pragma once

#include "bench/history/history.h"

namespace dcfs::history {

// Tells whether other clients may have needed a file's leases. In doubt, they did.
class FileDemand {
 public:
  FileDemand(const History& history, InodeId inode);

  // Whether an operation of a client other than `client` may have concerned the file between the two times.
  bool is_needed_by_others(ClientId client, TimePoint start_time, TimePoint end_time) const;

 private:
  std::vector<const Operation*> operations_;
};

}  // namespace dcfs::history
