# A drain ends the protection against the loss of a rack

- **Found by** a tester (a model).
- **Symptom.** All servers of one of three racks could be drained. Three of five Raft replicas were then in one rack, whose outage stopped all lookups.
- **Cause.** `check_drain` counted servers. A restart with another `placement_rack` had no check at all.
- **Fix.** Both use `check_remaining_racks`, as `init` and `config set` do. A drain must also leave the racks able to take the widest stripe, and a change of rack must keep the budget.
  A change that does not lower the width is always permitted, so a lost rack can be drained and removed.
- **Tests.** `RackOutageTest.ADrainThatLeavesTooFewRacksForTheReplicasIsRefused`, `ADrainThatLeavesTooFewRacksForTheStripesIsRefused` and `AServerCannotMoveOutOfARackThatTheReplicasNeed`.
