#pragma once

#include <linux/fuse.h>

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "runtime/async/task_scope.h"

namespace dcfs::fuse {

// Defers new requests while it is closed, so that those in progress can end. A deferred request has had no effect, so
// another program can execute it. The requests that others may wait for always pass.
//
// A lock request can wait without limit. Closing the gate interrupts it, and defers it instead of sending its EINTR.
class RequestGate {
 public:
  using Dispatcher = std::function<void(std::string_view request)>;
  using Predicate = std::function<bool(const fuse_in_header&)>;

  // A request also passes if it `is_urgent`, and its thread has no deferred request for the same node.
  RequestGate(Dispatcher dispatch_request, Predicate is_urgent)
      : dispatch_request_(std::move(dispatch_request)), is_urgent_(std::move(is_urgent)) {}

  // For each request from the kernel. If it returns false, the caller must dispatch the request.
  bool try_defer_request(std::string_view request);
  // For each reply. If it returns true, the caller must not send the reply.
  bool try_suppress_reply(const fuse_out_header& reply);

  // Until open(), the requests that follow a LOOKUP in its system call pass. Another client can replace that inode at
  // any time, and the kernel repeats the call only once.
  void track_lookups() { follow_up_counts_.emplace(); }
  void close();
  void open();
  // Dispatches the deferred requests, except lock waits. The kernel may have locked a page or an inode for one of them,
  // which an operation in progress needs.
  void dispatch_batch() { dispatch_deferred_requests(/*is_batch=*/true); }
  const std::list<std::string>& get_deferred_requests() const { return deferred_requests_; }
  // True if the caller should read no further request, because the deferred ones use too much memory.
  bool is_full() const;

 private:
  struct LockWait {
    std::string request;
    bool is_suspending = false;  // The gate has interrupted it.
  };

  bool may_pass(std::string_view request, bool is_batch) const;
  bool follows_lookup(const fuse_in_header& request) const;
  void defer_request(std::string request);
  void record_dispatch(std::string_view request);
  void dispatch_deferred_requests(bool is_batch);
  Task<> poll_deferred_requests();

  const Dispatcher dispatch_request_;
  const Predicate is_urgent_;
  bool is_closed_ = false;
  std::list<std::string> deferred_requests_;  // In the order of arrival.
  size_t deferred_byte_count_ = 0;
  std::map<uint64_t, LockWait> lock_waits_;  // In progress and not interrupted by the kernel, by request id.
  std::optional<std::map<uint32_t, int>> follow_up_counts_;  // By thread id, since its last LOOKUP.
  TaskScope tasks_;
};

// True if a WRITE request has pages of a mapping.
bool is_write_back(std::string_view request);

// Returns the structure at `offset` of a request. Missing bytes are zero.
template <typename T>
T read_request_field(std::string_view request, size_t offset = 0) {
  T value{};
  request.copy(reinterpret_cast<char*>(&value), sizeof(value), offset);
  return value;
}

}  // namespace dcfs::fuse
