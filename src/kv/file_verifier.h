#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "kv/key_value_store.h"

namespace dcfs::raft {

// Knows the size and checksum that each file of an open store should have, and compares the disk with them. A store
// itself reads its log and its manifest only when it is opened, and cold tables possibly never. Thread-safe.
class FileVerifier {
 public:
  // Records the present contents of the files in `directory`, if it exists. Nothing may change them meanwhile.
  Status add_existing_files(const std::filesystem::path& directory);
  // Call it once `bytes` are in the file.
  void record_append(const std::string& path, std::string_view bytes);
  // Call it before the file is deleted or replaced.
  void remove_file(const std::string& path);
  // `rename` renames the file, and returns whether it has succeeded.
  void rename_file(const std::string& source, const std::string& destination, const std::function<bool()>& rename);

  // Blocks. See KeyValueStore::verify_files.
  Status verify_files(Verification verification);

 private:
  struct Digest {
    uint64_t size = 0;
    uint32_t checksum = 0;
    uint64_t file_id = 0;  // Tells it from an earlier file at the same path.
  };
  struct Cursor {
    std::string path;
    Digest expected;
    Digest actual;
  };

  static Status read_file(const std::string& path, uint64_t end_offset, Digest& digest);
  std::map<std::string, Digest> list_files() const;
  // Returns `error` unless the file has been removed or replaced meanwhile.
  Status confirm_error(const std::string& path, uint64_t file_id, Status error) const;
  // Reads up to `max_bytes` after `cursor`, and resets it after the last file.
  Status verify_contents(Cursor& cursor, uint64_t max_bytes) const;

  mutable std::mutex mutex_;  // Never held during I/O.
  std::map<std::string, Digest> files_;
  uint64_t last_file_id_ = 0;

  // Of the scrub.
  Cursor cursor_;
  uint64_t step_count_ = 0;
};

}  // namespace dcfs::raft
