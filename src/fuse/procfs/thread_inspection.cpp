#include "fuse/procfs/thread_inspection.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <cstdlib>
#include <functional>
#include <iterator>
#include <sstream>

#include "common/files.h"
#include "common/inode_number.h"
#include "fuse/procfs/caller_inspector.h"
#include "fuse/procfs/compat_calls.h"

namespace dcfs::fuse {
namespace {

struct CallSignature {
  int64_t number;
  bool is_write;
  bool is_vectored;
  bool has_offset;
  bool has_flags = false;
};

constexpr auto kCallSignatures = std::to_array<CallSignature>({
    {SYS_read, false, false, false},
    {SYS_write, true, false, false},
    {SYS_pread64, false, false, true},
    {SYS_pwrite64, true, false, true},
    {SYS_readv, false, true, false},
    {SYS_writev, true, true, false},
    {SYS_preadv, false, true, true},
    {SYS_pwritev, true, true, true},
    {SYS_preadv2, false, true, true, true},
    {SYS_pwritev2, true, true, true, true},
});

// Returns an empty string on failure.
std::string read_thread_file(uint64_t thread_id, std::string_view name) {
  return CallerInspector::get_current().read_file(thread_id, name);
}

std::string read_descriptor_info(ProcessDescriptor descriptor) {
  return read_thread_file(descriptor.process_id, fmt::format("fdinfo/{}", descriptor.number));
}

// Returns the text after `label`, or null.
const char* find_field(const std::string& text, std::string_view label) {
  const size_t position = text.find(label);
  return position == std::string::npos ? nullptr : text.c_str() + position + label.size();
}

uint64_t parse_decimal(const char* text) { return std::strtoull(text, nullptr, 10); }

uint64_t parse_mask(const std::string& text, std::string_view label) {
  const char* field = find_field(text, label);
  return field == nullptr ? 0 : std::strtoull(field, nullptr, 16);
}

bool is_page_wait_function(std::string_view name) {
  return name.find("folio") != std::string_view::npos || name.find("page") != std::string_view::npos;
}

// `name` is "uid_map" or "gid_map".
bool is_id_mapped(uint64_t thread_id, std::string_view name, uint64_t id) {
  const std::string text = read_thread_file(thread_id, name);
  if (text == read_thread_file(::getpid(), name)) return true;
  std::istringstream lines(text);
  for (uint64_t inner_id = 0, first_id = 0, count = 0; lines >> inner_id >> first_id >> count;) {
    if (id >= first_id && id - first_id < count) return true;
  }
  return false;
}

// Returns the address of the process's initial stack, or 0 on failure.
uint64_t get_stack_address(uint64_t thread_id) {
  const std::string text = read_thread_file(thread_id, "stat");
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string field;
  for (int number = 3; number <= 28; ++number) fields >> field;  // As in proc_pid_stat(5).
  return fields ? parse_decimal(field.c_str()) : 0;
}

}  // namespace

ThreadStatus get_thread_status(uint64_t thread_id) {
  using enum ThreadStatus::State;
  const std::string status = read_thread_file(thread_id, "status");
  const char* state = find_field(status, "\nState:\t");
  if (state == nullptr) return {CallerInspector::get_current().has_thread(thread_id) ? kSleeping : kExited};
  // A thread that exits releases its memory before it closes its files.
  if (find_field(status, "\nThreads:") != nullptr && find_field(status, "\nVmSize:") == nullptr) return {kExited};
  if (*state != 'R') return {*state == 'D' ? kUninterruptible : kSleeping};
  return {kRunnable, get_thread_cpu_time(thread_id)};
}

Duration get_thread_cpu_time(uint64_t thread_id) {
  return std::chrono::nanoseconds(parse_decimal(read_thread_file(thread_id, "schedstat").c_str()));
}

bool has_applied_reply(pid_t thread) {
  const ThreadStatus::State state = get_thread_status(thread).state;
  return state == ThreadStatus::State::kSleeping || state == ThreadStatus::State::kExited;
}

bool is_thread_killed(uint64_t thread_id) {
  const std::string status = read_thread_file(thread_id, "status");
  const auto get_mask = std::bind_front(parse_mask, std::cref(status));
  // The kernel turns a fatal signal into a SIGKILL for each thread. The signal itself stays pending during the exit.
  const uint64_t unhandled_signals = get_mask("\nShdPnd:") & ~(get_mask("\nSigBlk:") | get_mask("\nSigCgt:"));
  return (get_mask("\nSigPnd:") >> (SIGKILL - 1) & 1) != 0 ||
         (unhandled_signals != 0 && get_thread_status(thread_id).state == ThreadStatus::State::kExited);
}

bool has_pending_signal(uint64_t thread_id) {
  const auto get_mask = std::bind_front(parse_mask, read_thread_file(thread_id, "status"));
  return ((get_mask("\nSigPnd:") | get_mask("\nShdPnd:")) & ~get_mask("\nSigBlk:")) != 0;
}

bool is_waiting_for_page(uint64_t thread_id) {
  const auto is_blocked = [&] { return get_thread_status(thread_id).state == ThreadStatus::State::kUninterruptible; };
  if (!is_blocked()) return false;
  const std::string function = read_thread_file(thread_id, "wchan");
  if (function.size() <= 1) return is_blocked();
  return is_page_wait_function(function);
}

// One sample decides, because a thread that competes for a page's lock alternates between running and waiting.
bool has_dropped_pages(pid_t thread) {
  if (has_applied_reply(thread)) return true;
  const std::string function = read_thread_file(thread, "wchan");
  return function.size() > 1 && !is_page_wait_function(function);
}

bool is_own_thread(uint64_t thread_id) { return ::tgkill(::getpid(), static_cast<pid_t>(thread_id), 0) == 0; }

uint64_t get_capabilities(uint64_t thread_id, uint32_t user_id, uint32_t group_id) {
  const std::string status = read_thread_file(thread_id, "status");
  const uint64_t capabilities = parse_mask(status, "\nCapEff:");
  return capabilities != 0 && are_owners_mapped(thread_id, user_id, group_id) ? capabilities : 0;
}

std::vector<gid_t> list_supplementary_groups(uint64_t thread_id) {
  const std::string status = read_thread_file(thread_id, "status");
  const char* field = find_field(status, "\nGroups:");
  std::istringstream ids(field == nullptr ? "" : field);
  return {std::istream_iterator<gid_t>(ids), std::istream_iterator<gid_t>()};
}

bool are_owners_mapped(uint64_t thread_id, uint32_t user_id, uint32_t group_id) {
  return is_id_mapped(thread_id, "uid_map", user_id) && is_id_mapped(thread_id, "gid_map", group_id);
}

std::optional<uint32_t> get_root_user_id(uint64_t thread_id) {
  const std::string text = read_thread_file(thread_id, "uid_map");
  if (text == read_thread_file(::getpid(), "uid_map")) return 0;
  std::istringstream lines(text);
  for (uint32_t inner_id = 0, first_id = 0, count = 0; lines >> inner_id >> first_id >> count;) {
    if (inner_id == 0) return first_id;
  }
  return std::nullopt;
}

std::optional<uint32_t> get_file_system_user_id(uint64_t thread_id) {
  const std::string status = read_thread_file(thread_id, "status");
  const char* field = find_field(status, "\nUid:");
  uint32_t id = 0;
  // It follows the real, the effective and the saved id.
  if (field == nullptr || !(std::istringstream(field) >> id >> id >> id >> id)) return std::nullopt;
  return id;
}

uint32_t get_process_id(uint64_t thread_id) {
  if (CallerInspector::get_current().is_main_thread(thread_id)) return thread_id;
  const std::string status = read_thread_file(thread_id, "status");
  const char* process_id = find_field(status, "\nTgid:");
  return process_id == nullptr ? 0 : parse_decimal(process_id);
}

std::optional<std::map<InodeId, size_t>> count_descriptors(uint64_t thread_id, dev_t device) {
  CallerInspector& inspector = CallerInspector::get_current();
  const auto names = inspector.list_directory(thread_id, "fd");
  if (!names.is_ok()) return std::nullopt;
  std::map<InodeId, size_t> counts;
  for (const std::string& name : *names) {
    const auto file = inspector.get_target_attributes(thread_id, "fd/" + name);
    const ProcessDescriptor descriptor{static_cast<uint32_t>(thread_id), static_cast<int>(parse_decimal(name.c_str()))};
    // The FUSE mount of another user denies the attributes too, but not the information about the descriptor.
    if (file.get_code() == ErrorCode::kPermissionDenied && read_descriptor_info(descriptor).empty())
      return std::nullopt;
    if (!file.is_ok() || makedev(file->stx_dev_major, file->stx_dev_minor) != device) continue;
    if (const std::optional<InodeId> inode = get_inode_id(descriptor)) ++counts[*inode];
  }
  return counts;
}

std::optional<InodeId> get_inode_id(ProcessDescriptor descriptor) {
  const std::string text = read_descriptor_info(descriptor);
  const char* number = find_field(text, "\nino:");
  const char* flags = find_field(text, "\nflags:");
  if (number == nullptr || flags == nullptr || (std::strtoul(flags, nullptr, 8) & O_PATH)) return std::nullopt;
  return to_inode_id(parse_decimal(number));
}

std::multimap<InodeId, int> list_descriptors(uint32_t process_id) {
  std::multimap<InodeId, int> descriptors;
  const auto names = CallerInspector::get_current().list_directory(process_id, "fdinfo");
  if (!names.is_ok()) return descriptors;
  for (const std::string& name : *names) {
    const int number = static_cast<int>(parse_decimal(name.c_str()));
    if (const std::optional<InodeId> inode = get_inode_id({process_id, number})) descriptors.emplace(*inode, number);
  }
  return descriptors;
}

bool has_lease(ProcessDescriptor descriptor) {
  return find_field(read_descriptor_info(descriptor), " LEASE ") != nullptr;
}

std::optional<uint64_t> get_file_size_limit(uint64_t thread_id) {
  const std::string limits = read_thread_file(thread_id, "limits");
  const char* field = find_field(limits, "Max file size");
  if (field == nullptr) return std::nullopt;
  char* end = nullptr;
  const uint64_t limit = std::strtoull(field, &end, 10);
  return end == field ? std::nullopt : std::optional(limit);
}

bool SystemCall::is_splice() const {
  return !is_in_io_uring_worker && (number == SYS_sendfile || number == SYS_splice || number == SYS_copy_file_range);
}

bool SystemCall::is_32_bit_write_without_flags() const {
  constexpr std::array<int64_t, 3> kNumbers{4, 146, 181};  // They are equal on i386 and ARM.
  return is_32_bit && !is_in_io_uring_worker && std::ranges::count(kNumbers, number) > 0;
}

bool supports_no_append_flag() {
  static const bool is_supported = [] {
    const UniqueDescriptor file(memfd_create("dcfs-probe", MFD_CLOEXEC));
    char byte = 0;
    const iovec vector{&byte, 1};
    return pwritev2(file.get(), &vector, 1, 0, kNoAppendFlag) == 1 || errno != EOPNOTSUPP;
  }();
  return is_supported;
}

bool SystemCall::is_read() const {
  const auto* signature = std::ranges::find(kCallSignatures, number, &CallSignature::number);
  return !is_32_bit && !is_in_io_uring_worker && signature != kCallSignatures.end() && !signature->is_write;
}

Result<SystemCall> get_system_call(uint64_t thread_id) {
  std::string text = read_thread_file(thread_id, "syscall");
  if (text.empty()) return make_error(ErrorCode::kNotPermitted, "thread {} cannot be traced", thread_id);
  if (text.starts_with("running")) return make_error(ErrorCode::kUnavailable, "thread {} is runnable", thread_id);
  char* position = text.data();
  SystemCall call{.number = std::strtoll(position, &position, 10)};
  for (uint64_t& value : call.arguments) value = std::strtoull(position, &position, 16);
  call.is_32_bit = std::strtoull(position, &position, 16) <= UINT32_MAX;  // The stack pointer.
  // The workers of io_uring inherit the registers of their creator, but have no program counter.
  call.is_in_io_uring_worker = std::strtoull(position, &position, 16) == 0;
  if (!call.is_32_bit || call.is_in_io_uring_worker) return call;
  // The coroutines of a 64-bit program can have their stacks at low addresses too.
  const uint64_t stack_address = get_stack_address(thread_id);
  call.is_32_bit = stack_address <= UINT32_MAX;
  return call.is_32_bit && stack_address != 0 ? convert_compat_call(call) : call;
}

std::optional<uint64_t> get_finished_read_count(uint64_t thread_id) {
  const std::string text = read_thread_file(thread_id, fmt::format("task/{}/io", thread_id));
  const char* count = find_field(text, "\nsyscr:");
  return count == nullptr ? std::nullopt : std::optional(parse_decimal(count));
}

WaitSite get_wait_site(uint64_t thread_id) {
  const Result<SystemCall> call = get_system_call(thread_id);
  if (!call.is_ok()) return WaitSite::kUnknown;
  // Only the stack pointer and the program counter follow that number, and a worker of io_uring has none.
  if (call->number == -1) return call->arguments[1] != 0 ? WaitSite::kPageFault : WaitSite::kUnknown;
  if (call->is_splice()) return WaitSite::kSplice;
  const bool drops_pages = find_field(read_thread_file(thread_id, "stack"), "invalidate_inode_pages2") != nullptr;
  return drops_pages ? WaitSite::kPageInvalidation : WaitSite::kUnknown;
}

// The last frame is the thread's entry to the kernel. On x86, those of interrupts and exceptions start with "asm_".
bool is_preempted_outside_call(uint64_t thread_id) {
  const std::string stack = read_thread_file(thread_id, "stack");
  const size_t last_frame = stack.rfind("] ");
  return find_field(stack, "exit_to_user_mode") != nullptr ||
         (last_frame != std::string::npos && stack.substr(last_frame).starts_with("] asm_"));
}

Result<TransferCall> get_transfer_call(uint64_t thread_id) {
  DCFS_ASSIGN_OR_RETURN(const SystemCall call, get_system_call(thread_id));
  const std::array<uint64_t, 6>& registers = call.arguments;
  const auto* signature = std::ranges::find(kCallSignatures, call.number, &CallSignature::number);
  if (signature == kCallSignatures.end() || call.is_in_io_uring_worker) {
    return make_error(ErrorCode::kUnsupported, "thread {} shows no read or write call", thread_id);
  }
  const bool has_offset = signature->has_offset && static_cast<int64_t>(registers[3]) >= 0;
  return TransferCall{.is_write = signature->is_write,
                      .is_vectored = signature->is_vectored,
                      .descriptor = static_cast<int>(registers[0]),
                      .address = registers[1],
                      .count = signature->is_vectored ? static_cast<uint32_t>(registers[2]) : registers[2],
                      .offset = has_offset ? std::optional(registers[3]) : std::nullopt,
                      .has_append_flag = signature->has_flags && (registers[5] & RWF_APPEND) != 0,
                      .has_no_append_flag = signature->has_flags && (registers[5] & kNoAppendFlag) != 0,
                      .has_32_bit_vectors = call.has_32_bit_pointers};
}

bool is_in_description_lock_call(uint64_t thread_id) {
  const Result<SystemCall> call = get_system_call(thread_id);
  return call.is_ok() && call->number == SYS_fcntl &&
         (call->arguments[1] == F_OFD_SETLK || call->arguments[1] == F_OFD_SETLKW);
}

uint64_t get_total_length(const std::vector<iovec>& segments) {
  uint64_t length = 0;
  for (const iovec& segment : segments) length += segment.iov_len;
  return length;
}

std::vector<iovec> slice_segments(const std::vector<iovec>& segments, uint64_t skipped_length, uint64_t length) {
  std::vector<iovec> slices;
  for (const iovec& segment : segments) {
    const uint64_t begin = std::min<uint64_t>(skipped_length, segment.iov_len);
    const uint64_t size = std::min(segment.iov_len - begin, length);
    if (size > 0) slices.push_back({static_cast<char*>(segment.iov_base) + begin, size});
    skipped_length -= begin;
    length -= size;
  }
  return slices;
}

bool read_thread_memory(uint64_t thread_id, const std::vector<iovec>& segments, void* target) {
  const Result<size_t> length = CallerInspector::get_current().read_memory(thread_id, segments, target);
  return length.is_ok() && *length == get_total_length(segments);
}

// The page after its end may be unmapped.
std::string read_thread_path(uint64_t thread_id, uint64_t address) {
  std::string path;
  while (path.size() < PATH_MAX && path.find('\0') == std::string::npos) {
    const uint64_t begin = address + path.size();
    std::string part(align_up(begin + 1, getpagesize()) - begin, '\0');
    if (!read_thread_memory(thread_id, {{std::bit_cast<void*>(begin), part.size()}}, part.data())) return {};
    path += part;
  }
  return path.substr(0, path.find('\0'));
}

std::optional<std::vector<iovec>> get_call_segments(uint64_t thread_id, const TransferCall& call) {
  void* address = std::bit_cast<void*>(call.address);
  if (!call.is_vectored) return std::vector{iovec{address, call.count}};
  if (call.count > IOV_MAX) return std::nullopt;
  std::vector<iovec> segments(call.count);
  if (call.has_32_bit_vectors) {
    std::vector<std::array<uint32_t, 2>> vectors(call.count);
    if (!read_thread_memory(thread_id, {{address, vectors.size() * sizeof(vectors[0])}}, vectors.data()))
      return std::nullopt;
    std::ranges::transform(vectors, segments.begin(), [](const std::array<uint32_t, 2>& vector) {
      return iovec{std::bit_cast<void*>(uint64_t{vector[0]}), vector[1]};
    });
    return segments;
  }
  if (!read_thread_memory(thread_id, {{address, segments.size() * sizeof(iovec)}}, segments.data()))
    return std::nullopt;
  return segments;
}

bool may_access_memory(uint64_t thread_id, uint64_t address, bool is_written) {
  CallerInspector& inspector = CallerInspector::get_current();
  const std::optional<CallerInspector::Mapping> mapping = inspector.find_mapping(thread_id, address);
  if (!mapping) return true;
  if (!(is_written ? mapping->is_writable : mapping->is_readable)) return false;
  if (!mapping->may_have_file) return true;
  // A fault beyond the end of a mapped file fails. It uses the cached size too.
  const uint64_t offset = mapping->file_offset + address - mapping->begin;
  const auto file =
      inspector.get_target_attributes(thread_id, fmt::format("map_files/{:x}-{:x}", mapping->begin, mapping->end));
  return !file.is_ok() || !S_ISREG(file->stx_mode) || offset < align_up(file->stx_size, getpagesize());
}

// The kernel advances the file position only when the call returns.
std::optional<uint64_t> get_call_offset(uint64_t thread_id, const TransferCall& call, std::optional<InodeId> inode) {
  const std::string text = read_thread_file(thread_id, fmt::format("fdinfo/{}", call.descriptor));
  const char* position = find_field(text, "pos:");
  const char* inode_number = find_field(text, "\nino:");  // From Linux 5.14.
  if (position == nullptr ||
      (inode && inode_number != nullptr && parse_decimal(inode_number) != to_inode_number(*inode)))
    return std::nullopt;
  return call.offset.value_or(parse_decimal(position));
}

}  // namespace dcfs::fuse
