#include "client/upgrade/restart_log.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <set>
#include <thread>

namespace dcfs::client {
namespace {

constexpr size_t kMemorySize = kMiB;

std::shared_ptr<char> map_shared_memory() {
  void* address = ::mmap(nullptr, kMemorySize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  return {static_cast<char*>(address), [](char* mapping) { ::munmap(mapping, kMemorySize); }};
}

TEST(RestartLogTest, AReaderGetsTheLatestValuesAndKeepsTheDefaultsOfLaterFields) {
  const auto memory = map_shared_memory();
  RestartLog writer;
  writer.attach(memory, kMemorySize);
  writer.put({RestartRecord::kFile, {1}}, 10);
  writer.put({RestartRecord::kFile, {2}}, 20);
  writer.put({RestartRecord::kNode, {1}}, 30);
  writer.put({RestartRecord::kFile, {1}}, -11);
  writer.erase({RestartRecord::kFile, {2}});

  RestartLog reader;
  reader.attach(memory, kMemorySize);
  const auto entries = reader.list_entries(RestartRecord::kFile);
  ASSERT_EQ(entries.size(), 1);
  int value = 0;
  int later_field = 7;
  entries[0].decode(value, later_field);
  EXPECT_EQ(std::tuple(entries[0].ids[0], value, later_field), std::tuple(1U, -11, 7));
}

TEST(RestartLogTest, AnOverflowMarksTheLogAsIncomplete) {
  const auto memory = map_shared_memory();
  RestartLog writer;
  writer.attach(memory, kMemorySize);
  for (uint64_t id = 0; id < kMemorySize / kKiB; ++id) writer.put({RestartRecord::kFile, {id}}, std::string(kKiB, 'a'));
  RestartLog reader;
  reader.attach(memory, kMemorySize);
  EXPECT_FALSE(reader.is_complete());
}

// The writer spends a large part of its time in compactions.
TEST(RestartLogTest, AKilledWriterLeavesAPrefixOfItsChanges) {
  constexpr uint64_t kKeyCount = 2000;
  for (int iteration = 0; iteration < 50; ++iteration) {
    const auto memory = map_shared_memory();
    RestartLog writer;
    writer.attach(memory, kMemorySize);
    const auto put_number = [&](uint64_t number) { writer.put({RestartRecord::kFile, {number % kKeyCount}}, number); };
    for (uint64_t number = 0; number < kKeyCount; ++number) put_number(number);
    const pid_t child = ::fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      for (uint64_t number = kKeyCount;; ++number) put_number(number);
    }
    std::this_thread::sleep_for(iteration * 200us);
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);

    RestartLog reader;
    reader.attach(memory, kMemorySize);
    std::set<uint64_t> numbers;
    for (const RestartLog::Entry& entry : reader.list_entries(RestartRecord::kFile)) {
      uint64_t number = 0;
      entry.decode(number);
      numbers.insert(number);
    }
    ASSERT_EQ(numbers.size(), kKeyCount);
    EXPECT_EQ(*numbers.rbegin() - *numbers.begin(), kKeyCount - 1);
  }
}

}  // namespace
}  // namespace dcfs::client
