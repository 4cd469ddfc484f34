// Accepted writes stay buffered while no placement group is writable, although other clients wait for them.
#include "simulation/system/support/space_fixture.h"

namespace dcfs {
namespace {

void expect_lookup_to_fail_on_time(SimulatedCluster& cluster) {
  TestClient reader(cluster);
  reader.spawn([](FileSystem& files) -> Task<> {
    const auto attributes = co_await files.lookup(kRootInode, "file");
    const Status status = attributes.is_ok() ? (co_await files.get_attributes(attributes->inode_id())).get_status()
                                             : attributes.get_status();
    EXPECT_EQ(status.get_code(), ErrorCode::kIoError) << status.to_string();
  });
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return reader.is_idle(); }, 30s));
}

TEST(UnwritableClusterTest, AReaderDoesNotFenceAWriterThatWaitsForSpaceOnTheRemainingDrives) {
  SpaceFixture fixture({.server_count = 5, .drive_size = 32 * kMiB, .settings = {{"rebuild.grace_period", "1h"}}});
  for (int count = 0; count < 3; ++count) fixture.cluster.add_server();
  fixture.run_for(5s);
  TestClient writer(fixture.cluster, {.memory_limit = kGiB});
  const FileHandle handle = writer.create("file").handle;
  // The servers stay up, but only three drives can store the data, which exceeds their size.
  const auto set_drives_failing = [&](bool is_failing) {
    for (ServerId id = 3; id < 8; ++id) fixture.cluster.get_server(id).drives[0]->set_failing(is_failing);
  };
  const std::string& data = fixture.contents["file"] = make_test_string(36 * kMiB, 1);
  writer.spawn([&](FileSystem& files) -> Task<> {
    EXPECT_EQ((co_await files.write(handle, 0, Buffer::copy_from(data))).get_status().get_message(), "");
  });
  set_drives_failing(true);
  ASSERT_TRUE(fixture.cluster.get_simulator().run_until([&] { return writer.is_idle(); }, 1min));

  expect_lookup_to_fail_on_time(fixture.cluster);
  expect_lookup_to_fail_on_time(fixture.cluster);
  for (int count = 0; count < 5; ++count) fixture.cluster.add_server();
  fixture.run_for(10s);
  ASSERT_EQ(writer.sync(handle).get_message(), "");
  fixture.expect_contents();
}

}  // namespace
}  // namespace dcfs
