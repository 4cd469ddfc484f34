#include "fuse/coherence/writes/unfinished_write_log.h"

#include <algorithm>

#include "client/upgrade/restart_log.h"

namespace dcfs::fuse {

using client::RestartRecord::kUnfinishedWrite;

void UnfinishedWriteLog::recover_writes() {
  std::vector<client::RestartLog::Entry> entries = log_.list_entries(kUnfinishedWrite);
  std::ranges::sort(entries, {}, &client::RestartLog::Entry::ids);
  for (const client::RestartLog::Entry& entry : entries) {
    Write write;
    entry.decode(write.inode, write.thread_id, write.handle, write.next_offset, write.append_end);
    last_number_ = entry.ids[0];
    recovered_writes_[{write.inode, write.thread_id, write.handle}] = {write, make_record(last_number_)};
  }
}

UnfinishedWriteLog::Record UnfinishedWriteLog::add_write(const Write& write) {
  log_.put({kUnfinishedWrite, {++last_number_}}, write.inode, write.thread_id, write.handle, write.next_offset,
           write.append_end);
  return make_record(last_number_);
}

std::optional<UnfinishedWriteLog::Write> UnfinishedWriteLog::take_recovered_write(InodeId inode, uint64_t thread_id,
                                                                                  FileHandle handle, uint64_t offset) {
  const auto entry = recovered_writes_.extract({inode, thread_id, handle});
  if (!entry || entry.mapped().write.next_offset != offset) return std::nullopt;
  return entry.mapped().write;
}

void UnfinishedWriteLog::end_call(InodeId inode, uint64_t thread_id) {
  if (thread_id == 0) return;  // All threads outside the PID namespace have this id.
  recovered_writes_.erase(recovered_writes_.lower_bound({inode, thread_id, 0}),
                          recovered_writes_.lower_bound({inode, thread_id + 1, 0}));
}

void UnfinishedWriteLog::close_handle(FileHandle handle) {
  std::erase_if(recovered_writes_, [handle](const auto& entry) { return entry.second.write.handle == handle; });
}

UnfinishedWriteLog::Record UnfinishedWriteLog::make_record(uint64_t number) {
  return {&log_, [&log = log_, number](const void*) { log.erase({kUnfinishedWrite, {number}}); }};
}

}  // namespace dcfs::fuse
