#include "fuse/coherence/pages/page_truncations.h"

#include <unistd.h>

#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {
namespace {

// A thread that exits after its reply leaves its entry behind.
constexpr size_t kMaxUninspectedThreadCount = 256;
// A thread that has computed for longer since its reply has left the call.
constexpr Duration kMaxCpuTime = 20ms;

}  // namespace

void PageTruncations::record_reply(InodeId inode, pid_t thread, uint64_t size) {
  if (size % getpagesize() == 0) return;
  if (replies_.size() >= kMaxUninspectedThreadCount) {
    std::erase_if(replies_, [](const auto& entry) { return is_applied(entry.first, entry.second); });
  }
  replies_[thread] = {inode, size, get_thread_cpu_time(thread)};
}

// The reply has woken the thread, which sleeps interruptibly only after it has used it.
bool PageTruncations::is_applied(pid_t thread, const Reply& reply) {
  const ThreadStatus::State state = get_thread_status(thread).state;
  return state == ThreadStatus::State::kSleeping || state == ThreadStatus::State::kExited ||
         get_thread_cpu_time(thread) - reply.cpu_time > kMaxCpuTime;
}

void PageTruncations::record_page_read(InodeId inode, Range range) {
  std::erase_if(replies_, [&](const auto& entry) {
    return entry.second.inode == inode && is_applied(entry.first, entry.second);
  });
  for (auto& [thread, reply] : replies_) {
    reply.has_later_bytes |= reply.inode == inode && range.overlaps({reply.size, reply.size + 1});
  }
}

client::RangeSet PageTruncations::exclude_zeroed_ranges(InodeId inode, uint64_t offset, const Buffer& data) const {
  const Range written{offset, offset + data.size()};
  client::RangeSet ranges;
  ranges.add(written);
  for (const auto& [thread, reply] : replies_) {
    const Range tail = written.intersect({reply.size, align_up(reply.size, getpagesize())});
    if (reply.inode != inode || !reply.has_later_bytes || tail.is_empty()) continue;
    const std::string_view bytes = data.get_string_view().substr(tail.begin - offset, tail.get_length());
    if (bytes.find_first_not_of('\0') == std::string_view::npos && !is_applied(thread, reply)) ranges.remove(tail);
  }
  return ranges;
}

}  // namespace dcfs::fuse
