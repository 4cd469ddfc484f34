#include "admin/recovery/backup/backup_location.h"

#include "common/inode_number.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

TEST(BackupLocationTest, FindsTheProbeFileWithTheInodeNumbersOfEveryRelease) {
  RecoveryFixture fixture;
  const uint32_t shard_count = RecoveryFixture::kGroupCount - 1;
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    const std::string path = fixture.make_directory_on("", shard);
    fixture.write_file(path + "/probe", 1);
    const InodeId directory = fixture.resolve_path(path);
    for (const uint64_t number : {to_inode_number(directory), directory}) {
      for (const std::string name : {"probe", "other"}) {
        const Result<bool> is_found = fixture.writer.run(
            [&](FileSystem& files) { return recovery::has_probe_file(files, shard_count, number, name); });
        EXPECT_EQ(*is_found, name == "probe") << number;
      }
    }
  }
}

}  // namespace
}  // namespace dcfs
