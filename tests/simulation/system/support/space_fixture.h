#pragma once

#include <map>

#include "simulation/system/support/test_client.h"

namespace dcfs {

// A cluster, a client, and the expected contents of the files in the root directory.
class SpaceFixture {
 public:
  explicit SpaceFixture(SimulatedClusterOptions options) : cluster(std::move(options)) {}

  void run_for(Duration duration) { cluster.get_simulator().run_for(duration); }
  TimePoint get_time() { return cluster.get_simulator().get_time(); }

  uint64_t get_live_bytes() const {
    uint64_t byte_count = 0;
    for (const auto& [name, data] : contents) byte_count += data.size();
    return byte_count;
  }

  // Waits for the drives' next reports.
  uint64_t get_used_bytes() {
    run_for(1s);
    return cluster.get_status()->used_raw_bytes();
  }

  uint64_t get_maintenance_written_bytes() {
    run_for(1s);
    const auto status = cluster.get_status();
    uint64_t byte_count = 0;
    for (const auto& server : status->servers()) {
      for (const auto& drive : server.drives()) {
        const auto index = static_cast<int>(TrafficClass::kMaintenance);
        if (index < drive.written_bytes_size()) byte_count += drive.written_bytes(index);
      }
    }
    return byte_count;
  }

  void create_file(const std::string& name, uint64_t size) {
    handles[name] = client.create(name).handle;
    write_and_sync(name, 0, size);
  }

  // Writes new bytes through the handle that create_file left open.
  void write_and_sync(const std::string& name, uint64_t offset, uint64_t length) {
    const std::string data = make_test_string(length, ++write_count_);
    ASSERT_EQ(client.write(handles.at(name), offset, data).get_status().get_message(), "");
    ASSERT_EQ(client.sync(handles.at(name)).get_message(), "");
    std::string& expected = contents[name];
    expected.resize(std::max(expected.size(), offset + length));
    expected.replace(offset, length, data);
  }

  void truncate_file(const std::string& name, uint64_t size) {
    proto::SetAttributes::Request request;
    request.set_inode_id(client.lookup(name)->inode_id());
    request.set_size(size);
    ASSERT_TRUE(client.run([&](FileSystem& files) { return files.set_attributes(request); }).is_ok());
    contents[name].resize(size);
  }

  void remove_file(const std::string& name) {
    if (const auto entry = handles.extract(name)) ASSERT_TRUE(client.close(entry.mapped()).is_ok());
    ASSERT_TRUE(client.remove(name).is_ok());
    contents.erase(name);
  }

  std::vector<proto::Extent> list_extents(const std::string& name) {
    const InodeId inode = client.lookup(name)->inode_id();
    return *client.run([&](FileSystem& files) { return files.list_extents(inode); });
  }

  // Reads through a new client, which has nothing cached.
  void expect_contents() {
    TestClient reader(cluster);
    for (const auto& [name, expected] : contents) {
      const auto data = reader.run([&](FileSystem& files) { return read_file(files, kRootInode, name); });
      ASSERT_EQ(data.get_status().get_message(), "") << name;
      ASSERT_TRUE(data->get_string_view() == expected) << name;
    }
    ASSERT_TRUE(reader.run([](FileSystem& files) { return files.disconnect(); }).is_ok());
  }

  SimulatedCluster cluster;
  TestClient client{cluster};
  std::map<std::string, std::string> contents;
  std::map<std::string, FileHandle> handles;

 private:
  uint64_t write_count_ = 0;
};

}  // namespace dcfs
