# Flapping makes the survivors write more than the server's data

**Found by** an audit (a model).

**Symptom.** Twenty flaps on slow drives made the survivors write up to 1.12 times the data.

**Cause** (from reading). A server's return cancels the tasks that replace its slots, and their pieces are discarded. The next
outage, or probation, moves them again.

**Open.** Finishing every task would move all data of a server that returns a second after its grace period. Two narrower fixes were built, measured and undone.
The table gives the survivors' writes over the server's data, in four seeds of a simulation of the test below.

| A slot still moves after its member's return | Ratio |
| --- | --- |
| Never | 1.03 to 1.22 |
| If its task has reported a completed stripe | The same, because none had been reported by the return |
| If its task has reported its start | 1.08 to 1.38 |

The return outdates the task in any case, because the member may have an older disk. Its replacement has a new group version, so the pieces in flight are probably written twice.
With outages of 3.5 s instead of 2.5 s, the ratio was 1 in all three.

**Test.** The expected failure `test_flapping_makes_slow_survivors_write_the_data_at_most_once`.
