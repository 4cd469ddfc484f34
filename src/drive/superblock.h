#pragma once

#include <array>

#include "common/commit_marks.h"
#include "drive/scheduled_device.h"

namespace dcfs::drive {

inline constexpr uint32_t kDriveFormatVersion = 1;
inline constexpr size_t kSuperblockCopyCount = 2;

// A drive holds a superblock, the journal, the data area and a second superblock, in this order.
struct Geometry {
  uint64_t block_count = 0;
  uint64_t journal_block_count = 0;

  uint64_t get_superblock_index(size_t copy_index) const { return copy_index == 0 ? 0 : block_count - 1; }
  Extent get_journal_area() const { return {1, journal_block_count}; }
  Extent get_data_area() const { return {1 + journal_block_count, block_count - journal_block_count - 2}; }
};

// A point in the chain of journal blocks.
struct JournalCursor {
  uint64_t sequence = 0;           // Of the next block.
  uint32_t previous_checksum = 0;  // Of the block before it.
  bool operator==(const JournalCursor&) const = default;
};

struct JournalBounds {
  JournalCursor tail;          // Replay starts here.
  uint64_t head_sequence = 0;  // The blocks before this one are durable.
  bool operator==(const JournalBounds&) const = default;
};

struct Superblock {
  DriveIdentity identity;
  Geometry geometry;
  uint64_t generation = 0;  // Grows with each write. Generation g is stored in copy g % 2.
  JournalBounds journal_bounds;
  ScrubProgress scrub_progress;
  GenerationMarks generation_marks;
  std::vector<CommitMark> commit_marks;
  ExtentList suspect_extents;  // They cover the blocks that have held a corrupt piece.
};

// Returns the newest valid copy, or an error of PieceStore::read_identity.
Task<Result<Superblock>> load_superblock(ScheduledDevice& device);
// Returns kAlreadyExists if a device that is not dedicated starts with blocks that dcfs cannot have written. Another
// program may leave either superblock copy alone. `format_id` is 0 if it is unknown. `drive_block_count` is the size at
// its format. A short file that still starts with a superblock was truncated, so its other damage is not foreign data.
Task<Status> check_for_foreign_data(ScheduledDevice& device, uint64_t format_id, uint64_t drive_block_count);
// Returns the superblock of an empty drive of `block_count` blocks.
Result<Superblock> create_superblock(DriveIdentity identity, uint64_t block_count);

// Updates the two copies alternately, so that one of them is durable and sufficient for recovery at any time.
// Any error sets the device's failure.
class SuperblockWriter {
 public:
  SuperblockWriter(ScheduledDevice& device, Superblock superblock)
      : device_(device), superblock_(std::move(superblock)) {}

  // Fails if the device refuses writes. It rewrites the older copy with its own contents, unless that is unreadable.
  Task<Status> probe_write();
  // Overwrites both copies, whatever they hold. Call it before the methods below.
  Task<Status> initialize_copies(JournalBounds bounds);
  // Verifies both copies, so that the write cannot hide a rollback, and overwrites the older one. Do not cancel it.
  Task<Status> update_bounds(JournalBounds bounds);
  // Fails unless both copies are as last written.
  Task<Status> verify_copies();

  // The next write stores these.
  void set_generation_marks(const GenerationMarks& marks) { generation_marks_ = marks; }
  const GenerationMarks& get_generation_marks() const { return generation_marks_; }
  void set_commit_marks(std::vector<CommitMark> marks) { commit_marks_ = std::move(marks); }
  void set_scrub_progress(const ScrubProgress& progress) { scrub_progress_ = progress; }
  const ScrubProgress& get_scrub_progress() const { return scrub_progress_; }
  void add_suspect_extents(const ExtentList& extents);
  const ExtentList& get_suspect_extents() const { return suspect_extents_; }
  bool are_suspect_extents_durable() const { return durable_suspect_extents_ == suspect_extents_; }
  // True if the newer copy has `bounds` and the values above.
  bool is_current(const JournalBounds& bounds) const {
    return superblock_.journal_bounds == bounds && superblock_.scrub_progress == scrub_progress_ &&
           superblock_.generation_marks == generation_marks_ && superblock_.commit_marks == commit_marks_ &&
           superblock_.suspect_extents == suspect_extents_;
  }
  const GenerationMarks& get_durable_generation_marks() const { return durable_generation_marks_; }

  const Superblock& get_superblock() const { return superblock_; }
  // No copy needs the journal blocks before this sequence.
  uint64_t get_oldest_tail_sequence() const { return std::min(copies_[0].tail_sequence, copies_[1].tail_sequence); }

 private:
  struct Copy {
    Buffer contents;
    uint64_t tail_sequence = 0;
  };

  Task<Status> write_next_copy(JournalBounds bounds);
  Task<Status> compare_copies();

  ScheduledDevice& device_;
  Superblock superblock_;
  ScrubProgress scrub_progress_ = superblock_.scrub_progress;
  GenerationMarks generation_marks_ = superblock_.generation_marks;
  GenerationMarks durable_generation_marks_ = superblock_.generation_marks;
  std::vector<CommitMark> commit_marks_ = superblock_.commit_marks;
  ExtentList suspect_extents_ = superblock_.suspect_extents;
  ExtentList durable_suspect_extents_ = superblock_.suspect_extents;
  std::array<Copy, kSuperblockCopyCount> copies_;
  Semaphore mutex_{1};
};

}  // namespace dcfs::drive
