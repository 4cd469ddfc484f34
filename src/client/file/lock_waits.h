#pragma once

#include <list>

#include "proto/metadata.pb.h"

namespace dcfs::client {

// Detects deadlocks between record locks, across clients and shards.
//
// Each waiting call has a chain: itself, the wait of the owner that blocks it, and so on. Renewals publish the chain
// to the shards on which its owner holds locks, and these return it with each conflict. A call that finds itself in
// such a chain has kept its locks since the chain began, so every call in it still waits.
class LockWaits {
 public:
  // Lasts as long as the call waits.
  class Wait {
   public:
    Wait(LockWaits& table, uint64_t owner);
    Wait(const Wait&) = delete;
    Wait& operator=(const Wait&) = delete;
    ~Wait() { table_.chains_.erase(chain_); }

    // Returns true if `holder_chain` closes a cycle in which this wait is the latest, as in Linux the one that fails.
    bool record_conflict(const proto::LockWaitChain& holder_chain);

   private:
    LockWaits& table_;
    std::list<proto::LockWaitChain>::iterator chain_;
  };

  const std::list<proto::LockWaitChain>& get_chains() const { return chains_; }

 private:
  std::list<proto::LockWaitChain> chains_;
};

}  // namespace dcfs::client
