#pragma once

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <map>
#include <string>
#include <vector>

#include "kv/memory_store.h"
#include "metadata/state/apply.h"
#include "metadata/state/extents.h"

namespace dcfs::metadata {

class CountingStore : public MemoryStore {
 public:
  void put(std::string_view key, std::string_view value) override {
    MemoryStore::put(key, value);
    ++write_count;
  }
  void erase(std::string_view key) override {
    MemoryStore::erase(key);
    ++write_count;
  }

  size_t write_count = 0;
};

// The state machine of shard 0 without Raft or a leader, with two open sessions.
class ShardStateTest : public testing::Test {
 protected:
  static constexpr SessionId kSession = 7;
  static constexpr SessionId kOtherSession = ~SessionId{0};

  ShardStateTest() {
    for (const SessionId session_id : {kSession, kOtherSession}) {
      proto::ShardCommand command;
      command.set_open_session_id(session_id);
      EXPECT_TRUE(apply(command).is_ok());
    }
  }

  Result<proto::Outcome> apply(proto::ShardCommand command) {
    command.set_format_version(format_version);
    command.set_time_ns(static_cast<int64_t>(++log_index));
    return to_result(apply_command(0, log_index, command, store, nullptr));
  }

  proto::ShardCommand make_request(SessionId session_id = kSession) {
    proto::ShardCommand command;
    command.mutable_header()->set_session_id(session_id);
    command.mutable_header()->set_request_id(++last_request_id);
    command.mutable_header()->set_lowest_pending_request_id(last_request_id);
    return command;
  }

  // The file comes with a write lease of order (1, 1).
  proto::ShardCommand make_create(const std::string& name) {
    proto::ShardCommand command = make_request();
    auto& operation = *command.mutable_change_namespace();
    operation.mutable_write_lease()->set_term(1);
    operation.mutable_write_lease()->set_sequence(1);
    operation.mutable_change()->mutable_new_inode()->mutable_attributes()->set_mode(S_IFREG | 0644);
    proto::NamespaceStep& step = *operation.mutable_change()->add_steps();
    step.set_inode_id(kRootInode);
    step.mutable_set_entry()->set_name(name);
    step.mutable_set_entry()->mutable_entry()->set_file_type(S_IFREG);
    return command;
  }

  InodeId create_file(const std::string& name) { return apply(make_create(name))->inode().inode_id(); }

  void unlink_and_purge(const std::string& name, InodeId inode_id) {
    proto::ShardCommand command = make_request();
    proto::NamespaceChange& change = *command.mutable_change_namespace()->mutable_change();
    change.add_steps()->set_inode_id(kRootInode);
    change.mutable_steps(0)->mutable_set_entry()->set_name(name);
    change.mutable_steps(0)->mutable_set_entry()->set_expected_inode_id(inode_id);
    change.add_steps()->set_inode_id(inode_id);
    change.mutable_steps(1)->mutable_change_links()->set_link_delta(-1);
    ASSERT_TRUE(apply(command).is_ok());
    proto::ShardCommand purge;
    purge.mutable_purge_orphans()->add_ids(inode_id);
    ASSERT_TRUE(apply(purge).is_ok());
  }

  StripeId allocate_stripe_ids(uint32_t count, SessionId session_id = kSession) {
    proto::ShardCommand command = make_request(session_id);
    command.set_allocate_stripe_id_count(count);
    return apply(command)->stripe_ids().first_id();
  }

  static proto::Extent make_extent(uint64_t file_offset, uint32_t length, StripeId stripe_id,
                                   uint32_t stripe_offset = 0) {
    proto::Extent extent;
    extent.set_file_offset(file_offset);
    extent.set_length(length);
    extent.set_stripe_offset(stripe_offset);
    extent.mutable_stripe()->set_id(stripe_id);
    proto::StripeLayout& layout = *extent.mutable_stripe()->mutable_layout();
    layout.set_data_count(1);
    layout.set_parity_count(2);
    layout.set_group_width(10);
    layout.set_piece_size(kBlockSize);
    layout.set_cell_size(kBlockSize);
    return extent;
  }

  proto::ShardCommand make_commit(InodeId inode_id, const std::vector<proto::Extent>& extents) {
    proto::ShardCommand command = make_request();
    command.mutable_commit()->set_inode_id(inode_id);
    command.mutable_commit()->mutable_extents()->Add(extents.begin(), extents.end());
    return command;
  }

  std::vector<proto::Extent> list_extents(InodeId inode_id) {
    std::vector<proto::Extent> extents;
    visit_extents(store, *read_inode(store, inode_id), kWholeFile, [&](proto::Extent extent) {
      extents.push_back(std::move(extent));
      return true;
    });
    return extents;
  }

  size_t count_records(Table table) const {
    size_t count = 0;
    scan_prefix(store, make_key(table), [&](auto, auto) { ++count; });
    return count;
  }

  CountingStore store;
  uint32_t format_version = kSchemaVersion;
  uint64_t log_index = 0;
  uint64_t last_request_id = 0;
};

}  // namespace dcfs::metadata
