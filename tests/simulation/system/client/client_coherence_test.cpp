// Seeded random workloads of several clients, checked against models, while leaders change and connections break.

#include "simulation/system/support/test_client.h"
#include "simulation/system/support/write_request.h"

namespace dcfs {
namespace {

class ClientCoherenceTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kClientCount = 3;

  ClientCoherenceTest() {
    for (size_t index = 0; index < kClientCount; ++index) clients_.emplace_back(cluster_);
    simulator_.set_network_delay(20us, GetParam() % 2 == 0 ? 300us : 3ms);
  }

  uint64_t draw(uint64_t count) { return simulator_.get_random()() % count; }
  // Favours small values, over all orders of magnitude.
  uint64_t draw_length(uint64_t maximum) { return 1 + draw(std::max<uint64_t>(1, maximum >> draw(12))); }
  TestClient& draw_client() { return clients_[draw(kClientCount)]; }

  // None of these faults may fence a client or fail an operation.
  void inject_fault(InodeId inode) {
    if (draw(3) > 0) {
      simulator_.reset_connections(draw_client().get_client().host);
    } else if (simulator_.get_time() >= next_crash_time_) {
      const ServerId leader = cluster_.find_leader(get_raft_group_of_shard(get_owner_shard(inode)));
      cluster_.crash_server(leader);
      cluster_.start_server(leader);
      next_crash_time_ = simulator_.get_time() + 6s;
    }
  }

  void run_with_faults_until_idle(InodeId inode) {
    const auto is_idle = [&] { return std::ranges::all_of(clients_, &TestClient::is_idle); };
    for (int round = 0; !simulator_.run_until(is_idle, 300ms); ++round) {
      ASSERT_LT(round, 1000);
      inject_fault(inode);
    }
  }

  SimulatedCluster cluster_{make_small_stripe_options(GetParam())};
  Simulator& simulator_ = cluster_.get_simulator();
  std::vector<TestClient> clients_;
  TimePoint next_crash_time_;
};

TEST_P(ClientCoherenceTest, FileOperationsMatchAModel) {
  constexpr uint64_t kMaxOffset = 600 * kKiB;
  const CreatedFile file = clients_[0].create("file");
  const InodeId inode = file.attributes.inode_id();
  std::vector<FileHandle> handles = {file.handle, clients_[1].open(inode, kWritable),
                                     clients_[2].open(inode, {.is_writable = true, .is_direct = true})};
  std::string model;
  size_t index = 0;
  uint64_t last_end = 0;
  for (int step = 0; step < 1500; ++step) {
    SCOPED_TRACE(step);
    if (draw(8) == 0) index = draw(kClientCount);
    TestClient& client = clients_[index];
    const uint64_t offset = draw(2) == 0 && last_end < kMaxOffset ? last_end : draw(kMaxOffset);
    const uint64_t length = draw_length(400 * kKiB);
    last_end = offset + length;
    const CallContinuation call{.thread_id = 1 + draw(2), .may_continue = draw(3) == 0};
    const uint64_t operation = draw(100);
    if (operation < 45) {
      const std::string data = make_test_string(length, step);
      ASSERT_EQ(*client.write(handles[index], offset, data, call), offset);
      model.resize(std::max(model.size(), offset + length));
      model.replace(offset, length, data);
    } else if (operation < 78) {
      ASSERT_TRUE(client.read(handles[index], offset, length, call) ==
                  model.substr(std::min(offset, model.size()), length));
    } else if (operation < 84) {
      ASSERT_EQ(client.lookup("file")->size(), model.size());
    } else if (operation < 88) {
      proto::SetAttributes::Request request;
      request.set_inode_id(inode);
      if (draw(2) == 0) {
        request.set_size(offset);
        model.resize(offset);
      } else {
        request.mutable_punch_hole()->set_begin(offset);
        request.mutable_punch_hole()->set_end(offset + length);
        for (uint64_t byte = offset; byte < std::min(offset + length, model.size()); ++byte) model[byte] = 0;
      }
      ASSERT_EQ(client.run([&](FileSystem& files) { return files.set_attributes(request); })->size(), model.size());
    } else if (operation < 91) {
      const FileHandle handle = client.open(inode, kAppending);
      const std::string data = make_test_string(length, step);
      ASSERT_EQ(*client.write(handle, 0, data, call), model.size());
      model += data;
      ASSERT_TRUE(client.close(handle).is_ok());
    } else if (operation < 93) {
      ASSERT_TRUE(client.sync(handles[index]).is_ok());
    } else if (operation < 96) {
      ASSERT_TRUE(client.close(handles[index]).is_ok());
      handles[index] = client.open(inode, kWritable);
    } else if (operation < 98) {
      simulator_.run_for(draw_length(1500) * 1ms);
    } else {
      inject_fault(inode);
    }
  }
  TestClient reader(cluster_);
  EXPECT_TRUE(reader.read(reader.open(inode, kReadOnly), 0, model.size() + 1) == model);
}

TEST_P(ClientCoherenceTest, NamespaceOperationsMatchAModel) {
  std::vector<InodeId> directories = {kRootInode};
  for (int index = 0; index < 3; ++index)
    directories.push_back(draw_client().make_directory(fmt::format("d{}", index)));
  using Path = std::pair<InodeId, std::string>;
  std::map<Path, InodeId> model;
  const auto draw_path = [&] { return Path(directories[draw(directories.size())], fmt::format("f{}", draw(4))); };
  for (int step = 0; step < 1500; ++step) {
    SCOPED_TRACE(step);
    TestClient& client = draw_client();
    const Path path = draw_path();
    const Path target = draw_path();
    const bool exists = model.contains(path);
    const uint64_t operation = draw(100);
    if (operation < 60) {
      const auto attributes = client.lookup(path.second, path.first);
      ASSERT_EQ(attributes.get_code(), exists ? ErrorCode::kOk : ErrorCode::kNotFound);
      if (!exists) continue;
      ASSERT_EQ(attributes->inode_id(), model[path]);
      ASSERT_EQ(attributes->link_count(),
                std::ranges::count_if(model, [&](const auto& entry) { return entry.second == model[path]; }));
    } else if (operation < 65) {
      const DirectoryPage page = *client.run([&](FileSystem& files) { return files.read_directory(path.first, ""); });
      ASSERT_EQ(std::ranges::count(page.entries, S_IFREG, &proto::ReadDirectory::Entry::file_type),
                std::ranges::count_if(model, [&](const auto& entry) { return entry.first.first == path.first; }));
    } else if (operation == 99) {
      inject_fault(path.first);
    } else if (!exists) {
      const CreatedFile file = client.create(path.second, kWritable, path.first);
      ASSERT_TRUE(client.close(file.handle).is_ok());
      model[path] = file.attributes.inode_id();
    } else if (operation < 78) {
      ASSERT_TRUE(client.remove(path.second, path.first).is_ok());
      model.erase(path);
    } else if (operation < 86) {
      const auto linked =
          client.run([&](FileSystem& files) { return files.link(model[path], target.first, target.second); });
      ASSERT_EQ(linked.get_code(),
                model.emplace(target, model[path]).second ? ErrorCode::kOk : ErrorCode::kAlreadyExists);
    } else {
      proto::Rename::Request request;
      request.set_source_directory_id(path.first);
      request.set_source_name(path.second);
      request.set_target_directory_id(target.first);
      request.set_target_name(target.second);
      ASSERT_TRUE(client.run([&](FileSystem& files) { return files.rename(request); }).is_ok());
      if (std::exchange(model[target], InodeId(model[path])) != model[path]) model.erase(path);
    }
  }
}

// The file is an array of 64-bit cells. A write stores its own index in every cell that it covers.
struct Call {
  uint64_t begin = 0;  // In cells.
  uint64_t end = 0;
  TimePoint start_time;
  TimePoint end_time = TimePoint::max();

  bool covers(uint64_t cell) const { return cell >= begin && cell < end; }
};

constexpr uint64_t kCellSize = sizeof(uint64_t);
constexpr uint64_t kCellsPerBlock = kBlockSize / kCellSize;

// Checks that no cell is stale, and that each block shows all or nothing of each write.
void check_read(const std::vector<Call>& writes, const Call& read, const std::vector<uint64_t>& cells) {
  const auto get_cell = [&](uint64_t cell) { return cells[cell - read.begin]; };
  for (uint64_t cell = read.begin; cell < read.end; ++cell) {
    ASSERT_LT(get_cell(cell), writes.size());
    const Call& seen = writes[get_cell(cell)];
    ASSERT_TRUE(seen.covers(cell));
    const bool is_inside_run = cell > read.begin && cell + 1 < read.end && cell % 64 != 0 &&
                               get_cell(cell - 1) == get_cell(cell) && get_cell(cell + 1) == get_cell(cell);
    if (is_inside_run) continue;
    for (const Call& write : writes) {
      ASSERT_FALSE(write.covers(cell) && seen.end_time < write.start_time && write.end_time < read.start_time)
          << "cell " << cell << " is stale";
    }
    const uint64_t block = align_down(cell, kCellsPerBlock);
    for (uint64_t other = std::max({block, seen.begin, read.begin});
         other < std::min({block + kCellsPerBlock, seen.end, read.end}); ++other) {
      const Call& other_seen = writes.at(get_cell(other));
      ASSERT_TRUE(&other_seen == &seen || (!other_seen.covers(cell) && other_seen.end_time >= seen.start_time))
          << "cells " << cell << " and " << other << " are torn";
    }
  }
}

// Issues a call as two requests with a gap, as the kernel does. `issue(offset, length, CallContinuation)` is awaited.
Task<> issue_split_call(uint64_t offset, uint64_t length, uint64_t thread_id, auto issue) {
  const uint64_t split = get_random()() % 2 == 0 ? length : 1 + get_random()() % length;
  co_await issue(offset, split,
                 CallContinuation{.thread_id = thread_id,
                                  .may_continue = split < length || get_random()() % 4 == 0,
                                  .will_continue = split < length && get_random()() % 2 == 0});
  if (split == length) co_return;
  co_await sleep_for(get_random()() % 5000 * 1us);
  co_await issue(offset + split, length - split, CallContinuation{thread_id, false});
}

TEST_P(ClientCoherenceTest, ContendedUnalignedCallsAreFreshAndBlockAtomic) {
  // The last block is partial, so that held reads meet the end of the file.
  constexpr uint64_t kCellCount = 24 * kCellsPerBlock - 100;
  const CreatedFile file = clients_[0].create("file");
  const InodeId inode = file.attributes.inode_id();
  ASSERT_TRUE(clients_[0].write(file.handle, 0, std::string(kCellCount * kCellSize, 0)).is_ok());
  std::vector<Call> writes = {{0, kCellCount, {}, simulator_.get_time()}};
  std::vector<std::pair<Call, std::vector<uint64_t>>> reads;

  for (uint64_t thread_id = 1; thread_id <= 2 * kClientCount; ++thread_id) {
    clients_[thread_id % kClientCount].spawn([&, thread_id](FileSystem& files) -> Task<> {
      fuse::SplitIoTracker& calls = clients_[thread_id % kClientCount].get_split_io_tracker();
      const FileHandle handle = *co_await files.open(inode, kWritable);
      for (int step = 0; step < 150; ++step) {
        co_await sleep_for(draw_length(20000) * 1us);
        const uint64_t begin = draw(kCellCount);
        Call call{begin, std::min(kCellCount, begin + 1 + draw(kCellCount >> draw(6))), simulator_.get_time()};
        const uint64_t index = writes.size();
        std::vector<uint64_t> cells(call.end - call.begin, index);
        const std::span bytes(reinterpret_cast<uint8_t*>(cells.data()), cells.size() * kCellSize);
        const bool is_write = draw(2) == 0;
        if (is_write) writes.push_back(call);
        co_await issue_split_call(begin * kCellSize, bytes.size(), thread_id,
                                  [&](uint64_t offset, uint64_t length, CallContinuation part) -> Task<> {
                                    const auto span = bytes.subspan(offset - begin * kCellSize, length);
                                    if (is_write) {
                                      const Buffer rest = Buffer::copy_from(bytes.subspan(offset - begin * kCellSize));
                                      const WriteReply reply =
                                          co_await send_write_request(calls, inode, handle, offset, rest, length, part);
                                      EXPECT_EQ(*reply.offset, offset);
                                    } else {
                                      copy_chain(*co_await calls.read(handle, offset, length, part), span);
                                    }
                                  });
        if (is_write) {
          writes[index].end_time = simulator_.get_time();
        } else {
          reads.emplace_back(call, std::move(cells));
        }
      }
      EXPECT_TRUE((co_await calls.close(handle)).is_ok());
    });
  }
  run_with_faults_until_idle(inode);
  for (const auto& [read, cells] : reads) ASSERT_NO_FATAL_FAILURE(check_read(writes, read, cells));
}

TEST_P(ClientCoherenceTest, HeldReadsDoNotDeadlockWithTruncations) {
  constexpr uint64_t kMaxSize = 16 * kBlockSize;
  const InodeId inode = clients_[0].create("file").attributes.inode_id();
  Duration longest_read{};
  for (uint64_t thread_id = 1; thread_id <= 2 * kClientCount; ++thread_id) {
    clients_[thread_id % kClientCount].spawn([&, thread_id](FileSystem& files) -> Task<> {
      fuse::SplitIoTracker& calls = clients_[thread_id % kClientCount].get_split_io_tracker();
      const FileHandle handle = *co_await files.open(inode, kWritable);
      proto::SetAttributes::Request truncation;
      truncation.set_inode_id(inode);
      for (int step = 0; step < 100; ++step) {
        const TimePoint start_time = simulator_.get_time();
        EXPECT_TRUE((co_await calls.read(handle, draw(kMaxSize), 100, {thread_id, true})).is_ok());
        longest_read = std::max(longest_read, simulator_.get_time() - start_time);
        truncation.set_size(draw(kMaxSize));
        EXPECT_TRUE((co_await files.set_attributes(truncation)).is_ok());
      }
    });
  }
  while (!std::ranges::all_of(clients_, &TestClient::is_idle)) simulator_.run_for(1s);
  EXPECT_LT(longest_read, 2s);
}

TEST_P(ClientCoherenceTest, ConcurrentAppendsAreAtomic) {
  const InodeId inode = clients_[0].create("log").attributes.inode_id();
  std::map<uint64_t, std::string> records;  // By offset.
  for (uint64_t thread_id = 1; thread_id <= 2 * kClientCount; ++thread_id) {
    clients_[thread_id % kClientCount].spawn([&, thread_id](FileSystem& files) -> Task<> {
      fuse::SplitIoTracker& calls = clients_[thread_id % kClientCount].get_split_io_tracker();
      const FileHandle handle = *co_await files.open(inode, kAppending);
      for (int step = 0; step < 80; ++step) {
        const Buffer record = make_test_data(draw_length(200 * kKiB), thread_id * 1000 + step);
        const uint64_t split = 1 + draw(record.size());
        const uint64_t offset =
            *co_await calls.write(handle, 0, record.slice(0, split), {thread_id, split < record.size()});
        co_await sleep_for(draw(5000) * 1us);
        EXPECT_TRUE((co_await calls.write(handle, 0, record.slice(split, record.size() - split), {thread_id})).is_ok());
        EXPECT_TRUE(records.emplace(offset, record.get_string_view()).second);
        EXPECT_GE((co_await files.get_attributes(inode))->size(), offset + record.size());
      }
      EXPECT_TRUE((co_await calls.close(handle)).is_ok());
    });
  }
  run_with_faults_until_idle(inode);
  std::string expected;
  for (const auto& [offset, record] : records) {
    ASSERT_EQ(offset, expected.size());
    expected += record;
  }
  EXPECT_TRUE(clients_[1].read(clients_[1].open(inode, kReadOnly), 0, expected.size() + 1) == expected);
}

TEST_P(ClientCoherenceTest, ReadersNeverMissAFileThatIsReplacedByRename) {
  constexpr uint64_t kLastVersion = 150;
  const InodeId staging = clients_[0].make_directory("staging");
  uint64_t published_version = 0;
  const auto publish = [&](FileSystem& files, uint64_t version) -> Task<> {
    proto::Rename::Request request;
    request.set_source_directory_id(version % 2 == 0 ? staging : kRootInode);
    request.set_source_name("next");
    request.set_target_directory_id(kRootInode);
    request.set_target_name("latest");
    const Buffer data = Buffer::copy_from(std::to_string(version));
    EXPECT_TRUE((co_await write_file(files, request.source_directory_id(), "next", data)).is_ok());
    EXPECT_TRUE((co_await files.rename(request)).is_ok());
    published_version = version;
  };
  clients_[0].run([&](FileSystem& files) { return publish(files, 0); });
  clients_[0].spawn([&](FileSystem& files) -> Task<> {
    for (uint64_t version = 1; version <= kLastVersion; ++version) co_await publish(files, version);
  });
  for (size_t index = 0; index < 2 * kClientCount; ++index) {
    clients_[index % kClientCount].spawn([&](FileSystem& files) -> Task<> {
      while (published_version < kLastVersion && !HasFailure()) {
        const uint64_t minimum_version = published_version;
        const auto data = co_await read_file(files, kRootInode, "latest");
        // The kernel repeats the lookup after ESTALE.
        if (data.get_code() != ErrorCode::kStaleInode) {
          EXPECT_GE(std::stoull(std::string(data->get_string_view())), minimum_version);
        }
        co_await sleep_for(draw_length(20000) * 1us + 200us);
      }
    });
  }
  run_with_faults_until_idle(kRootInode);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClientCoherenceTest, testing::Range<uint64_t>(1, 5));

TEST(StalledReadTest, ASplitReadKeepsItsBlockAlthoughItsExtentsArriveAfterTheRangeLockTimedOut) {
  constexpr uint64_t kCutOffset = 1000;
  constexpr uint64_t kThreadId = 7;
  SimulatedCluster cluster(make_small_stripe_options(1));
  Simulator& simulator = cluster.get_simulator();
  TestClient writer(cluster);
  TestClient reader(cluster);
  simulator.set_network_delay(1ms, 1ms);
  for (int step = 0; step < 45; ++step) {
    const CreatedFile file = writer.create(std::to_string(step));
    const FileHandle handle = reader.open(file.attributes.inode_id(), kReadOnly);
    // A contended file grants no read lease, so the reader takes a write lease and asks for the extents again.
    for (int count = 0; count < 3; ++count) {
      reader.get_attributes(file.attributes.inode_id());
      ASSERT_TRUE(writer.write(file.handle, 0, std::string(2 * kBlockSize, 'a')).is_ok());
    }
    reader.spawn([&](FileSystem&) -> Task<> {
      const CallContinuation call{.thread_id = kThreadId, .may_continue = true, .get_thread_status = [](uint64_t) {
                                    return ThreadStatus{ThreadStatus::State::kRunnable};
                                  }};
      EXPECT_TRUE((co_await reader.get_split_io_tracker().read(handle, 0, kCutOffset, call)).is_ok());
    });
    simulator.run_for(step * 700us);
    if (reader.is_idle()) continue;
    simulator.set_host_isolated(reader.get_client().host, true);
    simulator.run_for(8s);
    simulator.set_host_isolated(reader.get_client().host, false);
    ASSERT_TRUE(simulator.run_until([&] { return reader.is_idle(); }, 10s));
    writer.spawn([&](FileSystem& files) -> Task<> {
      EXPECT_TRUE((co_await files.write(file.handle, 0, Buffer::copy_from(std::string(kBlockSize, 'b')))).is_ok());
    });
    simulator.run_for(1s);
    EXPECT_EQ(reader.read(handle, kCutOffset, 16, {kThreadId, false}), std::string(16, 'a')) << "step " << step;
    ASSERT_TRUE(simulator.run_until([&] { return writer.is_idle(); }, 10s));
  }
}

}  // namespace
}  // namespace dcfs
