// A shard with many sessions has its clients close the idle ones early.
#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

// Includes the session that it opens.
Task<Result<uint32_t>> fetch_session_count(ClusterClient& cluster) {
  constexpr RaftGroupId kRaftGroup = get_raft_group_of_shard(0);
  auto opening = make_request_with_level<proto::OpenSession>();
  opening.set_opening_id(get_random()() | 1);
  DCFS_CO_ASSIGN_OR_RETURN(const auto session,
                           co_await cluster.call_leader<proto::OpenSession>(kRaftGroup, opening, 5s));
  auto renewal = make_request_with_level<proto::RenewSession>();
  renewal.mutable_header()->set_session_id(session.session_id());
  DCFS_CO_ASSIGN_OR_RETURN(const auto response,
                           co_await cluster.call_leader<proto::RenewSession>(kRaftGroup, renewal, 5s));
  co_return response.session_count();
}

TEST(IdleSessionTest, ThousandsOfIdleClientsCloseTheirSessionsUnlessAFileIsOpen) {
  constexpr int kClientCount = 3000;
  ClusterWithFiles cluster({.server_count = 5, .seed_server_count = 1, .settings = {{"metadata.shards", "1"}}});
  TestClient writer(cluster);
  const FileHandle handle = writer.create("file").handle;
  ASSERT_TRUE(writer.write(handle, 0, "first").is_ok());
  std::vector<SimulatedClient*> clients;
  while (clients.size() < kClientCount) {
    SimulatedClient& client = *clients.emplace_back(&cluster.add_unconnected_client());
    client.process->run_function([&] {
      client.scope->spawn([&client]() -> Task<> {
        EXPECT_TRUE((co_await client.cluster->wait_for_map(5s)).is_ok());
        EXPECT_TRUE((co_await client.file_system->connect(5s)).is_ok());
      });
    });
  }
  const auto count_sessions = [&] {
    SimulatedClient& client = cluster.get_administrator();
    return *cluster.run(client, [&] { return fetch_session_count(*client.cluster); });
  };
  cluster.run_for(1s);
  EXPECT_GT(count_sessions(), kClientCount);
  cluster.run_for(8s);
  EXPECT_LT(count_sessions(), kClientCount * 9 / 10);

  ASSERT_TRUE(writer.write(handle, 5, " second").is_ok());
  ASSERT_TRUE(writer.close(handle).is_ok());
  SimulatedClient& reader = *clients.front();
  EXPECT_EQ(cluster.run(reader, [&] { return read_file(*reader.file_system, kRootInode, "file"); })->get_string_view(),
            "first second");
}

}  // namespace
}  // namespace dcfs
