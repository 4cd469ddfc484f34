#pragma once

#include <linux/fuse.h>
#include <sys/types.h>

#include <array>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

namespace dcfs::fuse {

inline bool is_release(const fuse_in_header& request) {
  return request.opcode == FUSE_RELEASE || request.opcode == FUSE_RELEASEDIR;
}

// Keeps the start of each unanswered request of one connection in shared memory. Before Linux 6.9, the kernel cannot
// send a request again, and its caller waits forever unless somebody answers its id. The kernel itself copies each
// request to its slot, so no crash can lose one. All methods are thread-safe.
class RequestSlots {
 public:
  static constexpr size_t kSlotSize = 512;

  // `memory` is zero at first. Keeps those of its requests for which `device` still expects a reply.
  RequestSlots(std::shared_ptr<char> memory, size_t size, int device);

  // Like read(2). Fails with EAGAIN while all slots are in use. Concurrent calls copy in parallel, but get their
  // requests in the order of their calls of `on_start`.
  ssize_t read_request(int device, std::span<char> buffer, const std::function<void()>& on_start = nullptr);
  // Call it after the reply.
  void erase_request(uint64_t request_id);
  // Returns the first kSlotSize bytes of each request, in the order of their ids.
  std::vector<std::string> list_requests();
  // Returns the ids, opcodes and nodes of the requests in the `memory` of another process's slots.
  static std::vector<fuse_in_header> list_headers(std::span<const char> memory);

 private:
  struct Slot {
    fuse_in_header header;  // `unique` is 0 in a free slot, and `len` too if no request has ever used it.
    std::array<char, kSlotSize - sizeof(fuse_in_header)> arguments;
  };

  void free_slot(Slot& slot);

  const std::shared_ptr<char> memory_;
  std::mutex mutex_;
  std::span<Slot> untouched_slots_;
  std::vector<Slot*> free_slots_;
  Slot* latest_read_slot_ = nullptr;                // Null once that read has returned.
  std::unordered_map<uint64_t, Slot*> used_slots_;  // By request id.
};

}  // namespace dcfs::fuse
