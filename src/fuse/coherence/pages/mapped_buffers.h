#pragma once

#include <map>
#include <set>

#include "common/buffer.h"
#include "fuse/coherence/calls/call_classifier.h"

namespace dcfs::fuse {

// Keeps the bytes of a read whose buffer is a shared mapping.
//
// The kernel pins the buffer's pages when it sends the request, and copies the reply to those. An invalidation of the
// mapped file, as by each mmap(2) of it, ignores pins, so the reply alone can land in pages that have left the file.
class MappedBuffers {
 public:
  // A READ, from its arrival until its reply.
  class Read {
   public:
    Read(MappedBuffers& buffers, uint64_t thread_id);
    Read(const Read&) = delete;
    Read& operator=(const Read&) = delete;
    ~Read();

    // Call it just before the reply. If the buffer is a shared mapping, it stores `data` there through the caller's
    // address space. It does nothing if the call cannot be inspected.
    Task<> store(Transfer transfer, BufferChain data, Semaphore& workers);

   private:
    bool is_latest() const;

    MappedBuffers& buffers_;
    const uint64_t thread_id_;
  };

 private:
  // A thread that sleeps in a read has made its latest request for that call. The earlier ones are asynchronous.
  std::map<uint64_t, const Read*> latest_reads_;
  std::set<uint64_t> storing_thread_ids_;
  Condition store_ended_;
};

}  // namespace dcfs::fuse
