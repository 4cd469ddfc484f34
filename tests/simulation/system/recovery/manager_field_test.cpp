// Every field of the manager's state has a decision for a recovery. A new field needs one here, and in the rewriter.
#include <gmock/gmock.h>
#include <google/protobuf/util/message_differencer.h>

#include <iterator>
#include <sstream>

#include "admin/recovery/import/manager_rewriter.h"
#include "cluster/recovery/generation.h"
#include "kv/memory_store.h"
#include "simulation/simulator.h"

namespace dcfs {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// Each is a list of field names, separated by spaces.
struct Decisions {
  const Descriptor* descriptor = nullptr;
  std::string kept;    // As in the source.
  std::string reset;   // To the default, because heartbeats and tasks establish it again.
  std::string merged;  // Computed from the source, the servers, the drives and the new generation.
};

std::vector<Decisions> list_decisions() {
  return {
      {proto::StateChange::descriptor(), "events", "", "cluster map servers drives groups"},
      {proto::MapDelta::descriptor(), "", "since_epoch latest_epoch packed_groups first_included_group_id",
       "epoch servers drives groups raft_groups settings credentials"},
      {proto::ClusterState::descriptor(),
       "rebuilt_bytes last_event_sequence copied_bytes retired_stripe_count last_backup_time_ns lost_writer_count", "",
       "format_version epoch is_initialized"},
      {proto::ServerRecord::descriptor(), "id state mode version", "",
       "epoch address data_address rack placement_rack"},
      {proto::ServerState::descriptor(), "id is_in_manual_maintenance",
       "incarnation previous_incarnation silence_ms downtime_ms is_on_probation is_unreachable metadata_disk_fault",
       ""},
      {proto::DriveRecord::descriptor(),
       "id server_id index format_id capacity_bytes state accepts_writes mode path needs_scrub", "",
       "epoch awaits_survey"},
      {proto::DriveState::descriptor(), "id failure",
       "is_full corrupt_piece_count reported_corrupt_piece_count reported_repaired_bytes downtime_ms is_on_probation "
       "has_corrupt_pieces is_newer_than_outage registration_epoch outage_epoch",
       "restart_epoch"},
      {proto::GroupRecord::descriptor(), "id parity_count is_closed", "task_destinations",
       "epoch version drive_ids former_members is_retired"},
      {proto::GroupState::descriptor(), "id unlisted_slots",
       "task_epoch is_task_rebalancing unavailable_stripe_count stripe_check_epoch missing_stripe_count "
       "has_undecided_stripes",
       "complete_epochs unlisted_holders"},
      {proto::RaftGroupRecord::descriptor(), "id diverged_server_ids", "",
       "epoch members leader_address generation awaits_check witness_set"},
      {proto::SettingRecord::descriptor(), "key", "", "epoch value"},
      {proto::CredentialRecord::descriptor(),
       "id name key_digest grants squashes_root expiry_time_ns is_expiry_announced", "", "epoch state"},
  };
}

std::vector<std::string> split_names(const std::string& names) {
  std::istringstream stream(names);
  return {std::istream_iterator<std::string>(stream), {}};
}

// Sets each singular number and enumeration to 1, each flag to true, and each string to "1".
void fill_scalar_fields(Message& message) {
  const auto& reflection = *message.GetReflection();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    if (field->is_repeated()) continue;
    const FieldDescriptor::CppType type = field->cpp_type();
    if (type == FieldDescriptor::CPPTYPE_UINT32) reflection.SetUInt32(&message, field, 1);
    if (type == FieldDescriptor::CPPTYPE_UINT64) reflection.SetUInt64(&message, field, 1);
    if (type == FieldDescriptor::CPPTYPE_INT64) reflection.SetInt64(&message, field, 1);
    if (type == FieldDescriptor::CPPTYPE_ENUM) reflection.SetEnumValue(&message, field, 1);
    if (type == FieldDescriptor::CPPTYPE_BOOL) reflection.SetBool(&message, field, true);
    if (type == FieldDescriptor::CPPTYPE_STRING) reflection.SetString(&message, field, "1");
  }
}

void expect_decisions(const Message& source, const Message& result) {
  const std::vector<Decisions> all_decisions = list_decisions();
  const Decisions& decisions = *std::ranges::find(all_decisions, source.GetDescriptor(), &Decisions::descriptor);
  const std::unique_ptr<Message> empty(source.New());
  const auto expect_fields = [&](const std::string& names, const Message& expected) {
    for (const std::string& name : split_names(names)) {
      const std::vector fields{decisions.descriptor->FindFieldByName(name)};
      EXPECT_TRUE(google::protobuf::util::MessageDifferencer().CompareWithFields(expected, result, fields, fields))
          << decisions.descriptor->name() << "." << name;
    }
  };
  expect_fields(decisions.kept, source);
  expect_fields(decisions.reset, *empty);
}

TEST(ManagerFieldTest, EachFieldIsKeptResetOrMerged) {
  for (const Decisions& decisions : list_decisions()) {
    std::vector<std::string> names;
    names.reserve(decisions.descriptor->field_count());
    for (int index = 0; index < decisions.descriptor->field_count(); ++index)
      names.push_back(decisions.descriptor->field(index)->name());
    EXPECT_THAT(split_names(decisions.kept + " " + decisions.reset + " " + decisions.merged),
                testing::UnorderedElementsAreArray(names))
        << decisions.descriptor->name();
  }
}

TEST(ManagerFieldTest, TheRewriterFollowsTheDecisions) {
  proto::StateChange source;
  proto::MapDelta& map = *source.mutable_map();
  map.set_epoch(1);
  for (Message* message : std::initializer_list<Message*>{source.mutable_cluster(), source.add_servers(),
                                                          source.add_drives(), source.add_groups(), map.add_servers(),
                                                          map.add_drives(), map.add_groups(), map.add_credentials()}) {
    fill_scalar_fields(*message);
  }
  source.mutable_cluster()->set_format_version(kMaxFeatureLevel.number);
  proto::SettingRecord& level = *map.add_settings();
  level.set_key(std::string(kFeatureLevelKey));
  level.set_value(std::to_string(kMaxFeatureLevel.number));
  level.set_epoch(1);
  map.mutable_groups(0)->clear_is_retired();
  map.mutable_groups(0)->add_drive_ids(1);
  source.mutable_groups(0)->add_complete_epochs(1);

  Simulator simulator(1);
  simulator.create_process("administrator").run_function([&] {
    MemoryStore store;
    manager::ManagerState state(store);
    state.apply(source, store);
    const auto rewritten = recovery::rewrite_manager_state({state, state.get_map(), {}, {}}, kTermsPerGeneration);
    ASSERT_TRUE(rewritten.is_ok()) << rewritten.get_status().to_string();
    const proto::StateChange& result = rewritten->change;
    expect_decisions(source.cluster(), result.cluster());
    expect_decisions(source.servers(0), result.servers(0));
    expect_decisions(source.drives(0), result.drives(0));
    expect_decisions(source.groups(0), result.groups(0));
    expect_decisions(map.servers(0), result.map().servers(0));
    expect_decisions(map.drives(0), result.map().drives(0));
    expect_decisions(map.groups(0), result.map().groups(0));
    expect_decisions(map.credentials(0), result.map().credentials(0));

    // A map does not say who began a maintenance.
    const manager::ManagerState empty_state{MemoryStore()};
    const auto from_map = recovery::rewrite_manager_state({empty_state, state.get_map(), {}, {}}, kTermsPerGeneration);
    EXPECT_TRUE(from_map->change.servers(0).is_in_manual_maintenance());
  });
}

}  // namespace
}  // namespace dcfs
