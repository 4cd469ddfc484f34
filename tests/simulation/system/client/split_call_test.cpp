// Calls that reach the client as several requests, with long delays between or within them.

#include "simulation/system/support/test_client.h"
#include "simulation/system/support/write_request.h"

namespace dcfs {
namespace {

constexpr uint64_t kCutOffset = kBlockSize + 100;
constexpr uint64_t kSplitFileSize = 2 * kBlockSize;
constexpr CallContinuation kContinuingPart{.thread_id = 1, .may_continue = true, .will_continue = true};
constexpr CallContinuation kUncertainPart{.thread_id = 1, .may_continue = true};
constexpr CallContinuation kLastPart{.thread_id = 1};

template <ThreadStatus::State kState>
CallContinuation set_thread_state(CallContinuation call) {
  call.get_thread_status = [](uint64_t) { return ThreadStatus{kState}; };
  return call;
}

// Sends `range` of a call that writes `data` at offset 0.
WriteReply write_range(TestClient& client, const CreatedFile& file, std::string_view data, Range range,
                       CallContinuation call) {
  return client.run([&](FileSystem&) {
    return send_write_request(client.get_split_io_tracker(), file.attributes.inode_id(), file.handle, range.begin,
                              Buffer::copy_from(data.substr(range.begin)), range.get_length(), call);
  });
}

class DelayedCallTest : public testing::Test {
 protected:
  DelayedCallTest() {
    EXPECT_TRUE(client_.write(file_.handle, 0, old_data_).is_ok());
    EXPECT_TRUE(client_.sync(file_.handle).is_ok());
  }

  Status write_head(CallContinuation call) {
    return write_range(client_, file_, new_data_, {0, kCutOffset}, call).offset.get_status();
  }
  // Returns the count of the reply.
  uint64_t write_head_with_next_bytes(CallContinuation call, const Result<Buffer>& next_bytes) {
    return client_.run([&](FileSystem&) -> Task<uint64_t> {
      fuse::SplitIoTracker& calls = client_.get_split_io_tracker();
      fuse::SplitIoTracker::InFlightRequest in_flight_request(calls, file_.attributes.inode_id(), call.thread_id,
                                                              {0, kCutOffset}, true);
      in_flight_request.set_next_bytes_reader([&](uint64_t) -> Task<Result<Buffer>> { co_return next_bytes; });
      const Buffer head = Buffer::copy_from(new_data_.substr(0, kCutOffset));
      co_return (co_await calls.write(file_.handle, 0, head, call, {}, &in_flight_request)).is_ok()
          ? kCutOffset
          : in_flight_request.get_written_length();
    });
  }
  Status write_tail() {
    return client_.write(file_.handle, kCutOffset, new_data_.substr(kCutOffset), kLastPart).get_status();
  }
  void start_other_read() {
    other_client_.spawn([this](FileSystem& files) -> Task<> {
      const BufferChain data = *co_await files.read(other_handle_, 0, kSplitFileSize);
      other_result_ = flatten_chain(data).get_string_view();
    });
  }

  void set_servers_paused(bool is_paused) {
    for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
      SimulatedProcess& process = *cluster_.get_server(id).process;
      is_paused ? process.pause() : process.resume();
    }
  }
  // Starts one request of an asynchronous call, which arrives now and is served after `delay`.
  void start_read_part(Range range, Duration delay, std::string& result) {
    client_.spawn([this, range, delay, &result](FileSystem&) -> Task<> {
      fuse::SplitIoTracker& calls = client_.get_split_io_tracker();
      fuse::SplitIoTracker::InFlightRequest in_flight_request(calls, file_.attributes.inode_id(),
                                                              kUncertainPart.thread_id, range, false);
      co_await sleep_for(delay);
      const BufferChain data =
          *co_await calls.read(file_.handle, range.begin, range.get_length(), kUncertainPart, &in_flight_request);
      result = flatten_chain(data).get_string_view();
    });
  }

  const std::string old_data_ = std::string(kSplitFileSize, 'o');
  const std::string new_data_ = std::string(kSplitFileSize, 'n');
  const std::string mixed_data_ = new_data_.substr(kBlockSize) + old_data_.substr(kBlockSize);
  SimulatedCluster cluster_{make_small_stripe_options(1)};
  TestClient client_{cluster_};
  TestClient other_client_{cluster_};
  const CreatedFile file_ = client_.create("file");
  const FileHandle other_handle_ = other_client_.open(file_.attributes.inode_id(), kWritable);
  std::string other_result_;
};

TEST(SplitWriteTest, TheSplitBlockHasSpaceIfTheClusterFillsBetweenTwoRequests) {
  SimulatedCluster cluster({.server_count = 5, .drive_size = 64 * kMiB});
  TestClient client(cluster);
  const CreatedFile file = client.create("file");
  const FileHandle filler = client.create("filler", kAppending).handle;
  const std::string data = make_test_string(kCutOffset + 8 * kMiB, 1);
  ASSERT_EQ(write_range(client, file, data, {0, kCutOffset}, kContinuingPart).length, kCutOffset);
  for (uint64_t length = kMiB; length >= kBlockSize; length /= 16) {
    while (client.write(filler, 0, std::string(length, 'f')).is_ok()) {
    }
  }
  const WriteReply reply = write_range(client, file, data, {kCutOffset, data.size()}, kLastPart);
  EXPECT_EQ(reply.offset.get_code(), ErrorCode::kNoSpace);
  EXPECT_TRUE(client.sync(file.handle).is_ok());
  EXPECT_EQ(client.read(file.handle, 0, kMiB), data.substr(0, kCutOffset + reply.length));
}

// The cluster has space for a few blocks, but not for a request of kRefusedLength.
class RefusedPartTest : public testing::Test {
 protected:
  static constexpr uint64_t kRefusedLength = 16 * kMiB;
  static constexpr CallContinuation kLongestPart{.thread_id = 1, .may_continue = true, .has_max_length = true};

  RefusedPartTest() {
    const FileHandle filler = client_.create("filler", kAppending).handle;
    while (client_.write(filler, 0, std::string(4 * kMiB, 'f')).is_ok()) {
    }
    EXPECT_TRUE(client_.sync(filler).is_ok());
  }

  // Sends the requests between `offsets` at once. Returns the error and the short count of each.
  std::vector<std::pair<ErrorCode, uint64_t>> write_parts(std::vector<uint64_t> offsets, CallContinuation call) {
    std::vector<std::pair<ErrorCode, uint64_t>> results(offsets.size() - 1);
    client_.run([&](FileSystem&) -> Task<bool> {
      TaskScope requests;
      for (size_t index = 0; index < results.size(); ++index) {
        requests.spawn([&, index]() -> Task<> {
          const Range range{offsets[index], offsets[index + 1]};
          fuse::SplitIoTracker& calls = client_.get_split_io_tracker();
          fuse::SplitIoTracker::InFlightRequest in_flight_request(calls, file_.attributes.inode_id(), call.thread_id,
                                                                  range, true);
          co_await sleep_for(1ms);
          const Result<uint64_t> result =
              co_await calls.write(file_.handle, range.begin, Buffer::copy_from(std::string(range.get_length(), 'n')),
                                   call, {}, &in_flight_request);
          results[index] = {result.get_code(), in_flight_request.get_written_length()};
        });
      }
      co_await requests.join();
      co_return true;
    });
    return results;
  }
  // Returns the length of the new data in each of `block_count` blocks from `offset`.
  std::vector<uint64_t> count_new_bytes(uint64_t offset, uint64_t block_count) {
    std::vector<uint64_t> counts(block_count);
    for (uint64_t index = 0; index < block_count; ++index)
      counts[index] = std::ranges::count(client_.read(file_.handle, offset + index * kBlockSize, kBlockSize), 'n');
    return counts;
  }

  static constexpr std::pair<ErrorCode, uint64_t> kWritten{ErrorCode::kOk, 0};
  static constexpr std::pair<ErrorCode, uint64_t> kRefused{ErrorCode::kNoSpace, 0};
  SimulatedCluster cluster_{{.server_count = 5, .drive_size = 64 * kMiB}};
  TestClient client_{cluster_};
  const CreatedFile file_ = client_.create("file");
};

TEST_F(RefusedPartTest, AnAsynchronousWriteLeavesWholeBlocksOnBothSides) {
  constexpr uint64_t kEnd = kRefusedLength + 100;
  EXPECT_EQ(write_parts({0, kCutOffset, kEnd, kEnd + kBlockSize, kRefusedLength + 3 * kBlockSize}, kUncertainPart),
            (std::vector{kWritten, kRefused, kRefused, kWritten}));
  EXPECT_TRUE(client_.sync(file_.handle).is_ok());
  EXPECT_EQ(count_new_bytes(0, 3), (std::vector<uint64_t>{kBlockSize, kBlockSize, 0}));
  EXPECT_EQ(count_new_bytes(kRefusedLength, 3), (std::vector<uint64_t>{0, kBlockSize, kBlockSize}));
}

TEST_F(RefusedPartTest, PartsThatArriveOneAfterAnotherLeaveWholeBlocks) {
  constexpr uint64_t kEnd = kRefusedLength + 100;
  EXPECT_EQ(write_parts({0, kCutOffset}, kLongestPart).front(), std::pair(ErrorCode::kIoError, uint64_t{kBlockSize}));
  EXPECT_EQ(write_parts({kCutOffset, kEnd}, kLongestPart).front(), kRefused);
  EXPECT_EQ(write_parts({kEnd, kRefusedLength + kBlockSize}, kLastPart).front(), kRefused);
  EXPECT_TRUE(client_.sync(file_.handle).is_ok());
  EXPECT_EQ(client_.read(file_.handle, 0, 2 * kRefusedLength), std::string(kBlockSize, 'n'));
}

TEST_F(RefusedPartTest, ASeparateCallIsNeitherStoredInPartNorRefusedForAnother) {
  constexpr uint64_t kEnd = kRefusedLength + 100;
  EXPECT_EQ(write_parts({0, kCutOffset}, kUncertainPart).front(), kWritten);
  EXPECT_EQ(write_parts({kCutOffset, kEnd}, kUncertainPart).front(), kRefused);
  EXPECT_EQ(write_parts({kEnd, kEnd + 1}, kLastPart).front(), kWritten);
  EXPECT_EQ(count_new_bytes(kBlockSize, 1).front(), kCutOffset - kBlockSize);
  EXPECT_EQ(write_parts({kCutOffset, kEnd}, kLongestPart).front(), kRefused);
  cluster_.get_simulator().run_for(1s);
  EXPECT_EQ(write_parts({kEnd, kEnd + 1}, kLastPart).front(), kWritten);
}

TEST_F(DelayedCallTest, AContinuingWriteCompletesItsLastBlockOnceFromTheBufferOfItsCall) {
  EXPECT_EQ(write_head_with_next_bytes(kContinuingPart, Buffer::copy_from(new_data_.substr(kCutOffset))), kCutOffset);
  EXPECT_EQ(other_client_.read(other_handle_, 0, kSplitFileSize), new_data_);
  cluster_.get_simulator().run_for(1min);
  ASSERT_TRUE(other_client_.write(other_handle_, 0, old_data_).is_ok());
  ASSERT_TRUE(write_tail().is_ok());
  EXPECT_TRUE(client_.sync(file_.handle).is_ok());
  EXPECT_EQ(other_client_.read(other_handle_, 0, kSplitFileSize), old_data_);
}

TEST_F(DelayedCallTest, AContinuingWriteWithAnUnreadableBufferEndsAtABlockBoundary) {
  EXPECT_EQ(write_head_with_next_bytes(kContinuingPart, Status(ErrorCode::kIoError, "bad address")), kBlockSize);
  EXPECT_TRUE(client_.sync(file_.handle).is_ok());
  EXPECT_EQ(other_client_.read(other_handle_, 0, kSplitFileSize), mixed_data_);
}

TEST_F(DelayedCallTest, AnUninspectedPartOfMaximumLengthEndsAtABlockBoundaryAndItsLateSuccessorFails) {
  const CallContinuation call{.thread_id = 1, .may_continue = true, .has_max_length = true};
  EXPECT_EQ(write_head_with_next_bytes(call, Buffer()), kBlockSize);
  cluster_.get_simulator().run_for(1min);
  EXPECT_EQ(write_tail().get_code(), ErrorCode::kIoError);
  EXPECT_TRUE(client_.sync(file_.handle).is_ok());
  EXPECT_EQ(other_client_.read(other_handle_, 0, kSplitFileSize), mixed_data_);
}

TEST_F(DelayedCallTest, AStalledAppendContinuesOnlyIfNoOtherClientHasAppended) {
  const FileHandle appender = client_.open(file_.attributes.inode_id(), kAppending);
  for (const uint64_t offset : {kSplitFileSize, kSplitFileSize + 1}) {
    ASSERT_TRUE(client_.write(appender, offset, "a", kContinuingPart).is_ok());
    cluster_.get_simulator().run_for(1min);
  }
  ASSERT_TRUE(other_client_.write(other_handle_, kSplitFileSize + 2, "x").is_ok());
  EXPECT_EQ(client_.write(appender, kSplitFileSize + 2, "a", kLastPart).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(other_client_.read(other_handle_, kSplitFileSize, kSplitFileSize), "aax");
}

TEST_F(DelayedCallTest, AWriteThatMustStartAtTheEndSeesTheBufferedWritesOfAnotherClient) {
  const auto write_at_end = [this](uint64_t offset) {
    return client_.run([&](FileSystem&) {
      return client_.get_split_io_tracker().write(file_.handle, offset, Buffer::copy_from(new_data_), kLastPart,
                                                  {.must_start_at_end = true});
    });
  };
  ASSERT_TRUE(other_client_.write(other_handle_, kSplitFileSize, old_data_).is_ok());
  EXPECT_TRUE(write_at_end(2 * kSplitFileSize).is_ok());
  ASSERT_TRUE(other_client_.write(other_handle_, 3 * kSplitFileSize, "x").is_ok());
  EXPECT_EQ(write_at_end(3 * kSplitFileSize).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(write_at_end(4 * kSplitFileSize).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(other_client_.read(other_handle_, kSplitFileSize, kMiB), old_data_ + new_data_ + "x");
}

// The kernel has chosen the offset of a possible append while the file had kSplitFileSize bytes.
class PossibleAppendTest : public DelayedCallTest {
 protected:
  Status write_at_old_size(uint64_t length) {
    return client_
        .run([&](FileSystem&) {
          return client_.get_split_io_tracker().write(file_.handle, kSplitFileSize,
                                                      Buffer::copy_from(std::string(length, 'a')), kLastPart,
                                                      {.must_start_at_end = true, .offset_epoch = epoch_});
        })
        .get_status();
  }

  const std::optional<SizeEpoch> epoch_ = client_.run([this](FileSystem& files) -> Task<std::optional<SizeEpoch>> {
    EXPECT_TRUE((co_await files.renew_size_watch(file_.attributes.inode_id())).is_ok());
    co_return files.get_size_epoch(file_.attributes.inode_id());
  });
};

TEST_F(PossibleAppendTest, FillsAHoleButReplacesNoBufferedZeroOfAnotherClient) {
  const std::string zeros(kSplitFileSize, '\0');
  ASSERT_TRUE(other_client_.write(other_handle_, kSplitFileSize + 100, zeros).is_ok());
  EXPECT_EQ(write_at_old_size(101).get_code(), ErrorCode::kIoError);
  EXPECT_TRUE(write_at_old_size(100).is_ok());
  EXPECT_EQ(write_at_old_size(100).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(other_client_.read(other_handle_, kSplitFileSize, kMiB), std::string(100, 'a') + zeros);
}

TEST_F(PossibleAppendTest, FillsNoHoleAfterATruncation) {
  proto::SetAttributes::Request truncation;
  truncation.set_inode_id(file_.attributes.inode_id());
  truncation.set_size(0);
  ASSERT_TRUE(other_client_.run([&](FileSystem& files) { return files.set_attributes(truncation); }).is_ok());
  ASSERT_TRUE(other_client_.write(other_handle_, 2 * kSplitFileSize, "x").is_ok());
  EXPECT_EQ(write_at_old_size(100).get_code(), ErrorCode::kIoError);
}

TEST_F(PossibleAppendTest, FillsNoHoleThatAnotherClientHasPunched) {
  ASSERT_TRUE(other_client_.write(other_handle_, kSplitFileSize, std::string(kSplitFileSize, 'x')).is_ok());
  proto::SetAttributes::Request punch;
  punch.set_inode_id(file_.attributes.inode_id());
  punch.mutable_punch_hole()->set_begin(kSplitFileSize);
  punch.mutable_punch_hole()->set_end(2 * kSplitFileSize);
  ASSERT_TRUE(other_client_.run([&](FileSystem& files) { return files.set_attributes(punch); }).is_ok());
  EXPECT_EQ(write_at_old_size(100).get_code(), ErrorCode::kIoError);
}

TEST_F(PossibleAppendTest, FillsNoHoleAfterAnExpiryOfTheSession) {
  set_servers_paused(true);
  cluster_.get_simulator().run_for(5s);
  set_servers_paused(false);
  ASSERT_TRUE(other_client_.write(other_handle_, 2 * kSplitFileSize, "x").is_ok());
  EXPECT_EQ(write_at_old_size(100).get_code(), ErrorCode::kIoError);
  EXPECT_TRUE(client_.write(file_.handle, kSplitFileSize, "a").is_ok());
}

TEST_F(DelayedCallTest, AContinuingReadKeepsItsSplitBlockAndTheEndOfTheFile) {
  constexpr uint64_t kSize = kSplitFileSize + 200;
  ASSERT_TRUE(client_.write(file_.handle, kSplitFileSize, std::string(200, 'o')).is_ok());
  std::string data = client_.read(file_.handle, 0, kSplitFileSize + 100, kContinuingPart);
  ASSERT_TRUE(other_client_.write(other_handle_, kSplitFileSize, new_data_).is_ok());
  cluster_.get_simulator().run_for(1min);
  data += client_.read(file_.handle, data.size(), 50, kContinuingPart);
  data += client_.read(file_.handle, data.size(), kSplitFileSize, kLastPart);
  EXPECT_EQ(data, std::string(kSize, 'o'));
  EXPECT_EQ(client_.read(file_.handle, kSize, 1, kLastPart), "n");
}

TEST_F(DelayedCallTest, AReadWhoseRangeLockExpiredDuringALongFetchIsNotTorn) {
  const FileHandle handle = client_.open(file_.attributes.inode_id(), {.is_direct = true});
  std::string data;
  cluster_.set_drives_reachable(client_.get_client(), false);
  client_.spawn([&](FileSystem&) -> Task<> {
    fuse::SplitIoTracker& calls = *client_.get_client().split_io_tracker;
    data = flatten_chain(
               *co_await calls.read(handle, 0, kCutOffset, {.thread_id = kLastPart.thread_id, .may_continue = true}))
               .get_string_view();
    data += flatten_chain(*co_await calls.read(handle, kCutOffset, kSplitFileSize - kCutOffset, kLastPart))
                .get_string_view();
  });
  // The replies wait in the socket of the paused client.
  cluster_.get_simulator().run_for(20ms);
  client_.get_client().process->pause();
  cluster_.set_drives_reachable(client_.get_client(), true);
  cluster_.get_simulator().run_for(1min);
  ASSERT_TRUE(other_client_.write(other_handle_, 0, new_data_).is_ok());
  ASSERT_TRUE(other_client_.sync(other_handle_).is_ok());
  client_.get_client().process->resume();
  ASSERT_TRUE(cluster_.get_simulator().run_until([&] { return client_.is_idle(); }, 10s));
  EXPECT_EQ(data[kCutOffset - 1], data[kCutOffset]);
}

TEST_F(DelayedCallTest, ARangeLockLastsWhileTheMountInspectsTheNextRequest) {
  client_.spawn([&](FileSystem&) -> Task<> {
    fuse::SplitIoTracker& calls = client_.get_split_io_tracker();
    const CallContinuation call{.thread_id = kLastPart.thread_id, .may_continue = true};
    const Buffer head = flatten_chain(*co_await calls.read(file_.handle, 0, kCutOffset, call));
    const auto pending_request = calls.record_pending_request(file_.attributes.inode_id(), call.thread_id);
    co_await sleep_for(1s);
    const Buffer tail = flatten_chain(*co_await calls.read(file_.handle, kCutOffset, 1, kLastPart));
    EXPECT_EQ(head.get_string_view().back(), tail.get_string_view().front());
  });
  cluster_.get_simulator().run_for(500ms);
  ASSERT_TRUE(other_client_.write(other_handle_, 0, new_data_).is_ok());
  EXPECT_TRUE(cluster_.get_simulator().run_until([&] { return client_.is_idle(); }, 10s));
}

TEST_F(DelayedCallTest, AnotherCallOfTheThreadEndsNoSplitThatAQueuedPartNeeds) {
  std::array<std::string, 3> parts;
  start_read_part({0, kCutOffset}, 1ms, parts[0]);
  start_read_part({kCutOffset, kSplitFileSize}, 1s, parts[1]);
  start_read_part({0, 300}, 100ms, parts[2]);
  cluster_.get_simulator().run_for(200ms);
  ASSERT_TRUE(other_client_.write(other_handle_, 0, new_data_).is_ok());
  ASSERT_TRUE(cluster_.get_simulator().run_until([&] { return client_.is_idle(); }, 2s));
  EXPECT_EQ(parts[0] + parts[1], old_data_);
}

TEST_F(DelayedCallTest, AQueuedPartGetsTheRestOfItsBlockAlthoughTheLeaseHasLapsed) {
  std::array<std::string, 2> parts;
  start_read_part({0, kCutOffset}, 1ms, parts[0]);
  start_read_part({kCutOffset, kSplitFileSize}, 10s, parts[1]);
  cluster_.get_simulator().run_for(100ms);
  set_servers_paused(true);
  cluster_.get_simulator().run_for(3s);
  set_servers_paused(false);
  ASSERT_TRUE(client_.write(file_.handle, 0, new_data_).is_ok());
  ASSERT_TRUE(cluster_.get_simulator().run_until([&] { return client_.is_idle(); }, 20s));
  EXPECT_EQ(parts[0] + parts[1], old_data_);
}

TEST_F(DelayedCallTest, AReadWhoseSplitBlockHasChangedAfterTheLossOfItsLeaseFails) {
  const CallContinuation call = set_thread_state<ThreadStatus::State::kRunnable>(kUncertainPart);
  ASSERT_EQ(client_.read(file_.handle, 0, kCutOffset, call), old_data_.substr(0, kCutOffset));
  client_.get_client().process->pause();
  ASSERT_TRUE(other_client_.write(other_handle_, 0, new_data_).is_ok());
  client_.get_client().process->resume();
  const auto read_tail = [&](FileSystem&) {
    return client_.get_split_io_tracker().read(file_.handle, kCutOffset, 1, kLastPart);
  };
  EXPECT_EQ(client_.run(read_tail).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(client_.read(file_.handle, kCutOffset, 1, kLastPart), "n");
}

TEST_F(DelayedCallTest, AnOutageBetweenTwoPartsLosesNoAcknowledgedByte) {
  ASSERT_TRUE(write_head(kContinuingPart).is_ok());
  set_servers_paused(true);
  cluster_.get_simulator().run_for(5s);
  const WriteReply reply =
      write_range(client_, file_, new_data_ + new_data_, {kCutOffset, 2 * kSplitFileSize}, kLastPart);
  EXPECT_FALSE(reply.offset.is_ok());
  EXPECT_EQ(kCutOffset + reply.length, kSplitFileSize);
  set_servers_paused(false);
  cluster_.get_simulator().run_for(5s);
  EXPECT_TRUE(client_.sync(file_.handle).is_ok());
  EXPECT_EQ(other_client_.read(other_handle_, 0, kSplitFileSize), new_data_);
}

TEST_F(DelayedCallTest, AStopBetweenTwoPartsLosesNoAcknowledgedByte) {
  ASSERT_TRUE(write_head(kContinuingPart).is_ok());
  ASSERT_EQ(other_client_.read(other_handle_, 0, kSplitFileSize), new_data_);
  const Status status = client_.run([&](FileSystem& files) -> Task<Status> {
    co_await client_.get_split_io_tracker().complete_all_writes();
    co_return co_await files.sync(file_.handle);
  });
  EXPECT_TRUE(status.is_ok());
  EXPECT_EQ(other_client_.read(other_handle_, 0, kSplitFileSize), new_data_);
}

TEST_F(DelayedCallTest, ASlowReadKeepsARangeLockThatNothingWaitsFor) {
  const FileHandle handle = client_.open(file_.attributes.inode_id(), {.is_direct = true});
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) cluster_.get_server(id).drives[0]->set_extra_delay(6s);
  client_.spawn([&](FileSystem&) -> Task<> {
    const CallContinuation call{.thread_id = kLastPart.thread_id, .may_continue = true};
    EXPECT_TRUE((co_await client_.get_client().split_io_tracker->read(handle, 0, kCutOffset, call)).is_ok());
  });
  EXPECT_TRUE(cluster_.get_simulator().run_until([&] { return client_.is_idle(); }, 15s));
}

TEST_F(DelayedCallTest, AnAbortedWriteLeavesWholeBlocksAndLosesNoAcknowledgedByte) {
  ASSERT_TRUE(write_head(kContinuingPart).is_ok());
  const Status status = client_.run([&](FileSystem& files) {
    client_.get_split_io_tracker().end_call(file_.attributes.inode_id(), kContinuingPart.thread_id);
    return files.sync(file_.handle);
  });
  EXPECT_TRUE(status.is_ok());
  EXPECT_EQ(other_client_.read(other_handle_, 0, kSplitFileSize), new_data_);
}

TEST_F(DelayedCallTest, TheAppendOfAKilledThreadKeepsTheSizeThatItHasReached) {
  const InodeId inode = file_.attributes.inode_id();
  const FileHandle appender = client_.open(inode, kAppending);
  const std::string head = new_data_.substr(0, kCutOffset);
  ASSERT_TRUE(
      client_.write(appender, kSplitFileSize, head, set_thread_state<ThreadStatus::State::kExited>(kContinuingPart))
          .is_ok());
  EXPECT_EQ(other_client_.read(other_handle_, 0, 2 * kSplitFileSize), old_data_ + head);
}

TEST_F(DelayedCallTest, ARangeLockLastsWhileItsThreadIsDescheduled) {
  ASSERT_TRUE(write_head(set_thread_state<ThreadStatus::State::kRunnable>(kUncertainPart)).is_ok());
  start_other_read();
  cluster_.get_simulator().run_for(8s);
  ASSERT_TRUE(write_tail().is_ok());
  cluster_.get_simulator().run_for(1s);
  EXPECT_EQ(other_result_, new_data_);
}

TEST_F(DelayedCallTest, ALockedBlockIsCompletedWhileAWriteThatWaitsForItHasAllMemory) {
  ASSERT_TRUE(write_head(set_thread_state<ThreadStatus::State::kRunnable>(kUncertainPart)).is_ok());
  const std::string large_data = make_test_string(32 * kMiB, 3);
  client_.spawn([&](FileSystem& files) -> Task<> {
    EXPECT_TRUE((co_await files.write(file_.handle, kBlockSize, Buffer::copy_from(large_data))).is_ok());
  });
  cluster_.get_simulator().run_for(1s);
  const std::string rest = make_test_string(kSplitFileSize - kCutOffset + kBlockSize, 4);
  EXPECT_TRUE(client_.write(file_.handle, kCutOffset, rest, kLastPart).is_ok());
  cluster_.get_simulator().run_for(1min);
  EXPECT_TRUE(client_.is_idle());
  EXPECT_EQ(other_client_.read(other_handle_, 0, kSplitFileSize),
            new_data_.substr(0, kBlockSize) + large_data.substr(0, kBlockSize));
}

TEST_F(DelayedCallTest, AnAppendContinuesWhileAWriteThatWaitsForItNeedsAllMemory) {
  const FileHandle appender = client_.open(file_.attributes.inode_id(), kAppending);
  ASSERT_TRUE(client_.write(appender, kSplitFileSize, new_data_.substr(0, kCutOffset), kContinuingPart).is_ok());
  client_.spawn([&](FileSystem& files) -> Task<> {
    const Buffer data = Buffer::copy_from(make_test_string(32 * kMiB, 3));
    EXPECT_TRUE((co_await files.write(file_.handle, 2 * kSplitFileSize, data)).is_ok());
  });
  cluster_.get_simulator().run_for(1s);
  EXPECT_TRUE(client_.write(appender, kSplitFileSize + kCutOffset, new_data_.substr(kCutOffset), kLastPart).is_ok());
  cluster_.get_simulator().run_for(1min);
  EXPECT_TRUE(client_.is_idle());
  EXPECT_EQ(other_client_.read(other_handle_, 0, 2 * kSplitFileSize), old_data_ + new_data_);
}

TEST_F(DelayedCallTest, AnUninspectedAppendContinuesWhileAWriteThatWaitsForItNeedsAllMemory) {
  const FileHandle appender = client_.open(file_.attributes.inode_id(), kAppending);
  const CallContinuation call = set_thread_state<ThreadStatus::State::kRunnable>(kUncertainPart);
  ASSERT_TRUE(client_.write(appender, kSplitFileSize, new_data_.substr(0, kCutOffset), call).is_ok());
  client_.spawn([&](FileSystem& files) -> Task<> {
    const Buffer data = Buffer::copy_from(make_test_string(32 * kMiB, 3));
    EXPECT_TRUE((co_await files.write(file_.handle, 2 * kSplitFileSize, data)).is_ok());
  });
  cluster_.get_simulator().run_for(1s);
  bool is_appended = false;
  client_.spawn([&](FileSystem&) -> Task<> {
    const Buffer rest = Buffer::copy_from(new_data_.substr(kCutOffset));
    is_appended =
        (co_await client_.get_split_io_tracker().write(appender, kSplitFileSize + kCutOffset, rest, kLastPart)).is_ok();
  });
  cluster_.get_simulator().run_for(10s);
  EXPECT_TRUE(is_appended);
  EXPECT_TRUE(cluster_.get_simulator().run_until([&] { return client_.is_idle(); }, 2min));
  EXPECT_EQ(other_client_.read(other_handle_, 0, 2 * kSplitFileSize), old_data_ + new_data_);
}

TEST_F(DelayedCallTest, ARangeLockEndsOnceItsThreadComputes) {
  CallContinuation call = kUncertainPart;
  call.get_thread_status = [](uint64_t) {
    return ThreadStatus{ThreadStatus::State::kRunnable, get_time().time_since_epoch()};
  };
  ASSERT_TRUE(write_head(call).is_ok());
  start_other_read();
  cluster_.get_simulator().run_for(200ms);
  EXPECT_EQ(other_result_, new_data_.substr(0, kCutOffset) + old_data_.substr(kCutOffset));
}

TEST_F(DelayedCallTest, ARangeLockLastsWhileASynchronousRequestWaitsForSlowDrives) {
  const auto delay_drives = [this](Duration delay) {
    for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
      for (const auto& drive : cluster_.get_server(id).drives) drive->set_extra_delay(delay);
    }
  };
  delay_drives(7s);
  client_.spawn([&](FileSystem&) -> Task<> {
    const TimePoint start_time = get_time();
    fuse::SplitIoTracker& calls = client_.get_split_io_tracker();
    const Buffer data = Buffer::copy_from(new_data_);
    EXPECT_TRUE(
        (co_await calls.write(file_.handle, 0, data.slice(0, kCutOffset), kUncertainPart, {.is_synchronous = true}))
            .is_ok());
    EXPECT_GT(get_time() - start_time, 6s);
    co_await sleep_for(5ms);
    const Buffer tail = data.slice(kCutOffset, kSplitFileSize - kCutOffset);
    EXPECT_TRUE((co_await calls.write(file_.handle, kCutOffset, tail, kLastPart)).is_ok());
  });
  cluster_.get_simulator().run_for(1s);
  start_other_read();
  delay_drives(0s);
  cluster_.get_simulator().run_for(1min);
  EXPECT_EQ(other_result_, new_data_);
}

}  // namespace
}  // namespace dcfs
