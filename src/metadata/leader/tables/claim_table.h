#pragma once

#include <array>
#include <list>
#include <optional>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "metadata/range.h"
#include "runtime/async/synchronization.h"

namespace dcfs::metadata {

enum class ClaimMode {
  kRead,       // Reads a range. Excludes overlapping kWrite claims.
  kReadData,   // Like kRead, but for extents and the size, which no transaction changes.
  kUpdate,     // A mutation that the log alone orders, so that any number of them share a batch.
  kWrite,      // Leases or changes a range. Excludes overlapping claims that read or write.
  kExclusive,  // Belongs to a prepared transaction. Excludes every other claim but kReadData.
  // Belongs to one that only changes entries of a directory, or needs it to stay where it is. Excludes kWrite claims,
  // and those that its DirectoryAccess conflicts with.
  kPreparedEntries,
};

// The parts of a directory that a claim uses. They matter only beside a kPreparedEntries claim.
struct DirectoryAccess {
  // An empty `name` stands for none.
  static DirectoryAccess for_name(std::string_view name);

  void add_name(std::string_view name);
  bool conflicts_with(const DirectoryAccess& prepared) const;

  std::vector<size_t> name_hashes;  // A collision only causes a wait.
  bool reads_all_entries = false;
  bool changes_links = false;  // It moves or removes the directory itself.
};

// The operations in flight on each inode. A claim is admitted once no earlier claim conflicts with it, so nothing
// starves. An operation takes its claims in ascending order of inode id, on all shards, so nothing deadlocks.
class ClaimTable {
  struct Node {
    ClaimMode mode;
    Range range;
    DirectoryAccess access;
    bool is_in_doubt = false;
    size_t blocker_count = 0;  // Earlier claims that conflict with this one.
    Condition admitted;
  };
  struct Queue {
    std::list<Node> nodes;
    std::array<size_t, 6> mode_counts{};
    size_t in_doubt_count = 0;
  };

 public:
  // Leaves the queue on destruction. Must not outlive the table.
  class Claim {
   public:
    Claim(Claim&& other) noexcept;
    ~Claim();

    // Moves the end of the range as far as no other claim reaches, and returns the range.
    Range extend_range(uint64_t max_end);
    bool has_waiters() const;
    // For a prepared transaction: whether its coordinator is silent, so that it may last for any time.
    void set_in_doubt(bool is_in_doubt);

   private:
    friend ClaimTable;
    Claim(ClaimTable& table, InodeId inode_id, std::list<Node>::iterator node);

    ClaimTable* table_;
    InodeId inode_id_;
    std::list<Node>::iterator node_;
  };

  Task<Claim> acquire(InodeId inode_id, ClaimMode mode, Range range = {});
  Task<Claim> acquire(InodeId inode_id, ClaimMode mode, DirectoryAccess access);
  // Returns kUnavailable as soon as it waits for a claim that is in doubt. If it stayed in the queue, it would hold
  // back later claims, and its operation those on other inodes, for any time.
  Task<Result<Claim>> acquire_unless_in_doubt(InodeId inode_id, ClaimMode mode, Range range = {},
                                              DirectoryAccess access = {});
  // Returns a claim that may not be admitted yet, but already holds back later ones.
  Claim enqueue(InodeId inode_id, ClaimMode mode, Range range = {}, DirectoryAccess access = {});

  bool has_pending_change(InodeId inode_id) const;
  bool has_claim(InodeId inode_id, ClaimMode mode) const;

 private:
  static bool has_conflict(const Node& left, const Node& right);
  // False if no claim in `queue` can conflict with one of `mode`. It keeps a busy directory's claims O(1).
  static bool may_conflict(const Queue& queue, ClaimMode mode);
  static bool waits_for_claim_in_doubt(const Queue& queue, std::list<Node>::const_iterator node);
  void remove(InodeId inode_id, std::list<Node>::iterator node);

  std::unordered_map<InodeId, Queue> queues_;
};

using Claim = ClaimTable::Claim;

}  // namespace dcfs::metadata
