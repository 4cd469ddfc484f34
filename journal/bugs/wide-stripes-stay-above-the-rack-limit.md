# Stripes that the smallest rack cannot hold stay above the rack limit (E83)

- **Found by** a tester of release 0.5.0 (a model).
- **Symptom.** After the limit was set on racks of 5, 5, 5, 5 and 2 servers, some groups never obeyed it, and the cluster stayed `degraded`.
- **Cause.** The budget accepted the limit because it assumes narrower stripes. But stripes were rewritten only if they were wider than N times the racks, and the moves of the others filled the smallest rack.
- **Fix.** A group that is wider than the budget assumes moves only to drives that take writes. If there is none, the manager lists it as blocked, and the shards rewrite its stripes. Stripes that a backup pins still stay until the next backup.
- **Cost.** Those stripes get the lower efficiency of new ones, which the budget had already charged.
- **Tests.** `RackSpaceTest.StripesThatTheSmallestRackCannotHoldAreRewrittenWithinTheLimit`.
- **Second fix.** The pinned stripes kept the cluster `degraded`, which stopped `upgrade run`. Releasing them would cost the backup its files. The [audit of pinned stripes](lost-pinned-stripes.md) now finds the groups that fit nowhere and have no stripe of a file. The health omits them, a warning names them, and the line `Survives` still counts them (`ARackLimitIsMetAlthoughABackupPinsWiderStripes`).
