#pragma once

#include <atomic>
#include <memory>
#include <span>

#include "common/files.h"
#include "common/units.h"

namespace dcfs::fuse {

// The memfd that a mount writes and its supervisor reads: a header, followed by an array of records that can grow.
//
// The mount can be paused or killed at any instruction, so there is no lock, and each single store leaves a valid
// state. The two processes can be of different releases. A reader ignores records of an unknown kind, and reserved
// bytes are zero, so additions keep the version. Any other change of the layout must increment it.
class SupervisorMemory {
 public:
  static constexpr uint64_t kVersion = 1;

  struct alignas(4096) Header {
    uint64_t magic;
    uint64_t version;
    // Of CLOCK_MONOTONIC. From then on, the supervisor invalidates the pages of the open files, and the attributes of
    // the directories.
    std::atomic<TimePoint> invalidation_deadline;
    std::atomic<uint64_t> change_count;  // Incremented before each change of a record.
  };

  enum class RecordKind : uint8_t { kUnused, kOpenFile, kCleanPages, kWritablePages, kDirectory, kReadOnlyFile };

  // The other fields change only while `kind` is kUnused, except that `end` of kReadOnlyFile is the cached size.
  struct Record {
    std::atomic<RecordKind> kind;
    std::atomic<uint64_t> node_id;
    std::atomic<uint64_t> begin;  // The byte range of pages that the kernel may have.
    std::atomic<uint64_t> end;
  };

  static Result<std::unique_ptr<SupervisorMemory>> create();
  // Maps the memory that another process has created. Fails for another version.
  static Result<std::unique_ptr<SupervisorMemory>> attach(UniqueDescriptor file);
  SupervisorMemory(const SupervisorMemory&) = delete;
  SupervisorMemory& operator=(const SupervisorMemory&) = delete;
  ~SupervisorMemory();

  int get_descriptor() const { return file_.get(); }
  // The two functions below invalidate these results.
  Header& get_header() const { return *static_cast<Header*>(address_); }
  std::span<Record> get_records() const;

  // For the writer. Appends unused records.
  Status double_size();
  // For the reader. Maps the records that the writer has appended.
  Status update_mapping();

 private:
  explicit SupervisorMemory(UniqueDescriptor file) : file_(std::move(file)) {}
  Status set_size(size_t size);

  const UniqueDescriptor file_;
  void* address_ = nullptr;
  size_t size_ = 0;
};

}  // namespace dcfs::fuse
