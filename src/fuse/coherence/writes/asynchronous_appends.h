#pragma once

#include <map>

#include "common/buffer.h"
#include "fuse/coherence/calls/call_classifier.h"
#include "fuse/coherence/writes/append_offsets.h"

namespace dcfs::fuse {

// Where the bytes of a WRITE request belong.
enum class WritePlacement : uint8_t {
  kAtOffset,
  kAtEnd,
  kUnknown,            // Either of the two, so the request may succeed only if its offset is the end of the file.
  kUnconfirmedAppend,  // Like kUnknown, for a descriptor with O_APPEND. It runs as an append, and never fills a hole.
};

// Recognizes the appends through one descriptor, and their parts.
//
// A request has the flags of its descriptor, but not those of its call. Without O_APPEND, the requests of a call with
// RWF_APPEND equal those of a write at the kernel's cached size, where another client may have appended since. With
// O_APPEND, those of a call with RWF_NOAPPEND at that size equal those of an append. The kernel runs one append at a
// time on an inode, but sends all parts of an asynchronous call at once.
class AsynchronousAppends {
  // What a request passes to the request of its thread that starts at its end.
  struct Outcome {
    bool is_placement_unknown = false;
    Status status = {};
  };

 public:
  // A WRITE through the descriptor, from its arrival until its reply.
  class Write {
   public:
    // `offsets` are those of the file, and must outlive this object.
    Write(AsynchronousAppends& appends, const AppendOffsets& offsets, const Transfer& transfer, bool has_max_length);
    Write(const Write&) = delete;
    Write& operator=(const Write&) = delete;
    ~Write();

    // Inspects the caller if necessary, and sets O_APPEND in `transfer.flags` only for an append. Waits for the earlier
    // parts of a possible append, and fails if one of them has failed. `known_size` is the client's size of the file.
    Task<Result<WritePlacement>> find_placement(Transfer& transfer, Buffer payload, std::optional<uint64_t> known_size,
                                                Semaphore& workers);
    bool may_append() const { return placement_ != WritePlacement::kAtOffset; }
    // True if it is within the length of an earlier request's submission.
    bool is_later_part() const { return is_later_part_; }
    // For an append whose call is known to send another request.
    void expect_next_part(const Transfer& transfer);
    // Fails the later parts of an append, which must not close the gap that this one leaves.
    void record_failure(const Status& status);

   private:
    Task<WritePlacement> find_placement_with_append_flag(Transfer& transfer, Buffer payload,
                                                         std::optional<uint64_t> known_size, Semaphore& workers);
    Task<Result<WritePlacement>> find_placement_without_append_flag(Transfer& transfer, Buffer payload,
                                                                    std::optional<uint64_t> known_size,
                                                                    Semaphore& workers);
    // `transfer` is the first request of a submission of at most `max_length` bytes.
    void begin_append(const Transfer& transfer, uint64_t max_length);
    bool try_continue_last_append(const Transfer& transfer);

    AsynchronousAppends& appends_;
    const AppendOffsets& offsets_;
    const bool has_max_length_;
    const bool arrived_at_append_offset_;
    std::optional<Future<Outcome>> previous_;
    const Future<Outcome> outcome_;
    std::multimap<std::pair<uint64_t, uint64_t>, Future<Outcome>>::iterator entry_;
    WritePlacement placement_ = WritePlacement::kAtOffset;
    Status status_;
    bool is_part_of_last_append_ = false;
    bool is_later_part_ = false;
  };

  bool has_shown_append_flag() const { return has_shown_append_flag_; }

 private:
  friend class StateSerializer;

  // An append whose submission was found.
  struct Append {
    uint64_t thread_id = 0;
    uint64_t next_offset = 0;  // Both are the kernel's offsets.
    uint64_t max_end = 0;
    Status status = {};
  };

  std::multimap<std::pair<uint64_t, uint64_t>, Future<Outcome>> writes_;  // In progress, by thread id and end.
  std::optional<Append> last_append_;
  bool has_shown_append_flag_ = false;  // A call with RWF_APPEND was recognized.
  // By thread id, until its next request: the end and the outcome of a failed request whose placement was unknown.
  std::map<uint64_t, std::pair<uint64_t, Outcome>> failed_writes_;
  std::optional<Transfer> unfinished_append_;  // The last request of a synchronous append, if its call will continue.
  // The last request through O_APPEND, if it did not append and its call may continue.
  std::optional<Transfer> unfinished_overwrite_;
};

}  // namespace dcfs::fuse
