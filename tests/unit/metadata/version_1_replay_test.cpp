// A replica can apply a log entry of release 0.1.0 after the upgrade, when its peers have applied it before. This file
// also compiles against the state machine of that release, which is where the expected checksums come from.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <map>
#include <random>

#include "common/crc32c.h"
#include "common/units.h"
#include "metadata/state/apply.h"

namespace dcfs::metadata {
namespace {

using proto::ShardCommand;

// Its checksum covers the present keys and values, whatever the order of the updates.
class ChecksummedStore : public KeyValueTransaction {
 public:
  std::optional<std::string> get(std::string_view key) const override {
    const auto pair = pairs_.find(key);
    return pair == pairs_.end() ? std::nullopt : std::optional(pair->second);
  }
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override {
    auto pair = pairs_.lower_bound(begin);
    while (pair != pairs_.end() && pair->first < end && visitor(pair->first, pair->second)) ++pair;
  }
  void put(std::string_view key, std::string_view value) override {
    erase(key);
    pairs_.emplace(key, value);
    checksum_ += compute_crc32c(value, compute_crc32c(key));
  }
  void erase(std::string_view key) override {
    const auto pair = pairs_.find(key);
    if (pair == pairs_.end()) return;
    checksum_ -= compute_crc32c(pair->second, compute_crc32c(key));
    pairs_.erase(pair);
  }

  uint32_t get_checksum() const { return checksum_; }

 private:
  std::map<std::string, std::string, std::less<>> pairs_;
  uint32_t checksum_ = 0;
};

class Version1Log {
 public:
  explicit Version1Log(uint64_t seed) : random_(seed) {
    for (const SessionId session_id : {kWriterSession, kOtherSession}) open_session(session_id);
    create_file();
  }

  void apply_random_command() {
    const uint64_t choice = draw(20);
    if (choice < 2) return commit_extents(3000, 2, /*is_compaction=*/false);
    if (choice < 6) return commit_extents(1 + draw(4), 1 + draw(4000), /*is_compaction=*/choice == 5);
    if (choice < 9) return discard_range();
    if (choice < 16) return set_lock();
    if (choice == 16) return set_extended_attribute();
    if (choice == 17) return replace_file();
    ShardCommand command;
    if (choice == 18) {
      command.set_continue_discard_inode_id(file_id_ - draw(2));
      apply(command);
    } else {
      command.set_close_session_id(kOtherSession);
      apply(command);
      open_session(kOtherSession);
    }
  }

  // Of every state so far.
  uint32_t get_checksum() const { return checksum_; }

 private:
  static constexpr SessionId kWriterSession = 7;
  static constexpr SessionId kOtherSession = 8;
  static constexpr uint64_t kMaxOffset = 8000;

  uint64_t draw(uint64_t limit) { return random_() % limit; }

  proto::Outcome apply(ShardCommand command) {
    command.set_format_version(1);
    command.set_time_ns(static_cast<int64_t>(++log_index_));
    proto::Outcome outcome = apply_command(0, log_index_, command, store_, nullptr);
    checksum_ = compute_crc32c(std::to_string(store_.get_checksum()), checksum_);
    return outcome;
  }

  ShardCommand make_request(SessionId session_id = kWriterSession) {
    ShardCommand command;
    command.mutable_header()->set_session_id(session_id);
    command.mutable_header()->set_request_id(++last_request_id_);
    command.mutable_header()->set_lowest_pending_request_id(last_request_id_);
    return command;
  }

  void open_session(SessionId session_id) {
    ShardCommand command;
    command.set_open_session_id(session_id);
    apply(command);
  }

  void create_file() {
    ShardCommand command = make_request();
    auto& operation = *command.mutable_change_namespace();
    operation.mutable_write_lease()->set_term(1);
    operation.mutable_change()->mutable_new_inode()->mutable_attributes()->set_mode(S_IFREG | 0644);
    proto::NamespaceStep& step = *operation.mutable_change()->add_steps();
    step.set_inode_id(kRootInode);
    step.mutable_set_entry()->set_name("file");
    step.mutable_set_entry()->mutable_entry()->set_file_type(S_IFREG);
    file_id_ = apply(command).inode().inode_id();
    ASSERT_NE(file_id_, 0);
  }

  void replace_file() {
    ShardCommand command = make_request();
    proto::NamespaceChange& change = *command.mutable_change_namespace()->mutable_change();
    change.add_steps()->set_inode_id(kRootInode);
    change.mutable_steps(0)->mutable_set_entry()->set_name("file");
    change.mutable_steps(0)->mutable_set_entry()->set_expected_inode_id(file_id_);
    change.add_steps()->set_inode_id(file_id_);
    change.mutable_steps(1)->mutable_change_links()->set_link_delta(-1);
    apply(command);
    ShardCommand purge;
    purge.mutable_purge_orphans()->add_ids(file_id_);
    apply(purge);
    create_file();
  }

  // Each extent has a stripe of its own, so the deletion queue shows the order of the erasures.
  void commit_extents(uint32_t count, uint32_t length, bool is_compaction) {
    ShardCommand allocation = is_compaction ? ShardCommand() : make_request();
    allocation.set_allocate_stripe_id_count(count);
    const StripeId first_id = apply(allocation).stripe_ids().first_id();
    ShardCommand command = is_compaction ? ShardCommand() : make_request();
    const uint64_t offset = draw(kMaxOffset / 4);
    for (uint32_t index = 0; index < count; ++index) {
      proto::Extent& extent =
          is_compaction ? *command.mutable_replace_extents()->add_copies() : *command.mutable_commit()->add_extents();
      extent.set_file_offset(offset + uint64_t{index} * length);
      extent.set_length(length);
      extent.mutable_stripe()->set_id(first_id + index);
      proto::StripeLayout& layout = *extent.mutable_stripe()->mutable_layout();
      layout.set_data_count(1);
      layout.set_parity_count(2);
      layout.set_group_width(10);
      layout.set_piece_size(kBlockSize);
      layout.set_cell_size(kBlockSize);
    }
    if (is_compaction) {
      command.mutable_replace_extents()->set_inode_id(file_id_);
      for (StripeId id = first_id - 1; id > 0 && id + 1000 > first_id; --id) {
        command.mutable_replace_extents()->add_source_stripe_ids(id);
      }
    } else {
      command.mutable_commit()->set_inode_id(file_id_);
    }
    apply(command);
  }

  void discard_range() {
    ShardCommand command = make_request();
    proto::SetAttributes::Request& request = *command.mutable_set_attributes();
    request.set_inode_id(file_id_);
    const uint64_t offset = draw(kMaxOffset);
    if (draw(2) == 0) {
      request.set_size(offset);
    } else {
      request.mutable_punch_hole()->set_begin(offset);
      request.mutable_punch_hole()->set_end(offset + 1 + draw(kMaxOffset));
    }
    apply(command);
  }

  void set_lock() {
    ShardCommand command = make_request(kWriterSession + draw(2));
    command.mutable_set_lock()->set_inode_id(file_id_);
    proto::FileLock& lock = *command.mutable_set_lock()->mutable_lock();
    lock.set_owner(draw(2));
    lock.set_type(static_cast<proto::FileLock::Type>(draw(3)));
    lock.mutable_range()->set_begin(draw(20));
    lock.mutable_range()->set_end(lock.range().begin() + 1 + draw(8));
    apply(command);
  }

  void set_extended_attribute() {
    ShardCommand command = make_request();
    command.mutable_set_extended_attribute()->set_inode_id(file_id_);
    command.mutable_set_extended_attribute()->set_name("user." + std::to_string(draw(3)));
    command.mutable_set_extended_attribute()->set_value("value");
    apply(command);
  }

  std::mt19937_64 random_;
  ChecksummedStore store_;
  uint64_t log_index_ = 0;
  uint64_t last_request_id_ = 0;
  InodeId file_id_ = 0;
  uint32_t checksum_ = 0;
};

TEST(Version1ReplayTest, EveryStateEqualsThatOfTheFirstRelease) {
  constexpr std::array<uint32_t, 2> kExpectedChecksums{2507312965, 4199655648};
  for (size_t seed = 0; seed < kExpectedChecksums.size(); ++seed) {
    Version1Log log(seed);
    for (int count = 0; count < 1000; ++count) log.apply_random_command();
    EXPECT_EQ(log.get_checksum(), kExpectedChecksums.at(seed)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace dcfs::metadata
