# The status stayed `unavailable` for up to 90 s after a restore's last unavailable file was deleted

- **Found by** the operator tester (a model).
- **Cause.** An audit is repeated after ten times the shortest one's duration. The first included the wait for the lost shard, and was the only sample.
- **Fix.** The first audit's pause is the minimum. `StripeAuditor` had the same mistake, and `EmptyGroupAuditor` now uses the shorter of its last two.
- **Cost.** One more scan of the shards for each leader of the manager that has to audit.
- **Test.** `AuditPauseTest`, of which four of five cases failed before.
