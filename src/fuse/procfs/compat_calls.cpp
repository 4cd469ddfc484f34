#include "fuse/procfs/compat_calls.h"

#include <sys/syscall.h>

#include <map>

namespace dcfs::fuse {

#ifdef __x86_64__

SystemCall convert_compat_call(SystemCall call) {
  constexpr int64_t kFirstCommonNumber = 424;  // From here on, the numbers are equal on all architectures.
  constexpr int64_t kFirstX32Number = 0x40000000;
  constexpr int64_t kSendfileWith32BitOffset = 187;
  constexpr int64_t kOtherCallNumber = INT64_MAX;
  static const auto& native_numbers = *new std::map<int64_t, int64_t>{{3, SYS_read},
                                                                      {4, SYS_write},
                                                                      {5, SYS_open},
                                                                      {8, SYS_creat},
                                                                      {9, SYS_link},
                                                                      {12, SYS_chdir},
                                                                      {14, SYS_mknod},
                                                                      {19, SYS_lseek},
                                                                      {22, SYS_umount2},
                                                                      {33, SYS_access},
                                                                      {38, SYS_rename},
                                                                      {39, SYS_mkdir},
                                                                      {52, SYS_umount2},
                                                                      {55, SYS_fcntl},
                                                                      {61, SYS_chroot},
                                                                      {83, SYS_symlink},
                                                                      {92, SYS_truncate},
                                                                      {93, SYS_ftruncate},
                                                                      {133, SYS_fchdir},
                                                                      {140, SYS_lseek},
                                                                      {145, SYS_readv},
                                                                      {146, SYS_writev},
                                                                      {180, SYS_pread64},
                                                                      {181, SYS_pwrite64},
                                                                      {187, SYS_sendfile},
                                                                      {193, SYS_truncate},
                                                                      {194, SYS_ftruncate},
                                                                      {221, SYS_fcntl},
                                                                      {235, SYS_removexattr},
                                                                      {236, SYS_lremovexattr},
                                                                      {237, SYS_fremovexattr},
                                                                      {239, SYS_sendfile},
                                                                      {248, SYS_io_submit},
                                                                      {295, SYS_openat},
                                                                      {296, SYS_mkdirat},
                                                                      {297, SYS_mknodat},
                                                                      {302, SYS_renameat},
                                                                      {303, SYS_linkat},
                                                                      {304, SYS_symlinkat},
                                                                      {307, SYS_faccessat},
                                                                      {313, SYS_splice},
                                                                      {333, SYS_preadv},
                                                                      {334, SYS_pwritev},
                                                                      {342, SYS_open_by_handle_at},
                                                                      {344, SYS_syncfs},
                                                                      {353, SYS_renameat2},
                                                                      {377, SYS_copy_file_range},
                                                                      {378, SYS_preadv2},
                                                                      {379, SYS_pwritev2}};
  if (call.number >= kFirstX32Number) return call;
  call.has_32_bit_pointers = true;
  for (uint64_t& value : call.arguments) value &= UINT32_MAX;
  call.is_32_bit = call.number == kSendfileWith32BitOffset && call.arguments[2] != 0;
  if (call.number < kFirstCommonNumber) {
    const auto entry = native_numbers.find(call.number);
    call.number = entry == native_numbers.end() ? kOtherCallNumber : entry->second;
  }
  // The offset of a positional call takes two registers.
  for (const int64_t number : {SYS_pread64, SYS_pwrite64, SYS_preadv, SYS_pwritev, SYS_preadv2, SYS_pwritev2}) {
    if (call.number == number) call.arguments[3] |= call.arguments[4] << 32;
  }
  return call;
}

#else

SystemCall convert_compat_call(SystemCall call) { return call; }

#endif

}  // namespace dcfs::fuse
