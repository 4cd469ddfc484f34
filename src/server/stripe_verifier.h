#pragma once

#include <deque>
#include <map>
#include <set>
#include <span>

#include "cluster/cluster_client.h"
#include "codec/partial_stripe.h"
#include "proto/metadata.pb.h"

namespace dcfs {

enum class PieceState { kIntact, kMissing, kCorrupt, kUnreachable };

struct CheckedStripe {
  enum class Verdict {
    kIntact,
    kDegraded,
    kUnavailable,  // Too many pieces are missing, corrupt, or on drives that were all down at one time.
    kUndecided,    // It depends on drives that are up, and did not answer or await their survey.
  };
  struct Piece {
    PieceState get_state(DriveId drive) const;

    DriveId member = 0;
    std::map<DriveId, PieceState> answers;
    BlockSet intact_blocks;  // Of a corrupt copy.
  };

  // Counts the pieces by their state on the group's members.
  size_t count_pieces(PieceState state) const;

  proto::ListStripes::Entry entry;
  StripeLayout layout;
  std::vector<Piece> pieces;
  uint64_t group_version = 0;  // At the last answers.
  Verdict verdict = Verdict::kUndecided;
};

// Has the drives verify the pieces of stripes, while servers restart and rebuilds move the pieces.
class StripeVerifier {
 public:
  enum class Depth {
    kPresence,  // A piece in the index of its drive counts as intact, unless it is known to be corrupt.
    kContents,
  };

  explicit StripeVerifier(ClusterClient& cluster) : cluster_(cluster) {}

  // Sets the pieces and the verdict of each stripe.
  Task<> verify_stripes(std::span<CheckedStripe> stripes, Depth depth);
  // True if a drive that is up did not answer during the last verify_stripes().
  bool has_abandoned_drives() const { return !abandoned_drives_.empty(); }
  // Waits until the map is as new as the manager's. An older one would make moved pieces look missing.
  Task<Status> synchronize_map();
  // True if a drive that is up may have slots that a recovered manager has yet to list.
  bool has_pending_survey() const;

 private:
  struct PieceReference {
    CheckedStripe* stripe;
    uint32_t piece_index;
  };
  using Queues = std::map<DriveId, std::deque<PieceReference>>;

  // Returns the member, followed by the other drives that may have the piece if `includes_others`.
  std::vector<DriveId> list_holders(const CheckedStripe& stripe, uint32_t piece_index, bool includes_others) const;
  // Queues the questions that the map leaves open. Returns false if there is none.
  bool queue_pieces(CheckedStripe& stripe, Queues& queues) const;
  Task<> verify_drive(DriveId drive, std::deque<PieceReference>& queue);
  Task<> record_failure(DriveId drive);
  Task<> verify_pieces(DriveId drive, std::deque<PieceReference>& queue);
  CheckedStripe::Verdict judge_stripe(const CheckedStripe& stripe, bool is_map_complete) const;

  ClusterClient& cluster_;
  Depth depth_ = Depth::kContents;
  std::map<DriveId, TimePoint> failure_times_;  // When the calls to each drive began to fail.
  std::set<DriveId> abandoned_drives_;          // For the present stripes.
};

}  // namespace dcfs
