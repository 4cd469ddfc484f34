# Flapping makes the survivors write more than the server's data

**Found by** an audit (a model).

**Symptom.** Twenty flaps on slow drives made the survivors write up to 1.12 times the data.

**Cause** (from reading). A server's return cancels the tasks that replace its slots, and their pieces are discarded. The next
outage, or probation, moves them again.

**Open.** No fix was tried. Finishing every task would move all data of a server that returns a second after its grace period.
Finishing only those that report progress would shrink the excess to one heartbeat interval per flap, but not remove it.

**Test.** The expected failure `test_flapping_makes_slow_survivors_write_the_data_at_most_once`.
