#pragma once

#include <deque>
#include <optional>

#include "client/stripe_io.h"
#include "codec/reconstruction.h"

namespace dcfs {

// One attempt to read a range of a stripe from the current members of its group. Whenever a request ends or is overdue,
// it works out the cheapest set of blocks that yields the data, and requests what it lacks of them.
class ReadAttempt {
 public:
  struct Parameters {
    StripeId stripe = 0;
    StripeLayout layout;
    std::vector<CellRange> cells;
    ReadOptions options;
    TimePoint deadline;
  };
  struct DamagedPiece {
    uint32_t piece_index = 0;
    DriveId drive = 0;
    bool is_missing = false;  // Otherwise it is corrupt.
  };

  // `group` is a record in `map`, with the layout's width. All arguments outlive the attempt.
  ReadAttempt(const ClusterMap& map, const proto::GroupRecord& group, DriveMonitor& monitor, HedgePolicy& hedge_policy,
              const Parameters& parameters);

  // Returns kStaleVersion if the group's members changed, kNotFound if the servers lack the stripe, kCorruption if too
  // many pieces are damaged, and kUnavailable if another attempt may succeed.
  Task<Result<BufferChain>> run();
  std::vector<DamagedPiece> get_damaged_pieces() const;

 private:
  struct Fetch {
    uint32_t get_size() const { return blocks.count() * kBlockSize; }

    uint32_t piece_index = 0;
    BlockSet blocks;
    std::optional<TimePoint> send_time;  // Unset while it waits for room in the drive's queue.
    bool is_pending = true;
  };
  // In order of preference as a source.
  enum class Health : uint8_t { kGood, kAvoided, kDown, kFailed };
  struct Piece {
    DriveId drive = 0;
    BlockSet requested;
    bool is_hedged = false;
    Status failure;
    TimePoint failure_time;
  };

  Health get_health(const Piece& piece) const;
  // Returns the blocks of the data pieces that the caller needs and that have not all arrived.
  StripeBlocks list_absent_blocks() const;
  Buffer extract_bytes(const CellRange& cell) const;

  // Returns the data if the blocks received so far determine it.
  std::optional<Result<BufferChain>> try_assemble();
  void restart_with_whole_codewords();
  bool have_members_changed() const;
  // Returns an error if no outstanding request can make the attempt succeed.
  Status check_failures() const;

  // Marks late pieces as hedged. Returns when to check again.
  TimePoint check_pending_fetches();
  bool try_hedge(const Fetch& late_fetch);
  // Returns what to read from good pieces to reconstruct `targets`, or nothing if too few are good.
  std::optional<StripeBlocks> plan_reconstruction(const StripeBlocks& targets) const;
  // Lets pieces be requested again some time after their server was unreachable or not ready.
  void clear_transient_failures();
  void request_ranges();
  Task<> run_fetch(Fetch& fetch);
  Task<Result<PieceRange>> read_piece(Fetch& fetch);

  const ClusterMap& map_;
  const proto::GroupRecord& group_;
  DriveMonitor& monitor_;
  HedgePolicy& hedge_policy_;
  const Parameters& parameters_;
  const StripeLayout& layout_;
  const TimePoint start_time_ = get_time();
  std::vector<Piece> pieces_;
  StripeBlocks needed_;  // What the caller's range takes from each piece.
  StripeBlocks received_;
  std::vector<PieceRange> ranges_;  // Verified.
  bool reads_whole_codewords_ = false;
  std::deque<Fetch> fetches_;
  Condition fetch_finished_;
  TaskScope scope_;
};

}  // namespace dcfs
