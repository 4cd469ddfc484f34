#include "simulation/storage/storage_test.h"

namespace dcfs::storage {
namespace {

class PieceServiceTest : public StorageTest {
 protected:
  // Writes slot 0 of `stripe` with a changed request.
  ErrorCode write_changed(const TestStripe& stripe, const std::function<void(proto::WritePiece::Request&)>& change) {
    proto::WritePiece::Request request = cluster.make_write_request(stripe, 0);
    change(request);
    return wait_for_status(start_write(0, request, stripe.pieces[stripe.get_piece_index(0)].data)).get_code();
  }

  void seal_slot(uint32_t slot) {
    proto::InventorySlots::Request request;
    proto::InventorySlots::Query& query = *request.add_queries();
    query.set_drive_id(cluster.get_drive_id(slot));
    query.set_group_id(group);
    query.set_slot(slot);
    query.set_group_version(1);
    ASSERT_EQ(cluster.call<proto::InventorySlots>(slot, request)->inventories(0).failure(), "");
  }
};

TEST_F(PieceServiceTest, AcknowledgedPiecesSurviveAPowerLoss) {
  const std::vector<TestStripe> stripes = commit_stripes(10);
  restart_server(3);
  expect_pieces(stripes, {3, 3});
}

TEST_F(PieceServiceTest, RefusesInvalidWrites) {
  const TestStripe stripe = cluster.make_stripe(group);
  EXPECT_EQ(write_changed(stripe, [](auto& request) { (*request.mutable_checksums())[0] ^= 1; }),
            ErrorCode::kCorruption);
  EXPECT_EQ(write_changed(stripe, [](auto& request) { request.clear_checksums(); }), ErrorCode::kCorruption);
  EXPECT_EQ(write_changed(stripe, [](auto& request) { request.set_piece_index(10); }), ErrorCode::kInvalidArgument);
  EXPECT_EQ(write_changed(stripe, [](auto& request) { request.clear_stripe(); }), ErrorCode::kInvalidArgument);
  EXPECT_EQ(write_changed(stripe, [](auto& request) { request.set_drive_id(999); }), ErrorCode::kUnavailable);
  EXPECT_EQ(write_changed(stripe, [](auto& request) { request.set_group_version(0); }), ErrorCode::kStaleVersion);
  EXPECT_EQ(write_changed(stripe, [](auto& request) { request.set_group_version(2); }), ErrorCode::kStaleVersion);
  EXPECT_EQ(write_changed(stripe, [](auto& request) { request.mutable_stripe()->set_group_id(77); }),
            ErrorCode::kStaleVersion);
  EXPECT_FALSE(has_piece(stripe, {0, 0}));

  proto::WritePiece::Request misdirected = cluster.make_write_request(stripe, 1);
  misdirected.set_drive_id(cluster.get_drive_id(0));
  EXPECT_EQ(wait_for_status(start_write(0, misdirected, stripe.pieces[stripe.get_piece_index(1)].data)).get_code(),
            ErrorCode::kInvalidArgument);
}

TEST_F(PieceServiceTest, RefusesReadsOutsideThePiece) {
  const TestStripe stripe = cluster.commit_stripe(group);
  proto::ReadPiece::Request request;
  request.set_drive_id(cluster.get_drive_id(0));
  request.set_group_id(group);
  request.set_stripe_id(stripe.id);
  using Range = std::pair<uint32_t, uint32_t>;
  for (const auto& [offset, length] : {Range{0, 0}, {1, 4096}, {0, 4097}, {16384, 4096}, {0xfffff000, 8192}}) {
    request.set_offset(offset);
    request.set_length(length);
    EXPECT_EQ(cluster.call<proto::ReadPiece>(0, request).get_code(), ErrorCode::kInvalidArgument) << offset;
  }
}

TEST_F(PieceServiceTest, ARepeatedWriteSucceedsButNeverReplacesAPiece) {
  const TestStripe stripe = cluster.commit_stripe(group);
  EXPECT_TRUE(cluster.write_piece(stripe, 0).is_ok());
  TestStripe other = stripe;
  other.pieces = encode_stripe(stripe.id, stripe.layout, {Buffer::allocate_zeroed(stripe.layout.get_capacity())});
  EXPECT_EQ(cluster.write_piece(other, 0).get_code(), ErrorCode::kAlreadyExists);
  expect_pieces({stripe}, {0, 0});
}

TEST_F(PieceServiceTest, OnlyOneOfTwoConcurrentWritesOfAPieceSucceeds) {
  const TestStripe first = cluster.make_stripe(group);
  TestStripe second = first;
  second.pieces = encode_stripe(first.id, first.layout, {Buffer::allocate_zeroed(first.layout.get_capacity())});
  get_drive(0).set_extra_delay(50ms);
  const uint32_t index = first.get_piece_index(0);
  const auto first_outcome = start_write(0, cluster.make_write_request(first, 0), first.pieces[index].data);
  const auto second_outcome = start_write(0, cluster.make_write_request(second, 0), second.pieces[index].data);
  EXPECT_TRUE(wait_for_status(first_outcome).is_ok());
  EXPECT_EQ(wait_for_status(second_outcome).get_code(), ErrorCode::kAlreadyExists);
  expect_pieces({first}, {0, 0});
}

TEST_F(PieceServiceTest, AWriteWaitsForTheMapToReachItsVersion) {
  cluster.run_for(1s);
  control.frozen_maps.insert(0);
  cluster.end_task(group, false);
  const TestStripe stripe = cluster.make_stripe(group);
  const auto outcome =
      start_write(0, cluster.make_write_request(stripe, 0), stripe.pieces[stripe.get_piece_index(0)].data);
  cluster.run_for(500ms);
  EXPECT_FALSE(outcome.is_ready());
  control.frozen_maps.clear();
  EXPECT_TRUE(wait_for_status(outcome).is_ok());
}

TEST_F(PieceServiceTest, ASealRefusesWritesAcrossARestartUntilTheNextVersion) {
  seal_slot(0);
  const TestStripe stripe = cluster.make_stripe(group);
  EXPECT_EQ(cluster.write_piece(stripe, 0).get_code(), ErrorCode::kStaleVersion);
  restart_server(0);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.write_piece(stripe, 0).get_code(), ErrorCode::kStaleVersion);
  cluster.end_task(group, false);
  EXPECT_TRUE(cluster.write_piece(stripe, 0).is_ok());
}

TEST_F(PieceServiceTest, ARolledBackDriveThatLostItsSealStillRefusesWrites) {
  const SimulatedDrive snapshot = get_drive(0);
  cluster.announce_task(group, {{9, 10}});
  seal_slot(0);
  cluster.crash_server(0);
  get_drive(0).restore(snapshot);
  restart_server(0);
  EXPECT_EQ(cluster.write_piece(cluster.make_stripe(group), 0).get_code(), ErrorCode::kStaleVersion);
}

TEST_F(PieceServiceTest, ARestartedServerServesReadsButNoWritesBeforeItsFirstHeartbeatReply) {
  const TestStripe stripe = cluster.commit_stripe(group);
  control.answers_heartbeats = false;
  restart_server(0);
  expect_pieces({stripe}, {0, 0});
  EXPECT_EQ(cluster.write_piece(cluster.make_stripe(group), 0).get_code(), ErrorCode::kUnavailable);
  control.answers_heartbeats = true;
  EXPECT_TRUE(cluster.write_piece(cluster.make_stripe(group), 0).is_ok());
}

}  // namespace
}  // namespace dcfs::storage
