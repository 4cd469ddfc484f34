#pragma once

#include "client/file/cached_pages.h"
#include "client/types/file_types.h"
#include "client/write/write_scheduler.h"

namespace dcfs::client {

// Reserves cluster space for the stores to a mount's writable pages.
//
// The kernel reports no store and repeats no write-back, so only the read of a page can be refused. A write-back takes
// new credit while there is some, because its page can get further stores. Otherwise it uses this reservation, and all
// writable pages are dropped. So they are when other writers lack space. A write-back that this reservation does not
// cover is stored without credit, and a few of those make each further read wait for credit.
class StoreCredit {
 public:
  StoreCredit(WriteScheduler& scheduler, CachedPages& pages) : scheduler_(scheduler), pages_(pages) {}

  // The reservation for pages that are about to be read.
  struct Increment {
    WriteReservation reservation;
    uint64_t length = 0;
  };

  // Fails with kNoSpace on a full cluster, unless the read `is_load`. The result is then empty, as it is at the limit
  // and while the manager does not answer.
  Task<Result<Increment>> reserve_for_read(uint64_t length, LoadPredicate is_load);
  // Call it once those pages count as writable.
  void add_increment(Increment increment);
  Task<WriteReservation> reserve_for_write_back(const ShardSession& session, uint64_t length);
  // Starts to reserve space for the writable pages of an earlier program of the mount. Without space, it drops them.
  void start_recovery();
  // Returns the space for the pages that have been dropped. That also happens periodically.
  void release_excess();

 private:
  // Returns nothing if the manager does not answer soon.
  Task<std::optional<Status>> try_reserve(Increment& increment);
  // Makes room for `length` bytes of pages without credit, and drops them later.
  Task<> admit_load(uint64_t length);
  Task<> drain_pages();
  void start_draining();
  Task<> release_excess_periodically();

  WriteScheduler& scheduler_;
  CachedPages& pages_;
  WriteReservation reservation_;
  uint64_t reserved_length_ = 0;
  uint64_t overdrawn_length_ = 0;  // Of the write-backs without credit, since the manager has last granted any.
  TimePoint write_back_retry_time_ = TimePoint::min();  // Set when the manager has not answered one.
  bool has_unreserved_loads_ = false;
  bool is_draining_ = false;    // Space has run out, and no page has been read since.
  bool is_recovering_ = false;  // The manager still counts the earlier program's credit, which covers the write-backs.
  bool is_timer_running_ = false;
  TaskScope tasks_;
};

}  // namespace dcfs::client
