#include "common/crash_handler.h"

#include <execinfo.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <tuple>

namespace dcfs {
namespace {

constexpr int kMaxFrameCount = 64;

void write_backtrace(int signal_number) {
  for (const char* text : {"dcfs received SIG", sigabbrev_np(signal_number), "; backtrace:\n"}) {
    std::ignore = ::write(STDERR_FILENO, text, std::strlen(text));
  }
  std::array<void*, kMaxFrameCount> frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
  std::raise(signal_number);
}

}  // namespace

void install_crash_handler() {
  // The first call loads the unwinder, which is not safe in a signal handler.
  void* frame = nullptr;
  backtrace(&frame, 1);
  for (const int signal_number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP}) {
    struct sigaction action{};
    sigaction(signal_number, nullptr, &action);
    if (action.sa_handler != SIG_DFL) continue;
    action.sa_handler = write_backtrace;
    action.sa_flags = SA_RESETHAND;
    sigaction(signal_number, &action, nullptr);
  }
}

}  // namespace dcfs
