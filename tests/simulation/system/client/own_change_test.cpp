// A client's cached attributes while its own change of a directory awaits the response.
#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

class OwnChangeTest : public testing::Test {
 protected:
  // Lets `change` reach the shard, but not its response the caller. Each of `inodes` must look alike on both clients.
  void expect_no_old_attributes(const std::vector<InodeId>& inodes, const auto& change, bool caches_names = true) {
    if (caches_names) {
      for (const char* name : {"child", "file", "new"}) std::ignore = caller_.lookup(name, source_);
      std::ignore = caller_.lookup("new", target_);
    }
    std::map<InodeId, int64_t> old_times;
    for (const InodeId inode : inodes) old_times[inode] = caller_.get_attributes(inode).change_time_ns();
    caller_.spawn([change](FileSystem& files) -> Task<> { EXPECT_TRUE((co_await change(files)).is_ok()); });
    set_responses_blocked(true);
    simulator_.run_for(100ms);
    size_t check_count = 0;
    for (const InodeId inode : inodes) {
      const proto::Attributes seen = other_.get_attributes(inode);
      ASSERT_NE(seen.change_time_ns(), old_times[inode]);
      caller_.spawn([seen, &check_count](FileSystem& files) -> Task<> {
        const Result<proto::Attributes> attributes = co_await files.get_attributes(seen.inode_id());
        EXPECT_EQ(attributes->DebugString(), seen.DebugString());
        ++check_count;
      });
    }
    simulator_.run_for(1ms);
    set_responses_blocked(false);
    ASSERT_TRUE(simulator_.run_until([&] { return caller_.is_idle(); }, 10s));
    EXPECT_EQ(check_count, inodes.size());
  }

  void set_responses_blocked(bool is_blocked) {
    for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
      simulator_.set_link_blocked(cluster_.get_server(id).host, caller_.get_client().host, is_blocked);
    }
  }

  InodeId create_entry(const std::string& name, uint32_t mode) {
    return creator_.run([&](FileSystem& files) { return files.create_inode(source_, name, {.mode = mode}); })
        ->inode_id();
  }

  auto make_move(std::string name) const {
    proto::Rename::Request request;
    request.set_source_directory_id(source_);
    request.set_source_name(std::move(name));
    request.set_target_directory_id(target_);
    request.set_target_name("new");
    return [request](FileSystem& files) { return files.rename(request); };
  }

  SimulatedCluster cluster_{{.settings = {{"metadata.shards", "1"}}}};
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient creator_{cluster_};
  TestClient caller_{cluster_};
  TestClient other_{cluster_};
  const InodeId source_ = creator_.make_directory("source");
  const InodeId target_ = creator_.make_directory("target");
  const InodeId child_ = create_entry("child", S_IFDIR | 0755);
  const InodeId file_ = create_entry("file", S_IFREG | 0644);
};

TEST_F(OwnChangeTest, ACreation) {
  expect_no_old_attributes({source_},
                           [&](FileSystem& files) { return files.create_inode(source_, "new", {.mode = S_IFDIR}); });
}

TEST_F(OwnChangeTest, ALink) {
  expect_no_old_attributes({target_, file_}, [&](FileSystem& files) { return files.link(file_, target_, "new"); });
}

TEST_F(OwnChangeTest, ARemoval) {
  expect_no_old_attributes({source_},
                           [&](FileSystem& files) { return files.remove(source_, "child", /*is_directory=*/true); });
}

TEST_F(OwnChangeTest, AMoveOfAFile) { expect_no_old_attributes({source_, target_, file_}, make_move("file")); }

TEST_F(OwnChangeTest, AMoveOfADirectoryWhoseNameIsNotCached) {
  expect_no_old_attributes({source_, target_, child_}, make_move("child"), /*caches_names=*/false);
}

}  // namespace
}  // namespace dcfs
