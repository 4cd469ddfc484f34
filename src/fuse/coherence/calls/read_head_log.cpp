#include "fuse/coherence/calls/read_head_log.h"

#include <algorithm>

#include "client/upgrade/restart_log.h"

namespace dcfs::fuse {

using client::RestartRecord::kReadHead;

void ReadHeadLog::recover_heads() {
  std::vector<client::RestartLog::Entry> entries = log_.list_entries(kReadHead);
  std::ranges::sort(entries, {}, &client::RestartLog::Entry::ids);
  for (const client::RestartLog::Entry& entry : entries) {
    Position position;
    std::string bytes;
    entry.decode(position.inode, position.thread_id, position.handle, position.offset, bytes);
    last_number_ = entry.ids[0];
    recovered_heads_[position] = {Buffer::copy_from(bytes), make_record(last_number_)};
  }
}

ReadHeadLog::Record ReadHeadLog::add_head(const Position& position, const Buffer& bytes) {
  log_.put({kReadHead, {++last_number_}}, position.inode, position.thread_id, position.handle, position.offset,
           std::string(bytes.get_string_view()));
  return make_record(last_number_);
}

void ReadHeadLog::keep_stalled_head(const Position& position, RecoveredHead head) {
  head.is_stalled = true;
  recovered_heads_[position] = std::move(head);
}

ReadHeadLog::RecoveredHead ReadHeadLog::take_recovered_head(const Position& position) {
  auto entry = recovered_heads_.extract(position);
  for (auto other = recovered_heads_.lower_bound({position.inode, position.thread_id}),
            end = recovered_heads_.lower_bound({position.inode, position.thread_id + 1});
       other != end;) {
    other = other->second.is_stalled ? recovered_heads_.erase(other) : std::next(other);
  }
  return entry ? std::move(entry.mapped()) : RecoveredHead();
}

void ReadHeadLog::end_call(InodeId inode, uint64_t thread_id) {
  if (thread_id == 0) return;  // All threads outside the PID namespace have this id.
  recovered_heads_.erase(recovered_heads_.lower_bound({inode, thread_id}),
                         recovered_heads_.lower_bound({inode, thread_id + 1}));
}

void ReadHeadLog::close_handle(FileHandle handle) {
  std::erase_if(recovered_heads_, [handle](const auto& entry) { return entry.first.handle == handle; });
}

ReadHeadLog::Record ReadHeadLog::make_record(uint64_t number) {
  return {&log_, [&log = log_, number](const void*) { log.erase({kReadHead, {number}}); }};
}

}  // namespace dcfs::fuse
