// A restore of the manager lowers no protection silently.
#include <gmock/gmock.h>

#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

using testing::HasSubstr;

#define ASSERT_OK(expression) ASSERT_EQ((expression).to_string(), Status().to_string()) << fixture.output

Status set_setting(RecoveryFixture& fixture, const std::string& key, const std::string& value) {
  proto::SetSetting::Request request;
  request.set_key(key);
  request.set_value(value);
  SimulatedClient& client = fixture.cluster.get_administrator();
  return fixture.cluster
      .run(client, [&] { return client.cluster->call_leader<proto::SetSetting>(kManagerRaftGroup, request, 30s); })
      .get_status();
}

void adopt_placement_racks(RecoveryFixture& fixture) {
  const std::vector<ServerId> servers = fixture.list_running_servers();
  fixture.crash_servers(servers);
  for (const ServerId id : servers) {
    fixture.cluster.get_server(id).record.clear_rack();
    fixture.cluster.get_server(id).record.set_placement_rack(id % 5);
  }
  fixture.start_servers(servers);
  fixture.run_for(20s);
}

const ClusterSettings& get_settings(RecoveryFixture& fixture) {
  fixture.run_for(20s);
  return fixture.cluster.add_rpc_client(Role::kAdministrator).cluster->get_map().get_settings();
}

TEST(RestoredProtectionTest, ServersThatHaveReplacedTheirRackKeepALimit) {
  SimulatedClusterOptions options = RecoveryFixture::make_deployment_options(1, 15);
  options.rack_count = 5;
  RecoveryFixture fixture(options);
  ASSERT_OK(fixture.back_up());
  ASSERT_OK(set_setting(fixture, "layout.max_pieces_per_rack", "2"));
  adopt_placement_racks(fixture);
  fixture.erase_stores(fixture.list_running_servers(), "");
  ASSERT_OK(fixture.restore());
  EXPECT_THAT(fixture.output, HasSubstr("Setting layout.max_pieces_per_rack to 2"));
  fixture.run_for(30s);
  fixture.write_directories("/d", 6);
  fixture.run_for(30s);
  fixture.crash_servers({0, 5, 10});
  fixture.run_for(5s);
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), testing::IsEmpty());
}

TEST(RestoredProtectionTest, TheDryRunNamesALimitThatNoServerShows) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options(1, 15));
  ASSERT_OK(fixture.back_up());
  adopt_placement_racks(fixture);
  ASSERT_OK(set_setting(fixture, "layout.max_pieces_per_rack", "2"));
  fixture.erase_stores(fixture.list_running_servers(), "");
  recovery::RecoveryOptions options = fixture.make_options(true);
  options.is_dry_run = true;
  ASSERT_OK(fixture.run_recovery(options));
  EXPECT_THAT(fixture.output, HasSubstr("layout.max_pieces_per_rack = 0, so new files survive the loss of no rack"));
}

TEST(RestoredProtectionTest, TheParityCountIsThatOfTheNewestStripes) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options(1, 15));
  ASSERT_OK(fixture.back_up());
  ASSERT_OK(set_setting(fixture, "layout.parity_pieces", "3"));
  fixture.run_for(1min);
  fixture.write_directories("/d", 3);
  fixture.erase_stores(fixture.list_running_servers(), "");
  ASSERT_OK(fixture.restore());
  EXPECT_THAT(fixture.output, HasSubstr("Setting layout.parity_pieces to 3"));
  EXPECT_EQ(get_settings(fixture).parity_piece_count, 3);
}

}  // namespace
}  // namespace dcfs
