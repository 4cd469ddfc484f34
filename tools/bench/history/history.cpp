#include "bench/history/history.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

namespace dcfs::history {
namespace {

constexpr std::array kNamespaceErrors{ENOENT, ESTALE, EEXIST, ENOTEMPTY, ENOTDIR, EISDIR, EINVAL, EPERM};

std::string format_entry(const EntryName& entry) { return fmt::format("{:#x}/{}", entry.directory, entry.name); }

std::string format_listing(const Operation& operation) {
  std::string text;
  for (const auto& [name, inode] : operation.listing) text += fmt::format(" {}={:#x}", name, inode);
  return text;
}

std::string describe_call(const Operation& operation) {
  const std::string inode = fmt::format("{:#x}", operation.inode);
  const std::string entry = format_entry(operation.entry);
  switch (operation.type) {
    case OperationType::kOpen:
      return fmt::format("open {}", inode);
    case OperationType::kWrite:
    case OperationType::kAppend:
      return fmt::format("{} #{} to {} [{}, {}) handle {}",
                         operation.type == OperationType::kWrite ? "write" : "append", operation.write_id, inode,
                         operation.offset, operation.offset + operation.length, operation.handle);
    case OperationType::kSync:
      return fmt::format("sync {} handle {}", inode, operation.handle);
    case OperationType::kTruncate:
      return fmt::format("truncate {} to {}", inode, operation.size);
    case OperationType::kRead:
      return fmt::format("read {} [{}, {}) -> end {}", inode, operation.offset, operation.offset + operation.length,
                         operation.get_read_end());
    case OperationType::kGetSize:
      return fmt::format("get size {} -> {}", inode, operation.size);
    case OperationType::kCreateFile:
      return fmt::format("create {} -> {}", entry, inode);
    case OperationType::kCreateDirectory:
      return fmt::format("mkdir {} -> {}", entry, inode);
    case OperationType::kLink:
      return fmt::format("link {} as {}", inode, entry);
    case OperationType::kUnlink:
      return fmt::format("unlink {}", entry);
    case OperationType::kRemoveDirectory:
      return fmt::format("rmdir {}", entry);
    case OperationType::kRename:
      return fmt::format("rename {} to {}", entry, format_entry(operation.target));
    case OperationType::kExchange:
      return fmt::format("exchange {} and {}", entry, format_entry(operation.target));
    case OperationType::kLookup:
      return fmt::format("lookup {} -> {}", entry, inode);
    case OperationType::kList:
      return fmt::format("list {} ->{}", inode, format_listing(operation));
    case OperationType::kGetLinkCount:
      return fmt::format("get link count {} -> {}", inode, operation.link_count);
  }
  fail_check("invalid operation type");
}

}  // namespace

bool Operation::has_known_outcome() const {
  if (has_succeeded()) return true;
  if (is_namespace_operation()) return std::ranges::find(kNamespaceErrors, error) != kNamespaceErrors.end();
  return type == OperationType::kOpen && (error == ENOENT || error == ESTALE);
}

std::string format_time(TimePoint time) {
  return time == TimePoint::max() ? "never" : fmt::format("{:.6f}", to_seconds(time.time_since_epoch()));
}

std::string describe_operation(const Operation& operation) {
  std::string text = fmt::format("[{}, {}] client {}: {}", format_time(operation.start_time),
                                 format_time(operation.end_time), operation.client, describe_call(operation));
  if (operation.error != 0) {
    text +=
        fmt::format(" failed: {}", operation.error_message.empty() ? std::generic_category().message(operation.error)
                                                                   : operation.error_message);
  }
  return text;
}

}  // namespace dcfs::history
