# Two faults stopped all writes while a running server was in maintenance

**Found by** the operator's tester (a model), on five servers: `fsync` of a new file gave no result for 35 s.

**Cause.** A server in maintenance never took writes, so two domains were left, and a stripe needs three.

**Fix.** It takes writes while fewer than four other domains (twice the parity count) are up.

**Cost.** Its stop can then delay those writes until it is found `down`.

**Test.** `FiveServerModeTest.ARunningServerInMaintenanceTakesWritesWhileOthersAreDown`.

**A later lead** (a model, by reading): with exactly four domains that have drives, a server in maintenance takes writes without any further fault. That is this rule, and docs/operator/operations.md states it. Nothing was changed.
