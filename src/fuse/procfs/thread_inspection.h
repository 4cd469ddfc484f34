#pragma once

#include <sys/uio.h>

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "common/units.h"

// What the CallerInspector tells about the thread that has issued a request.
namespace dcfs::fuse {

// The scheduler's view of a thread.
struct ThreadStatus {
  enum class State : uint8_t { kRunnable, kUninterruptible, kSleeping, kExited };

  // On a kernel without CONFIG_SCHED_INFO, `cpu_time` stays 0, and so cannot tell a starved thread from a busy one.
  bool is_runnable_with_cpu_time() const { return state == State::kRunnable && cpu_time > Duration::zero(); }

  State state = State::kSleeping;
  Duration cpu_time{};
};

// Needs no access rights and takes no lock of the thread. A thread that /proc hides counts as sleeping.
ThreadStatus get_thread_status(uint64_t thread_id);
Duration get_thread_cpu_time(uint64_t thread_id);
// For a thread that a reply has woken. It sleeps interruptibly only after it has used that reply.
bool has_applied_reply(pid_t thread);
// True if a thread that a reply has woken at `reply_cpu_time` has since slept in any way, or left its system call.
inline bool has_run_since_reply(const ThreadStatus& status, Duration reply_cpu_time) {
  constexpr Duration kMaxCpuTimeInCall = 20ms;
  return status.state != ThreadStatus::State::kRunnable || status.cpu_time - kMaxCpuTimeInCall > reply_cpu_time;
}

// True if a fatal signal is pending, or has made the thread begin to exit.
bool is_thread_killed(uint64_t thread_id);
bool has_pending_signal(uint64_t thread_id);
bool is_own_thread(uint64_t thread_id);
// For a thread of this process. On a kernel without symbols, every uninterruptible sleep counts.
bool is_waiting_for_page(uint64_t thread_id);
// For a thread that a reply has woken. Until it has updated the size and the page cache, it waits only for pages.
bool has_dropped_pages(pid_t thread);

// Returns a bit for each capability that the thread has over an inode of these owners. In another user namespace, it
// has none unless both are mapped there.
uint64_t get_capabilities(uint64_t thread_id, uint32_t user_id, uint32_t group_id);

std::vector<gid_t> list_supplementary_groups(uint64_t thread_id);
// Returns the thread's own id for permission checks, unless it has exited.
std::optional<uint32_t> get_file_system_user_id(uint64_t thread_id);

// Returns the id that user 0 of the thread's user namespace has for the mount, if there is one.
std::optional<uint32_t> get_root_user_id(uint64_t thread_id);
// True if the thread's user namespace maps both ids, so that its capabilities apply to an inode of these owners.
bool are_owners_mapped(uint64_t thread_id, uint32_t user_id, uint32_t group_id);

// Returns 0 for a thread that has exited, or that is outside the mount's PID namespace.
uint32_t get_process_id(uint64_t thread_id);

// Returns how many descriptors without O_PATH the thread has of each inode on the file system `device`, or nothing if
// the mount cannot read its descriptor table. It takes about 7 us for each descriptor of the thread.
std::optional<std::map<InodeId, size_t>> count_descriptors(uint64_t thread_id, dev_t device);

struct ProcessDescriptor {
  uint32_t process_id = 0;
  int number = -1;
};

// These three need the right to read that table. They take no lock of the process, and do not compare the device. A
// descriptor with O_PATH has no number.
std::optional<InodeId> get_inode_id(ProcessDescriptor descriptor);
std::multimap<InodeId, int> list_descriptors(uint32_t process_id);
// True for a lease from F_SETLEASE.
bool has_lease(ProcessDescriptor descriptor);

// Returns RLIMIT_FSIZE, if there is one.
std::optional<uint64_t> get_file_size_limit(uint64_t thread_id);

struct SystemCall {
  // True for sendfile(2), splice(2) and copy_file_range(2).
  bool is_splice() const;
  // True for write(2), writev(2) and pwrite(2) of a 32-bit program.
  bool is_32_bit_write_without_flags() const;
  // True for the read(2) family.
  bool is_read() const;

  int64_t number = 0;
  std::array<uint64_t, 6> arguments{};
  bool is_in_io_uring_worker = false;  // The other fields are then meaningless.
  bool is_32_bit = false;  // The other fields may be those of a 32-bit architecture. See convert_compat_call().
  bool has_32_bit_pointers = false;  // In the structures that the arguments of a converted call point to.
};

// Where a thread sleeps.
enum class WaitSite : uint8_t {
  kUnknown,
  kPageFault,         // Outside any system call.
  kSplice,            // sendfile(2), splice(2) or copy_file_range(2).
  kPageInvalidation,  // A write drops its pages before its first request and after its last.
};

inline constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.
// Probes the kernel, because a distribution may have backported the flag.
bool supports_no_append_flag();

// A call of the read(2) or write(2) family.
struct TransferCall {
  bool is_write = false;
  bool is_vectored = false;
  int descriptor = -1;
  uint64_t address = 0;
  uint64_t count = 0;               // Of bytes, or of vectors.
  std::optional<uint64_t> offset;   // Unset for the file position.
  bool has_append_flag = false;     // RWF_APPEND
  bool has_no_append_flag = false;  // RWF_NOAPPEND
  bool has_32_bit_vectors = false;
};

uint64_t get_total_length(const std::vector<iovec>& segments);
// Returns the `length` bytes of `segments` that follow `skipped_length`, or less if they end before.
std::vector<iovec> slice_segments(const std::vector<iovec>& segments, uint64_t skipped_length, uint64_t length);

// The functions below need the right to trace the thread. They block while it replaces its program, and those that
// look at its memory also while its address space is locked. Both can wait for a request to this mount.

// Returns the call in which the thread sleeps, kUnavailable if it is runnable, or else kNotPermitted.
Result<SystemCall> get_system_call(uint64_t thread_id);
// Returns how many calls of the read(2) family the thread has finished. It needs a kernel with I/O accounting.
std::optional<uint64_t> get_finished_read_count(uint64_t thread_id);
// Like get_system_call(), with an error for a call of another family.
Result<TransferCall> get_transfer_call(uint64_t thread_id);
WaitSite get_wait_site(uint64_t thread_id);
// True if the thread waits for a processor outside any system call. It needs CAP_SYS_ADMIN.
bool is_preempted_outside_call(uint64_t thread_id);
// True if the thread sleeps in fcntl(2) with F_OFD_SETLK or F_OFD_SETLKW.
bool is_in_description_lock_call(uint64_t thread_id);
// Copies `segments` of the thread's memory to `target`. Returns false unless all are readable.
bool read_thread_memory(uint64_t thread_id, const std::vector<iovec>& segments, void* target);
// Returns the path at `address`, or an empty string.
std::string read_thread_path(uint64_t thread_id, uint64_t address);
// Returns the buffers of the call. Looks at the thread's memory if the call is vectored.
std::optional<std::vector<iovec>> get_call_segments(uint64_t thread_id, const TransferCall& call);
// False if the thread's memory map shows that the kernel cannot read `address`, or cannot write it.
bool may_access_memory(uint64_t thread_id, uint64_t address, bool is_written);
// Returns the file offset at which the call began, or nothing if it is not on `inode`. Meaningless for an append.
std::optional<uint64_t> get_call_offset(uint64_t thread_id, const TransferCall& call, std::optional<InodeId> inode);

}  // namespace dcfs::fuse
