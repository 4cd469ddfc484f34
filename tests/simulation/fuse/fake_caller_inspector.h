#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cstring>
#include <map>
#include <sstream>

#include "common/inode_number.h"
#include "fuse/coherence/calls/call_classifier.h"
#include "fuse/procfs/caller_inspector.h"
#include "simulation/simulator.h"

namespace dcfs::fuse {

// Shows one thread, whose memory is that of the test. It is the current inspector during its lifetime.
class FakeCallerInspector : public CallerInspector {
 public:
  FakeCallerInspector() { set_current(this); }
  ~FakeCallerInspector() override { set_current(nullptr); }

  // Makes the thread sleep in a system call. A worker of io_uring has the `program_counter` 0.
  void set_call(int64_t number, std::array<uint64_t, 6> arguments, uint64_t program_counter = 1) {
    files["syscall"] = fmt::format("{} {:#x} 0x1 {:#x}\n", number, fmt::join(arguments, " "), program_counter);
  }
  void add_descriptor(int number, InodeId inode, uint32_t device_minor = 0, int flags = 0) {
    files[fmt::format("fdinfo/{}", number)] =
        fmt::format("pos:\t0\nflags:\t{:o}\nino:\t{}\n", flags, to_inode_number(inode));
    links[fmt::format("fd/{}", number)].stx_dev_minor = device_minor;
    directories["fd"].push_back(std::to_string(number));
  }

  std::string read_file(uint64_t /*thread_id*/, std::string_view path) override { return files[std::string(path)]; }
  std::unique_ptr<std::istream> open_file(uint64_t thread_id, std::string_view path) override {
    auto stream = std::make_unique<std::istringstream>(read_file(thread_id, path));
    if (stream->view().empty()) stream->setstate(std::ios::failbit);
    return stream;
  }
  Result<std::vector<std::string>> list_directory(uint64_t /*thread_id*/, std::string_view path) override {
    return find_entry(directories, path);
  }
  Result<struct statx> get_target_attributes(uint64_t /*thread_id*/, std::string_view path) override {
    return find_entry(links, path);
  }
  // A segment at the null address is unreadable.
  Result<size_t> read_memory(uint64_t /*thread_id*/, std::span<const iovec> segments, void* target) override {
    size_t length = 0;
    for (const iovec& segment : segments) {
      if (segment.iov_base == nullptr) break;
      std::memcpy(static_cast<char*>(target) + length, segment.iov_base, segment.iov_len);
      length += segment.iov_len;
    }
    return length;
  }
  bool has_thread(uint64_t /*thread_id*/) override { return true; }

  std::map<std::string, std::string> files;
  std::map<std::string, std::vector<std::string>> directories;
  std::map<std::string, struct statx> links;

 private:
  template <typename T>
  static Result<T> find_entry(const std::map<std::string, T>& entries, std::string_view path) {
    const auto entry = entries.find(std::string(path));
    if (entry == entries.end()) return Status(ErrorCode::kPermissionDenied, std::string(path));
    return entry->second;
  }
};

// A thread that has kInode open as kDescriptor.
class FakeCallerTest : public testing::Test {
 protected:
  static constexpr pid_t kThreadId = 7;
  static constexpr InodeId kInode = 42;
  static constexpr int kDescriptor = 3;

  FakeCallerTest() { caller_.add_descriptor(kDescriptor, kInode); }

  static uint64_t get_address(const void* pointer) { return std::bit_cast<uintptr_t>(pointer); }
  static Transfer make_write(uint64_t offset, uint64_t length, int flags = 0) {
    return {
        .thread_id = kThreadId, .inode = kInode, .offset = offset, .length = length, .is_write = true, .flags = flags};
  }
  auto run_task(auto function) { return simulator_.run_task(process_, std::move(function)); }

  FakeCallerInspector caller_;
  Simulator simulator_{1};
  SimulatedProcess& process_ = simulator_.create_process("mount");
  Semaphore workers_{kMaxInspectionWorkerCount};
};

}  // namespace dcfs::fuse
