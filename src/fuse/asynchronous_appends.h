#pragma once

#include <map>

#include "fuse/cached_sizes.h"
#include "fuse/call_classifier.h"

namespace dcfs::fuse {

// Recognizes the asynchronous appends through one descriptor, and their parts.
//
// Without O_APPEND, the requests of one with RWF_APPEND equal those of a write at the kernel's cached size, where
// another client may have appended since. The kernel runs one append at a time on an inode, but sends all of its parts
// at once.
class AsynchronousAppends {
 public:
  // A WRITE through the descriptor, from its arrival until its reply.
  class Write {
   public:
    Write(AsynchronousAppends& appends, const Transfer& transfer, bool has_max_length);
    Write(const Write&) = delete;
    Write& operator=(const Write&) = delete;
    ~Write();

    // Returns whether it appends, once the earlier parts of that append have ended. `transfer.call` must be set if it
    // may start at the cached size. Fails if it probably appends, and would replace data if it does not.
    Task<Result<bool>> detect_append(const Transfer& transfer, Buffer payload, const CachedSizes& sizes,
                                     Semaphore& workers);
    // The same for an append through O_APPEND, whose earlier parts have ended. It finds only is_later_part().
    Task<> detect_later_part(const Transfer& transfer, Buffer payload, Semaphore& workers);
    bool is_append() const { return is_append_; }
    // True if it is within the length of an earlier request's submission.
    bool is_later_part() const { return is_later_part_; }
    // Fails the later parts of an append, which must not close the gap that this one leaves.
    void record_failure(const Status& status);

   private:
    bool continues_last_append(const Transfer& transfer) const;
    void record_part(const Transfer& transfer);

    AsynchronousAppends& appends_;
    const bool has_max_length_;
    std::optional<Future<bool>> previous_;
    const Future<bool> may_next_proceed_;
    std::multimap<std::pair<uint64_t, uint64_t>, Future<bool>>::iterator entry_;
    bool is_append_ = false;
    bool is_later_part_ = false;
  };

 private:
  struct Append {
    uint64_t thread_id = 0;
    uint64_t next_offset = 0;                        // These two are the kernel's offsets.
    std::optional<uint64_t> max_end = std::nullopt;  // Unset if its submission was not found.
    bool may_continue = false;
    Status status = {};
  };

  std::multimap<std::pair<uint64_t, uint64_t>, Future<bool>> writes_;  // In progress, by thread id and end.
  std::optional<Append> last_append_;                                  // Unless another write has followed it.
};

}  // namespace dcfs::fuse
