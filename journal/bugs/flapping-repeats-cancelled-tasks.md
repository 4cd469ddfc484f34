# Flapping makes the survivors write more than the server's data (O17)

**Found by** an audit (a model).

**Symptom.** Twenty flaps on slow drives made the survivors write up to 1.12 times the data.

**Cause** (from reading). A server's return cancels the tasks that replace its slots, and their pieces are discarded. The next
outage, or probation, moves them again.

**Fix.** A destination keeps the pieces of a cancelled task for 10 s, so the planner chooses it again if the slot is lost again in that time. A worker lets the stores of a cancelled task finish.
In five seeds of a simulation, the ratio fell from between 1.03 and 1.20 to between 1.00 and 1.04 with the first change, and to 1.00 with both.

**Limit.** Outages that are more than 10 s apart still repeat the tasks that were running at the return, until the server is on probation.

**Earlier attempts.** Finishing every task would move all data of a server that returns a second after its grace period. Two narrower fixes were built, measured and undone.
The table gives the survivors' writes over the server's data, in four seeds of a simulation of the test below.

| A slot still moves after its member's return | Ratio |
| --- | --- |
| Never | 1.03 to 1.22 |
| If its task has reported a completed stripe | The same, because none had been reported by the return |
| If its task has reported its start | 1.08 to 1.38 |

The return outdates the task in any case, because the member may have an older disk. Its replacement has a new group version, so the pieces in flight are probably written twice.
With outages of 3.5 s instead of 2.5 s, the ratio was 1 in all three.

**Tests.** `InterruptedRebuildTest` and `test_flapping_makes_slow_survivors_write_the_data_at_most_once`.
`ServerKnownIssueTest.OutagesThatAreFarApartMakeTheSurvivorsWriteTheDataAtMostOnce` shows the limit, with a ratio of 1.06.
