#pragma once

#include <linux/fuse.h>

#include <array>
#include <atomic>
#include <climits>
#include <memory>
#include <set>
#include <vector>

#include "common/files.h"
#include "common/units.h"

namespace dcfs::fuse {

class RequestSlots;

// The memfd that all processes and programs of one mount share, so that a successor can continue after a crash
// (docs/design/mount.md). It is sparse: only the used part of each region takes memory.
class RestartMemory {
 public:
  static constexpr size_t kLogSize = 2 * kGiB;

  // The contents of a file. It is empty if the file exceeds the capacity, or if a crash has interrupted store().
  struct SavedText {
    void store(std::string_view text);
    std::string load() const { return {bytes.data(), size}; }

    std::atomic<uint64_t> size;
    std::array<char, 256 * kKiB> bytes;
  };

  // It is zero at first. Fields may only be appended.
  struct Header {
    std::atomic<bool> is_restartable;  // From the INIT request until the mount begins to stop.
    // The inode number of the lifetime pipe whose supervisor is responsible. Two supervisors exist during a takeover.
    std::atomic<uint64_t> lifetime_pipe_id;
    std::array<TimePoint, 10> restart_times;  // The latest ones, in ascending order.
    uint64_t mount_size;
    std::array<char, 256 * kKiB> mount;  // An encoded InheritedMount.
    dev_t mount_device;                  // Set only for a mount with a SyncDevice.
    std::array<char, PATH_MAX> mount_path;
    uint64_t root_inode;  // The mounted directory. 0 stands for the root directory of the file system.
    uint64_t client_id;
    // Both are empty in a mount of release 0.4.
    SavedText config;
    SavedText credential;
    // The supervisor that is raising cached sizes, or 0, and how often one has begun to (raised_sizes.h).
    std::atomic<pid_t> raising_process_id;
    std::atomic<uint64_t> raise_count;
    dev_t raised_device;             // That of the mount.
    uint64_t corrected_raise_count;  // The mount has lowered all sizes after that many.
  };

  static Result<RestartMemory> create();
  static Result<RestartMemory> attach(UniqueDescriptor file);

  int get_descriptor() const { return file_->get(); }
  Header& get_header() const { return *reinterpret_cast<Header*>(mapping_.get()); }
  // For client::RestartLog.
  std::shared_ptr<char> get_log_memory() const;
  // A program calls each at most once: for the mount's connection, and for that of its SyncDevice.
  std::shared_ptr<RequestSlots> open_request_slots(int device) const;
  std::shared_ptr<RequestSlots> open_backing_request_slots(int device) const;
  // For another process. Both list the requests that the mount has read and not answered.
  std::vector<fuse_in_header> list_request_headers() const;
  std::set<uint64_t> list_requested_nodes() const;

  // Both take either end of a supervisor's lifetime pipe.
  void set_responsible_supervisor(int lifetime_pipe) const;
  bool is_responsible_supervisor(int lifetime_pipe) const;

 private:
  std::shared_ptr<char> get_region(size_t offset) const { return {mapping_, mapping_.get() + offset}; }

  std::shared_ptr<UniqueDescriptor> file_;
  std::shared_ptr<char> mapping_;
};

}  // namespace dcfs::fuse
