#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "codec/block_set.h"
#include "common/commit_marks.h"
#include "drive/block_device.h"
#include "drive/extent.h"
#include "drive/piece_types.h"
#include "runtime/async/traffic_class.h"

namespace dcfs {

// The pieces and the seals of one drive, with the drive's scheduler and throttle. It verifies checksums only
// to salvage a damaged journal. Every operation is safe to cancel. After a failed write or sync, or damage to a
// superblock, get_failure() is set and mutations return it.
class PieceStore {
 public:
  // Returns the identity on `device`, kNotFound if the device is blank, kUnsupported for a newer format version,
  // kCorruption for a damaged dcfs drive, and kAlreadyExists if it holds data that is not from dcfs. Writes nothing.
  // If `commit_marks` is not null, it receives the marks of the same superblock.
  static Task<Result<DriveIdentity>> read_identity(BlockDevice& device,
                                                   std::vector<CommitMark>* commit_marks = nullptr);
  // Returns kAlreadyExists if another program has written to a drive that had `format_id`, or an unknown one if 0.
  static Task<Status> check_for_foreign_data(BlockDevice& device, uint64_t format_id);
  // Overwrites `device` with an empty store.
  static Task<Status> format(BlockDevice& device, DriveIdentity identity);
  // Loads the index, which lacks the records that damage to the journal has destroyed. `bandwidth` is the throttle in
  // bytes per second, or 0. `device` must outlive the store.
  static Task<Result<std::unique_ptr<PieceStore>>> open(BlockDevice& device, uint64_t bandwidth);

  // Destroy the tasks of all operations first.
  virtual ~PieceStore() = default;

  // Writes the data and queues the piece's record. If it fails or is cancelled, nothing is stored. Otherwise the next
  // commit makes the piece durable, and only then listed and readable, in place of any piece with the same key.
  // Returns kNoSpace if the drive is full. If the storage below it is, all of its capacity counts as used until
  // check_device() finds space again.
  virtual Task<Status> stage_piece(PieceKey key, StripeLayout layout, StoredRange piece, IoOrigin origin) = 0;
  // Returns once every piece that was staged before is durable.
  virtual Task<Status> wait_for_commit() = 0;
  // `offset` and `length` are multiples of kBlockSize. A kMaintenance read takes nothing from a cache.
  // Returns kNotFound if there is no such piece. A concurrent deletion never yields another piece's bytes.
  Task<Result<StoredRange>> read_piece(PieceKey key, uint32_t offset, uint32_t length, IoOrigin origin);
  // Like read_piece(), without the blocks in `omitted`.
  virtual Task<Result<StoredBlocks>> read_blocks(PieceKey key, uint32_t offset, uint32_t length, IoOrigin origin,
                                                 BlockSet omitted) = 0;
  // Ignores missing pieces. Works on a full drive. Returns once the deletion is durable.
  virtual Task<Status> delete_pieces(std::vector<PieceKey> keys) = 0;

  // Raises the sealed version of `group` at once, and returns when it is durable. Concurrent calls share a sync.
  virtual Task<Status> seal_group(GroupId group, uint64_t version) = 0;
  // Returns 0 if the group was never sealed.
  virtual uint64_t get_sealed_version(GroupId group) const = 0;
  // Returns the groups that have a durable seal, in ascending order.
  virtual std::vector<GroupId> list_sealed_groups() const = 0;
  // Drops the seal of `group`, but none of its pieces. Returns once that is durable.
  virtual Task<Status> forget_group(GroupId group) = 0;

  virtual std::optional<StripeLayout> find_piece(const PieceKey& key) const = 0;
  // Returns the device blocks of a piece, or none if there is no such piece.
  virtual drive::ExtentList list_extents(const PieceKey& key) const = 0;
  // Records that a piece is corrupt, because a device may not remap a bad block when it is written again. Its blocks
  // are suspect from then on, also after the drive is opened again.
  virtual void mark_blocks_suspect(const PieceKey& key) = 0;
  // Returns extents that cover the suspect blocks.
  virtual const drive::ExtentList& get_suspect_extents() const = 0;
  // Returns the slots that hold pieces, in ascending order.
  virtual std::vector<SlotKey> list_slots() const = 0;
  // Returns the pieces of `slot` in ascending order of stripe id.
  virtual std::vector<PieceEntry> list_pieces(SlotKey slot) const = 0;
  virtual std::vector<PieceEntry> list_unsorted_pieces(SlotKey slot) const = 0;

  virtual const DriveIdentity& get_identity() const = 0;
  virtual DriveStatistics get_statistics() const = 0;
  virtual Duration estimate_queue_delay(TrafficClass traffic_class) const = 0;
  // The bytes of requests that the device has transferred. It advances within a large request.
  virtual uint64_t get_completed_bytes() const = 0;
  // For how long the device has had operations without completing any. 0 while it is idle.
  virtual Duration get_stall_duration() const = 0;
  // In bytes per second.
  virtual double get_measured_bandwidth() const = 0;
  // Changes the throttle that open() was given.
  virtual void set_bandwidth(uint64_t bandwidth) = 0;
  virtual Status get_failure() const = 0;
  // Sets the failure if the device was removed, truncated, overwritten or rolled back. Call it every second.
  virtual Task<Status> check_device() = 0;
  // Reads all that open() would, and returns once its damaged parts are replaced. That can leave small pieces corrupt.
  virtual Task<Status> verify_journal() = 0;

  virtual ScrubProgress get_scrub_progress() const = 0;
  // Stores `progress` in the background.
  virtual void set_scrub_progress(const ScrubProgress& progress) = 0;
  virtual const GenerationMarks& get_generation_marks() const = 0;
  // Stores `marks` in the background. A new `manager_first_term` is durable before any piece that is staged later.
  virtual void set_generation_marks(const GenerationMarks& marks) = 0;
  // Returns once they are durable.
  virtual Task<Status> wait_for_generation_marks() = 0;
  // Stores at most kMaxCommitMarkCount `marks` in the background, in place of the earlier ones.
  virtual void set_commit_marks(std::vector<CommitMark> marks) = 0;
};

}  // namespace dcfs
