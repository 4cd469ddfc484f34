#pragma once

#include <map>

#include "client/metadata/shard_session.h"

namespace dcfs::client {

// Hands out stripe ids from the ranges that the shards grant to our sessions.
class StripeIdAllocator {
 public:
  explicit StripeIdAllocator(SessionTable& sessions) : sessions_(sessions) {}

  // Returns an unused id for a stripe of `inode`.
  Task<Result<StripeId>> allocate_id(InodeId inode);
  // Like allocate_id(), but returns kWouldBlock instead of waiting while the session is not valid.
  Task<Result<StripeId>> try_allocate_id(InodeId inode);
  // Keeps the ids that are allocated for `inode` from now on valid for a commit, however slow their stripes are.
  ShardSession::Pin pin_ranges(InodeId inode);
  // Returns the token that permits writing a stripe whose id was just allocated. Empty without a team credential.
  std::string get_access_token(StripeId stripe) const;
  // Stops using the range of `stripe`, which may have been closed.
  void discard_range(StripeId stripe);

 private:
  struct IdRange {
    bool is_usable(const ShardSession& session) const {
      return next_id < end_id && incarnation == session.get_incarnation() && get_time() < expiry_time;
    }

    StripeId first_id = 0;
    StripeId next_id = 0;
    StripeId end_id = 0;
    uint64_t incarnation = 0;
    TimePoint expiry_time;
    std::string access_token;
    std::string previous_access_token;
    Semaphore mutex{1};
  };

  SessionTable& sessions_;
  std::map<ShardId, IdRange> ranges_;
};

}  // namespace dcfs::client
