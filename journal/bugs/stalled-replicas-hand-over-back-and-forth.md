# Two stalled replicas handed over to each other

- **Found by** `test_a_leader_that_is_starved_of_cpu_time_hands_over`, which failed now and then.
- **Symptom.** The leadership went back and forth between two servers that were starved of processor time.
- **Cause.** They ran at the same times, so neither saw the other lag.
- **Fix.** A handover names the slow leaders before it, and a leader offers its leadership to those last.
- **Cost.** None.
- **Test.** `TwoReplicasThatStallTogetherDoNotHandOverBackAndForth`. Without that ranking, 9 of its 20 seeds fail.
