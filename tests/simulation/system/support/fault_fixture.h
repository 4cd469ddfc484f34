#pragma once

#include "admin/check/file_system_check.h"
#include "simulation/system/support/test_client.h"

namespace dcfs {

// A cluster with files of known contents, for scenarios that inject faults.
class ClusterWithFiles : public SimulatedCluster {
 public:
  explicit ClusterWithFiles(SimulatedClusterOptions options) : SimulatedCluster(std::move(options)) {}

  void run_for(Duration duration) { get_simulator().run_for(duration); }
  TimePoint get_now() { return get_simulator().get_time(); }
  void set_isolated(ServerId id, bool is_isolated) {
    get_simulator().set_host_isolated(get_server(id).host, is_isolated);
  }

  // Returns the contents of a file "0", "1", ... that the caller is to write.
  Buffer declare_file(size_t size) {
    file_sizes_.push_back(size);
    return make_test_data(size, file_sizes_.size() - 1);
  }
  // Also waits until heartbeats have reported them.
  void write_files(size_t count, size_t size) {
    TestClient client(*this);
    while (count-- > 0) {
      const std::string name = std::to_string(file_sizes_.size());
      ASSERT_TRUE(client.run([&](FileSystem& files) { return write_file(files, kRootInode, name, declare_file(size)); })
                      .is_ok());
    }
    run_for(1s);
  }
  size_t get_file_count() const { return file_sizes_.size(); }

  // Returns kCorruption if the contents are wrong.
  Task<Status> verify_file(FileSystem& files, size_t index) const {
    DCFS_CO_ASSIGN_OR_RETURN(const Buffer data, co_await read_file(files, kRootInode, std::to_string(index)));
    if (data.get_string_view() == make_test_data(file_sizes_[index], index).get_string_view()) co_return Status();
    co_return make_error(ErrorCode::kCorruption, "file {} has wrong contents", index);
  }
  void expect_readable_files() {
    TestClient client(*this);
    for (size_t index = 0; index < file_sizes_.size(); ++index) {
      const Status status = client.run([&](FileSystem& files) { return verify_file(files, index); });
      EXPECT_TRUE(status.is_ok()) << status.to_string();
    }
  }

  CheckReport check_pieces() {
    SimulatedClient& client = add_unconnected_client(Role::kAdministrator);
    EXPECT_TRUE(run(client, [&] { return client.file_system->connect(1min); }).is_ok());
    return run(client, [&] { return check_file_system(*client.cluster, *client.file_system); });
  }
  // Checks the pieces as soon as the status claims full redundancy.
  void expect_full_redundancy() {
    run_for(100ms);  // Lets a server that has just started send its first heartbeat.
    ASSERT_TRUE(wait_until_healthy());
    const CheckReport report = check_pieces();
    EXPECT_TRUE(report.is_clean()) << report.missing_piece_count << " pieces are missing";
    expect_readable_files();
  }

 private:
  std::vector<size_t> file_sizes_;
};

}  // namespace dcfs
