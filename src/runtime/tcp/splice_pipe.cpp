#include "runtime/tcp/splice_pipe.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "common/check.h"
#include "common/units.h"

namespace dcfs::tcp {
namespace {

constexpr int kPipeSize = kMiB;

}  // namespace

SplicePipe* SplicePipe::get_for_current_thread() {
  thread_local SplicePipe pipe;
  return pipe.read_end_.get() >= 0 || pipe.open() ? &pipe : nullptr;
}

bool SplicePipe::open() {
  null_device_ = UniqueDescriptor(::open("/dev/null", O_WRONLY | O_CLOEXEC));
  std::array<int, 2> ends{};
  if (null_device_.get() < 0 || pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) != 0) return false;
  read_end_ = UniqueDescriptor(ends[0]);
  write_end_ = UniqueDescriptor(ends[1]);
  // A refusal costs only more system calls.
  fcntl(write_end_.get(), F_SETPIPE_SZ, kPipeSize);
  return true;
}

ssize_t SplicePipe::send(int socket, std::span<const iovec> vectors) {
  const ssize_t piped_size = vmsplice(write_end_.get(), vectors.data(), vectors.size(), SPLICE_F_NONBLOCK);
  // A system call filter may forbid vmsplice().
  if (piped_size <= 0) return writev(socket, vectors.data(), static_cast<int>(vectors.size()));
  const ssize_t sent_size = splice(read_end_.get(), nullptr, socket, nullptr, piped_size, SPLICE_F_NONBLOCK);
  const int error_number = errno;
  if (const ssize_t rest = piped_size - std::max<ssize_t>(sent_size, 0); rest > 0) {
    DCFS_CHECK(splice(read_end_.get(), nullptr, null_device_.get(), nullptr, rest, 0) == rest);
  }
  errno = error_number;
  return sent_size;
}

}  // namespace dcfs::tcp
