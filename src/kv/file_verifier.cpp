#include "kv/file_verifier.h"

#include <fcntl.h>
#include <unistd.h>

#include <limits>

#include "common/crc32c.h"
#include "common/files.h"

namespace dcfs::raft {
namespace {

constexpr uint64_t kBytesPerStep = 2 * kMiB;
constexpr uint64_t kReadSize = 256 * kKiB;
// Keeps a small store from being read continuously.
constexpr uint64_t kMinStepsPerScrub = 10;

// RocksDB opens a database without the others, or rewrites them under temporary names.
bool is_needed_to_open(const std::filesystem::path& path) {
  return path.extension() == ".sst" || path.extension() == ".log" || path.filename() == "CURRENT" ||
         path.filename().string().starts_with("MANIFEST-");
}

}  // namespace

Status FileVerifier::add_existing_files(const std::filesystem::path& directory) {
  namespace fs = std::filesystem;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::end(entry); entry.increment(error)) {
    if (!is_needed_to_open(entry->path())) continue;
    Digest digest;
    const uint64_t size = entry->file_size(error);
    if (error) break;
    if (const Status status = read_file(entry->path(), size, digest); !status.is_ok()) {
      return {ErrorCode::kIoError, status.get_message()};
    }
    const std::scoped_lock lock(mutex_);
    files_.try_emplace(entry->path(), digest);
  }
  if (!error || error == std::errc::no_such_file_or_directory) return {};
  return make_error(ErrorCode::kIoError, "cannot list {}: {}", directory.string(), error.message());
}

void FileVerifier::record_append(const std::string& path, std::string_view bytes) {
  const std::scoped_lock lock(mutex_);
  Digest& digest = files_.try_emplace(path, Digest{.file_id = ++last_file_id_}).first->second;
  digest.size += bytes.size();
  digest.checksum = compute_crc32c(bytes, digest.checksum);
}

void FileVerifier::remove_file(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  files_.erase(path);
}

void FileVerifier::rename_file(const std::string& source, const std::string& destination,
                               const std::function<bool()>& rename) {
  std::unique_lock lock(mutex_);
  auto file = files_.extract(source);
  files_.erase(destination);
  lock.unlock();
  if (!rename() || !file) return;
  lock.lock();
  files_[destination] = file.mapped();
}

Status FileVerifier::verify_files(Verification verification) {
  for (const auto& [path, digest] : list_files()) {
    std::error_code error;
    if (std::filesystem::file_size(path, error) >= digest.size && !error) continue;
    DCFS_RETURN_IF_ERROR(
        confirm_error(path, digest.file_id, make_error(ErrorCode::kCorruption, "{} is missing or truncated", path)));
  }
  if (verification == Verification::kComplete) {
    Cursor cursor;
    return verify_contents(cursor, std::numeric_limits<uint64_t>::max());
  }
  ++step_count_;
  if (cursor_.path.empty()) {
    if (step_count_ < kMinStepsPerScrub) return {};
    step_count_ = 0;
  }
  return verify_contents(cursor_, kBytesPerStep);
}

Status FileVerifier::read_file(const std::string& path, uint64_t end_offset, Digest& digest) {
  const Result<UniqueDescriptor> file = open_descriptor(path, O_RDONLY);
  if (!file.is_ok()) return {ErrorCode::kUnavailable, file.get_status().get_message()};
  std::string buffer(kReadSize, '\0');
  while (digest.size < end_offset) {
    const auto offset = static_cast<off_t>(digest.size);
    // The page cache would hide damage on the disk. The read fills it again.
    ::posix_fadvise(file->get(), offset, kReadSize, POSIX_FADV_DONTNEED);
    const ssize_t size = ::pread(file->get(), buffer.data(), std::min(kReadSize, end_offset - digest.size), offset);
    if (size < 0) return make_system_error(errno, fmt::format("read {}", path));
    if (size == 0) return make_error(ErrorCode::kCorruption, "{} is truncated", path);
    digest = {digest.size + size, compute_crc32c(std::string_view(buffer.data(), size), digest.checksum)};
  }
  return {};
}

std::map<std::string, FileVerifier::Digest> FileVerifier::list_files() const {
  const std::scoped_lock lock(mutex_);
  return files_;
}

Status FileVerifier::confirm_error(const std::string& path, uint64_t file_id, Status error) const {
  const std::scoped_lock lock(mutex_);
  return files_.contains(path) && files_.at(path).file_id == file_id ? std::move(error) : Status();
}

Status FileVerifier::verify_contents(Cursor& cursor, uint64_t max_bytes) const {
  const std::map<std::string, Digest> files = list_files();
  while (max_bytes > 0) {
    if (cursor.actual.size == cursor.expected.size) {
      const auto next = files.upper_bound(cursor.path);
      cursor = next == files.end() ? Cursor() : Cursor{next->first, next->second, {}};
      if (next == files.end()) return {};
    }
    const uint64_t size = std::min(max_bytes, cursor.expected.size - cursor.actual.size);
    max_bytes -= size;
    Status status = read_file(cursor.path, cursor.actual.size + size, cursor.actual);
    if (status.is_ok() && cursor.actual.size == cursor.expected.size &&
        cursor.actual.checksum != cursor.expected.checksum) {
      status = make_error(ErrorCode::kCorruption, "{} does not match its checksum", cursor.path);
    }
    if (status.is_ok()) continue;
    cursor.actual = cursor.expected;
    DCFS_RETURN_IF_ERROR(confirm_error(cursor.path, cursor.expected.file_id, std::move(status)));
  }
  return {};
}

}  // namespace dcfs::raft
