#pragma once

#include <sys/stat.h>
#include <sys/uio.h>

#include <istream>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/status.h"

namespace dcfs::fuse {

// The operating system's view of the threads that send requests: their directories in /proc, and their memory.
// thread_inspection.h interprets it. Each `path` is relative to /proc/`thread_id`. All methods are thread-safe.
class CallerInspector {
 public:
  struct Mapping {
    uint64_t begin = 0;
    uint64_t end = 0;
    uint64_t file_offset = 0;
    bool is_readable = false;
    bool is_writable = false;
    bool may_have_file = true;
  };

  // Returns the inspector of the real system, unless a test has installed another.
  static CallerInspector& get_current();

  virtual ~CallerInspector() = default;

  // Returns the whole file, or an empty string on failure.
  virtual std::string read_file(uint64_t thread_id, std::string_view path) = 0;
  // For a long file of which only the start may be needed. On failure, the stream has its failbit set.
  virtual std::unique_ptr<std::istream> open_file(uint64_t thread_id, std::string_view path) = 0;
  virtual Result<std::vector<std::string>> list_directory(uint64_t thread_id, std::string_view path) = 0;
  // Returns the kernel's cached attributes of the file that the link `path` refers to. Sends no request to a mount.
  virtual Result<struct statx> get_target_attributes(uint64_t thread_id, std::string_view path) = 0;
  // Copies `segments` of the thread's memory to `target`, up to the first unreadable byte, and returns that length.
  // Blocks during page faults, which can wait for a request to this mount.
  virtual Result<size_t> read_memory(uint64_t thread_id, std::span<const iovec> segments, void* target) = 0;
  // Returns the mapping that contains `address`, one without permissions if none does, or nothing on failure.
  virtual std::optional<Mapping> find_mapping(uint64_t thread_id, uint64_t address);
  // If it is true, `thread_id` is also the id of its process.
  virtual bool is_main_thread(uint64_t /*thread_id*/) { return false; }
  // Also true for a thread that /proc hides.
  virtual bool has_thread(uint64_t thread_id) = 0;

 protected:
  // Null restores the inspector of the real system.
  static void set_current(CallerInspector* inspector);
};

}  // namespace dcfs::fuse
