#pragma once

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <string>

#include "simulation/system/support/simulated_cluster.h"

namespace dcfs {

using fuse::CallContinuation;
using fuse::ThreadStatus;

inline constexpr OpenFlags kReadOnly{};
inline constexpr OpenFlags kWritable{.is_writable = true};
inline constexpr OpenFlags kAppending{.is_writable = true, .is_append = true};

// Stripes of 128 KiB, so that small files span many.
inline SimulatedClusterOptions make_small_stripe_options(uint64_t seed) {
  return {.seed = seed,
          .settings = {{"layout.piece_size", "16KiB"}, {"layout.cell_size", "4KiB"}, {"metadata.shards", "3"}}};
}

// A client with blocking calls. Those that return no Status or Result abort the test on an error.
class TestClient {
 public:
  explicit TestClient(SimulatedCluster& cluster, FileSystemOptions options = {.memory_limit = 64 * kMiB})
      : cluster_(&cluster), client_(&cluster.add_client(options)) {}

  SimulatedClient& get_client() { return *client_; }
  FileSystem& get_file_system() { return *client_->file_system; }
  fuse::SplitIoTracker& get_split_io_tracker() { return *client_->split_io_tracker; }

  // Runs the Task that `function(FileSystem&)` returns, to its end or in the background.
  auto run(auto function) {
    return cluster_->run(*client_, [&] { return function(get_file_system()); });
  }
  void spawn(auto function) {
    client_->process->run_function(
        [&] { client_->scope->spawn([function, &file_system = get_file_system()] { return function(file_system); }); });
  }
  bool is_idle() const { return client_->scope->get_task_count() == 0; }

  CreatedFile create(const std::string& name, OpenFlags flags = kWritable, InodeId directory = kRootInode) {
    return *run([&](FileSystem& files) { return files.create_file(directory, name, {.mode = S_IFREG | 0644}, flags); });
  }
  InodeId make_directory(const std::string& name) {
    return run([&](FileSystem& files) { return files.create_inode(kRootInode, name, {.mode = S_IFDIR | 0755}); })
        ->inode_id();
  }
  FileHandle open(InodeId inode, OpenFlags flags) {
    return *run([&](FileSystem& files) { return files.open(inode, flags); });
  }
  Result<uint64_t> write(FileHandle handle, uint64_t offset, std::string_view data, CallContinuation call = {}) {
    return run([&](FileSystem& files) {
      const Buffer buffer = Buffer::copy_from(data);
      return call.thread_id == 0 ? files.write(handle, offset, buffer)
                                 : get_split_io_tracker().write(handle, offset, buffer, call);
    });
  }
  std::string read(FileHandle handle, uint64_t offset, uint64_t length, CallContinuation call = {}) {
    const BufferChain data =
        *run([&](FileSystem&) { return get_split_io_tracker().read(handle, offset, length, call); });
    return std::string(flatten_chain(data).get_string_view());
  }
  Status sync(FileHandle handle) {
    return run([&](FileSystem& files) { return files.sync(handle); });
  }
  Status close(FileHandle handle) {
    return run([&](FileSystem&) { return get_split_io_tracker().close(handle); });
  }
  Result<proto::Attributes> lookup(const std::string& name, InodeId directory = kRootInode) {
    return run([&](FileSystem& files) { return files.lookup(directory, name); });
  }
  proto::Attributes get_attributes(InodeId inode) {
    return *run([&](FileSystem& files) { return files.get_attributes(inode); });
  }
  Status remove(const std::string& name, InodeId directory = kRootInode) {
    return run([&](FileSystem& files) { return files.remove(directory, name, /*is_directory=*/false); });
  }

 private:
  SimulatedCluster* cluster_;
  SimulatedClient* client_;
};

inline std::string make_test_string(size_t size, uint64_t seed) {
  return std::string(make_test_data(size, seed).get_string_view());
}

}  // namespace dcfs
