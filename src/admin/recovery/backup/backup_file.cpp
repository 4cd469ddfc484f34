#include "admin/recovery/backup/backup_file.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "common/crc32c.h"
#include "common/units.h"

namespace dcfs::recovery {
namespace {

constexpr std::string_view kMagic = "DCFSMETA";
// Of the framing. The state of each Raft group in the file names its own feature level.
constexpr uint32_t kFormatVersion = 2;

constexpr size_t kIntegerSize = sizeof(uint32_t);
constexpr size_t kPreambleSize = kMagic.size() + kIntegerSize;
constexpr size_t kRecordPrefixSize = 2 * kIntegerSize;
constexpr uint32_t kMaxRecordSize = 16 * kMiB;

std::string encode_integer(uint32_t value) {
  std::string bytes(kIntegerSize, '\0');
  boost::endian::store_little_u32(reinterpret_cast<uint8_t*>(bytes.data()), value);
  return bytes;
}

uint32_t decode_integer(std::string_view bytes, size_t offset) {
  return boost::endian::load_little_u32(reinterpret_cast<const uint8_t*>(bytes.data() + offset));
}

// Each checksum continues the previous one, so a missing or reordered record is detected too.
uint32_t extend_checksum(uint32_t checksum, std::string_view bytes) {
  return compute_crc32c({reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()}, checksum);
}

}  // namespace

BackupWriter::BackupWriter(std::filesystem::path path, std::string temporary_path, UniqueDescriptor file)
    : path_(std::move(path)), temporary_path_(std::move(temporary_path)), file_(std::move(file)) {}

BackupWriter::~BackupWriter() {
  if (!temporary_path_.empty()) ::unlink(temporary_path_.c_str());
}

Result<std::unique_ptr<BackupWriter>> BackupWriter::create(const std::filesystem::path& path,
                                                           const proto::BackupRecord::Header& header) {
  std::error_code error;
  if (std::filesystem::exists(path, error) && !std::filesystem::is_regular_file(path, error)) {
    return make_error(ErrorCode::kInvalidArgument, "{} exists and is not a regular file", path.string());
  }
  std::string temporary_path = path.string() + ".partial-XXXXXX";
  UniqueDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (file.get() < 0) return make_system_error(errno, fmt::format("cannot create a file beside {}", path.string()));
  std::unique_ptr<BackupWriter> writer(new BackupWriter(path, std::move(temporary_path), std::move(file)));
  DCFS_RETURN_IF_ERROR(writer->write_bytes(std::string(kMagic) + encode_integer(kFormatVersion)));
  proto::BackupRecord record;
  *record.mutable_header() = header;
  DCFS_RETURN_IF_ERROR(writer->write_record(record));
  return writer;
}

Status BackupWriter::write_bytes(std::string_view bytes) {
  byte_count_ += bytes.size();
  return write_fully(file_.get(), bytes).add_context(temporary_path_);
}

Status BackupWriter::write_record(const proto::BackupRecord& record) {
  const std::string bytes = record.SerializeAsString();
  checksum_ = extend_checksum(checksum_, bytes);
  DCFS_RETURN_IF_ERROR(write_bytes(encode_integer(bytes.size()) + encode_integer(checksum_)));
  return write_bytes(bytes);
}

Status BackupWriter::add_page(RaftGroupId raft_group, proto::StatePage page) {
  pair_count_ += page.pairs_size();
  proto::BackupRecord record;
  record.mutable_page()->set_raft_group_id(raft_group);
  *record.mutable_page()->mutable_state() = std::move(page);
  return write_record(record);
}

Status BackupWriter::sync() {
  return ::fsync(file_.get()) == 0 ? Status()
                                   : make_system_error(errno, fmt::format("cannot sync {}", temporary_path_));
}

Status BackupWriter::finish() {
  proto::BackupRecord record;
  record.mutable_trailer()->set_pair_count(pair_count_);
  DCFS_RETURN_IF_ERROR(write_record(record));
  if (::fsync(file_.get()) != 0 || ::rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    return make_system_error(errno, fmt::format("cannot replace {}", path_.string()));
  }
  temporary_path_.clear();
  return sync_directory(std::filesystem::absolute(path_).parent_path());
}

Result<BackupReader> BackupReader::open(const std::filesystem::path& path) {
  DCFS_ASSIGN_OR_RETURN(UniqueDescriptor file, open_descriptor(path, O_RDONLY));
  BackupReader reader(std::move(file));
  DCFS_RETURN_IF_ERROR(reader.verify_file().add_context(path.string()));
  return reader;
}

Status BackupReader::check_preamble() const {
  DCFS_ASSIGN_OR_RETURN(const std::string preamble, read_bytes(0, kPreambleSize));
  if (!preamble.starts_with(kMagic)) return {ErrorCode::kInvalidArgument, "the file is not a dcfs metadata backup"};
  const uint32_t version = decode_integer(preamble, kMagic.size());
  if (version >= 1 && version <= kFormatVersion) return {};
  return make_error(ErrorCode::kUnsupported,
                    "the backup has format version {}, but this release reads versions 1 to {}", version,
                    kFormatVersion);
}

Status BackupReader::verify_file() {
  DCFS_RETURN_IF_ERROR(check_preamble());
  Cursor cursor{.offset = kPreambleSize};
  DCFS_ASSIGN_OR_RETURN(proto::BackupRecord record, read_record(cursor));
  header_ = record.header();
  uint64_t pair_count = 0;
  do {
    trailer_start_ = cursor;
    DCFS_ASSIGN_OR_RETURN(record, read_record(cursor));
    if (record.has_page()) starts_.try_emplace(record.page().raft_group_id(), trailer_start_);
    pair_count += record.page().state().pairs_size();
  } while (record.has_page());
  if (header_.groups().empty() || !record.has_trailer() || record.trailer().pair_count() != pair_count) {
    return {ErrorCode::kCorruption, "the backup is corrupt: its header or its trailer does not match its pages"};
  }
  if (!read_bytes(cursor.offset, 1).is_ok()) return {};
  return make_error(ErrorCode::kCorruption, "the backup is corrupt: bytes follow its end at offset {}", cursor.offset);
}

Result<std::string> BackupReader::read_bytes(uint64_t offset, size_t size) const {
  std::string bytes(size, '\0');
  for (size_t filled_size = 0; filled_size < size;) {
    const auto position = static_cast<off_t>(offset + filled_size);
    const ssize_t count = ::pread(file_.get(), bytes.data() + filled_size, size - filled_size, position);
    if (count < 0) return make_system_error(errno, "read failed");
    if (count == 0) return make_error(ErrorCode::kCorruption, "the backup is truncated at offset {}", position);
    filled_size += count;
  }
  return bytes;
}

Result<proto::BackupRecord> BackupReader::read_record(Cursor& cursor) const {
  const Status corruption =
      make_error(ErrorCode::kCorruption, "the backup is corrupt: the record at offset {} is invalid", cursor.offset);
  DCFS_ASSIGN_OR_RETURN(const std::string prefix, read_bytes(cursor.offset, kRecordPrefixSize));
  const uint32_t size = decode_integer(prefix, 0);
  if (size > kMaxRecordSize) return corruption;
  DCFS_ASSIGN_OR_RETURN(const std::string bytes, read_bytes(cursor.offset + kRecordPrefixSize, size));
  cursor = {cursor.offset + kRecordPrefixSize + size, extend_checksum(cursor.checksum, bytes)};
  proto::BackupRecord record;
  if (cursor.checksum != decode_integer(prefix, kIntegerSize) || !record.ParseFromString(bytes)) return corruption;
  return record;
}

const proto::LogPosition* BackupReader::find_position(RaftGroupId raft_group) const {
  const auto group = std::ranges::find(header_.groups(), raft_group, &proto::BackupRecord::Group::raft_group_id);
  return group == header_.groups().end() ? nullptr : &group->position();
}

BackupReader::Cursor BackupReader::get_start(RaftGroupId raft_group) const {
  const auto position = starts_.find(raft_group);
  return position == starts_.end() ? trailer_start_ : position->second;
}

Result<std::optional<proto::StatePage>> BackupReader::read_page(RaftGroupId raft_group, Cursor& cursor) const {
  DCFS_ASSIGN_OR_RETURN(proto::BackupRecord record, read_record(cursor));
  if (!record.has_page() || record.page().raft_group_id() != raft_group) return std::optional<proto::StatePage>();
  return std::optional(std::move(*record.mutable_page()->mutable_state()));
}

}  // namespace dcfs::recovery
