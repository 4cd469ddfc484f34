#include "fuse/coherence/calls/call_end_detector.h"
#include "fuse/coherence/sizes/padded_pages.h"
#include "simulation/fuse/fake_caller_inspector.h"

namespace dcfs::fuse {
namespace {

class StarvedThreadTest : public FakeCallerTest {
 protected:
  static constexpr Duration kStarvationDuration = 60s;

  // Returns the duration of `wait`, while the thread is runnable at `cpu_time` for kStarvationDuration and then sleeps.
  Duration measure_wait(Duration cpu_time, const std::function<Task<>()>& wait) {
    caller_.files["status"] = "Name:\tjob\nState:\tR (running)\n";
    caller_.files["schedstat"] = std::to_string(std::chrono::nanoseconds(cpu_time).count());
    return run_task([&]() -> Task<Duration> {
      const TimePoint start_time = get_time();
      TaskScope tasks;
      tasks.spawn([this]() -> Task<> {
        co_await sleep_for(kStarvationDuration);
        caller_.files["status"] = "Name:\tjob\nState:\tS (sleeping)\n";
      });
      co_await wait();
      co_return get_time() - start_time;
    });
  }

  static Task<> wait_for_reply() {
    CallEndDetector detector = CallEndDetector::create_for_reply(kThreadId);
    while (!detector.check_call_ended(/*are_requests_delayed=*/false)) co_await detector.wait_for_check();
  }

  static Task<> wait_for_reader() {
    PaddedPages pages;
    pages.record_reader(kThreadId);
    co_await pages.wait_for_readers();
  }
};

TEST_F(StarvedThreadTest, AReplyCountsAsAppliedOnlyAfterItsThreadHasRun) {
  EXPECT_GE(measure_wait(1ms, wait_for_reply), kStarvationDuration);
}

TEST_F(StarvedThreadTest, APaddedPageCountsAsUnusedOnlyAfterItsReaderHasRun) {
  EXPECT_GE(measure_wait(1ms, wait_for_reader), kStarvationDuration);
}

TEST_F(StarvedThreadTest, AReaderThatWasPreemptedOutsideItsCallDelaysNoRaise) {
  caller_.files["stack"] = "[<0>] irqentry_exit+0x159/0x610\n[<0>] asm_sysvec_apic_timer_interrupt+0x16/0x20\n";
  EXPECT_LT(measure_wait(1ms, wait_for_reader), 1s);
}

TEST_F(StarvedThreadTest, AReaderThatWasInterruptedInsideItsCallDelaysARaise) {
  caller_.files["stack"] =
      "[<0>] asm_sysvec_apic_timer_interrupt+0x16/0x20\n[<0>] filemap_splice_read+0x10/0x20\n"
      "[<0>] entry_SYSCALL_64_after_hwframe+0x76/0x7e\n";
  EXPECT_GE(measure_wait(1ms, wait_for_reader), kStarvationDuration);
}

TEST_F(StarvedThreadTest, AKernelWithoutProcessorTimesCausesNoEndlessWait) {
  EXPECT_LT(measure_wait(0ms, wait_for_reply), kStarvationDuration);
  EXPECT_LT(measure_wait(0ms, wait_for_reader), kStarvationDuration);
}

}  // namespace
}  // namespace dcfs::fuse
