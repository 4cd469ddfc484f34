#pragma once

#include <compare>
#include <string>

#include "codec/stripe_layout.h"
#include "common/buffer.h"
#include "common/ids.h"
#include "runtime/async/traffic_class.h"
#include "runtime/flow/fair_queue.h"

namespace dcfs {

struct SlotKey {
  GroupId group = 0;
  uint32_t slot = 0;
  auto operator<=>(const SlotKey&) const = default;
};

struct PieceKey {
  SlotKey slot;
  StripeId stripe = 0;
  auto operator<=>(const PieceKey&) const = default;
};

struct PieceEntry {
  StripeId stripe = 0;
  StripeLayout layout;
};

// A block-aligned range of a piece, with get_checksum_stride() bytes of checksums per block.
struct StoredRange {
  Buffer data;
  std::string checksums;
};

// A StoredRange with only some of its blocks. The checksums cover the whole range.
struct StoredBlocks {
  BufferChain data;
  std::string checksums;
};

// For whom a drive does a transfer.
struct IoOrigin {
  IoOrigin(TrafficClass origin_class, FlowId origin_flow_id = 0)
      : traffic_class(origin_class), flow_id(origin_flow_id) {}

  TrafficClass traffic_class;
  FlowId flow_id;
};

struct DriveIdentity {
  ClusterId cluster_id;
  ServerId server_id = 0;
  uint64_t format_id = 0;  // Random and never 0. Each format draws a new one.
};

// How far the periodic scrub has come.
struct ScrubProgress {
  PieceKey last_key;         // It goes on after this one.
  int64_t wall_time_ns = 0;  // When that piece was due, or 0 on a new drive.
  bool operator==(const ScrubProgress&) const = default;
};

inline constexpr size_t kMaxRestoreMarksSize = 622;
inline constexpr size_t kRestoreMarksLengthSize = 2;

// What a drive remembers of its cluster's recoveries, in case the servers lose their directories. 0 on a new drive.
struct GenerationMarks {
  uint64_t lineage_id = 0;          // Identifies the `dcfs init` that the pieces belong to.
  uint64_t manager_first_term = 0;  // Of the latest generation of the manager in that lineage.
  // The highest of all generations of all Raft groups.
  uint64_t max_first_term = 0;
  uint64_t max_id_floor = 0;
  // The cluster's feature level and minimum client level. Both are 0 at the base level.
  uint32_t cluster_level = 0;
  uint32_t min_client_level = 0;
  // Two parts of a serialized RestoreMarks, of at most kMaxRestoreMarksSize bytes with the length of the second.
  // Release 0.5.1 erases the second, so it has the whole space after a rollback.
  std::string restore_marks;
  std::string revocation_history;
  bool operator==(const GenerationMarks&) const = default;
};

struct DriveStatistics {
  uint64_t capacity_bytes = 0;  // Available to pieces when the drive is empty.
  uint64_t used_bytes = 0;
  bool lacks_underlying_space = false;      // The storage below a sparse file or a thin device is full.
  bool has_allocation_failed = false;       // As in BlockDevice.
  bool can_discard = true;                  // As in BlockDevice.
  bool has_discarded_free_extents = false;  // They take no space in the storage below the drive.
  uint64_t written_journal_bytes = 0;       // The part of the journal area that has ever been written.
  uint64_t piece_count = 0;
  uint64_t damaged_journal_block_count = 0;  // Found since the store was opened.
  // Bytes that passed the device since the store was opened, indexed by TrafficClass. The journal and the
  // superblocks count as kControl.
  uint64_t read_bytes[kTrafficClassCount] = {};
  uint64_t written_bytes[kTrafficClassCount] = {};
  Duration busy_time{};  // With a transfer on the device.
};

}  // namespace dcfs
