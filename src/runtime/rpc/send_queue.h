#pragma once

#include <map>

#include "runtime/async/synchronization.h"
#include "runtime/rpc/transport.h"

namespace dcfs {

// The frames that wait for one connection. Frames that are queued in the same turn share one system call. The queue
// has no limit of its own: each entry belongs to a waiting caller or holds a permit.
class SendQueue {
 public:
  using Ticket = uint64_t;

  // Holds `permit` until the frame leaves the queue.
  Ticket push(Frame frame, Semaphore::Permit permit = {});
  // Removes a frame, unless the connection has already taken it. Returns whether it was removed.
  bool withdraw(Ticket ticket);
  // Puts `frame` in the position of the queued frame that has its call id, if there is one.
  void replace_frame(Frame frame);
  // Waits until at most `bytes` are queued.
  Task<> wait_until_drained_to(size_t bytes);
  void clear();

  // Sends the frames in order until `connection` fails, and returns its error. `on_sent` gets the time that
  // each batch took for one frame.
  Task<Status> run(Connection& connection, std::function<void(Duration)> on_sent = {});

 private:
  struct Entry {
    Frame frame;
    size_t size;
    Semaphore::Permit permit;
  };

  std::vector<Frame> take_batch();

  std::map<Ticket, Entry> entries_;
  Ticket next_ticket_ = 0;
  size_t queued_bytes_ = 0;
  Condition grew_;
  Condition shrank_;
};

}  // namespace dcfs
