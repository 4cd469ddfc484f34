#pragma once

#include <map>
#include <optional>

#include "common/files.h"
#include "common/ids.h"
#include "proto/recovery.pb.h"

// The file format of a metadata backup. docs/design/formats.md describes it.
namespace dcfs::recovery {

// Writes a backup to a temporary file of mode 0600 beside `path`. Without finish(), it leaves nothing behind.
class BackupWriter {
 public:
  static Result<std::unique_ptr<BackupWriter>> create(const std::filesystem::path& path,
                                                      const proto::BackupRecord::Header& header);
  ~BackupWriter();

  Status add_page(RaftGroupId raft_group, proto::StatePage page);
  // Makes the pages durable, so that finish() takes little time.
  Status sync();
  // Replaces `path`, atomically and durably.
  Status finish();

  uint64_t get_pair_count() const { return pair_count_; }
  uint64_t get_byte_count() const { return byte_count_; }

 private:
  BackupWriter(std::filesystem::path path, std::string temporary_path, UniqueDescriptor file);

  Status write_bytes(std::string_view bytes);
  Status write_record(const proto::BackupRecord& record);

  std::filesystem::path path_;
  std::string temporary_path_;  // Empty once it is renamed.
  UniqueDescriptor file_;
  uint32_t checksum_ = 0;
  uint64_t pair_count_ = 0;
  uint64_t byte_count_ = 0;
};

class BackupReader {
 public:
  // A position between two records.
  struct Cursor {
    uint64_t offset = 0;
    uint32_t checksum = 0;  // Of the previous record.
  };

  // Verifies the whole file. Returns kCorruption if it is damaged or truncated, and kUnsupported if it is too new.
  static Result<BackupReader> open(const std::filesystem::path& path);

  const proto::BackupRecord::Header& get_header() const { return header_; }
  // Returns null if the backup does not have the group.
  const proto::LogPosition* find_position(RaftGroupId raft_group) const;
  // Returns the cursor before the first page of a group.
  Cursor get_start(RaftGroupId raft_group) const;
  // Returns the page at `cursor` and advances it, or returns nothing after the last page of `raft_group`.
  Result<std::optional<proto::StatePage>> read_page(RaftGroupId raft_group, Cursor& cursor) const;

 private:
  explicit BackupReader(UniqueDescriptor file) : file_(std::move(file)) {}

  Status verify_file();
  Status check_preamble() const;
  Result<std::string> read_bytes(uint64_t offset, size_t size) const;
  Result<proto::BackupRecord> read_record(Cursor& cursor) const;

  UniqueDescriptor file_;
  proto::BackupRecord::Header header_;
  std::map<RaftGroupId, Cursor> starts_;
  Cursor trailer_start_;
};

}  // namespace dcfs::recovery
