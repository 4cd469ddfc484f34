#pragma once

#include <vector>

#include "bench/full_server/full_server.h"
#include "bench/run_state.h"
#include "codec/stripe_codec.h"
#include "proto/storage.pb.h"
#include "runtime/rpc/rpc.h"

namespace dcfs::bench::full_server {

inline constexpr ServerId kRealServer = 0;
inline constexpr uint32_t kGroupWidth = kClayDataCount + kClayParityCount;
inline constexpr StripeLayout kLayout{CodecId::kClay, kClayDataCount, kClayParityCount, kGroupWidth, kMiB, 128 * kKiB};
// Of the manager and of the one shard.
inline constexpr uint64_t kLeaderTerm = 1;
// An overloaded server is slow, which is a result and not a failure.
inline constexpr Duration kCallTimeout = 1min;

// One slot of one group on a drive of the real server.
struct Location {
  DriveId drive = 0;
  GroupId group = 0;
  uint32_t slot = 0;
};

// Each kind of stored data has one group for each combination of a drive of the real server and a slot.
enum class DataKind { kDataset, kCheckpoint };

// The dataset has one copy of every piece, spread evenly over the drives.
Location find_dataset_piece(StripeId stripe, uint32_t slot, uint32_t drive_count);
// Turns a read of a synthetic server's piece into a read of the same piece in the dataset.
void redirect_to_dataset(proto::ReadPiece::Request& request, uint32_t drive_count);

// The ids, the addresses and the data that all parts of the benchmark agree on. Immutable, and so thread-safe.
//
// Every group has the same stripes, with the ids 1 to `stripes_per_task`, so they are encoded only once.
class Scenario {
 public:
  Scenario(const FullServerOptions& benchmark_options, RunState& run_state, Credential server_credential);

  Address get_control_address(ServerId server) const;
  Address get_data_address(ServerId server) const;
  Address get_manager_address() const { return get_control_address(kRealServer + 1); }
  ServerId get_lost_server() const { return options.server_count - 1; }
  DriveId get_drive_id(ServerId server, uint32_t index) const { return 1 + server * options.drive_count + index; }

  std::vector<Location> list_locations(DataKind kind) const;

  // These call the real server.
  Task<Status> write_piece(RpcEndpoint& endpoint, Location location, StripeId stripe) const;
  // Returns kCorruption if a byte or a checksum differs from what was encoded.
  Task<Status> read_and_verify(RpcEndpoint& endpoint, Location location, StripeId stripe, BlockSpan span,
                               TrafficClass traffic_class) const;
  // Deletes the stripes 1 to `stripe_count`.
  Task<Status> delete_stripes(RpcEndpoint& endpoint, GroupId group, uint32_t stripe_count) const;

  const FullServerOptions options;
  RunState& run;
  const Credential credential;

 private:
  std::vector<std::vector<PieceRange>> pieces_;  // By stripe id - 1, then by piece index.
};

}  // namespace dcfs::bench::full_server
