#pragma once

#include <gtest/gtest.h>

#include "client/volume/usage.h"
#include "client/volume/volume_calls.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {

// The file bytes and the inode count.
using UsagePair = std::pair<int64_t, int64_t>;

class VolumeFixture : public RecoveryFixture {
 public:
  using RecoveryFixture::RecoveryFixture;

  static proto::VolumeSettings make_limits(uint64_t byte_limit, uint64_t inode_limit = 0) {
    proto::VolumeSettings settings;
    settings.set_byte_limit(byte_limit);
    settings.set_inode_limit(inode_limit);
    return settings;
  }

  // Runs the Task that `function(ClusterClient&, arguments...)` returns.
  auto administer(auto function, auto... arguments) {
    SimulatedClient& administrator = cluster.get_administrator();
    return cluster.run(administrator, [&] { return function(*administrator.cluster, arguments...); });
  }

  VolumeId add_volume(const std::string& name, const proto::VolumeSettings& settings = {}) {
    proto::Ownership root;
    root.set_mode(0777);
    EXPECT_EQ(administer(create_volume, name, settings, root).get_message(), "");
    expected["/" + name] = kDirectory;
    return *administer(find_volume, name);
  }

  UsagePair get_usage(InodeId inode) {
    const proto::Usage usage = sum_usage(*administer(measure_usage, inode));
    return {usage.file_bytes(), usage.inode_count()};
  }

  Result<proto::Attributes> create_inode(InodeId directory, const std::string& name,
                                         NewInode inode = {.mode = S_IFREG}) {
    return writer.run([&](FileSystem& files) { return files.create_inode(directory, name, inode); });
  }

  Status set_size(InodeId inode, uint64_t size) {
    proto::SetAttributes::Request changes;
    changes.set_inode_id(inode);
    changes.set_size(size);
    return writer.run([&](FileSystem& files) { return files.set_attributes(changes); }).get_status();
  }

  Status rename_entry(InodeId source_directory, const std::string& source_name, InodeId target_directory,
                      const std::string& target_name) {
    proto::Rename::Request request;
    request.set_source_directory_id(source_directory);
    request.set_source_name(source_name);
    request.set_target_directory_id(target_directory);
    request.set_target_name(target_name);
    return writer.run([&](FileSystem& files) { return files.rename(request); });
  }
};

}  // namespace dcfs
