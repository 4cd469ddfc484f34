#include "simulation/random_faults/recording_client.h"

#include <sys/stat.h>

#include "bench/history/write_pattern.h"
#include "common/log.h"
#include "simulation/system/support/write_request.h"

namespace dcfs::faults {

using fuse::CallContinuation;
using history::Operation;

namespace {

// A mount knows whether a request is the last of its call, except for the asynchronous interfaces. Those have no
// atomic blocks if a synchronous write fails between two requests.
bool is_inspected(uint64_t thread_id, OpenFlags flags) { return thread_id % 4 < 2 || flags.is_synchronous; }

CallContinuation describe_first_request(uint64_t thread_id, OpenFlags flags) {
  const bool is_cut = thread_id != 0;
  return {.thread_id = thread_id, .may_continue = is_cut, .will_continue = is_cut && is_inspected(thread_id, flags)};
}

CallContinuation describe_last_request(uint64_t thread_id, OpenFlags flags) {
  return {.thread_id = thread_id, .may_continue = thread_id % 2 == 0 && !is_inspected(thread_id, flags)};
}

}  // namespace

Operation& Recorder::begin_operation(Operation operation) {
  operation.start_time = get_distinct_time();
  return history_.operations.emplace_back(std::move(operation));
}

bool Recorder::end_operation(Operation& operation, const Status& status) {
  operation.end_time = get_distinct_time();
  if (!status.is_ok()) {
    operation.error = status.to_errno();
    operation.error_message = status.to_string();
  }
  if (is_log_enabled(LogLevel::kDebug)) DCFS_LOG_DEBUG("{}", history::describe_operation(operation));
  return status.is_ok();
}

TimePoint Recorder::get_distinct_time() { return last_time_ = std::max(last_time_ + 1ns, simulator_.get_time()); }

Operation& RecordingClient::begin_operation(Operation operation) {
  operation.client = id_;
  return recorder_.begin_operation(std::move(operation));
}

Operation& RecordingClient::begin_file_operation(OperationType type, const OpenedFile& file) {
  return begin_operation({.type = type, .inode = file.inode, .handle = file.handle});
}

Task<std::optional<OpenedFile>> RecordingClient::create_file(EntryName entry) {
  Operation& operation = begin_operation({.type = OperationType::kCreateFile, .entry = entry});
  constexpr OpenFlags kFlags{.is_writable = true};
  const auto file = co_await get_file_system().create_file(entry.directory, entry.name, {S_IFREG | 0644}, kFlags);
  if (file.is_ok()) {
    operation.inode = file->attributes.inode_id();
    operation.handle = file->handle;
  }
  if (!recorder_.end_operation(operation, file.get_status())) co_return std::nullopt;
  co_return OpenedFile{operation.inode, operation.handle, kFlags};
}

Task<std::optional<InodeId>> RecordingClient::create_directory(EntryName entry) {
  Operation& operation = begin_operation({.type = OperationType::kCreateDirectory, .entry = entry});
  const auto attributes = co_await get_file_system().create_inode(entry.directory, entry.name, {S_IFDIR | 0755});
  if (attributes.is_ok()) operation.inode = attributes->inode_id();
  if (!recorder_.end_operation(operation, attributes.get_status())) co_return std::nullopt;
  co_return operation.inode;
}

Task<> RecordingClient::link(InodeId inode, EntryName entry) {
  Operation& operation = begin_operation({.type = OperationType::kLink, .inode = inode, .entry = entry});
  recorder_.end_operation(operation,
                          (co_await get_file_system().link(inode, entry.directory, entry.name)).get_status());
}

Task<bool> RecordingClient::remove(EntryName entry, bool is_directory) {
  Operation& operation = begin_operation(
      {.type = is_directory ? OperationType::kRemoveDirectory : OperationType::kUnlink, .entry = entry});
  co_return recorder_.end_operation(operation,
                                    co_await get_file_system().remove(entry.directory, entry.name, is_directory));
}

Task<> RecordingClient::rename(EntryName source, EntryName target, bool is_exchange) {
  Operation& operation = begin_operation(
      {.type = is_exchange ? OperationType::kExchange : OperationType::kRename, .entry = source, .target = target});
  proto::Rename::Request request;
  request.set_source_directory_id(source.directory);
  request.set_source_name(source.name);
  request.set_target_directory_id(target.directory);
  request.set_target_name(target.name);
  request.set_exchange(is_exchange);
  recorder_.end_operation(operation, co_await get_file_system().rename(request));
}

Task<std::optional<proto::Attributes>> RecordingClient::lookup(EntryName entry) {
  Operation& operation = begin_operation({.type = OperationType::kLookup, .entry = entry});
  const auto attributes = co_await get_file_system().lookup(entry.directory, entry.name);
  if (attributes.is_ok()) operation.inode = attributes->inode_id();
  if (!recorder_.end_operation(operation, attributes.get_status())) co_return std::nullopt;
  if (S_ISREG(attributes->mode())) {
    Operation size_read = operation;
    size_read.type = OperationType::kGetSize;
    size_read.size = attributes->size();
    recorder_.get_history().operations.push_back(std::move(size_read));
  }
  co_return *attributes;
}

Task<std::vector<proto::ReadDirectory::Entry>> RecordingClient::list_directory(InodeId directory) {
  Operation& operation = begin_operation({.type = OperationType::kList, .inode = directory});
  const auto page = co_await get_file_system().read_directory(directory, "");
  std::vector<proto::ReadDirectory::Entry> entries;
  if (page.is_ok()) {
    DCFS_CHECK(page->is_last);
    entries = page->entries;
  }
  for (const auto& entry : entries) operation.listing[entry.name()] = entry.inode_id();
  recorder_.end_operation(operation, page.get_status());
  co_return entries;
}

Task<> RecordingClient::get_link_count(InodeId inode) {
  Operation& operation = begin_operation({.type = OperationType::kGetLinkCount, .inode = inode});
  const auto attributes = co_await get_file_system().get_attributes(inode);
  if (attributes.is_ok()) operation.link_count = attributes->link_count();
  recorder_.end_operation(operation, attributes.get_status());
}

Task<std::optional<OpenedFile>> RecordingClient::open(InodeId inode, OpenFlags flags) {
  Operation& operation = begin_operation({.type = OperationType::kOpen, .inode = inode});
  const auto handle = co_await get_file_system().open(inode, flags);
  if (handle.is_ok()) operation.handle = *handle;
  if (!recorder_.end_operation(operation, handle.get_status())) co_return std::nullopt;
  co_return OpenedFile{inode, *handle, flags};
}

Task<bool> RecordingClient::write(OpenedFile file, uint64_t offset, uint64_t length, uint64_t cut_length) {
  Operation& operation =
      begin_file_operation(file.flags.is_append ? OperationType::kAppend : OperationType::kWrite, file);
  operation.write_id = recorder_.allocate_write_id();
  operation.offset = offset;
  operation.length = length;
  const Buffer data = Buffer::allocate(length);
  history::fill_write_data(operation.write_id, data.get_span());

  const bool is_cut = cut_length > 0;
  const uint64_t thread_id = is_cut ? ++last_thread_id_ : 0;
  WriteReply reply =
      co_await send_write_request(*client_.split_io_tracker, file.inode, file.handle, offset, data,
                                  is_cut ? cut_length : length, describe_first_request(thread_id, file.flags));
  if (reply.offset.is_ok()) operation.offset = *reply.offset;
  if (reply.offset.is_ok() && is_cut) {
    const Buffer rest = data.slice(cut_length, length - cut_length);
    reply =
        co_await send_write_request(*client_.split_io_tracker, file.inode, file.handle, operation.offset + cut_length,
                                    rest, rest.size(), describe_last_request(thread_id, file.flags));
    reply.length += cut_length;
  }
  const bool has_short_count = reply.offset.get_code() == ErrorCode::kNoSpace && reply.length > 0;
  if (has_short_count) operation.length = reply.length;
  if (!recorder_.end_operation(operation, has_short_count ? Status() : reply.offset.get_status())) co_return false;
  if (file.flags.is_synchronous) {
    Operation& implicit_sync = begin_file_operation(OperationType::kSync, file);
    implicit_sync.is_implicit_sync = true;
    recorder_.end_operation(implicit_sync, {});
  }
  co_return operation.length == length;
}

Task<uint64_t> RecordingClient::read(OpenedFile file, uint64_t offset, uint64_t length, uint64_t cut_length) {
  Operation& operation = begin_file_operation(OperationType::kRead, file);
  operation.offset = offset;
  operation.length = length;
  operation.is_file_complete = file.is_complete;

  const bool is_cut = cut_length > 0;
  const uint64_t thread_id = is_cut ? ++last_thread_id_ : 0;
  auto data = co_await client_.split_io_tracker->read(file.handle, offset, is_cut ? cut_length : length,
                                                      describe_first_request(thread_id, file.flags));
  if (is_cut && data.is_ok() && get_total_size(*data) == cut_length) {
    auto rest = co_await client_.split_io_tracker->read(file.handle, offset + cut_length, length - cut_length,
                                                        describe_last_request(thread_id, file.flags));
    if (rest.is_ok()) rest->insert(rest->begin(), data->begin(), data->end());
    data = std::move(rest);
  }
  if (data.is_ok()) operation.runs = history::decode_read_data(offset, flatten_chain(*data).get_span());
  recorder_.end_operation(operation, data.get_status());
  co_return operation.get_read_end() - offset;
}

Task<> RecordingClient::truncate(OpenedFile file, uint64_t size) {
  Operation& operation = begin_file_operation(OperationType::kTruncate, file);
  operation.size = size;
  proto::SetAttributes::Request request;
  request.set_inode_id(file.inode);
  request.set_size(size);
  recorder_.end_operation(operation, (co_await get_file_system().set_attributes(request)).get_status());
}

Task<uint64_t> RecordingClient::get_size(OpenedFile file) {
  Operation& operation = begin_file_operation(OperationType::kGetSize, file);
  const auto attributes = co_await get_file_system().get_attributes(file.inode);
  if (attributes.is_ok()) operation.size = attributes->size();
  recorder_.end_operation(operation, attributes.get_status());
  co_return operation.size;
}

Task<bool> RecordingClient::sync(OpenedFile file) {
  Operation& operation = begin_file_operation(OperationType::kSync, file);
  co_return recorder_.end_operation(operation, co_await get_file_system().sync(file.handle));
}

Task<bool> RecordingClient::close(OpenedFile file) {
  Operation& operation = begin_file_operation(OperationType::kSync, file);
  operation.is_implicit_sync = true;
  co_return recorder_.end_operation(operation, co_await client_.split_io_tracker->close(file.handle));
}

}  // namespace dcfs::faults
