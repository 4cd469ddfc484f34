// A client whose link is slow, lossy or partly split.
#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

class ImpairedClientTest : public testing::Test {
 protected:
  Task<Status> set_permissions(FileSystem& files, uint32_t permissions) const {
    proto::SetAttributes::Request request;
    request.set_inode_id(inode_);
    request.set_permissions(permissions);
    co_return (co_await files.set_attributes(request)).get_status();
  }

  void set_conditions(HostConditions conditions) {
    simulator_.set_host_conditions(impaired_.get_client().host, conditions);
  }

  SimulatedCluster cluster_{{.settings = {{"metadata.shards", "1"}}}};
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient impaired_{cluster_};
  TestClient other_{cluster_};
  const InodeId inode_ = other_.create("file", kReadOnly).attributes.inode_id();
  const ServerId leader_ = cluster_.find_leader(get_raft_group_of_shard(0));
};

TEST_F(ImpairedClientTest, AClientWithARoundTripOfOverASecondFindsANewLeader) {
  set_conditions({.extra_delay = 550ms});
  simulator_.run_for(10s);
  ASSERT_TRUE(impaired_.lookup("file").is_ok());
  cluster_.crash_server(leader_);
  const Status status = impaired_.run([&](FileSystem& files) { return set_permissions(files, 0600); });
  EXPECT_TRUE(status.is_ok()) << status.to_string();
}

// The read ends inside a block, and may be a part of a larger call, so it locks that block while it waits.
TEST_F(ImpairedClientTest, ASlowReadCostsItsClientNoLeaseInAFailover) {
  const std::string data = make_test_string(500'000, 1);
  const FileHandle write_handle = other_.open(inode_, kWritable);
  ASSERT_TRUE(other_.write(write_handle, 0, data).is_ok());
  ASSERT_TRUE(other_.close(write_handle).is_ok());
  simulator_.run_for(2s);
  const FileHandle read_handle = impaired_.open(inode_, kReadOnly);
  const CreatedFile log = impaired_.create("log");
  cluster_.set_drives_reachable(impaired_.get_client(), false);
  ASSERT_TRUE(impaired_.write(log.handle, 0, "record").is_ok());
  impaired_.spawn([&](FileSystem&) -> Task<> {
    const CallContinuation call{.thread_id = 1, .may_continue = true};
    const Result<BufferChain> result = co_await impaired_.get_split_io_tracker().read(read_handle, 0, 400'000, call);
    EXPECT_TRUE(result.is_ok() && flatten_chain(*result).get_string_view() == data.substr(0, 400'000));
  });
  simulator_.run_for(10ms);
  cluster_.crash_server(leader_);
  simulator_.schedule_event(simulator_.get_time() + 8s,
                            [this] { cluster_.set_drives_reachable(impaired_.get_client(), true); });
  EXPECT_EQ(other_.get_attributes(log.attributes.inode_id()).size(), 6);
  EXPECT_TRUE(impaired_.close(log.handle).is_ok());
  EXPECT_TRUE(simulator_.run_until([&] { return impaired_.is_idle(); }, 10s));
}

TEST_F(ImpairedClientTest, AFileWhoseCloseHasFailedCanBeFoundAndRemoved) {
  const FileHandle handle = impaired_.open(inode_, kWritable);
  cluster_.set_drives_reachable(impaired_.get_client(), false);
  ASSERT_TRUE(impaired_.write(handle, 0, "data").is_ok());
  ASSERT_EQ(impaired_.close(handle).get_code(), ErrorCode::kIoError);
  const Result<proto::Attributes> attributes = impaired_.lookup("file");
  ASSERT_EQ(attributes.get_code(), ErrorCode::kOk);
  EXPECT_EQ(attributes->size(), 4);
  EXPECT_TRUE(impaired_.remove("file").is_ok());
}

TEST_F(ImpairedClientTest, TheChangesOfALossyClientDoNotDelayAReader) {
  const FileHandle handle = other_.open(inode_, kWritable);
  ASSERT_TRUE(other_.write(handle, 0, "data").is_ok());
  ASSERT_TRUE(other_.close(handle).is_ok());
  const FileHandle read_handle = other_.open(inode_, kReadOnly);
  set_conditions({.loss_percent = 25});
  uint32_t change_count = 0;
  impaired_.spawn([&](FileSystem& files) -> Task<> {
    while (true) change_count += (co_await set_permissions(files, 0600 + change_count % 2)).is_ok();
  });
  Duration longest_duration{};
  for (const TimePoint end_time = simulator_.get_time() + 60s; simulator_.get_time() < end_time;) {
    const TimePoint start_time = simulator_.get_time();
    ASSERT_EQ(other_.read(read_handle, 0, 4), "data");
    longest_duration = std::max(longest_duration, simulator_.get_time() - start_time);
    simulator_.run_for(20ms);
  }
  cluster_.crash_client(impaired_.get_client());
  EXPECT_GT(change_count, 20);
  EXPECT_LT(longest_duration, 150ms) << format_duration(longest_duration);
}

// Its client makes the calls of a session by hand.
class ManualSessionTest : public ImpairedClientTest {
 protected:
  template <typename Method>
  Task<Result<typename Method::Response>> call(typename Method::Request request) {
    if (session_) request.mutable_header()->set_session_id(session_->session_id());
    return call_on_route<Method>(*client_.endpoint, route_, std::move(request), 20s);
  }

  void start_removal(bool needs_confirmation) {
    proto::OpenSession::Request opening;
    opening.set_opening_id(1);
    session_ = *cluster_.run(client_, [&] { return call<proto::OpenSession>(opening); });
    proto::Remove::Request removal;
    removal.set_directory_id(kRootInode);
    removal.set_name("file");
    removal.mutable_header()->set_request_id(1);
    proto::RequestDeadline& deadline = *removal.mutable_header()->mutable_deadline();
    deadline.set_term(session_->term());
    deadline.set_time_ns(session_->leader_time_ns() + 1min / 1ns);
    if (!needs_confirmation) deadline.set_confirmation_time_ns(deadline.time_ns());
    client_.process->run_function([&] {
      client_.scope->spawn([this, removal]() -> Task<> { std::ignore = co_await call<proto::Remove>(removal); });
    });
  }

  SimulatedClient& client_ = cluster_.add_rpc_client(Role::kClient);
  Route route_{cluster_.get_server(leader_).record.address()};
  std::optional<proto::OpenSession::Response> session_;
};

// The removal waits for the read lease of the paused client.
TEST_F(ManualSessionTest, ARelayCancelsTheCallOfAClientWhoseConnectionCloses) {
  route_.relay = cluster_.get_server((leader_ + 1) % cluster_.get_server_count()).record.address();
  ASSERT_TRUE(impaired_.lookup("file").is_ok());
  impaired_.get_client().process->pause();
  start_removal(/*needs_confirmation=*/false);
  simulator_.run_for(200ms);
  ASSERT_EQ(client_.scope->get_task_count(), 1);
  cluster_.crash_client(client_);
  simulator_.reset_connections(client_.host);
  simulator_.run_for(10s);
  EXPECT_TRUE(other_.lookup("file").is_ok());
}

TEST_F(ManualSessionTest, ALeaderRepeatsAConfirmationRequestWhoseAnswerIsLost) {
  start_removal(/*needs_confirmation=*/true);
  client_.process->run_function([&] {
    client_.scope->spawn([this]() -> Task<> {
      for (;; co_await sleep_for(500ms)) std::ignore = co_await call<proto::RenewSession>({});
    });
  });
  proto::WaitForRecalls::Request poll;
  poll.set_wait_ms(10'000);
  poll.mutable_after()->set_term(session_->term());
  proto::Recall recall;
  for (int count = 0; count < 2; ++count) {
    const auto response = cluster_.run(client_, [&] { return call<proto::WaitForRecalls>(poll); });
    ASSERT_EQ(response->recalls_size(), 1);
    recall = response->recalls(0);
    *poll.mutable_after() = recall.order();
  }
  proto::ReleaseLeases::Request answer;
  *answer.add_releases() = recall;
  ASSERT_TRUE(cluster_.run(client_, [&] { return call<proto::ReleaseLeases>(answer); }).is_ok());
  simulator_.run_for(100ms);
  EXPECT_EQ(other_.lookup("file").get_code(), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace dcfs
