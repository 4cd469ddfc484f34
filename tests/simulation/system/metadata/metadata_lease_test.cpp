#include <gtest/gtest-spi.h>

#include <set>

#include "codec/stripe_layout.h"
#include "metadata/leader/tables/late_session_tracker.h"
#include "proto/storage.pb.h"
#include "simulation/system/support/metadata_fixture.h"

namespace dcfs::metadata {
namespace {

using proto::AcquireWriteLease;
using proto::CreateInode;
using proto::ResolveStripes;

class MetadataLeaseTest : public MetadataTest {
 protected:
  PendingResponse<AcquireWriteLease> start_acquire(ProtocolClient& client, Range range = {0, 1}) {
    AcquireWriteLease::Request request;
    request.set_inode_id(file_id);
    *request.mutable_range() = range.to_proto();
    return client.start<AcquireWriteLease>(file_id, request);
  }

  PendingResponse<CreateInode> start_create(ProtocolClient& client, const std::string& name) {
    return client.start<CreateInode>(kRootInode, make_create(kRootInode, name, S_IFREG));
  }

  StripeId allocate_stripe_id(ProtocolClient& client) {
    proto::AllocateStripeIds::Request request;
    request.set_count(1);
    return client.call<proto::AllocateStripeIds>(file_id, request)->first_id();
  }

  // Commits `extent_count` extents of 100 bytes, from offset 0.
  PendingResponse<proto::Commit> start_commit(ProtocolClient& client, StripeId stripe_id, int extent_count = 1) {
    proto::Commit::Request request;
    request.set_inode_id(file_id);
    for (int index = 0; index < extent_count; ++index) {
      proto::Extent& extent = *request.add_extents();
      extent.set_file_offset(index * 100);
      extent.set_length(100);
      extent.mutable_stripe()->set_id(stripe_id);
      *extent.mutable_stripe()->mutable_layout() = serialize_layout(
          {.data_count = 1, .parity_count = 2, .group_width = 5, .piece_size = kBlockSize, .cell_size = kBlockSize});
    }
    return client.start<proto::Commit>(file_id, request);
  }

  PendingResponse<proto::GetExtents> start_get_extents(ProtocolClient& client, Range range) {
    proto::GetExtents::Request request;
    request.set_inode_id(file_id);
    *request.mutable_range() = range.to_proto();
    return client.start<proto::GetExtents>(file_id, request);
  }

  ResolveStripes::State resolve_stripe(StripeId stripe_id, bool close_ranges) {
    ResolveStripes::Request request;
    request.add_stripe_ids(stripe_id);
    request.set_close_ranges(close_ranges);
    return second.call<ResolveStripes>(stripe_id, request)->stripe_states(0);
  }

  PendingResponse<proto::SetLock> start_lock(ProtocolClient& client, proto::FileLock::Type type, uint32_t wait_ms) {
    proto::SetLock::Request request;
    request.set_inode_id(file_id);
    request.mutable_lock()->set_type(type);
    request.mutable_lock()->set_is_flock(true);
    request.set_wait_ms(wait_ms);
    return client.start<proto::SetLock>(file_id, request);
  }

  InodeId file_id = first.create(kRootInode, "file", S_IFREG);
};

TEST_F(MetadataLeaseTest, AMutationProceedsAtOnceWhenOnlyExpiredHoldersAreLeft) {
  ProtocolClient& third = add_client();
  for (ProtocolClient* client : {&first, &second, &third})
    ASSERT_TRUE(client->get_attributes(file_id)->inode().has_read_lease());
  third.is_renewing = third.answers_recalls = false;
  get_simulator().run_for(4s);
  const TimePoint start_time = get_simulated_time();
  EXPECT_TRUE(first.call<proto::Link>(kRootInode, make_link(kRootInode, "link", file_id)).is_ok());
  EXPECT_LT(get_simulated_time() - start_time, 100ms);
}

TEST_F(MetadataLeaseTest, AMutationWaitsForTheRecallAndNoLeaseIsGrantedMeanwhile) {
  second.answers_recalls = false;
  ASSERT_TRUE(second.look_up(kRootInode, "new")->directory().has_read_lease());
  const auto creation = start_create(first, "new");
  get_simulator().run_for(10s);
  EXPECT_FALSE(creation.is_ready());
  EXPECT_EQ(second.recalls.size(), 1);
  const auto lookup = add_client().look_up(kRootInode, "new");
  EXPECT_EQ(lookup->inode_id(), 0);
  EXPECT_FALSE(lookup->directory().has_read_lease());

  second.release_recalled_leases();
  EXPECT_TRUE(first.wait(creation).is_ok());  // Its retries joined the first attempt.
  EXPECT_TRUE(first.recalls.empty());
}

TEST_F(MetadataLeaseTest, ASilentReaderLosesItsLeaseOnlyAtExpiryAndKeepsItsSession) {
  second.answers_recalls = second.is_renewing = false;
  get_simulator().run_for(100ms);
  const TimePoint renewal_time = get_simulated_time();
  ASSERT_EQ(second.call<proto::RenewSession>(kRootInode, {})->revocation_count(), 0);
  ASSERT_TRUE(second.get_attributes(kRootInode)->inode().has_read_lease());
  ASSERT_TRUE(first.wait(start_create(first, "new")).is_ok());
  EXPECT_GE(get_simulated_time() - renewal_time, 3s);
  EXPECT_LT(get_simulated_time() - renewal_time, 3200ms);
  EXPECT_EQ(second.call<proto::RenewSession>(kRootInode, {})->revocation_count(), 1);
}

TEST_F(MetadataLeaseTest, AReaderSeesTheCommitThatAnswersItsRecall) {
  first.answers_recalls = false;
  ASSERT_TRUE(first.wait(start_acquire(first)).is_ok());
  EXPECT_FALSE(second.look_up(kRootInode, "file")->has_inode());
  const auto read = start_get_extents(second, {0, kMiB});
  get_simulator().run_for(1s);
  ASSERT_FALSE(read.is_ready());
  ASSERT_TRUE(first.wait(start_commit(first, allocate_stripe_id(first))).is_ok());
  first.release_recalled_leases();
  EXPECT_EQ(second.wait(read)->inode().attributes().size(), 100);
  EXPECT_EQ(second.wait(read)->extents_size(), 1);
}

TEST_F(MetadataLeaseTest, AnExpiredWriterIsFencedOnlyWhenItsLeaseIsNeeded) {
  ASSERT_TRUE(first.wait(start_acquire(first)).is_ok());
  first.answers_recalls = first.is_renewing = false;
  get_simulator().run_for(1min);
  const StripeId stripe_id = allocate_stripe_id(first);
  EXPECT_EQ(second.get_attributes(file_id)->inode().attributes().size(), 0);
  EXPECT_EQ(first.wait(start_commit(first, stripe_id)).get_code(), ErrorCode::kIoError);
  restart_leader(0);
  const auto renewal = first.call<proto::RenewSession>(kRootInode, {});
  ASSERT_EQ(renewal->revocations_size(), 1);
  EXPECT_EQ(renewal->revocations(0).inode_id(), file_id);
  // A delayed commit from before the revocation stays invalid under a new lease.
  ASSERT_TRUE(first.wait(start_acquire(first)).is_ok());
  EXPECT_EQ(first.wait(start_commit(first, stripe_id)).get_code(), ErrorCode::kIoError);
  // Pins are not logged, so each leader gives a range a whole lifetime. The manager may move the leadership once.
  const auto find_leader = [&] { return cluster.find_leader(get_raft_group_of_shard(0)); };
  const ServerId first_leader = find_leader();
  const TimePoint deadline = get_simulated_time() + 21s;
  while (get_simulated_time() < deadline - 100ms && find_leader() == first_leader) get_simulator().run_for(100ms);
  if (find_leader() != first_leader) get_simulator().run_for(21s - 100ms);
  EXPECT_EQ(resolve_stripe(stripe_id, false), ResolveStripes::GARBAGE);
}

TEST_F(MetadataLeaseTest, AClientThatDiesWhileItWaitsForAWriteLeaseDoesNotDelayTheNextWriter) {
  ProtocolClient& third = add_client();
  ASSERT_TRUE(first.wait(start_acquire(first)).is_ok());
  first.answers_recalls = false;
  start_acquire(second);
  get_simulator().run_for(50ms);
  const auto acquisition = start_acquire(third);
  get_simulator().set_host_isolated(second.get_host(), true);
  get_simulator().reset_connections(second.get_host());
  get_simulator().run_for(50ms);
  const TimePoint release_time = get_simulated_time();
  first.release_recalled_leases();
  ASSERT_TRUE(third.wait(acquisition).is_ok());
  EXPECT_LT(to_seconds(get_simulated_time() - release_time), 0.1);
}

TEST_F(MetadataLeaseTest, AClientWhoseHostFailsWhileItWaitsForAWriteLeaseDoesNotDelayTheNextWriter) {
  ProtocolClient& third = add_client();
  ASSERT_TRUE(first.wait(start_acquire(first)).is_ok());
  first.answers_recalls = false;
  start_acquire(second);
  get_simulator().run_for(50ms);
  const auto acquisition = start_acquire(third);
  get_simulator().set_host_isolated(second.get_host(), true);
  get_simulator().run_for(1s);
  const TimePoint release_time = get_simulated_time();
  first.release_recalled_leases();
  ASSERT_TRUE(third.wait(acquisition).is_ok());
  EXPECT_LT(to_seconds(get_simulated_time() - release_time), 0.1);
}

TEST_F(MetadataLeaseTest, AnAbsentSessionIsClosedUnlessItHasWriteLeases) {
  ASSERT_TRUE(first.wait(start_acquire(first)).is_ok());
  first.is_renewing = second.is_renewing = false;
  get_simulator().run_for(6min);
  EXPECT_TRUE(first.call<proto::RenewSession>(kRootInode, {})->revocations().empty());
  EXPECT_EQ(second.call<proto::RenewSession>(kRootInode, {}).get_code(), ErrorCode::kSessionClosed);
}

TEST_F(MetadataLeaseTest, ADelayedOpeningDoesNotReopenAClosedSession) {
  const SessionId session_id = second.open_session(0);
  restart_leader(0);
  EXPECT_EQ(second.open_session(0), session_id);
  ASSERT_TRUE(second.call<proto::CloseSession>(kRootInode, {}).is_ok());
  EXPECT_NE(second.open_session(0), session_id);
  EXPECT_EQ(second.call<proto::RenewSession>(kRootInode, {}).get_code(), ErrorCode::kSessionClosed);
}

TEST_F(MetadataLeaseTest, AClientThatRenewsButNeverAnswersDoesNotBlockForever) {
  ASSERT_TRUE(first.wait(start_acquire(first)).is_ok());
  first.answers_recalls = false;
  EXPECT_TRUE(second.wait(start_acquire(second)).is_ok());
  EXPECT_EQ(first.wait(start_commit(first, allocate_stripe_id(first))).get_code(), ErrorCode::kIoError);
}

TEST_F(MetadataLeaseTest, OnlyProgressOnTheRecalledFileKeepsItsLease) {
  ASSERT_TRUE(first.wait(start_acquire(first)).is_ok());
  first.answers_recalls = first.is_renewing = false;
  const auto acquisition = start_acquire(second);
  proto::RenewSession::Request renewal;
  renewal.add_storing_inode_ids(0);
  for (const InodeId storing_id : {file_id, file_id + 1}) {
    ASSERT_FALSE(acquisition.is_ready());
    renewal.set_storing_inode_ids(0, storing_id);
    for (int count = 0; count < 30; ++count) {
      renewal.set_write_progress_count(renewal.write_progress_count() + 1);
      ASSERT_TRUE(first.call<proto::RenewSession>(kRootInode, renewal).is_ok());
      get_simulator().run_for(1s);
    }
  }
  EXPECT_TRUE(acquisition.is_ready());
}

TEST_F(MetadataLeaseTest, WritersOfDisjointRangesSplitTheFile) {
  EXPECT_EQ(first.wait(start_acquire(first))->granted().end(), kUnboundedEnd);
  const auto upper = second.wait(start_acquire(second, {kGiB + 1, kGiB + 2}));
  EXPECT_EQ(upper->granted().begin(), kGiB);
  EXPECT_FALSE(upper->inode().has_read_lease());
  ProtocolClient& third = add_client();
  EXPECT_EQ(third.wait(start_acquire(third, {kMiB, 2 * kMiB}))->granted().end(), kGiB);
  EXPECT_TRUE(second.recalls.empty());
  EXPECT_TRUE(first.wait(start_commit(first, allocate_stripe_id(first))).is_ok());
}

TEST_F(MetadataLeaseTest, AContendedRangeIsGrantedInTheOrderOfArrival) {
  first.answers_recalls = false;
  ASSERT_TRUE(first.wait(start_acquire(first)).is_ok());
  std::vector<PendingResponse<AcquireWriteLease>> grants;
  for (int index = 0; index < 6; ++index) {
    grants.push_back(start_acquire(add_client()));
    get_simulator().run_for(50ms);
  }
  first.release_recalled_leases();
  Order last_order;
  for (const auto& grant : grants) {
    const Order order = to_order(first.wait(grant)->write_lease());
    EXPECT_LT(std::exchange(last_order, order), order);
  }
}

TEST_F(MetadataLeaseTest, AfterAFailoverReadsProceedAndMutationsWaitForOldLeases) {
  second.answers_recalls = second.is_renewing = false;
  ASSERT_TRUE(second.call<proto::RenewSession>(kRootInode, {}).is_ok());
  ASSERT_TRUE(second.get_attributes(kRootInode)->inode().has_read_lease());
  const TimePoint crash_time = get_simulated_time();
  cluster.crash_server(cluster.find_leader(get_raft_group_of_shard(0)));
  const auto creation = start_create(first, "new");
  EXPECT_EQ(first.look_up(kRootInode, "file")->inode_id(), file_id);
  EXPECT_LT(get_simulated_time() - crash_time, 2500ms);
  EXPECT_TRUE(first.wait(creation).is_ok());
  EXPECT_GE(get_simulated_time() - crash_time, 3s);
}

TEST_F(MetadataLeaseTest, AFailoverWaitsForAnExpiredSessionOnlyIfItWasRenewedSince) {
  const auto time_failover = [&](const std::string& name) {
    const TimePoint crash_time = get_simulated_time();
    const ServerId leader = cluster.find_leader(get_raft_group_of_shard(0));
    cluster.crash_server(leader);
    EXPECT_TRUE(first.wait(start_create(first, name)).is_ok());
    const Duration duration = get_simulated_time() - crash_time;
    cluster.start_server(leader);
    get_simulator().run_for(5s);
    return duration;
  };
  second.answers_recalls = second.is_renewing = false;
  get_simulator().run_for(5s);
  EXPECT_LT(time_failover("after expiry"), 2s);
  ASSERT_TRUE(second.call<proto::RenewSession>(kRootInode, {}).is_ok());
  EXPECT_GE(time_failover("after renewal"), 3s);
}

class LateSessionTest : public MetadataLeaseTest {
 protected:
  // Returns a time before the last renewal.
  TimePoint stop_renewals() {
    second.answers_recalls = second.is_renewing = false;
    const TimePoint renewal_time = get_simulated_time();
    EXPECT_TRUE(second.call<proto::RenewSession>(kRootInode, {}).is_ok());
    return renewal_time;
  }

  // Returns once the next leader serves.
  void crash_leader() {
    cluster.crash_server(cluster.find_leader(get_raft_group_of_shard(0)));
    EXPECT_TRUE(first.call<proto::GetShardStatistics>(kRootInode, {}).is_ok());
  }
};

TEST_F(LateSessionTest, AFailoverDoesNotProlongTheReadLeasesOfASilentSession) {
  const TimePoint renewal_time = stop_renewals();
  get_simulator().run_for(1500ms);
  crash_leader();
  EXPECT_TRUE(first.wait(start_create(first, "new")).is_ok());
  EXPECT_GE(get_simulated_time() - renewal_time, 3s);
  EXPECT_LT(get_simulated_time() - renewal_time, 3300ms);
}

TEST_F(LateSessionTest, ASecondFailoverDoesNotRestartTheWaitForReadLeases) {
  const TimePoint renewal_time = stop_renewals();
  crash_leader();
  const TimePoint election_time = get_simulated_time();
  get_simulator().run_for(1500ms);
  crash_leader();
  EXPECT_TRUE(first.wait(start_create(first, "new")).is_ok());
  EXPECT_GE(get_simulated_time() - renewal_time, 3s);
  EXPECT_LT(get_simulated_time() - election_time, 3300ms);
}

// The parameter is the phase of the restart, relative to the replicas' periodic storing of their applied indexes.
class RestartedLeaderTest : public LateSessionTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Phases, RestartedLeaderTest, testing::Range(0, 8));

TEST_P(RestartedLeaderTest, ItDoesNotRestartTheWaitForReadLeases) {
  stop_renewals();
  get_simulator().run_for(2s + GetParam() * 125ms);
  const ServerId leader_id = cluster.find_leader(get_raft_group_of_shard(0));
  cluster.crash_server(leader_id);
  // Meanwhile the followers store that they have applied the last record of the late sessions.
  for (ServerId id = 0; id < cluster.get_server_count(); ++id)
    get_simulator().set_host_isolated(cluster.get_server(id).host, true);
  get_simulator().run_for(3s);
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.crash_server(id);
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
    get_simulator().set_host_isolated(cluster.get_server(id).host, false);
    if (id != leader_id) cluster.begin_server_start(id);
  }
  EXPECT_TRUE(first.call<proto::GetShardStatistics>(kRootInode, {}).is_ok());
  const TimePoint election_time = get_simulated_time();
  EXPECT_TRUE(first.wait(start_create(first, "new")).is_ok());
  EXPECT_LT(get_simulated_time() - election_time, 1500ms);
}

TEST_F(LateSessionTest, ASessionThatIsRenewedLateKeepsItsReadLeasesForAWholeTerm) {
  stop_renewals();
  get_simulator().run_for(2s);
  const TimePoint renewal_time = stop_renewals();
  crash_leader();
  EXPECT_TRUE(first.wait(start_create(first, "new")).is_ok());
  EXPECT_GE(get_simulated_time() - renewal_time, 3s);
}

// The second leader has not recorded the session, so it logs nothing for its renewal.
TEST_F(LateSessionTest, TheRecordOfAnEarlierTermIsIgnored) {
  LateSessionTracker tracker;
  proto::ShardCommand command;
  command.mutable_record_late_sessions()->set_term(5);
  command.mutable_record_late_sessions()->add_sessions()->set_id(1);
  cluster.get_server(0).process->run_function([&] { tracker.observe_command(command); });
  EXPECT_EQ(tracker.get_late_sessions(5).unrenewed.size(), 1);
  EXPECT_EQ(tracker.get_late_sessions(6).unrenewed.size(), 0);
}

TEST_F(LateSessionTest, ARenewalThatDoesNotAcknowledgeTheTermKeepsTheInheritedReadLeases) {
  stop_renewals();
  get_simulator().run_for(1200ms);
  crash_leader();
  const TimePoint election_time = get_simulated_time();
  stop_renewals();
  EXPECT_TRUE(first.wait(start_create(first, "new")).is_ok());
  EXPECT_GE(get_simulated_time() - election_time, 2500ms);
}

TEST_F(LateSessionTest, AWriterThatWasSilentBeforeAFailoverHasOnlyTheTimeToFindTheNewLeader) {
  ASSERT_TRUE(second.wait(start_acquire(second)).is_ok());
  stop_renewals();
  get_simulator().run_for(2500ms);
  crash_leader();
  const TimePoint election_time = get_simulated_time();
  EXPECT_TRUE(first.wait(start_get_extents(first, {0, kMiB})).is_ok());
  EXPECT_GE(get_simulated_time() - election_time, 1200ms);
  EXPECT_LT(get_simulated_time() - election_time, 1700ms);
}

// Expected to fail (E136). Each leader gives the writer that time again.
TEST_F(LateSessionTest, ACrashedWriterAndTwoFailoversDelayAReadByAtMost5Seconds) {
  ASSERT_TRUE(second.wait(start_acquire(second)).is_ok());
  const TimePoint start_time = stop_renewals();
  const auto read = start_get_extents(first, {0, kMiB});
  for (const Duration delay : {2600ms, 1100ms}) {
    get_simulator().run_for(delay);
    crash_leader();
  }
  EXPECT_TRUE(first.wait(read).is_ok());
  const Duration latency = get_simulated_time() - start_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(latency, 5s), "latency");
  EXPECT_LT(latency, 8s);
}

TEST_F(LateSessionTest, AFailoverDoesNotRestartTheWaitForARecallWithoutProgress) {
  ASSERT_TRUE(second.wait(start_acquire(second)).is_ok());
  second.answers_recalls = false;
  const TimePoint start_time = get_simulated_time();
  const auto read = start_get_extents(first, {0, kMiB});
  get_simulator().run_for(12s);
  crash_leader();
  EXPECT_TRUE(first.wait(read).is_ok());
  EXPECT_GE(get_simulated_time() - start_time, 22s);
  EXPECT_LT(get_simulated_time() - start_time, 25s);
}

// Expected to fail (E204). The next leader gives the holder time to report progress, and then a whole session term.
TEST_F(LateSessionTest, AFailoverAtTheEndOfARecallWithoutProgressDelaysAReadByUnder25Seconds) {
  ASSERT_TRUE(second.wait(start_acquire(second)).is_ok());
  second.answers_recalls = false;
  const TimePoint start_time = get_simulated_time();
  const auto read = start_get_extents(first, {0, kMiB});
  get_simulator().run_for(21800ms);
  ASSERT_FALSE(read.is_ready());
  crash_leader();
  EXPECT_TRUE(first.wait(read).is_ok());
  const Duration latency = get_simulated_time() - start_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(latency, 25s), "latency");
  EXPECT_LT(latency, 29s);
}

TEST_F(LateSessionTest, ACommitAfterAFailoverRestartsTheWaitForARecall) {
  ASSERT_TRUE(second.wait(start_acquire(second)).is_ok());
  second.answers_recalls = false;
  const auto read = start_get_extents(first, {0, kMiB});
  get_simulator().run_for(15s);
  crash_leader();
  EXPECT_TRUE(second.wait(start_commit(second, allocate_stripe_id(second))).is_ok());
  get_simulator().run_for(19s);
  EXPECT_FALSE(read.is_ready());
}

TEST_F(LateSessionTest, ARecallThatWasAnsweredBeforeAFailoverDoesNotShortenTheNext) {
  ASSERT_TRUE(second.wait(start_acquire(second)).is_ok());
  second.answers_recalls = false;
  const auto first_read = start_get_extents(first, {0, kMiB});
  get_simulator().run_for(15s);
  second.release_recalled_leases();
  EXPECT_TRUE(first.wait(first_read).is_ok());
  ASSERT_TRUE(second.wait(start_acquire(second)).is_ok());
  get_simulator().run_for(1s);
  crash_leader();
  const auto second_read = start_get_extents(first, {0, kMiB});
  get_simulator().run_for(19s);
  EXPECT_FALSE(second_read.is_ready());
}

// The deadline is that of a client whose last renewal took 6 s.
TEST_F(LateSessionTest, AChangeWithALongDeadlineBlocksOthersOnlyUntilItsSessionIsSilent) {
  const TimePoint renewal_time = stop_renewals();
  const auto renewal = second.call<proto::RenewSession>(kRootInode, {});
  proto::Remove::Request request = make_remove(kRootInode, "file", /*is_directory=*/false);
  proto::RequestDeadline& deadline = *request.mutable_header()->mutable_deadline();
  deadline.set_term(renewal->term());
  deadline.set_time_ns(renewal->leader_time_ns() + 15s / 1ns);
  deadline.set_confirmation_time_ns(renewal->leader_time_ns() + 100ms / 1ns);
  // The removal waits for this lease until it needs a confirmation, which never comes.
  ASSERT_TRUE(first.get_attributes(kRootInode)->inode().has_read_lease());
  first.answers_recalls = false;
  second.start<proto::Remove>(kRootInode, request);
  get_simulator().run_for(200ms);
  first.answers_recalls = true;
  first.release_recalled_leases();
  EXPECT_EQ(first.wait(start_create(first, "file")).get_code(), ErrorCode::kAlreadyExists);
  EXPECT_LT(get_simulated_time() - renewal_time, 3300ms);
}

TEST_F(MetadataLeaseTest, ALeaderWithoutAQuorumAnswersOnlyReadsThatItCanLease) {
  proto::Lookup::Request request = make_lookup(kRootInode, "file");
  const auto unleased_request = request;
  request.mutable_header()->set_lease_term(first.call<proto::RenewSession>(kRootInode, {})->term());
  const std::string leader_host = cluster.get_server(cluster.find_leader(get_raft_group_of_shard(0))).host;
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
    if (const std::string& host = cluster.get_server(id).host; host != leader_host) {
      get_simulator().set_link_blocked(host, leader_host, true);
    }
  }
  const auto leased = first.start<proto::Lookup>(kRootInode, request);
  const auto unleased = first.start<proto::Lookup>(kRootInode, unleased_request);
  get_simulator().run_for(50ms);
  // A later leader may commit this entry, and acknowledge it to a retry.
  start_create(first, "new");
  get_simulator().run_for(50ms);
  request.set_name("new");
  const auto outdated = first.start<proto::Lookup>(kRootInode, request);
  get_simulator().run_for(50ms);
  EXPECT_TRUE(leased.is_ready());
  EXPECT_FALSE(unleased.is_ready());
  EXPECT_FALSE(outdated.is_ready());
}

TEST_F(MetadataLeaseTest, WriteLeasesAndLocksSurviveAFailover) {
  first.answers_recalls = false;
  ASSERT_TRUE(first.wait(start_acquire(first)).is_ok());
  ASSERT_FALSE(first.wait(start_lock(first, proto::FileLock::EXCLUSIVE, 0))->has_conflict());
  const StripeId stripe_id = allocate_stripe_id(first);
  restart_leader(0);
  const auto read = start_get_extents(second, {0, kMiB});
  EXPECT_TRUE(second.wait(start_lock(second, proto::FileLock::SHARED, 5000))->has_conflict());
  EXPECT_FALSE(read.is_ready());
  EXPECT_TRUE(first.wait(start_commit(first, stripe_id)).is_ok());
  first.release_recalled_leases();
  EXPECT_EQ(second.wait(read)->extents_size(), 1);
}

TEST_F(MetadataLeaseTest, ALockWaiterProceedsAfterAnUnlockOrTheHoldersExpiry) {
  ASSERT_FALSE(first.wait(start_lock(first, proto::FileLock::EXCLUSIVE, 0))->has_conflict());
  const auto waiter = start_lock(second, proto::FileLock::EXCLUSIVE, 10'000);
  get_simulator().run_for(1s);
  ASSERT_FALSE(waiter.is_ready());
  start_lock(first, proto::FileLock::UNLOCKED, 0);
  get_simulator().run_for(100ms);
  ASSERT_TRUE(waiter.is_ready());
  EXPECT_FALSE(second.wait(waiter)->has_conflict());
  second.is_renewing = false;
  EXPECT_FALSE(first.wait(start_lock(first, proto::FileLock::EXCLUSIVE, 10'000))->has_conflict());
}

TEST_F(MetadataLeaseTest, EachLockWaiterCostsAConstantNumberOfLogEntries) {
  constexpr uint64_t kWaiterCount = 200;
  const auto get_log_index = [&] { return first.call<proto::RenewSession>(file_id, {})->orphan_mark(); };
  const uint64_t first_index = get_log_index();
  uint64_t holder_count = 0;
  for (uint64_t owner = 1; owner <= kWaiterCount; ++owner) {
    second.spawn([&, owner]() -> Task<> {
      proto::SetLock::Request request;
      request.set_inode_id(file_id);
      request.set_wait_ms(30'000);
      request.mutable_lock()->set_is_flock(true);
      request.mutable_lock()->set_owner(owner);
      for (const auto type : {proto::FileLock::EXCLUSIVE, proto::FileLock::UNLOCKED}) {
        request.mutable_lock()->set_type(type);
        const auto response = co_await second.send<proto::SetLock>(file_id, request);
        EXPECT_TRUE(response.is_ok() && !response->has_conflict());
      }
      ++holder_count;
    });
  }
  ASSERT_TRUE(get_simulator().run_until([&] { return holder_count == kWaiterCount; }, 30s));
  EXPECT_LT(get_log_index() - first_index, 4 * kWaiterCount);
}

TEST_F(MetadataLeaseTest, AWaiterWithShortRequestsGetsItsTurnAtALock) {
  constexpr std::array<uint32_t, 4> kWaitMilliseconds = {10'000, 10'000, 10'000, 250};
  std::array<int, kWaitMilliseconds.size()> turn_counts{};
  size_t finished_count = 0;
  const TimePoint end_time = get_simulator().get_time() + 12s;
  for (size_t index = 0; index < turn_counts.size(); ++index) {
    second.spawn([&, index]() -> Task<> {
      proto::SetLock::Request request;
      request.set_inode_id(file_id);
      request.set_wait_ms(kWaitMilliseconds[index]);
      request.mutable_lock()->set_is_flock(true);
      request.mutable_lock()->set_owner(index + 1);
      while (get_time() < end_time) {
        request.mutable_lock()->set_type(proto::FileLock::EXCLUSIVE);
        if ((co_await second.send<proto::SetLock>(file_id, request))->has_conflict()) continue;
        ++turn_counts[index];
        co_await sleep_for(300ms);
        request.mutable_lock()->set_type(proto::FileLock::UNLOCKED);
        EXPECT_TRUE((co_await second.send<proto::SetLock>(file_id, request)).is_ok());
        co_await sleep_for(50ms);
      }
      ++finished_count;
    });
  }
  ASSERT_TRUE(get_simulator().run_until([&] { return finished_count == turn_counts.size(); }, 30s));
  EXPECT_GE(turn_counts.back(), turn_counts.front() - 1);
}

TEST_F(MetadataLeaseTest, TheUpgradeOfASharedLockOvertakesAWaiterThatItBlocks) {
  const auto start_record_lock = [&](uint64_t owner, proto::FileLock::Type type) {
    proto::SetLock::Request request;
    request.set_inode_id(file_id);
    request.set_wait_ms(30'000);
    request.mutable_lock()->set_type(type);
    request.mutable_lock()->set_owner(owner);
    request.mutable_lock()->mutable_range()->set_end(1);
    const auto response = first.start<proto::SetLock>(file_id, request);
    get_simulator().run_for(500ms);
    return response;
  };
  for (const uint64_t owner : {1, 2}) ASSERT_TRUE(start_record_lock(owner, proto::FileLock::SHARED).is_ready());
  const auto waiter = start_record_lock(3, proto::FileLock::EXCLUSIVE);
  const auto upgrade = start_record_lock(1, proto::FileLock::EXCLUSIVE);
  EXPECT_FALSE(upgrade.is_ready());
  start_record_lock(2, proto::FileLock::UNLOCKED);
  EXPECT_TRUE(upgrade.is_ready());
  EXPECT_FALSE(waiter.is_ready());
}

TEST_F(MetadataLeaseTest, AContendedDirectoryStopsGrantingLeasesUntilItIsQuiet) {
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(second.look_up(kRootInode, "file").is_ok());
    ASSERT_TRUE(first.wait(start_create(first, std::to_string(index))).is_ok());
    get_simulator().run_for(20ms);
  }
  EXPECT_LE(second.recalls.size(), 2);
  get_simulator().run_for(2s);
  EXPECT_TRUE(second.look_up(kRootInode, "file")->directory().has_read_lease());
}

TEST_F(MetadataLeaseTest, ConcurrentCreatesInOneDirectoryShareRoundTrips) {
  get_simulator().set_network_delay(1ms, 1ms);
  const TimePoint start_time = get_simulated_time();
  std::vector<PendingResponse<CreateInode>> creations;
  creations.reserve(4096);
  for (int index = 0; index < 4096; ++index)
    creations.push_back(start_create(index % 2 ? first : second, std::to_string(index)));
  for (const auto& creation : creations) ASSERT_TRUE(first.wait(creation).is_ok());
  EXPECT_LT(get_simulated_time() - start_time, 100ms);
}

TEST_F(MetadataLeaseTest, AStripeIsNeverBothCommittedAndDeclaredGarbage) {
  ASSERT_TRUE(first.wait(start_acquire(first)).is_ok());
  std::set<ResolveStripes::State> stripe_states;
  for (int round = 0; round < 40; ++round) {
    const StripeId stripe_id = allocate_stripe_id(first);
    ASSERT_EQ(resolve_stripe(stripe_id, false), ResolveStripes::UNDECIDED);
    ResolveStripes::Request request;
    request.add_stripe_ids(stripe_id);
    request.set_close_ranges(true);
    const auto resolution = second.start<ResolveStripes>(stripe_id, request);
    get_simulator().run_for(round * 100us);
    const ErrorCode code = first.wait(start_commit(first, stripe_id)).get_code();
    const ResolveStripes::State state = second.wait(resolution)->stripe_states(0);
    EXPECT_EQ(code, state == ResolveStripes::REFERENCED ? ErrorCode::kOk : ErrorCode::kRangeClosed);
    stripe_states.insert(state);
  }
  EXPECT_EQ(stripe_states, std::set({ResolveStripes::REFERENCED, ResolveStripes::GARBAGE}));
}

TEST_F(MetadataLeaseTest, AnUnusedRangeClosesByItself) {
  const StripeId stripe_id = allocate_stripe_id(first);
  get_simulator().run_for(15s);
  EXPECT_EQ(resolve_stripe(stripe_id, false), ResolveStripes::UNDECIDED);
  get_simulator().run_for(6s);
  EXPECT_EQ(resolve_stripe(stripe_id, false), ResolveStripes::GARBAGE);
}

TEST_F(MetadataLeaseTest, APinnedRangeStaysOpenWhileTheClientsWritesProgress) {
  first.is_renewing = false;
  const StripeId earlier_id = allocate_stripe_id(first);
  const StripeId pinned_id = allocate_stripe_id(first);
  proto::RenewSession::Request renewal;
  renewal.set_first_pinned_stripe_id(pinned_id);
  const auto renew_for_a_minute = [&](uint64_t progress_per_renewal) {
    for (int count = 0; count < 60; ++count) {
      renewal.set_write_progress_count(renewal.write_progress_count() + progress_per_renewal);
      renewal.set_orphan_mark(first.call<proto::RenewSession>(kRootInode, renewal)->orphan_mark());
      get_simulator().run_for(1s);
    }
  };
  renew_for_a_minute(1);
  EXPECT_EQ(resolve_stripe(earlier_id, false), ResolveStripes::GARBAGE);
  EXPECT_EQ(resolve_stripe(pinned_id, false), ResolveStripes::UNDECIDED);
  renew_for_a_minute(0);
  EXPECT_EQ(resolve_stripe(pinned_id, false), ResolveStripes::GARBAGE);
}

TEST_F(MetadataLeaseTest, ACheckForRecentGarbageLooksUpOnlyTheStripesThatChanged) {
  const auto resolve_since = [&](StripeId stripe_id, Duration live_age) {
    ResolveStripes::Request request;
    request.add_stripe_ids(stripe_id);
    request.set_live_age_ms(live_age / 1ms);
    return second.call<ResolveStripes>(stripe_id, request)->stripe_states(0);
  };
  ASSERT_TRUE(first.wait(start_acquire(first)).is_ok());
  const StripeId old_garbage_id = allocate_stripe_id(first);
  const StripeId overwritten_id = allocate_stripe_id(first);
  ASSERT_TRUE(first.wait(start_commit(first, overwritten_id)).is_ok());
  get_simulator().run_for(30s);
  restart_leader(0);
  get_simulator().run_for(3min);
  const StripeId abandoned_id = allocate_stripe_id(first);
  ASSERT_TRUE(first.wait(start_commit(first, allocate_stripe_id(first))).is_ok());
  get_simulator().run_for(30s);

  EXPECT_EQ(resolve_since(overwritten_id, 1min), ResolveStripes::GARBAGE);
  EXPECT_EQ(resolve_since(abandoned_id, 1min), ResolveStripes::GARBAGE);
  EXPECT_EQ(resolve_since(old_garbage_id, 1min), ResolveStripes::REFERENCED);
  EXPECT_EQ(resolve_since(old_garbage_id, 5min), ResolveStripes::GARBAGE);  // That is before this leader's term.
}

TEST_F(MetadataLeaseTest, ManyExtentsArriveInPagesThatEndOnBlockBoundaries) {
  constexpr int kExtentCount = 10'000;
  ASSERT_TRUE(first.wait(start_acquire(first)).is_ok());
  ASSERT_TRUE(first.wait(start_commit(first, allocate_stripe_id(first), kExtentCount)).is_ok());
  uint64_t offset = 0;
  int page_count = 0;
  for (; offset < kExtentCount * 100; ++page_count) {
    const auto page = second.wait(start_get_extents(second, {offset, kUnboundedEnd}));
    for (const proto::Extent& extent : page->extents())
      ASSERT_EQ(extent.file_offset(), std::exchange(offset, Range::from_proto(extent).end));
    ASSERT_TRUE(page->covered().end() == kUnboundedEnd ||
                (page->covered().end() == offset && offset % kBlockSize == 0));
  }
  EXPECT_EQ(page_count, 3);
}

TEST_F(MetadataLeaseTest, AnUnlinkedFileLastsWhileItIsOpenEvenAcrossAFailover) {
  ASSERT_TRUE(first.wait(start_acquire(first)).is_ok());
  ASSERT_TRUE(first.wait(start_commit(first, allocate_stripe_id(first))).is_ok());
  second.open_inode_ids = {file_id};
  ASSERT_TRUE(first.call<proto::Remove>(kRootInode, make_remove(kRootInode, "file", false)).is_ok());
  restart_leader(0);
  get_simulator().run_for(10s);
  EXPECT_EQ(second.get_attributes(file_id)->inode().attributes().link_count(), 0);

  second.open_inode_ids.clear();
  get_simulator().run_for(2s);
  EXPECT_EQ(second.get_attributes(file_id).get_code(), ErrorCode::kStaleInode);
  EXPECT_EQ(get_statistics().stripe_count(), 0);
  EXPECT_EQ(get_statistics().pending_deletion_count(), 0);
}

TEST_F(MetadataLeaseTest, TheDrivesDeleteTheStripesOfARemovedFileWithinThreeSeconds) {
  SimulatedClient& writer = cluster.add_client();
  const auto write = [&] { return write_file(*writer.file_system, kRootInode, "data", make_test_data(kMiB, 1)); };
  ASSERT_TRUE(cluster.run(writer, write).is_ok());
  const proto::Stripe stripe = first.call<proto::ListStripes>(kRootInode, {})->entries(0).stripe();
  const auto count_pieces = [&] {
    SimulatedClient& reader = cluster.get_administrator();
    const ClusterMap& map = reader.cluster->get_map();
    proto::ReadPiece::Request request;
    request.set_group_id(stripe.group_id());
    request.set_stripe_id(stripe.id());
    request.set_length(kBlockSize);
    uint32_t piece_count = 0;
    for (uint32_t slot = 0; slot < stripe.layout().group_width(); ++slot) {
      request.set_slot(slot);
      request.set_drive_id(map.get_groups().find(stripe.group_id())->drive_ids(slot));
      const Address address = map.find_server_of_drive(request.drive_id())->data_address();
      piece_count +=
          cluster.run(reader, [&] { return reader.endpoint->call<proto::ReadPiece>(address, request); }).is_ok();
    }
    return piece_count;
  };
  ASSERT_EQ(count_pieces(), parse_layout(stripe.layout())->get_piece_count());
  ASSERT_TRUE(first.call<proto::Remove>(kRootInode, make_remove(kRootInode, "data", false)).is_ok());
  get_simulator().run_for(3s);
  EXPECT_EQ(count_pieces(), 0);
}

}  // namespace
}  // namespace dcfs::metadata
