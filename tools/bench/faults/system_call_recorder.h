#pragma once

#include <atomic>
#include <filesystem>
#include <span>

#include "bench/history/history.h"
#include "common/files.h"

namespace dcfs::bench {

// An open file or directory.
struct RecordedFile {
  bool is_open() const { return descriptor.get() >= 0; }

  UniqueDescriptor descriptor{-1};
  InodeId inode = 0;
  uint64_t handle = 0;
};

// How the memory of a read or a write is laid out. The kernel splits calls differently for each layout.
struct BufferShape {
  size_t misalignment = 0;  // Below kBlockSize.
  size_t vector_count = 1;
};

// Makes the system calls of one thread, and records each as an operation. The functions that return bool return true
// on success, and those that return a file return a closed one on failure.
class SystemCallRecorder {
 public:
  // `last_id` numbers the writes and the handles of `client`, which must be below 255.
  SystemCallRecorder(history::ClientId client, std::atomic<uint32_t>& last_id) : client_(client), last_id_(last_id) {}

  std::deque<history::Operation> take_operations() { return std::exchange(operations_, {}); }
  // Returns a name that no other operation has used.
  std::string make_unique_name();

  // These two are not part of the recorded namespace, so the path must never be removed while it is in use.
  // Opens the directory, and creates it if it is missing.
  RecordedFile open_fixed_directory(const std::filesystem::path& path);
  RecordedFile open_fixed_file(const std::filesystem::path& path, int flags);
  // Records that `file` held the data of `write_id` before the history began.
  void assume_contents(const RecordedFile& file, history::WriteId write_id, uint64_t size);

  bool write(const RecordedFile& file, uint64_t offset, uint64_t length, BufferShape shape = {});
  // `file` must be open with O_APPEND. The offset is unknown: see resolve_append_offsets().
  bool append(const RecordedFile& file, uint64_t length);
  // Returns the number of bytes that it read.
  std::optional<uint64_t> read(const RecordedFile& file, uint64_t offset, uint64_t length, bool is_file_complete,
                               BufferShape shape = {});
  bool truncate(const RecordedFile& file, uint64_t size);
  std::optional<uint64_t> get_size(const RecordedFile& file);
  bool sync(const RecordedFile& file);
  bool close(RecordedFile& file);

  RecordedFile create_file(const RecordedFile& directory, const std::string& name);
  // `name` must be unique, because a second call finds out the inode.
  bool create_directory(const RecordedFile& directory, const std::string& name);
  RecordedFile look_up(const RecordedFile& directory, const std::string& name, int flags);
  // `source_name` must be unique, and refer to `inode`.
  bool link(InodeId inode, const RecordedFile& source, const std::string& source_name, const RecordedFile& target,
            const std::string& target_name);
  bool remove(const RecordedFile& directory, const std::string& name, bool is_directory);
  bool rename(const RecordedFile& source, const std::string& source_name, const RecordedFile& target,
              const std::string& target_name, bool is_exchange = false);
  bool list(const RecordedFile& directory);

 private:
  history::Operation& add_operation(history::OperationType type, const RecordedFile& file);
  history::Operation& add_operation(history::OperationType type, const RecordedFile& directory,
                                    const std::string& name);
  // Calls `open_file`, which returns a descriptor or -1.
  RecordedFile record_open(history::Operation& operation, const auto& open_file);
  bool record_write(history::Operation& operation, const RecordedFile& file, BufferShape shape);
  std::span<uint8_t> get_buffer(uint64_t length, BufferShape shape);

  const history::ClientId client_;
  std::atomic<uint32_t>& last_id_;
  std::deque<history::Operation> operations_;
  std::vector<uint8_t> memory_;
};

}  // namespace dcfs::bench
