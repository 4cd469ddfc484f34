#pragma once

#include <deque>
#include <optional>

#include "client/stripe_io.h"
#include "codec/stripe_codec.h"

namespace dcfs {

// One attempt to read a range of a stripe from the current members of its group. Whenever a request ends or is overdue,
// it works out the cheapest set of piece ranges that yields the data, and requests what it lacks of them.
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
  // Block-aligned offsets in a piece.
  struct Interval {
    uint32_t begin = 0;
    uint32_t end = 0;

    uint32_t get_length() const { return end - begin; }
    bool is_empty() const { return begin == end; }
    // Grows to the smallest interval that also contains `other`.
    void include(Interval other);
  };
  struct Fetch {
    uint32_t piece_index = 0;
    Interval interval;
    std::optional<TimePoint> send_time;  // Unset while it waits for room in the drive's queue.
    bool is_pending = true;
    std::optional<PieceRange> result;  // Verified.
  };
  // In order of preference as a source.
  enum class Health : uint8_t { kGood, kAvoided, kDown, kFailed };
  struct Piece {
    DriveId drive = 0;
    Interval needed;              // What the caller's range takes from it.
    std::vector<Fetch*> fetches;  // Disjoint, in ascending order.
    bool is_hedged = false;
    Status failure;
  };

  Health get_health(const Piece& piece) const;
  // Returns the parts of `interval` that no fetch covers.
  static std::vector<Interval> find_gaps(const Piece& piece, Interval interval);
  static uint32_t count_unrequested_bytes(const Piece& piece, Interval interval);
  static bool has_received(const Piece& piece, Interval interval);
  PieceRange extract_range(uint32_t piece_index, Interval interval) const;

  // Returns the data if the ranges received so far determine it.
  std::optional<Result<BufferChain>> try_assemble() const;
  bool have_members_changed() const;
  // Returns an error if no outstanding request can make the attempt succeed.
  Status check_failures() const;

  // Marks late pieces as hedged. Returns when to check again.
  TimePoint check_pending_fetches();
  uint64_t estimate_hedge_bytes(const Fetch& late_fetch) const;
  // Returns the pieces that have not failed, best source of `interval` first, and how many of them are good.
  std::pair<std::vector<uint32_t>, uint32_t> rank_sources(Interval interval) const;
  void request_ranges();
  void request_interval(uint32_t piece_index, Interval interval);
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
  std::deque<Fetch> fetches_;
  Condition fetch_finished_;
  TaskScope scope_;
};

}  // namespace dcfs
