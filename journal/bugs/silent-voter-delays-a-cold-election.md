# A silent voter delays a cold election (E11, E31, open)

- **Found by** the fault simulation.
- **Symptom.** After a power cut, calls wait up to 20 s for a paused or very slow server. If one voter has restarted and two are silent, they wait 45 s.
- **Cause.** The election [waits for a voter](../../docs/design/raft.md#absent-voters) that may hold the only copy of a committed entry.
- **Why a shorter wait is no fix.** Take an entry on voters A, B and C. A and B are rolled back, which the fault model allows, and C is healthy but starts slowly.
  To the other four, this looks exactly like a power cut without any rollback, in which C is paused. An election that omits C after 5 s loses the entry in the first case.
  Commit marks do not tell the cases apart, because a rollback can include the data drives. E31 is the same with one rollback and two silent voters.
- **Tests.** `test_a_paused_server_delays_the_first_call_after_a_power_cut_by_at_most_5_seconds` and `AbsentVoterKnownIssueTest` are expected failures.
