#pragma once

namespace dcfs::library {

// Makes a failed `new` on a client's own thread wait for the application to free memory. Those threads cannot handle
// std::bad_alloc, and a pause loses less than an abort. For other threads the previous new-handler stays in effect.
void install_new_handler();

// Spans a call in which a thread of the application may wait for a client. That thread may be the only one that could
// free memory, so the client then uses the memory reserve. After that it waits only while the application runs.
// The calling thread uses the reserve too, because its destructors allocate, as for the release of a buffer.
class BlockingCall {
 public:
  BlockingCall();
  BlockingCall(const BlockingCall&) = delete;
  BlockingCall& operator=(const BlockingCall&) = delete;
  ~BlockingCall();

  // For a forked child, which lacks the other threads.
  static void forget_all();

 private:
  void* outer_call_;
};

}  // namespace dcfs::library
