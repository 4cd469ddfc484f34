#pragma once

#include "client/volume/trash_client.h"
#include "simulation/system/support/volume_fixture.h"

namespace dcfs {

// A cluster with the volume "team", whose trash the methods use.
class TrashFixture : public VolumeFixture {
 public:
  using VolumeFixture::VolumeFixture;

  // Calls a method of a TrashClient of `identity`.
  auto call_trash(auto method, auto... arguments) {
    TrashClient trash(*writer.get_client().cluster, writer.get_file_system(), identity);
    return writer.run([&](FileSystem&) { return (trash.*method)(arguments...); });
  }
  std::string add_path(const std::string& path) { return *call_trash(&TrashClient::add_path, path); }
  std::vector<TrashClient::Entry> list_entries() { return *call_trash(&TrashClient::list_entries, volume); }
  std::vector<TrashClient::Entry> purge_entry(const std::string& id) {
    EXPECT_TRUE(call_trash(&TrashClient::start_purge, volume, id).is_ok());
    return *call_trash(&TrashClient::wait_for_purges, volume, std::set{id}, cluster.get_simulator().get_time() + 1min);
  }
  void create_files(InodeId parent, int count) {
    for (int index = 0; index < count; ++index) ASSERT_TRUE(create_inode(parent, std::to_string(index)).is_ok());
  }
  void set_retention(Duration retention) {
    proto::VolumeSettings settings;
    settings.set_trash_retention_ms(retention / 1ms);
    ASSERT_TRUE(administer(change_volume, "team", settings).is_ok());
  }

  const VolumeId volume = add_volume("team");
  const Identity root{0, {0}, Identity::kAllCapabilities};
  Identity identity = root;
};

}  // namespace dcfs
