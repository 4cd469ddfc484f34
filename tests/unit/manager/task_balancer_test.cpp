#include "manager/rebuild/task_balancer.h"

#include <gmock/gmock.h>

#include <numeric>

#include "simulation/simulator.h"

namespace dcfs::manager {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

// Ten workers with equal tasks. Each runs its tasks in turn, and all but worker 0 complete 100 stripes a second.
class TaskBalancerTest : public testing::Test {
 protected:
  static constexpr ServerId kWorkerCount = 10;
  static constexpr uint64_t kStripeCount = 1000;  // Of each worker.

  TaskBalancerTest() { std::iota(options.up_servers.begin(), options.up_servers.end(), 0); }

  static GroupId get_group(ServerId worker, uint64_t index) { return 1 + worker + kWorkerCount * index; }

  void add_tasks(uint64_t count_per_worker) {
    task_size = kStripeCount / count_per_worker;
    process.run_function([&] {
      for (GroupId group = 1; group <= kWorkerCount * count_per_worker; ++group)
        balancer.add_task(group, (group - 1) % kWorkerCount, static_cast<int64_t>(task_size * kMiB), ~uint64_t{group});
    });
  }

  TaskBalancer::Moves run_for_a_second(uint64_t stripe_count_of_worker_0) {
    simulator.run_for(1s);
    TaskBalancer::Moves moves;
    process.run_function([&] {
      for (ServerId id = 0; id < kWorkerCount; ++id) {
        const uint64_t count = completed_counts[id] += id == 0 ? stripe_count_of_worker_0 : 100;
        for (uint64_t index = 0; index < count / task_size; ++index) balancer.remove_task(get_group(id, index), true);
        balancer.observe_progress(get_group(id, count / task_size), count % task_size, task_size);
      }
      moves = balancer.balance_tasks(options);
    });
    return moves;
  }

  Simulator simulator{1};
  SimulatedProcess& process = simulator.create_process("manager");
  TaskBalancer balancer;
  TaskBalancer::Options options{std::vector<ServerId>(kWorkerCount), 1s, /*allows_assistants=*/true};
  uint64_t task_size = 0;
  std::map<ServerId, uint64_t> completed_counts;
};

TEST_F(TaskBalancerTest, LeavesEqualWorkersAlone) {
  add_tasks(10);
  for (int second = 0; second < 9; ++second) {
    EXPECT_THAT(run_for_a_second(100).groups, IsEmpty());
    EXPECT_THAT(balancer.list_assistants(0), IsEmpty());
  }
}

TEST_F(TaskBalancerTest, ASlowWorkerKeepsOnlyTheFirstTasksThatItCanFinishInTime) {
  add_tasks(20);
  const TaskBalancer::Moves moves = run_for_a_second(25);
  // In the ten seconds that are left, it completes five more tasks.
  EXPECT_THAT(moves.groups, SizeIs(testing::AllOf(testing::Ge(13), testing::Le(15))));
  for (size_t index = 0; index < moves.groups.size(); ++index) EXPECT_EQ(moves.groups[index], get_group(0, 19 - index));
  EXPECT_EQ(moves.busy_servers, std::set<ServerId>{0});
}

TEST_F(TaskBalancerTest, AStartedTaskGetsAssistantsInsteadOfMoving) {
  add_tasks(1);
  EXPECT_THAT(run_for_a_second(60).groups, IsEmpty());
  EXPECT_THAT(balancer.list_assistants(0), testing::AllOf(SizeIs(4), Not(Contains(0))));

  const ServerId lost_assistant = balancer.list_assistants(0).front();
  std::erase(options.up_servers, lost_assistant);
  run_for_a_second(60);
  EXPECT_THAT(balancer.list_assistants(0), testing::AllOf(SizeIs(4), Not(Contains(lost_assistant))));

  run_for_a_second(400);
  EXPECT_THAT(balancer.list_assistants(0), IsEmpty());
}

TEST_F(TaskBalancerTest, AssignsNoAssistantsBelowTheirFeatureLevel) {
  options.allows_assistants = false;
  add_tasks(1);
  run_for_a_second(60);
  EXPECT_THAT(balancer.list_assistants(0), IsEmpty());
}

TEST_F(TaskBalancerTest, ASlowWorkerGivesUpATaskWithLittleProgress) {
  add_tasks(1);
  EXPECT_EQ(run_for_a_second(25).groups, std::vector<GroupId>{1});
}

TEST_F(TaskBalancerTest, ASlowWorkerKeepsATaskThatIsNearlyComplete) {
  add_tasks(1);
  for (int second = 0; second < 5; ++second) run_for_a_second(170);
  for (int second = 0; second < 3; ++second) EXPECT_THAT(run_for_a_second(10).groups, IsEmpty());
  EXPECT_THAT(run_for_a_second(10).groups, IsEmpty());
  EXPECT_THAT(balancer.list_assistants(0), SizeIs(4));
}

TEST_F(TaskBalancerTest, AStalledTaskMovesAtMostThreeTimes) {
  add_tasks(1);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(run_for_a_second(0).groups, std::vector<GroupId>{1});
    balancer.record_move(1);
  }
  EXPECT_THAT(run_for_a_second(0).groups, IsEmpty());
}

}  // namespace
}  // namespace dcfs::manager
