#include "fuse/coherence/pages/page_discards.h"

#include <unistd.h>

#include <algorithm>

#include "client/upgrade/restart_log.h"
#include "common/inode_number.h"
#include "fuse/coherence/calls/call_end_detector.h"

namespace dcfs::fuse {
namespace {

using client::RestartRecord::kPageDiscard;

constexpr Duration kThreadCheckInterval = 1ms;

}  // namespace

void PageDiscards::recover_calls() {
  for (const client::RestartLog::Entry& entry : log_.list_entries(kPageDiscard)) {
    const InodeId inode = entry.ids[0];
    Call& call = calls_[inode];
    entry.decode(call.thread, call.hole.begin, call.hole.end);
    call.id = ++last_call_id_;
    record_reply(inode);
  }
}

std::shared_ptr<void> PageDiscards::begin_copy(InodeId inode, pid_t thread) {
  calls_[inode] = {.thread = thread, .hole = {}, .pin = nullptr, .id = ++last_call_id_};
  return {nullptr, [this, inode, id = last_call_id_](void*) {
            if (is_running(inode, id) && !calls_.at(inode).has_reply) end_call(inode, id);
          }};
}

void PageDiscards::record_punch_reply(InodeId inode, pid_t thread, Range hole, std::shared_ptr<client::LeasePin> pin) {
  calls_[inode] = {.thread = thread, .hole = hole, .pin = std::move(pin), .id = ++last_call_id_};
  record_reply(inode);
}

void PageDiscards::record_reply(InodeId inode) {
  Call& call = calls_.at(inode);
  call.has_reply = true;
  log_.put({kPageDiscard, {inode}}, call.thread, call.hole.begin, call.hole.end);
  tasks_.spawn(detect_end(inode, call.id, call.thread));
}

// All threads outside the PID namespace have the id 0.
void PageDiscards::record_request(pid_t thread) {
  if (thread == 0) return;
  for (auto next = calls_.begin(); next != calls_.end();) {
    const auto& [inode, call] = *next++;
    if (call.has_reply && call.thread == thread) end_call(inode, call.id);
  }
}

void PageDiscards::record_locking_request(InodeId inode) {
  if (const auto call = calls_.find(inode); call != calls_.end() && call->second.has_reply)
    end_call(inode, call->second.id);
}

Task<> PageDiscards::wait_for_copy(InodeId inode) {
  const auto call = calls_.find(inode);
  if (call == calls_.end() || call->second.pin) co_return;
  for (const uint64_t id = call->second.id; is_running(inode, id);) co_await call_ended_.wait();
}

bool PageDiscards::may_erase_later_write(InodeId inode, uint64_t offset, const BufferChain& data,
                                         bool is_writable) const {
  const Range range{offset, offset + get_total_size(data)};
  const auto call = calls_.find(inode);
  if (call == calls_.end() || !call->second.is_unpinned_punch_in(range)) return false;
  const Range hole = call->second.hole;
  const auto has_data_in = [&](Range part) {
    part = part.intersect(hole).intersect(range);
    if (part.is_empty()) return false;
    return std::ranges::any_of(slice_chain(data, part.begin - offset, part.get_length()), [](const Buffer& buffer) {
      return buffer.get_string_view().find_first_not_of('\0') != std::string_view::npos;
    });
  };
  if (is_writable) return has_data_in(hole);
  // The thread only drops whole pages, which is harmless for a clean one.
  return has_data_in({hole.begin, align_up(hole.begin, getpagesize())}) ||
         has_data_in({align_down(hole.end, getpagesize()), hole.end});
}

Task<Status> PageDiscards::check_page_read(InodeId inode, Range range) {
  for (auto call = calls_.find(inode); call != calls_.end() && call->second.is_unpinned_punch_in(range);
       call = calls_.find(inode)) {
    if (call->second.thread == 0 || is_waiting_for_page(call->second.thread)) {
      co_return make_error(ErrorCode::kInterrupted,
                           "the read at offset {} of inode {} blocks a punch that has lost its lease", range.begin,
                           to_inode_number(inode));
    }
    co_await call_ended_.wait_until(get_time() + kThreadCheckInterval);
  }
  co_return {};
}

bool PageDiscards::is_running(InodeId inode, uint64_t id) const {
  const auto call = calls_.find(inode);
  return call != calls_.end() && call->second.id == id;
}

void PageDiscards::end_call(InodeId inode, uint64_t id) {
  if (!is_running(inode, id)) return;
  calls_.erase(inode);
  log_.erase({kPageDiscard, {inode}});
  call_ended_.notify_all();
}

// The inode's lock is the exact proof. But its next owner can wait for a client that waits for the pin, so this watches
// the thread too.
Task<> PageDiscards::detect_end(InodeId inode, uint64_t id, pid_t thread) {
  co_await sleep_for(kThreadCheckInterval);
  if (!is_running(inode, id)) co_return;
  const bool is_visible = get_process_id(thread) != 0;
  if (is_visible && has_applied_reply(thread)) co_return end_call(inode, id);
  const auto has_probe_failed = std::make_shared<bool>(false);
  tasks_.spawn([this, inode, id, has_probe_failed]() -> Task<> {
    *has_probe_failed = !co_await notifier_.try_wait_for_write_calls(inode);
    if (!*has_probe_failed) end_call(inode, id);
  });
  CallEndDetector detector = CallEndDetector::create_for_reply(thread);
  while (is_running(inode, id)) {
    if ((is_visible || *has_probe_failed) && detector.check_call_ended(/*are_requests_delayed=*/false) &&
        !is_waiting_for_page(thread))
      end_call(inode, id);
    co_await call_ended_.wait_until(get_time() + kThreadCheckInterval);
  }
}

}  // namespace dcfs::fuse
