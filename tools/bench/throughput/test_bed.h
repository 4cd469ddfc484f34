#pragma once

#include <memory>
#include <optional>

#include "bench/file_set.h"
#include "bench/throughput/throughput_options.h"

namespace dcfs::bench {

// The file system that a throughput benchmark measures.
class TestBed {
 public:
  // Attaches to `options.mounts`, or starts a cluster with space for `stored_bytes` of files.
  static Result<std::unique_ptr<TestBed>> create(const ThroughputOptions& options, uint64_t stored_bytes);
  virtual ~TestBed() = default;

  // Returns mounts that have cached nothing. Earlier ones become invalid.
  virtual Result<MountList> remount() = 0;
  virtual Result<std::vector<pid_t>> list_servers() = 0;
  virtual Result<std::vector<pid_t>> list_mount_daemons() = 0;
  // Returns the bytes that all drives have read for clients, if that is known.
  virtual std::optional<uint64_t> count_fetched_bytes() = 0;
};

}  // namespace dcfs::bench
