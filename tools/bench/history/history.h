#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/units.h"

// The record of what clients asked and got back while faults were injected. It depends neither on the simulator nor on
// the client library: results are errno values, and all times are from one monotonic clock.
namespace dcfs::history {

// One incarnation of a client. A client that is restarted gets a new id.
using ClientId = uint32_t;
// Unique in a history, from 1.
using WriteId = uint32_t;

enum class OperationType {
  // On the regular file `inode`.
  kOpen,
  kWrite,     // `length` bytes at `offset`, through `handle`. A short count is a failure, and the result `size`.
  kAppend,    // Like kWrite, but `offset` is a result.
  kSync,      // fsync or close of `handle`.
  kTruncate,  // To `size`.
  kRead,      // Up to `length` bytes at `offset`. The result is `runs`.
  kGetSize,   // The result is `size`.
  // On the namespace.
  kCreateFile,       // Exclusive creation of `entry`. The result is `inode`.
  kCreateDirectory,  // Like kCreateFile.
  kLink,             // Makes `entry` refer to `inode`.
  kUnlink,
  kRemoveDirectory,
  kRename,        // `entry` to `target`.
  kExchange,      // Swaps `entry` and `target`.
  kLookup,        // Of `entry`. The result is `inode`.
  kList,          // Of the directory `inode`, in one call. The result is `listing`.
  kGetLinkCount,  // Of `inode`. The result is `link_count`.
};

struct EntryName {
  auto operator<=>(const EntryName&) const = default;

  InodeId directory = 0;
  std::string name;
};

// Consecutive bytes of a read's result that have one source.
struct DataRun {
  static constexpr WriteId kZeros = 0;
  static constexpr WriteId kGarbage = UINT32_MAX;

  uint64_t get_end() const { return offset + length; }

  uint64_t offset = 0;
  uint64_t length = 0;
  WriteId write_id = kZeros;
  uint64_t write_offset = 0;           // The file offset at which that write must have started, going by the contents.
  std::vector<uint8_t> garbage_bytes;  // Of a run of kGarbage, up to one block.
};

struct Operation {
  bool has_returned() const { return end_time != TimePoint::max(); }
  bool has_succeeded() const { return has_returned() && error == 0; }
  // True if it returned success, or an error that reports the state of the namespace, such as ENOENT. Any other
  // operation may take effect at any later time, or never.
  bool has_known_outcome() const;
  bool is_namespace_operation() const { return type >= OperationType::kCreateFile; }
  // Returns the offset after the last byte that a read returned.
  uint64_t get_read_end() const { return runs.empty() ? offset : runs.back().get_end(); }

  OperationType type = OperationType::kOpen;
  ClientId client = 0;
  TimePoint start_time;
  TimePoint end_time = TimePoint::max();  // Stays so if the client crashed first.
  int error = 0;                          // An errno value.
  std::string error_message;              // Optional, for reports.

  InodeId inode = 0;
  uint64_t handle = 0;  // Identifies one open of a file. Never reused within a client.
  WriteId write_id = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t size = 0;
  std::vector<DataRun> runs;
  bool is_file_complete = false;  // For a read: the last writer had closed the file, so it needs no recall.
  // For a sync: it is part of a close or of a synchronous write, so it reports no loss from before its handle's open.
  bool is_implicit_sync = false;

  EntryName entry;
  EntryName target;
  std::map<std::string, InodeId> listing;
  uint32_t link_count = 0;
};

// A period in which P3 promises less.
struct Outage {
  std::optional<ClientId> client;  // Unset for all clients.
  TimePoint start_time;
  TimePoint end_time = TimePoint::max();
  bool may_fail_operations = false;  // Otherwise it only delays them.
  // The client is only paused or cut off. So an operation may fail only by a timeout, or on a file that another client
  // needed.
  bool is_client_alive = false;
  bool may_refuse_writes = false;  // The cluster may be full, so that a write, but never a sync, returns ENOSPC.
  Duration recall_delay{};         // How much longer than a silent client this one may keep a lease that another needs.
};

struct History {
  InodeId root_directory = kRootInode;  // Empty when the history starts. Inode ids are never reused.
  std::deque<Operation> operations;     // In any order.
  std::vector<Outage> outages;
};

struct Violation {
  std::string promise;  // "P1", "P2" or "P3".
  std::string description;
};

std::string format_time(TimePoint time);
std::string describe_operation(const Operation& operation);

}  // namespace dcfs::history
