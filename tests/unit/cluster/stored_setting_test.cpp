#include <gtest/gtest.h>

#include "cluster/map/cluster_map.h"

namespace dcfs {
namespace {

TEST(StoredSettingTest, AValueKeepsItsMeaningAlthoughItIsRefusedAsInput) {
  proto::MapDelta delta;
  delta.set_epoch(1);
  proto::SettingRecord& record = *delta.add_settings();
  record.set_key("rebuild.grace_period");
  record.set_value("1 5M");
  record.set_epoch(1);
  ClusterMap map;
  map.apply(delta);
  EXPECT_EQ(map.get_settings().grace_period, 15min);
  ClusterSettings settings;
  EXPECT_FALSE(apply_setting(settings, record.key(), record.value()).is_ok());
}

}  // namespace
}  // namespace dcfs
