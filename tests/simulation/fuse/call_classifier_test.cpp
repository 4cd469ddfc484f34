#include <fcntl.h>
#include <sys/syscall.h>

#include "fuse/coherence/writes/truncation_guard.h"
#include "simulation/fuse/fake_caller_inspector.h"

namespace dcfs::fuse {
namespace {

class CallClassifierTest : public FakeCallerTest {
 protected:
  static constexpr uint64_t kOffset = 100;
  static constexpr uint64_t kMaxLength = kMiB;
  // Pairs of `may_continue` and `will_continue`.
  static constexpr std::pair kLast{false, false};
  static constexpr std::pair kUnknown{true, false};
  static constexpr std::pair kContinues{true, true};

  std::pair<bool, bool> classify_write(uint64_t offset, uint64_t length) {
    const CallContinuation call =
        run_task([&] { return classify_request(make_write(offset, length), kMaxLength, workers_); });
    return {call.may_continue, call.will_continue};
  }
  std::string get_next_bytes(uint64_t sent_length) {
    const auto bytes = read_next_bytes(make_write(kOffset, sent_length), *get_transfer_call(kThreadId), kBlockSize);
    return bytes.is_ok() ? std::string(bytes->get_string_view()) : "error";
  }

  std::string buffer_ = std::string(kMaxLength, 'a') + std::string(1000, 'b');
};

TEST_F(CallClassifierTest, ComparesARequestWithTheArgumentsOfItsCall) {
  caller_.set_call(SYS_pwrite64, {kDescriptor, get_address(buffer_.data()), buffer_.size(), kOffset});
  EXPECT_EQ(classify_write(kOffset, kMaxLength), kContinues);
  EXPECT_EQ(get_next_bytes(kMaxLength), buffer_.substr(kMaxLength));
  EXPECT_EQ(classify_write(kOffset + kMaxLength, 1000), kLast);
  caller_.set_call(SYS_pwrite64, {kDescriptor, get_address(buffer_.data()), kMaxLength, kOffset});
  EXPECT_EQ(classify_write(kOffset, kMaxLength), kLast);
}

TEST_F(CallClassifierTest, ACallEndsAtTheFileSizeLimit) {
  caller_.set_call(SYS_pwrite64, {kDescriptor, get_address(buffer_.data()), buffer_.size(), kOffset});
  caller_.files["limits"] = fmt::format("Max file size {} unlimited bytes", kOffset + kMaxLength + 2);
  EXPECT_EQ(get_next_bytes(kMaxLength), "bb");
  caller_.files["limits"] = fmt::format("Max file size {} unlimited bytes", kOffset + kMaxLength);
  EXPECT_EQ(classify_write(kOffset, kMaxLength), kLast);
}

TEST_F(CallClassifierTest, AShortRequestOfManyVectorsContinues) {
  std::vector<iovec> vectors(300, {buffer_.data(), 2});
  caller_.set_call(SYS_pwritev, {kDescriptor, get_address(vectors.data()), vectors.size(), kOffset});
  EXPECT_EQ(classify_write(kOffset, 514), kContinues);
  EXPECT_EQ(get_next_bytes(514), std::string(86, 'a'));
  vectors.back().iov_base = nullptr;
  EXPECT_EQ(get_next_bytes(514), "error");
}

TEST_F(CallClassifierTest, TheEndOfAnUntracedOrUnrelatedCallIsUnknown) {
  EXPECT_EQ(classify_write(kOffset, kMaxLength), kUnknown);
  EXPECT_EQ(classify_write(0, kMaxLength), kLast);
  caller_.add_descriptor(kDescriptor + 1, kInode + 1);
  caller_.set_call(SYS_pwrite64, {kDescriptor + 1, get_address(buffer_.data()), buffer_.size(), kOffset});
  EXPECT_EQ(classify_write(kOffset, kMaxLength), kUnknown);
  caller_.files["syscall"] = "running\n";
  EXPECT_EQ(classify_write(kOffset, kMaxLength), kUnknown);
}

TEST_F(CallClassifierTest, AWorkerThatGetsItsPageAndThenSleepsHasEndedItsWrite) {
  caller_.set_call(SYS_io_uring_enter, {}, /*program_counter=*/0);
  caller_.files["wchan"] = "folio_wait_bit_common";
  for (const Duration stall_duration : {Duration(1s), Duration(1min)}) {
    const bool is_blocked = run_task([&] {
      const auto has_later_request = [this, end_time = get_time() + stall_duration] {
        caller_.files["status"] = get_time() < end_time ? "\nState:\tD" : "\nState:\tS";
        return false;
      };
      return is_blocked_before_next_part(make_write(kOffset, 1000), Buffer(), has_later_request, workers_);
    });
    EXPECT_EQ(is_blocked, stall_duration == 1min);
  }
}

TEST_F(CallClassifierTest, RecognizesAMoveByRenameatAndRenameat2) {
  for (const int64_t number : {SYS_renameat, SYS_renameat2}) {
    // A path is read up to the end of its page.
    std::string source = "a/old", target = "b/new";
    for (std::string* path : {&source, &target}) path->resize(size_t{2} * getpagesize());
    caller_.set_call(number, {0, get_address(source.data()), 0, get_address(target.data())});
    EXPECT_TRUE(run_task([&] { return inspect_lookup(kThreadId, "new", workers_); }).is_transient);
    EXPECT_FALSE(run_task([&] { return inspect_lookup(kThreadId, "b", workers_); }).is_transient);
  }
}

TEST_F(CallClassifierTest, ReadsTheStatusBehindALongListOfGroups) {
  const std::vector<gid_t> groups(5000, 1'400'000'000);
  caller_.files["status"] =
      fmt::format("Name:\tjob\nState:\tS\nGroups:\t{} \nThreads:\t1\nSigPnd:\t100\n", fmt::join(groups, " "));
  EXPECT_EQ(list_supplementary_groups(kThreadId), groups);
  EXPECT_EQ(get_thread_status(kThreadId).state, ThreadStatus::State::kExited);
  EXPECT_TRUE(is_thread_killed(kThreadId));
}

class TruncationGuardTest : public FakeCallerTest {
 protected:
  TruncationGuardTest() { guard_.add_writable_handle(kInode); }

  // Returns whether the truncation must keep the size.
  Result<bool> check_announced_truncation(bool may_be_cached_size, pid_t thread_id = kThreadId) {
    guard_.record_attribute_read(kInode, thread_id, "security.capability");
    return run_task(
        [&] { return guard_.check_attribute_change(kInode, thread_id, true, may_be_cached_size, workers_); });
  }

  TruncationGuard guard_;
};

TEST_F(TruncationGuardTest, OnlyATracedFtruncateMayRestoreACachedSize) {
  EXPECT_TRUE(*check_announced_truncation(true));
  EXPECT_FALSE(*check_announced_truncation(false));
  caller_.set_call(SYS_io_uring_enter, {}, /*program_counter=*/0);
  EXPECT_TRUE(*check_announced_truncation(true));
  caller_.set_call(SYS_io_submit, {});
  EXPECT_EQ(check_announced_truncation(false).get_code(), ErrorCode::kIoError);
  caller_.set_call(SYS_ftruncate, {kDescriptor});
  EXPECT_FALSE(*check_announced_truncation(true));
}

TEST_F(TruncationGuardTest, TheTruncationAfterAFailedWriteOfAnInvisibleCallerMustKeepTheSize) {
  guard_.record_failed_write(kInode, 0);
  EXPECT_TRUE(*check_announced_truncation(false, 0));
  EXPECT_FALSE(*check_announced_truncation(false, 0));
}

}  // namespace
}  // namespace dcfs::fuse
